#include "paxos/log_fetcher.h"

#include <algorithm>

namespace clustermap::paxos {
namespace {

// A saturated link pauses for longer than the election timeout, and each repeated Fetch would add a window to its
// queue.
constexpr Duration kPartialReplyTimeout = std::chrono::seconds(3);
// The preferred history may itself be abandoned.
constexpr Duration kPreferredHistoryTimeout = std::chrono::seconds(10);

}  // namespace

void LogFetcher::request_segment() {
  if (context_.now - partial_reply_time_ < kPartialReplyTimeout) return;
  if (context_.is_recent(request_time_) && context_.is_reachable(source_id_)) return;
  if (context_.is_disk_backlogged()) return;
  pb::PaxosPosition best_position = context_.get_log().get_last_position();
  source_id_ = 0;
  for (const auto& [peer_id, peer] : context_.peers) {
    if (context_.is_recent(peer.reply_time) && is_ahead(peer.last_position, best_position)) {
      best_position = peer.last_position;
      source_id_ = peer_id;
    }
  }
  if (best_position.ballot() < min_ballot_ && context_.now < kPreferredHistoryTimeout) source_id_ = 0;
  if (source_id_ == 0) return;
  request_time_ = context_.now;
  is_window_expected_ = true;
  pb::PaxosMessage::Fetch& fetch = *context_.queue_message(source_id_).mutable_fetch();
  fetch.set_nonce(nonce_);
  if (context_.get_log().contains(cursor_.index(), cursor_.hash())) *fetch.mutable_cursor() = cursor_;
}

void LogFetcher::handle_fetch(MemberId sender_id, const pb::PaxosMessage& message) {
  const Log& log = context_.get_log();
  const pb::PaxosPosition& cursor = message.fetch().cursor();
  const LogIndex common_index = std::max<LogIndex>(context_.find_common_index(message),
                                                   log.contains(cursor.index(), cursor.hash()) ? cursor.index() : 0);
  LogIndex sent_index = common_index;
  for (bool has_more = true; has_more;) {
    pb::PaxosMessage::FetchReply& reply = *context_.queue_message(sender_id).mutable_fetch_reply();
    reply.set_nonce(message.fetch().nonce());
    *reply.mutable_segment() = log.make_segment(sent_index, context_.settings.max_message_bytes);
    sent_index += reply.segment().entries_size();
    has_more = !reply.segment().needs_snapshot() && sent_index < log.get_last_index() &&
               log.count_bytes(common_index, sent_index) < context_.settings.max_in_flight_bytes;
    reply.set_has_more(has_more);
  }
}

bool LogFetcher::handle_fetch_reply(MemberId sender_id, pb::PaxosMessage& message) {
  pb::PaxosMessage::FetchReply& reply = *message.mutable_fetch_reply();
  if (reply.nonce() != nonce_) return false;
  if (!is_ahead(message.last_position(), context_.get_log().get_last_position())) return false;
  pb::PaxosMessage::Segment& segment = *reply.mutable_segment();
  if (context_.acceptor.merge_segment(segment) != Acceptor::MergeResult::kMerged) {
    context_.request_snapshot(sender_id, segment);
    partial_reply_time_ = kDistantPast;
    is_window_expected_ = false;
    return false;
  }
  cursor_ = context_.get_log().get_position(segment.previous_index() + segment.entries_size());
  context_.acceptor.advance_commit_index(std::min(cursor_.index(), message.commit_position().index()));
  request_time_ = reply.has_more() ? context_.now : kDistantPast;
  if (reply.has_more()) return true;
  ++nonce_;
  is_window_expected_ = false;
  partial_reply_time_ = kDistantPast;
  return true;
}

void LogFetcher::handle_partial_message(MemberId peer_id) {
  if (peer_id != source_id_ || !is_window_expected_ || context_.now - request_time_ >= kPartialReplyTimeout) return;
  request_time_ = partial_reply_time_ = context_.now;
}

void LogFetcher::handle_disconnection(MemberId peer_id) {
  if (peer_id == source_id_) partial_reply_time_ = kDistantPast;
}

}  // namespace clustermap::paxos
