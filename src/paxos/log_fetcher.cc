#include "paxos/log_fetcher.h"

#include <algorithm>

namespace clustermap::paxos {

void LogFetcher::request_segment() {
  if (context_.is_recent(request_time_) && context_.is_reachable(source_id_)) return;
  if (context_.acceptor.get_unsynced_bytes() >= context_.settings.max_in_flight_bytes) return;
  pb::PaxosPosition best_position = context_.get_log().get_last_position();
  source_id_ = 0;
  for (const auto& [peer_id, peer] : context_.peers) {
    if (context_.is_recent(peer.reply_time) && is_ahead(peer.last_position, best_position)) {
      best_position = peer.last_position;
      source_id_ = peer_id;
    }
  }
  if (source_id_ == 0) return;
  request_time_ = context_.now;
  pb::PaxosMessage::Fetch& fetch = *context_.queue_message(source_id_).mutable_fetch();
  fetch.set_nonce(nonce_);
  if (context_.get_log().contains(cursor_.index(), cursor_.hash())) *fetch.mutable_cursor() = cursor_;
}

void LogFetcher::handle_fetch(MemberId sender_id, const pb::PaxosMessage& message) {
  const Log& log = context_.get_log();
  const pb::PaxosPosition& cursor = message.fetch().cursor();
  const LogIndex common_index =
      std::max(context_.find_common_index(message), log.contains(cursor.index(), cursor.hash()) ? cursor.index() : 0);
  pb::PaxosMessage::FetchReply& reply = *context_.queue_message(sender_id).mutable_fetch_reply();
  reply.set_nonce(message.fetch().nonce());
  *reply.mutable_segment() = log.make_segment(common_index, context_.settings.max_message_bytes);
}

bool LogFetcher::handle_fetch_reply(MemberId sender_id, pb::PaxosMessage& message) {
  if (message.fetch_reply().nonce() != nonce_) return false;
  if (!is_ahead(message.last_position(), context_.get_log().get_last_position())) return false;
  pb::PaxosMessage::Segment& segment = *message.mutable_fetch_reply()->mutable_segment();
  if (context_.acceptor.merge_segment(segment) != Acceptor::MergeResult::kMerged) {
    context_.request_snapshot(sender_id, segment);
    return false;
  }
  const LogIndex end_index = segment.previous_index() + segment.entries_size();
  context_.acceptor.advance_commit_index(std::min(end_index, message.commit_position().index()));
  cursor_ = context_.get_log().get_position(end_index);
  request_time_ = kDistantPast;
  ++nonce_;
  return true;
}

}  // namespace clustermap::paxos
