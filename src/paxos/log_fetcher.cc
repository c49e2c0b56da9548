#include "paxos/log_fetcher.h"

#include <algorithm>
#include <utility>

namespace clustermap::paxos {
namespace {

// A saturated link pauses for longer than the election timeout, and each repeated Fetch would add a window to its
// queue.
constexpr Duration kMinPartialReplyTimeout = std::chrono::seconds(3);
constexpr Duration kMaxPartialReplyTimeout = std::chrono::seconds(8);
// A probe succeeds only at a higher rate than that of a slow segment of 1 MiB.
constexpr Duration kSlowSegmentTime = std::chrono::seconds(4);
constexpr Duration kProbeTimeout = std::chrono::milliseconds(500);
constexpr size_t kProbeBytes = 128 << 10;
// A probe has at least one entry, so with fewer missing ones it would repeat much of the window.
constexpr uint64_t kMinProbeLagEntries = 8;
// Counted from the end of the fetching.
constexpr Duration kProbeLifetime = std::chrono::seconds(10);
// A window is sized to take this long, which is far more than any round trip.
constexpr Duration kTargetWindowTime = std::chrono::seconds(4);
constexpr size_t kMinWindowBytes = 1 << 20;

}  // namespace

pb::PaxosMessage::Fetch& LogFetcher::queue_fetch(MemberId peer_id) {
  pb::PaxosMessage::Fetch& fetch = *context_.queue_message(peer_id).mutable_fetch();
  fetch.set_nonce(nonce_);
  if (context_.get_log().contains(cursor_.index(), cursor_.hash())) *fetch.mutable_cursor() = cursor_;
  return fetch;
}

// The slower a window is, the more its repetition costs. Two windows on one link also cause further pauses.
Duration LogFetcher::get_partial_reply_timeout() const {
  const Duration window_time = std::max(slow_window_time_, partial_reply_time_ - window_request_time_);
  return std::clamp(window_time / 2, kMinPartialReplyTimeout, kMaxPartialReplyTimeout);
}

bool LogFetcher::is_window_arriving() const { return context_.now - partial_reply_time_ < get_partial_reply_timeout(); }

void LogFetcher::probe_other_source() {
  if (probe_.peer_id != 0 || context_.now - segment_start_time_ < kSlowSegmentTime) return;
  const pb::PaxosPosition& source_position = context_.peers.at(source_id_).last_position;
  if (source_position.index() < context_.acceptor.get_commit_index() + kMinProbeLagEntries) return;
  for (const auto& [peer_id, peer] : context_.peers) {
    if (peer_id == source_id_ || !context_.is_recent(peer.reply_time) || is_ahead(source_position, peer.last_position))
      continue;
    probe_ = {.peer_id = peer_id, .request_time = context_.now};
    return queue_fetch(peer_id).set_is_probe(true);
  }
}

void LogFetcher::resize_window() {
  const Duration elapsed_time = std::max(context_.now - window_request_time_, Duration(1));
  max_window_bytes_ = received_window_bytes_ * kTargetWindowTime.count() / elapsed_time.count();
  slow_window_time_ = elapsed_time > kTargetWindowTime && is_window_arriving() ? elapsed_time : Duration();
}

void LogFetcher::request_segment() {
  if (context_.now - last_fetch_time_ >= kProbeLifetime) {
    probe_ = {};
    max_window_bytes_ = 0;
    slow_window_time_ = {};
    is_window_expected_ = false;
  }
  if (is_window_arriving()) return probe_other_source();
  if (context_.is_recent(request_time_) && context_.is_reachable(source_id_)) return;
  if (context_.is_disk_backlogged()) return;
  pb::PaxosPosition best_position = context_.get_log().get_last_position();
  source_id_ = 0;
  for (const auto& [peer_id, peer] : context_.peers) {
    // Its connection has closed since its last reply, so a request would be lost.
    if (!context_.is_reachable(peer_id)) continue;
    const bool wins_tie = probe_.has_succeeded && peer_id == probe_.peer_id && source_id_ != 0 &&
                          !is_ahead(best_position, peer.last_position);
    if (context_.is_recent(peer.reply_time) && (is_ahead(peer.last_position, best_position) || wins_tie)) {
      best_position = peer.last_position;
      source_id_ = peer_id;
    }
  }
  if (source_id_ == 0) return;
  request_time_ = segment_start_time_ = last_fetch_time_ = context_.now;
  // The window that ends after a repeated request may be the reply to the first one.
  if (!std::exchange(is_window_expected_, true)) {
    window_request_time_ = context_.now;
    received_window_bytes_ = 0;
  }
  // A saturated link also pauses before the first bytes.
  if (slow_window_time_ > Duration()) partial_reply_time_ = context_.now;
  queue_fetch(source_id_).set_max_window_bytes(std::max(max_window_bytes_, kMinWindowBytes));
}

void LogFetcher::handle_fetch(MemberId sender_id, const pb::PaxosMessage& message) {
  const Log& log = context_.get_log();
  const pb::PaxosPosition& cursor = message.fetch().cursor();
  const LogIndex common_index = std::max<LogIndex>(context_.find_common_index(message),
                                                   log.contains(cursor.index(), cursor.hash()) ? cursor.index() : 0);
  const bool is_probe = message.fetch().is_probe();
  size_t window_bytes = context_.settings.max_in_flight_bytes;
  if (message.fetch().max_window_bytes() != 0)
    window_bytes = std::min<size_t>(window_bytes, message.fetch().max_window_bytes());
  LogIndex sent_index = common_index;
  for (bool has_more = true; has_more;) {
    pb::PaxosMessage::FetchReply& reply = *context_.queue_message(sender_id).mutable_fetch_reply();
    reply.set_nonce(message.fetch().nonce());
    *reply.mutable_segment() =
        log.make_segment(sent_index, is_probe ? kProbeBytes : context_.settings.max_message_bytes);
    sent_index += reply.segment().entries_size();
    has_more = !is_probe && !reply.segment().needs_snapshot() && sent_index < log.get_last_index() &&
               log.count_bytes(common_index, sent_index) < window_bytes;
    reply.set_has_more(has_more);
  }
}

bool LogFetcher::handle_fetch_reply(MemberId sender_id, pb::PaxosMessage& message) {
  pb::PaxosMessage::FetchReply& reply = *message.mutable_fetch_reply();
  if (reply.nonce() != nonce_) return false;
  if (!is_ahead(message.last_position(), context_.get_log().get_last_position())) return false;
  pb::PaxosMessage::Segment& segment = *reply.mutable_segment();
  if (sender_id == probe_.peer_id && sender_id != source_id_ && is_window_arriving()) {
    if (context_.now - probe_.request_time >= kProbeTimeout || segment.needs_snapshot()) return false;
    probe_.has_succeeded = true;
    source_id_ = sender_id;
  }
  if (context_.acceptor.merge_segment(segment) != Acceptor::MergeResult::kMerged) {
    context_.request_snapshot(sender_id, segment);
    partial_reply_time_ = kDistantPast;
    is_window_expected_ = false;
    return false;
  }
  cursor_ = context_.get_log().get_position(segment.previous_index() + segment.entries_size());
  received_window_bytes_ += context_.get_log().count_bytes(segment.previous_index(), cursor_.index());
  context_.acceptor.advance_commit_index(std::min(cursor_.index(), message.commit_position().index()));
  segment_start_time_ = context_.now;
  request_time_ = reply.has_more() ? context_.now : kDistantPast;
  if (reply.has_more()) return true;
  resize_window();
  ++nonce_;
  is_window_expected_ = false;
  partial_reply_time_ = kDistantPast;
  return true;
}

void LogFetcher::handle_partial_message(MemberId peer_id) {
  if (peer_id != source_id_ || !is_window_expected_ || context_.now - request_time_ >= get_partial_reply_timeout())
    return;
  request_time_ = partial_reply_time_ = last_fetch_time_ = context_.now;
}

void LogFetcher::handle_disconnection(MemberId peer_id) {
  if (peer_id == source_id_) partial_reply_time_ = kDistantPast;
}

}  // namespace clustermap::paxos
