#pragma once

#include <map>

#include "paxos/types.h"

namespace clustermap::paxos {

// A member is reachable from each contact until `timeout` has passed or its connection has closed.
class FailureDetector {
 public:
  explicit FailureDetector(Duration timeout) : timeout_(timeout) {}

  void record_contact(MemberId member_id, Duration now) { contact_times_[member_id] = now; }
  void record_disconnection(MemberId member_id) { contact_times_.erase(member_id); }

  bool is_reachable(MemberId member_id, Duration now) const {
    const auto contact = contact_times_.find(member_id);
    return contact != contact_times_.end() && now - contact->second < timeout_;
  }

 private:
  Duration timeout_;
  std::map<MemberId, Duration> contact_times_;
};

}  // namespace clustermap::paxos
