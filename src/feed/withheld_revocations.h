#pragma once

#include <map>

#include "protocol/epoch.pb.h"
#include "records/epoch_state.h"

namespace clustermap::feed {

// The revocations of certificates that are acknowledged, but in epochs that this node has not received, as while the
// canary holds the feed. Only their subjects travel down the tree, so no withheld record is decoded. A subject applies
// in addition to those of the map, and only the arrival of its epoch removes it: a revoked relay cannot retract it.
class WithheldRevocations {
 public:
  // Returns true if `revocations` has a new subject, which `held` neither revokes nor supersedes.
  bool add_revocations(const pb::Revocations& revocations, const EpochState& held);
  // Removes the subjects that were announced for `held_epoch` or an earlier epoch.
  void remove_through_epoch(EpochNumber held_epoch);

  bool is_empty() const { return epochs_.empty(); }
  // Has the keys of the revocations. The values are not those of the map.
  const RecordSet& get_records() const { return records_; }
  pb::Revocations encode_revocations() const;

 private:
  std::map<std::string, uint64_t> epochs_;  // By subject: the latest epoch that is known to revoke it.
  RecordSet records_;
};

}  // namespace clustermap::feed
