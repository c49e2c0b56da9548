#pragma once

#include <algorithm>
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

  // A relay that this member feeds has reported `interval`. The maximum is kept for up to a second.
  void record_requested_seal_interval(Duration interval, Duration now) {
    if (interval < get_own_seal_interval(now)) return;
    own_seal_interval_ = interval;
    seal_interval_expiry_time_ = now + 10 * kStatusInterval;
  }

  Duration get_own_seal_interval(Duration now) const {
    return now < seal_interval_expiry_time_ ? own_seal_interval_ : Duration();
  }

  // Over the relays of all reachable members.
  Duration get_max_seal_interval(Duration now) const {
    uint32_t interval_us = 0;
    for (const auto& [id, status] : statuses_) {
      if (is_reachable(id, now)) interval_us = std::max(interval_us, status.requested_seal_interval_us());
    }
    return std::chrono::microseconds(interval_us);
  }

 private:
  std::map<MemberId, pb::MemberStatus> statuses_;
  // Apart from that of Paxos, whose followers send each other nothing.
  paxos::FailureDetector failure_detector_{10 * kStatusInterval};
  Duration own_seal_interval_{};
  Duration seal_interval_expiry_time_{};
};

}  // namespace clustermap::replica
