#include "replica/history_backfill.h"

#include <spdlog/spdlog.h>

#include "store/transfer.h"

namespace clustermap::replica {
namespace {

using store::Series;

constexpr Duration kEmptyChunkDelay = std::chrono::milliseconds(100);
// Paxos messages wait behind a chunk, so a pause follows a slow one. Without quorum, it is long enough for an election.
constexpr Duration kSlowChunkTime = std::chrono::milliseconds(100);
constexpr Duration kElectionPause = std::chrono::seconds(3);
// A gap blocks trimming, backups and new members, so rows that no peer in a quorum supplies for this long count as
// trimmed. Results never do, because they hold the request ids.
constexpr Duration kGapTimeout = std::chrono::minutes(5);

}  // namespace

std::optional<Series> HistoryBackfill::find_incomplete_series() const {
  for (const Series series : {Series::kResults, Series::kEpochs, Series::kCommands, Series::kReproducers}) {
    if (history_.has_gap(series)) return series;
  }
  return std::nullopt;
}

void HistoryBackfill::select_next_sender() {
  std::set<MemberId> peer_ids;
  for (const pb::PaxosMember& peer : context_.core.get_peers()) {
    if (context_.is_reachable(peer.id())) peer_ids.insert(peer.id());
  }
  const auto next = peer_ids.upper_bound(sender_id_);
  sender_id_ = next != peer_ids.end() ? *next : peer_ids.empty() ? MemberId{} : *peer_ids.begin();
}

bool HistoryBackfill::try_select_less_trimmed_sender(Series series, const pb::TransferChunk& chunk) {
  // Trimmed results are not lost, because they come from the sender's archive.
  if (series == Series::kResults || chunk.series_size() <= static_cast<int>(series)) return false;
  const uint64_t first_row = chunk.series(static_cast<int>(series)).first_row();
  SenderComparison& comparison = comparisons_[series];
  if (comparison.is_finished || first_row <= store::get_last_gap(history_.get_range(series)).first()) return false;
  if (comparison.first_rows.try_emplace(sender_id_, first_row).second) {
    select_next_sender();
  } else {
    sender_id_ = std::ranges::min_element(comparison.first_rows, {}, [](const auto& row) { return row.second; })->first;
    comparison.is_finished = true;
  }
  return true;
}

bool HistoryBackfill::send_request() {
  const std::optional<Series> series = find_incomplete_series();
  if (!series || !context_.core.has_quorum()) progress_time_ = context_.now;
  if (!series || context_.now < next_request_time_ || !timer_.is_request_due(context_.now)) return false;
  if (*series != Series::kResults && context_.now - progress_time_ >= kGapTimeout) {
    spdlog::warn("history_download_abandoned series={}", static_cast<int>(*series));
    history_.abandon_gaps(*series);
    cancel_request();
    return true;
  }
  if (sender_id_ == 0 || timer_.is_silent(context_.now)) select_next_sender();
  if (sender_id_ == 0) return false;
  timer_.record_request(context_.now);
  ++open_request_count_;
  pb::PeerMessage message;
  pb::TransferRequest& request = *message.mutable_transfer_request() = store::make_gap_request(history_, *series);
  request.set_request_number(++request_number_);
  request.set_max_chunk_bytes(timer_.get_chunk_bytes());
  assembler_.fill_request(request);
  context_.host.send_to_peer(sender_id_, message);
  return false;
}

bool HistoryBackfill::handle_chunk(pb::TransferChunk& chunk) {
  const std::optional<Series> series = find_incomplete_series();
  if (!series || request_number_ - chunk.request_number() >= open_request_count_) return false;
  const bool is_complete = assembler_.assemble_chunk(chunk);
  const Duration chunk_time = timer_.record_chunk(context_.now, chunk.ByteSizeLong());
  open_request_count_ = 0;
  if (chunk_time >= kSlowChunkTime) {
    next_request_time_ =
        context_.now + (context_.core.has_quorum() ? chunk_time : std::max(chunk_time, kElectionPause));
  }
  if (is_complete && try_select_less_trimmed_sender(*series, chunk)) return false;
  if (is_complete && !store::add_gap_chunk(history_, *series, chunk)) {
    select_next_sender();
    next_request_time_ = std::max(next_request_time_, context_.now + kEmptyChunkDelay);
    return false;
  }
  progress_time_ = context_.now;
  if (!find_incomplete_series()) spdlog::info("history_download_finished");
  return is_complete;
}

void HistoryBackfill::handle_partial_message(MemberId sender_id) {
  if (sender_id == sender_id_) timer_.record_partial_message(context_.now);
}

void HistoryBackfill::cancel_request() {
  timer_.cancel_request();
  assembler_ = {};
  comparisons_.clear();
  open_request_count_ = 0;
  progress_time_ = context_.now;
}

}  // namespace clustermap::replica
