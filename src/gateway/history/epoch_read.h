#pragma once

#include "gateway/history/change_filter.h"
#include "protocol/local.pb.h"

namespace clustermap::gateway {

// The requests to the replica for one page of epochs: its deltas, the values that they replace, and the later changes
// of the access section, each only if it is needed.
struct EpochRead {
  EpochNumber first_epoch = 0;
  EpochNumber current_epoch = 0;  // Of the records that complete the page.
  ChangeFilter filter{};
  bool needs_changes = false;
  bool needs_previous_items = false;

  // A HistoryReader::FollowUp.
  std::optional<pb::ReplicaRequest> add_reply(pb::ReplicaEvent& result, pb::ReplicaEvent& reply) const;
  // False if `page`, a final result, lacks a past record that the scope of `filter` needs.
  bool has_needed_records(const pb::HistoryPage& page) const;
};

}  // namespace clustermap::gateway
