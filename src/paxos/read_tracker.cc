#include "paxos/read_tracker.h"

#include <utility>

namespace clustermap::paxos {

ReadTicket ReadTracker::request_read(Urgency urgency) {
  ++last_ticket_;
  if (urgency == Urgency::kImmediate) last_immediate_ticket_ = last_ticket_;
  return last_ticket_;
}

std::optional<pb::PaxosMessage::ReadRequest> ReadTracker::poll_request() {
  // The log of the next ballot may end before a granted index.
  const Ballot ballot = context_.acceptor.get_promised_ballot();
  if (std::exchange(ballot_, ballot) != ballot) {
    oldest_grant_ = newest_grant_ = {confirmed_ticket_, 0};
    request_time_ = kDistantPast;
  }
  if (newest_grant_.ticket == last_ticket_) return std::nullopt;
  if (!context_.poll_heartbeat(request_time_) && requested_ticket_ == last_ticket_) return std::nullopt;
  requested_ticket_ = last_ticket_;
  pb::PaxosMessage::ReadRequest request;
  request.set_ticket(requested_ticket_ + ticket_offset_);
  request.set_is_periodic(last_immediate_ticket_ <= newest_grant_.ticket);
  return request;
}

void ReadTracker::handle_reply(const pb::PaxosMessage::ReadReply& reply) {
  const ReadTicket ticket = reply.ticket() - ticket_offset_;
  if (ticket > newest_grant_.ticket && ticket <= last_ticket_) newest_grant_ = {ticket, reply.read_index()};
}

std::optional<ReadTicket> ReadTracker::take_confirmed_ticket() {
  const LogIndex commit_index = context_.acceptor.get_commit_index();
  std::optional<ReadTicket> ticket;
  for (const Grant& grant : {oldest_grant_, newest_grant_}) {
    if (grant.ticket > confirmed_ticket_ && grant.read_index <= commit_index) ticket = confirmed_ticket_ = grant.ticket;
  }
  if (oldest_grant_.ticket <= confirmed_ticket_) oldest_grant_ = newest_grant_;
  return ticket;
}

}  // namespace clustermap::paxos
