#pragma once

#include <chrono>
#include <list>

#include "base/ids.h"
#include "protocol/peer.pb.h"

namespace clustermap::compat {

// Until the finalization, a revocation is acknowledged only once a majority has it in tokens.bin. This class asks the
// other members for that, and answers their requests. It does no I/O.
class TokenFileGate {
 public:
  using ReplyHandler = std::function<void(pb::ReplicaEvent::SubmitReply)>;
  using Sender = std::function<void(MemberId peer_id, const pb::PeerMessage& message)>;

  TokenFileGate(MemberId member_id, Sender send_message)
      : member_id_(member_id), send_message_(std::move(send_message)) {}

  // Returns a handler for the reply to `submit` that calls `on_reply` once each applied revocation is recorded. One
  // that no majority records within 5 s and `extra_timeout` gets an unknown outcome.
  ReplyHandler delay_reply(const pb::ReplicaRequest::Submit& submit, std::chrono::microseconds extra_timeout,
                           ReplyHandler on_reply);
  // Returns false if `message` is not for this class.
  bool try_handle_message(MemberId sender_id, const pb::PeerMessage& message);
  // Sends the due requests, confirmations and replies. This member's file is current up to `recorded_index`.
  void send_due_messages(const pb::PaxosConfiguration& configuration, CommandIndex recorded_index);

  // The highest command index that this member has been asked to record.
  CommandIndex get_required_index() const { return required_index_; }
  bool is_idle() const { return delayed_replies_.empty(); }
  // Release 0.5 counts a member of another release as having recorded a revocation after 0.6 s, unless its status
  // offers no module. While this returns true, that field must therefore be empty.
  bool has_overdue_request() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct DelayedReply {
    pb::ReplicaEvent::SubmitReply reply;
    ReplyHandler on_reply;
    std::vector<int> answer_indexes;  // Of the applied revocations in `reply`.
    CommandIndex command_index;       // Of the last of them.
    Clock::time_point deadline;
    Clock::time_point next_request_time{};
  };
  struct Request {
    CommandIndex command_index;
    Clock::time_point first_time, last_time;
  };

  // Returns true once it has called the handler.
  bool try_send_reply(DelayedReply& delayed, const pb::PaxosConfiguration& configuration);

  MemberId member_id_;
  Sender send_message_;
  CommandIndex required_index_ = 0;
  std::list<DelayedReply> delayed_replies_;
  std::map<MemberId, Request> requests_;  // By the peer that waits for the confirmation.
  std::map<MemberId, uint64_t> recorded_indexes_;
};

}  // namespace clustermap::compat
