#pragma once

#include <algorithm>
#include <map>

#include "replica/host.h"

namespace clustermap::replica {

// The latest MemberStatus of each member, this one included.
class MemberTable {
 public:
  static constexpr Duration kStatusInterval = std::chrono::milliseconds(100);

  void record_status(MemberId member_id, pb::MemberStatus status, Duration now) {
    members_[member_id] = {std::move(status), now + 10 * kStatusInterval};
  }

  void record_disconnection(MemberId member_id) { members_[member_id].expiry_time = Duration::min(); }

  const pb::MemberStatus& get_status(MemberId member_id) const {
    const auto member = members_.find(member_id);
    return member == members_.end() ? pb::MemberStatus::default_instance() : member->second.status;
  }

  bool is_reachable(MemberId member_id, Duration now) const {
    const auto member = members_.find(member_id);
    return member != members_.end() && now < member->second.expiry_time;
  }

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
    for (const auto& [id, member] : members_) {
      if (now < member.expiry_time) interval_us = std::max(interval_us, member.status.requested_seal_interval_us());
    }
    return std::chrono::microseconds(interval_us);
  }

 private:
  struct Member {
    pb::MemberStatus status;
    Duration expiry_time;
  };

  std::map<MemberId, Member> members_;
  Duration own_seal_interval_{};
  Duration seal_interval_expiry_time_{};
};

}  // namespace clustermap::replica
