#pragma once

#include <map>

#include "paxos/failure_detector.h"
#include "replica/host.h"

namespace clustermap::replica {

// The latest MemberStatus of each member, this one included.
class MemberTable {
 public:
  static constexpr Duration kStatusInterval = std::chrono::milliseconds(100);

  void record_status(MemberId member_id, pb::MemberStatus status, Duration now) {
    statuses_[member_id] = std::move(status);
    failure_detector_.record_contact(member_id, now);
  }

  void record_disconnection(MemberId member_id) { failure_detector_.record_disconnection(member_id); }

  const pb::MemberStatus& get_status(MemberId member_id) const {
    const auto status = statuses_.find(member_id);
    return status == statuses_.end() ? pb::MemberStatus::default_instance() : status->second;
  }

  bool is_reachable(MemberId member_id, Duration now) const { return failure_detector_.is_reachable(member_id, now); }

 private:
  std::map<MemberId, pb::MemberStatus> statuses_;
  // Apart from that of Paxos, whose followers send each other nothing.
  paxos::FailureDetector failure_detector_{10 * kStatusInterval};
};

}  // namespace clustermap::replica
