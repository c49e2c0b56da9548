#pragma once

#include <optional>

#include "paxos/context.h"

namespace clustermap::paxos {

// Tracks this member's linearizable reads. One answer from the leader covers all earlier tickets, so the state has a
// constant size.
class ReadTracker {
 public:
  explicit ReadTracker(Context& context) : context_(context), ticket_offset_(context.random()) {}

  ReadTicket request_read(Urgency urgency);
  // The request to send to the leader, if one or its retry is due.
  std::optional<pb::PaxosMessage::ReadRequest> poll_request();
  void handle_reply(const pb::PaxosMessage::ReadReply& reply);
  // The highest ticket whose read index has been committed since the last call.
  std::optional<ReadTicket> take_confirmed_ticket();

 private:
  struct Grant {
    ReadTicket ticket = 0;
    LogIndex read_index = 0;
  };

  Context& context_;
  uint64_t ticket_offset_;  // Added in messages, so that a reply to an earlier process matches no ticket.
  Ballot ballot_ = 0;
  ReadTicket last_ticket_ = 0;
  ReadTicket last_immediate_ticket_ = 0;
  ReadTicket requested_ticket_ = 0;
  ReadTicket confirmed_ticket_ = 0;
  Duration request_time_ = kDistantPast;
  Grant oldest_grant_;  // Kept until it is confirmed, so that newer grants cannot starve it.
  Grant newest_grant_;
};

}  // namespace clustermap::paxos
