#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "gateway/history/change_filter.h"

namespace clustermap::gateway {

// Finds the filters that match a change in a time that does not depend on the number of other filters.
class WatchIndex {
 public:
  using WatchId = uint64_t;

  // `filter` must stay valid until remove_watch().
  void add_watch(WatchId id, const ChangeFilter& filter);
  void remove_watch(WatchId id, const ChangeFilter& filter);
  // May repeat an id.
  std::vector<WatchId> find_watches(const ChangeName& change) const;

 private:
  // By a kind or none, a slash, and a prefix of the name that has a space appended.
  absl::flat_hash_map<std::string, absl::flat_hash_map<WatchId, const ChangeFilter*>> filters_;
};

}  // namespace clustermap::gateway
