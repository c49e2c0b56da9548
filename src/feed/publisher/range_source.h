#pragma once

#include <map>
#include <set>

#include "feed/publisher/change_log.h"
#include "feed/publisher/context.h"

namespace clustermap::feed {

// Makes the range deltas of the downstreams that have a filter. The changes of the common records are encoded once for
// all downstreams at the same epoch, so the work for one of them depends only on its own clients.
class RangeSource {
 public:
  RangeSource(PublisherContext& context, const EpochHistory& history)
      : context_(context), history_(history), log_(context.settings.history_bytes) {}

  // With a null `interest`, the downstream gets no epoch until the next call.
  void set_filter(Downstream& downstream, InterestPtr interest);
  void remove_filter(Downstream& downstream);
  // Call it when the sessions of a downstream with a filter have changed.
  static void update_addresses(Downstream& downstream);

  // The upstream's state need not descend from the previous one.
  void handle_snapshot();
  // `delta` has led from `previous_records` to the upstream's state. Returns the downstreams that must not wait for
  // their round, because it may fence one of their subscribers.
  std::set<DownstreamId> handle_delta(const pb::EpochDelta& delta, const RecordSet& previous_records);

  // Whether the downstream has an interest, and lacks an epoch or the records of that interest.
  bool lacks_range(const Downstream& downstream) const;
  // Whether a range can replace a snapshot.
  bool can_send_range(const Downstream& downstream);
  // Requires can_send_range(). Moves the cursor to the newest epoch.
  Frame take_range(Downstream& downstream);

 private:
  void add_fenced_downstreams(std::string_view fence_key, std::set<DownstreamId>& ids) const;
  const std::string& get_common_changes(EpochNumber base_epoch);
  const Digest& get_common_digest();

  PublisherContext& context_;
  const EpochHistory& history_;
  ChangeLog log_;
  std::map<DownstreamId, Downstream*> filtered_downstreams_;
  // The names belong to the downstreams' interests.
  std::set<std::pair<std::string_view, DownstreamId>> client_index_;
  // Of the common records of the access section. It is computed at its first use.
  std::optional<Digest> common_digest_;
  std::map<EpochNumber, std::string> common_changes_;  // Up to the newest epoch, by base epoch.
  size_t common_change_bytes_ = 0;
};

}  // namespace clustermap::feed
