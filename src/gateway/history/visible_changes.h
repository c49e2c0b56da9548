#pragma once

#include <vector>

#include "gateway/history/change_filter.h"
#include "gateway/history/past_records.h"

namespace clustermap::gateway {

// An absent value means that the record does not exist, or is hidden.
struct VisibleChange {
  std::string key;
  std::optional<std::string> value{};
  std::optional<std::string> previous_value{};
  bool has_previous_value = false;  // False if it is unknown.
};

// Returns the changes of `delta` that the kinds and the scope of `filter` select, and advances `records` to its epoch.
// A record that enters or leaves the scope is created or deleted, also if only the record of its client has changed.
std::vector<VisibleChange> collect_visible_changes(const ChangeFilter& filter, const pb::EpochDelta& delta,
                                                   PastRecords& records);

}  // namespace clustermap::gateway
