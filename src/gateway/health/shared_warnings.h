#pragma once

#include <map>

#include "gateway/health/warning.h"
#include "protocol/relay_control.pb.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Exchanges the warnings that only one member can detect, so that every member's health has all of them.
class SharedWarnings {
 public:
  SharedWarnings(net::EventLoop& loop, ReplicaClient& replica, std::function<std::vector<Warning>()> list_own_warnings);

  // Sets `member_id` if the warning is about this member, and names the member in its message.
  static void attribute_warning(Warning& warning, MemberId member_id);

  void handle_warnings(MemberId member_id, pb::MemberWarnings warnings);
  void append_peer_warnings(std::vector<Warning>& warnings) const;
  // The latest that each member has sent, however long ago.
  std::map<MemberId, pb::MemoryLimits> list_memory_limits() const;
  // The time since the member's latest message, if it has sent one.
  std::optional<net::Clock::duration> find_message_age(MemberId member_id) const {
    const auto entry = entries_.find(member_id);
    return entry == entries_.end() ? std::nullopt : std::optional(net::Clock::now() - entry->second.time);
  }

 private:
  struct Entry {
    pb::MemberWarnings message;
    net::Clock::time_point time;
  };

  std::map<MemberId, Entry> entries_;
  net::Timer timer_;
};

}  // namespace clustermap::gateway
