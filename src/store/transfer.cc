#include "store/transfer.h"

#include <fmt/format.h>

#include "protocol/quarantine.h"

namespace clustermap::store {
namespace {

constexpr size_t kMaxChunkRowBytes = 2 << 20;
// Limits a chunk to about 1,000 small rows, whose lookups occupy the sender for a few milliseconds.
constexpr size_t kRowOverheadBytes = 2 << 10;
constexpr int kRecordChunksPerTransferChunk = 8;

// Returns true if `chunk` now reaches the end of every series.
bool add_history_rows(const pb::TransferRequest& request, const History& history, pb::TransferChunk& chunk) {
  size_t row_bytes = 0;
  for (const Series series : kAllSeries) {
    const pb::SeriesRange& range = history.get_range(series);
    pb::TransferChunk::Rows& rows = *chunk.add_series();
    rows.set_first_row(std::max(range.first(), request.next_rows(static_cast<int>(series))));
    for (uint64_t row_number = rows.first_row(); row_number < range.end(); ++row_number) {
      if (row_bytes >= kMaxChunkRowBytes) return false;
      std::string row = history.read_row(series, row_number);
      row_bytes += row.size() + kRowOverheadBytes;
      rows.add_rows(std::move(row));
    }
  }
  return true;
}

}  // namespace

Result<pb::TransferChunk> TransferSender::make_chunk(const pb::TransferRequest& request, const StateStore& store,
                                                     const CheckpointFactory& make_checkpoint) try {
  if (request.next_rows_size() != kAllSeries.size()) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("next_rows has {} elements, expected {}", request.next_rows_size(), kAllSeries.size())};
  }
  if (!store.get_history().matches_chain_hash(request.result_block_count(), request.chain_hash())) {
    return Error{ErrorCode::kHistoryDiverged, fmt::format("the receiver has another chain hash after {} result blocks",
                                                          request.result_block_count())};
  }
  pb::TransferChunk chunk;
  chunk.set_request_number(request.request_number());
  chunk.set_format_version(kFormatVersion);
  const bool continues_snapshot =
      encoder_ && request.snapshot_id() == snapshot_id_ && request.next_record_chunk() == next_record_chunk_;
  if (!continues_snapshot) {
    if (!add_history_rows(request, store.get_history(), chunk)) return chunk;
    StateSnapshot snapshot = store.take_snapshot();
    snapshot_id_ = request.request_number();
    snapshot_index_ = snapshot.state.applied_index();
    encoder_.emplace(std::move(snapshot.sealed), kAllSections);
    next_record_chunk_ = 0;
    *chunk.mutable_state() = std::move(snapshot.state);
    *chunk.mutable_unsealed_writes() = std::move(snapshot.unsealed_writes);
    *chunk.mutable_checkpoint() = make_checkpoint();
  }
  chunk.set_snapshot_id(snapshot_id_);
  for (; !encoder_->is_done() && chunk.record_chunks_size() < kRecordChunksPerTransferChunk; ++next_record_chunk_) {
    *chunk.add_record_chunks() = encoder_->encode_next_chunk();
  }
  if (encoder_->is_done()) encoder_.reset();
  return chunk;
} catch (const QuarantineError& error) {
  encoder_.reset();
  return Error{ErrorCode::kUnavailable, error.what()};
}

TransferReceiver::TransferReceiver(const pb::ReplicatedState& own_state, uint64_t first_request_number) {
  request_.set_request_number(first_request_number - 1);
  request_.mutable_next_rows()->Resize(kAllSeries.size(), 0);
  for (int series = 0; series < own_state.series_size(); ++series) {
    first_rows_.at(series) = own_state.series(series).first();
    request_.set_next_rows(series, own_state.series(series).end());
  }
  request_.set_result_block_count(request_.next_rows(static_cast<int>(Series::kResults)));
  request_.set_chain_hash(own_state.chain_hash());
}

const pb::TransferRequest& TransferReceiver::make_request() {
  request_.set_request_number(request_.request_number() + 1);
  return request_;
}

void TransferReceiver::add_rows(Series series, pb::TransferChunk::Rows& rows, const RowHandler& on_row) {
  const auto index = static_cast<int>(series);
  uint64_t row_number = rows.first_row();
  if (row_number != request_.next_rows(index)) first_rows_.at(index) = row_number;
  for (std::string& row : *rows.mutable_rows()) on_row(series, row_number++, std::move(row));
  request_.set_next_rows(index, row_number);
}

Result<std::optional<TransferReceiver::Completion>> TransferReceiver::add_chunk(pb::TransferChunk chunk,
                                                                                const RowHandler& on_row) {
  if (chunk.format_version() != kFormatVersion) {
    return Error{ErrorCode::kUnsupportedVersion, fmt::format("the snapshot has store format version {}, expected {}",
                                                             chunk.format_version(), kFormatVersion)};
  }
  const bool lacks_state = !chunk.has_state() && !chunk.record_chunks().empty() &&
                           (!decoder_ || chunk.snapshot_id() != request_.snapshot_id());
  if (lacks_state || std::cmp_greater(chunk.series_size(), kAllSeries.size()) ||
      (chunk.has_state() && chunk.state().series_size() != kAllSeries.size())) {
    return Error{ErrorCode::kMalformedSnapshot,
                 "a transfer chunk has records without a state, or a wrong number of series"};
  }
  for (int index = 0; index < chunk.series_size(); ++index) {
    add_rows(kAllSeries.at(index), *chunk.mutable_series(index), on_row);
  }
  request_.set_snapshot_id(chunk.snapshot_id());
  StateSnapshot& snapshot = completion_.snapshot;
  if (chunk.has_state()) {
    snapshot.state = std::move(*chunk.mutable_state());
    snapshot.unsealed_writes = std::move(*chunk.mutable_unsealed_writes());
    completion_.checkpoint = std::move(*chunk.mutable_checkpoint());
    for (int index = 0; index < snapshot.state.series_size(); ++index) {
      snapshot.state.mutable_series(index)->set_first(first_rows_.at(index));
    }
    decoder_.emplace(kAllSections);
  }
  for (const pb::SnapshotChunk& record_chunk : chunk.record_chunks()) {
    auto sealed = decoder_->add_chunk(record_chunk);
    if (!sealed) return sealed.error();
    request_.set_next_record_chunk(record_chunk.chunk_index() + 1);
    if (*sealed) {
      snapshot.sealed = std::move(**sealed);
      return std::optional(std::move(completion_));
    }
  }
  return std::optional<Completion>();
}

}  // namespace clustermap::store
