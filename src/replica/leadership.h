#pragma once

#include "replica/command_runner.h"
#include "replica/forwarder.h"
#include "replica/leader.h"

namespace clustermap::replica {

inline bool is_applied_removal(const pb::CommandResult& result) {
  return result.kind() == pb::Command::REMOVE_MEMBER && !result.has_error();
}
// Whether a removal is applied, but a quorum may still need that member. No answer may acknowledge it meanwhile.
bool may_need_removed_member(const Context& context);

// Owns the Leader for as long as this member leads a ballot, and decides on each Forward: it passes an attempt to the
// Leader or declines it, at most once, and ignores an attempt that an earlier process may have seen.
class Leadership {
 public:
  // Replies to this member's own submissions go to `forwarder`.
  Leadership(const Context& context, CommandRunner& command_runner, Forwarder& forwarder)
      : context_(context), command_runner_(command_runner), forwarder_(forwarder) {}

  // Null unless this member admits commands.
  Leader* find_leader() { return leader_ ? &*leader_ : nullptr; }
  const Leader* find_leader() const { return leader_ ? &*leader_ : nullptr; }

  // Ends what belongs to an earlier ballot of the core.
  void update_ballot();
  // Call it when all chosen entries are applied. If the core has established this member's ballot, it starts a Leader
  // provided that `may_start`, or hands the leadership over if this member lacks request ids.
  void start_leader(bool may_start);
  // Destroys the Leader, and declines the attempts that wait for a lookup.
  void stop_leader();

  void handle_forward(MemberId origin_id, pb::Forward forward);
  void handle_installation(const Installation& installation);
  // Hands the leadership over, and later declines the waiting attempts, while the disk does not answer a lookup.
  void check_request_lookups();
  // Call it after applying entries. A removal is acknowledged only once no quorum needs the removed member. The replies
  // outlive the Leader, which ends when it has removed itself.
  void send_deferred_replies();

  uint64_t get_ballot_change_count() const { return ballot_change_count_; }
  uint64_t get_ballot_renewal_count() const { return ballot_renewal_count_; }

 private:
  struct DeferredReply {
    MemberId origin_id;
    pb::ForwardReply reply;
    Duration deferral_time;
  };

  // As Leader::ReplyHandler.
  void handle_leader_reply(MemberId origin_id, pb::ForwardReply reply);
  // As RequestLookup::Handler.
  void admit_forward(MemberId origin_id, pb::Forward forward, const RecordedResults* results);
  void send_forward_reply(MemberId origin_id, pb::ForwardReply reply);
  void transfer_to_complete_member();

  const Context& context_;
  CommandRunner& command_runner_;
  Forwarder& forwarder_;
  std::optional<Leader> leader_;
  RequestLookup request_lookup_{context_, std::bind_front(&Leadership::admit_forward, this)};
  std::vector<DeferredReply> deferred_replies_;
  paxos::Ballot ballot_ = context_.core.get_ballot();
  paxos::Ballot elected_ballot_ = ballot_;
  // The latest ballot in which this process was elected, and its last renewal.
  paxos::Ballot first_led_ballot_ = 0;
  paxos::Ballot last_led_ballot_ = 0;
  std::map<uint64_t, uint64_t> last_attempts_;  // Of each forwarding session, in those ballots.
  Duration next_transfer_time_{};
  uint64_t ballot_change_count_ = 0;
  uint64_t ballot_renewal_count_ = 0;
};

}  // namespace clustermap::replica
