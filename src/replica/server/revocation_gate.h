#pragma once

#include <list>

#include "replica/server/peer_network.h"
#include "replica/server/revocations.h"

namespace clustermap::replica {

// Delays the answer to a revocation until a majority of the members has it in the files that outlive their stores.
class RevocationGate {
 public:
  RevocationGate(MemberId member_id, Node& node, Host& host, PeerNetwork& peers, Revocations& revocations)
      : member_id_(member_id), node_(node), host_(host), peers_(peers), revocations_(revocations) {}

  // As Node::submit_commands(). The outcome of an applied revocation that no majority records in time is unknown.
  void submit_commands(pb::ReplicaRequest::Submit submit, SubmitHandler on_reply);
  // Returns false if `message` is not for this class.
  bool try_handle_message(MemberId sender_id, const pb::PeerMessage& message);
  // Sends the requests, confirmations and replies that are due.
  void send_due_messages();
  bool is_idle() const {
    return std::ranges::all_of(delayed_replies_, [](const DelayedReply& delayed) { return !delayed.on_reply; });
  }

 private:
  struct DelayedReply {
    pb::ReplicaEvent::SubmitReply reply;
    SubmitHandler on_reply;           // Null if only Node::get_majority_recorded_index() waits.
    std::vector<int> answer_indexes;  // Of the applied revocations in `reply`.
    CommandIndex command_index;
    uint64_t epoch;
    bool is_own_removal;
    bool is_cancellation;  // Until lower_cancellation_index() has replaced `command_index`.
    net::Clock::time_point deadline;
    net::Clock::time_point next_request_time{};
    std::set<MemberId> confirmed_ids{};
    std::optional<uint64_t> batch_sequence{};  // Once a majority has confirmed: of the write that stores this fact.
    // When each member of another release first reported `epoch`.
    std::map<MemberId, net::Clock::time_point> installation_times{};
    std::map<MemberId, net::Clock::time_point> refusal_times{};  // Of the first refusal by each member of release 0.4.
  };

  void delay_reply(const SubmitHandler& on_reply, bool is_own_removal, bool is_cancellation,
                   std::vector<int> answer_indexes, pb::ReplicaEvent::SubmitReply reply);
  // A member that another one has not told asks for itself, because it may have to answer a retry without quorum.
  void confirm_required_index();
  void raise_majority_index(CommandIndex command_index);
  void confirm_index(MemberId sender_id, CommandIndex recorded_index);
  void handle_refusal(MemberId sender_id, const pb::PeerMessage& message);
  // An answer does not show whether the cancelled command is a revocation, but its installation does.
  void lower_cancellation_index(DelayedReply& delayed, net::Clock::time_point now);
  // Stops the wait of every answer for `command_index`, if the audit trail shows that the command revokes nothing.
  void check_cancelled_command(CommandIndex command_index);
  void collect_confirmations(DelayedReply& delayed, net::Clock::time_point now);
  void confirm_other_releases(DelayedReply& delayed, net::Clock::time_point now) const;
  // Returns true once it has called the handler.
  bool try_send_reply(DelayedReply& delayed);

  MemberId member_id_;
  Node& node_;
  Host& host_;
  PeerNetwork& peers_;
  Revocations& revocations_;
  std::list<DelayedReply> delayed_replies_;
  std::optional<uint64_t> access_version_;                   // As last seen. Absent without quorum.
  std::map<MemberId, CommandIndex> requested_indexes_;       // By the peer that waits for the confirmation.
  std::map<MemberId, net::Clock::time_point> status_times_;  // Of each peer's last MemberStatus during a delay.
};

}  // namespace clustermap::replica
