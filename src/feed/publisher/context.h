#pragma once

#include <unordered_map>

#include "feed/publisher/counters.h"
#include "feed/publisher/publisher_host.h"
#include "feed/publisher/upstream.h"

namespace clustermap::feed {

// See docs/relays.md.
struct PublisherSettings {
  std::string cluster_id;
  std::string relay_name;  // Empty on a member.
  size_t max_subscribers = SIZE_MAX;
  size_t history_bytes = 8 << 20;
  std::chrono::milliseconds daemon_interval{25};
  std::chrono::milliseconds client_interval{100};
  std::chrono::milliseconds filtered_interval{50};
  int64_t catch_up_mib_per_second = 256;
};

// What the parts of a Publisher share.
struct PublisherContext {
  PublisherSettings settings;
  PublisherHost& host;
  Upstream& upstream;
  Counters counters{};
  std::unordered_map<DownstreamId, Downstream*> downstreams{};

  // Returns nullptr unless the connection is in `phase`.
  Downstream* find_downstream(DownstreamId id, Downstream::Phase phase) const {
    const auto entry = downstreams.find(id);
    return entry != downstreams.end() && entry->second->phase == phase ? entry->second : nullptr;
  }

  const RecordReader& get_records() const { return upstream.get_state().records; }
};

}  // namespace clustermap::feed
