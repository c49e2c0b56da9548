#pragma once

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

 private:
  struct Member {
    pb::MemberStatus status;
    Duration expiry_time;
  };

  std::map<MemberId, Member> members_;
};

}  // namespace clustermap::replica
