#include "store/transfer.h"

#include <fmt/format.h>

#include "base/generation.h"
#include "base/record_format.h"
#include "protocol/quarantine.h"
#include "records/sha256.h"

namespace clustermap::store {
namespace {

constexpr size_t kNormalChunkBytes = 2 << 20;
// The lookups of this many rows occupy the sender for a few milliseconds.
constexpr size_t kMaxChunkRowCount = 1000;
constexpr int kRecordChunksPerTransferChunk = 8;
// Another transfer starts at a random request number.
constexpr uint64_t kMaxRepetitionCount = 1 << 16;

size_t get_max_chunk_bytes(const pb::TransferRequest& request, size_t additional_bytes = 0) {
  const size_t max_bytes = std::min<size_t>(kNormalChunkBytes + additional_bytes, kMaxTransferChunkBytes);
  return request.max_chunk_bytes() == 0 ? max_bytes : std::min<size_t>(request.max_chunk_bytes(), max_bytes);
}

HistorySize estimate_history_size(const History& history) {
  // A result weighs 1, and the weight of an epoch excludes the records that it replaced.
  constexpr std::array<uint64_t, kAllSeries.size()> kBytesPerWeight = {1, 256, 3, 1};
  HistorySize size;
  for (const Series series : kAllSeries) {
    size.row_count += history.get_range(series).end();
    size.byte_count += history.get_range(series).total_weight() * kBytesPerWeight.at(static_cast<size_t>(series));
  }
  return size;
}

// Copies rows into one chunk, up to its limits.
class RowCopier {
 public:
  // The receiver reaches the end only if a chunk is larger than the history's `growth` since the previous one.
  RowCopier(const pb::TransferRequest& request, const History& history, HistorySize growth = {})
      : history_(history),
        max_bytes_(get_max_chunk_bytes(request, 2 * growth.byte_count)),
        max_row_count_(kMaxChunkRowCount + 2 * growth.row_count) {}

  // Copies the stored rows from the end of `rows` to `end_row` or to a gap. Returns false if they do not all fit.
  bool copy_rows(Series series, uint64_t end_row, pb::TransferChunk::Rows& rows) {
    const pb::SeriesRange& range = history_.get_range(series);
    for (uint64_t number = rows.first_row() + rows.rows_size(); number < end_row && contains_row(range, number);
         ++number) {
      if (row_bytes_ >= max_bytes_ || row_count_ == max_row_count_ || (row_count_ > 0 && timer_.has_expired())) {
        return false;
      }
      ++row_count_;
      row_bytes_ += (*rows.add_rows() = history_.read_row(series, number)).size();
    }
    return true;
  }

 private:
  const History& history_;
  PageTimer timer_ = history_.start_page_timer();
  size_t max_bytes_;
  size_t max_row_count_;
  size_t row_bytes_ = 0;
  size_t row_count_ = 0;
};

Error make_incomplete_history_error() {
  return {ErrorCode::kRecovering, "this member is still downloading its history from its peers"};
}

// Returns false if `history` lacks part of the archive that the receiver needs.
bool add_archive_page(const pb::TransferRequest& request, std::string_view first_digest, const History& history,
                      pb::TransferChunk& chunk) {
  if (history.count_archived_blocks() < request.archived_block_count()) return false;
  *chunk.mutable_archive_page() =
      history.get_archive().read_page(first_digest, get_max_chunk_bytes(request), history.start_page_timer());
  return true;
}

void add_gap_rows(const pb::TransferRequest& request, const History& history, pb::TransferChunk& chunk) {
  // This store cannot tell yet whether it has the receiver's history.
  if (request.result_block_count() > history.get_range(Series::kResults).end()) return;
  if (request.has_next_archive_digest()) add_archive_page(request, request.next_archive_digest(), history, chunk);
  RowCopier copier(request, history);
  for (const Series series : kAllSeries) {
    const auto index = static_cast<int>(series);
    pb::TransferChunk::Rows& rows = *chunk.add_series();
    rows.set_first_row(std::max(get_oldest_row(history.get_range(series)), request.next_rows(index)));
    copier.copy_rows(series, request.end_rows(index), rows);
  }
}

// Returns true if `chunk` now reaches the end of every series.
bool add_appended_rows(const History& history, pb::TransferChunk& chunk) {
  RowCopier copier({}, history);
  return std::ranges::all_of(kAllSeries, [&](Series series) {
    pb::TransferChunk::Rows& rows = *chunk.mutable_series(static_cast<int>(series));
    copier.copy_rows(series, history.get_range(series).end(), rows);
    return rows.first_row() + rows.rows_size() >= history.get_range(series).end();
  });
}

Status check_request(const pb::TransferRequest& request, const History& history) {
  if (request.next_rows_size() != kAllSeries.size() ||
      (!request.end_rows().empty() && request.end_rows_size() != kAllSeries.size())) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("next_rows has {} elements and end_rows {}, expected {}", request.next_rows_size(),
                             request.end_rows_size(), kAllSeries.size())};
  }
  if (!history.matches_chain_hash(request.result_block_count(), request.chain_hash())) {
    return Error{ErrorCode::kHistoryDiverged, fmt::format("the receiver has another chain hash after {} result blocks",
                                                          request.result_block_count())};
  }
  return {};
}

// `has_earlier_state` says that an earlier chunk of the same snapshot has had the state.
Status check_chunk_format(const pb::TransferChunk& chunk, bool has_earlier_state) {
  if (chunk.format_version() != kFormatVersion && chunk.format_version() != kGenerationFormatVersion &&
      chunk.format_version() != kRecordFormat6Version) {
    return Error{ErrorCode::kUnsupportedVersion, fmt::format("the snapshot has store format version {}, expected {}",
                                                             chunk.format_version(), kFormatVersion)};
  }
  const bool lacks_state = !chunk.has_state() && !chunk.record_chunks().empty() && !has_earlier_state;
  if (lacks_state || std::cmp_greater(chunk.series_size(), kAllSeries.size()) ||
      (chunk.has_state() && chunk.state().series_size() != kAllSeries.size())) {
    return Error{ErrorCode::kMalformedSnapshot,
                 "a transfer chunk has records without a state, or a wrong number of series"};
  }
  return {};
}

}  // namespace

Result<bool> TransferSender::add_history_rows(const pb::TransferRequest& request, const History& history,
                                              pb::TransferChunk& chunk) {
  if (!request.may_defer_history()) {
    first_required_rows_.reset();
  } else if (!first_required_rows_) {
    std::ranges::transform(kAllSeries, first_required_rows_.emplace().begin(), [&](Series series) {
      return history.find_first_required_row(series, required_result_count_, required_command_bytes_);
    });
  }
  const HistorySize size = estimate_history_size(history);
  const HistorySize previous_size = std::exchange(previous_history_size_, size).value_or(size);
  RowCopier copier(request, history,
                   {size.row_count - previous_size.row_count, size.byte_count - previous_size.byte_count});
  for (const Series series : kAllSeries) {
    const auto index = static_cast<int>(series);
    const pb::SeriesRange& range = history.get_range(series);
    const uint64_t first_row =
        std::max({range.first(), request.next_rows(index), first_required_rows_ ? first_required_rows_->at(index) : 0});
    pb::TransferChunk::Rows& rows = *chunk.add_series();
    rows.set_first_row(first_row);
    rows.set_follows_gap(first_row > std::max(get_oldest_row(range), request.next_rows(index)));
    if (rows.follows_gap() && !request.may_defer_history()) return make_incomplete_history_error();
    rows.set_follows_archive(series == Series::kResults && !rows.follows_gap() && first_row > request.next_rows(index));
    if (!copier.copy_rows(series, range.end(), rows)) return false;
  }
  const bool starts_archive = chunk.series(static_cast<int>(Series::kResults)).follows_archive();
  if (request.may_defer_history() || (!starts_archive && !request.has_next_archive_digest())) return true;
  if (!add_archive_page(request, starts_archive ? "" : request.next_archive_digest(), history, chunk))
    return make_incomplete_history_error();
  return !chunk.archive_page().has_next_digest();
}

bool TransferSender::is_repeated(const pb::TransferRequest& request) const {
  return last_chunk_.snapshot_id() != 0 &&
         request.request_number() - last_request_.request_number() < kMaxRepetitionCount &&
         request.snapshot_id() == last_request_.snapshot_id() &&
         request.next_record_chunk() == last_request_.next_record_chunk() &&
         std::ranges::equal(request.next_rows(), last_request_.next_rows());
}

bool TransferSender::continues_snapshot(const pb::TransferRequest& request) const {
  return encoder_ && request.snapshot_id() == snapshot_id_ && request.next_record_chunk() == next_record_chunk_;
}

void TransferSender::prepare_chunk(const pb::TransferRequest& request, const History& history) {
  prepared_chunk_.Clear();
  prepared_chunk_.set_request_number(request.request_number());
  prepared_chunk_.set_format_version(kFormatVersion);
  has_all_rows_ = false;
  if (const Status status = check_request(request, history); !status) {
    has_all_rows_ = status.error();
  } else if (!request.end_rows().empty()) {
    add_gap_rows(request, history, prepared_chunk_);
  } else if (!is_repeated(request) && !continues_snapshot(request)) {
    has_all_rows_ = add_history_rows(request, history, prepared_chunk_);
  }
}

Result<pb::TransferChunk> TransferSender::finish_chunk(const pb::TransferRequest& request, const StateStore& store,
                                                       const CheckpointFactory& make_checkpoint) try {
  if (!has_all_rows_) return has_all_rows_.error();
  pb::TransferChunk chunk = std::exchange(prepared_chunk_, {});
  if (!request.end_rows().empty()) return chunk;
  if (is_repeated(request)) {
    last_chunk_.set_request_number(request.request_number());
    return last_chunk_;
  }
  if (!continues_snapshot(request)) {
    if (!*has_all_rows_ || !add_appended_rows(store.get_history(), chunk)) return chunk;
    first_required_rows_.reset();
    StateSnapshot snapshot = store.take_snapshot();
    if (has_generation(snapshot.sealed.records)) chunk.set_format_version(kGenerationFormatVersion);
    if (has_record_format_6(snapshot.sealed.records)) chunk.set_format_version(kRecordFormat6Version);
    for (pb::SeriesRange& range : *snapshot.state.mutable_series()) range.clear_earlier_rows();
    snapshot.state.clear_next_archive_digest();
    snapshot_id_ = request.request_number();
    snapshot_index_ = snapshot.state.applied_index();
    const auto module = snapshot.sealed.records.find_record(kModuleCodeKey);
    chunk.set_omits_module(module && to_view(compute_sha256({*module})) == request.module_sha256());
    if (chunk.omits_module()) snapshot.sealed.records.delete_record(kModuleCodeKey);
    encoder_.emplace(std::move(snapshot.sealed), kAllSections);
    next_record_chunk_ = 0;
    *chunk.mutable_state() = std::move(snapshot.state);
    *chunk.mutable_unsealed_writes() = std::move(snapshot.unsealed_writes);
    *chunk.mutable_checkpoint() = make_checkpoint();
  }
  chunk.set_snapshot_id(snapshot_id_);
  size_t record_bytes = 0;
  for (; !encoder_->is_done() && chunk.record_chunks_size() < kRecordChunksPerTransferChunk &&
         record_bytes < get_max_chunk_bytes(request);
       ++next_record_chunk_) {
    record_bytes += (*chunk.add_record_chunks() = encoder_->encode_next_chunk()).ByteSizeLong();
  }
  if (encoder_->is_done()) encoder_.reset();
  last_request_ = request;
  last_chunk_ = chunk;
  return chunk;
} catch (const QuarantineError& error) {
  encoder_.reset();
  last_chunk_.Clear();
  return Error{ErrorCode::kUnavailable, error.what()};
}

TransferReceiver::TransferReceiver(const pb::ReplicatedState& own_state, uint64_t first_request_number,
                                   std::string_view own_module)
    : own_module_(own_module) {
  if (!own_module.empty()) request_.set_module_sha256(std::string(to_view(compute_sha256({own_module}))));
  request_.set_request_number(first_request_number - 1);
  request_.mutable_next_rows()->Resize(kAllSeries.size(), 0);
  for (int series = 0; series < own_state.series_size(); ++series) {
    ranges_.at(series) = own_state.series(series);
    request_.set_next_rows(series, own_state.series(series).end());
  }
  request_.set_result_block_count(request_.next_rows(static_cast<int>(Series::kResults)));
  request_.set_chain_hash(own_state.chain_hash());
}

const pb::TransferRequest& TransferReceiver::make_request() {
  request_.set_request_number(request_.request_number() + 1);
  ++open_request_count_;
  return request_;
}

void TransferReceiver::add_rows(Series series, pb::TransferChunk::Rows& rows, const RowHandler& on_row) {
  const auto index = static_cast<int>(series);
  uint64_t row_number = rows.first_row();
  pb::SeriesRange& range = ranges_.at(index);
  // Trimmed results remain a gap until the whole archive has arrived.
  const bool adds_gap = rows.follows_gap() || rows.follows_archive();
  if (row_number > range.end()) adds_gap ? add_gap(range, row_number) : drop_rows_before(range, row_number);
  if (rows.follows_archive()) {
    request_.set_next_archive_digest("");
    request_.set_archived_block_count(row_number);
  }
  for (std::string& row : *rows.mutable_rows()) on_row(series, row_number++, std::move(row));
  range.set_end(row_number);
  request_.set_next_rows(index, row_number);
}

// An earlier sender may have been so far ahead of the last one that it skipped the rows which `state` needs.
bool TransferReceiver::adopt_ranges(pb::ReplicatedState& state) const {
  for (const Series series : kAllSeries) {
    pb::SeriesRange& range = *state.mutable_series(static_cast<int>(series));
    const pb::SeriesRange& received = ranges_.at(static_cast<int>(series));
    const bool needs_last_row =
        (series == Series::kResults || series == Series::kEpochs) && range.end() > range.first();
    const uint64_t required_row =
        series == Series::kCommands ? state.first_unresolved_batch() : range.end() - (needs_last_row ? 1 : 0);
    if (received.first() > required_row) return false;
    range.set_first(received.first());
    *range.mutable_earlier_rows() = received.earlier_rows();
  }
  return true;
}

Result<std::optional<TransferReceiver::Completion>> TransferReceiver::add_chunk(
    pb::TransferChunk chunk, const RowHandler& on_row, const ArchivePageHandler& on_archive_page) {
  const Status status = check_chunk_format(chunk, decoder_ && chunk.snapshot_id() == request_.snapshot_id());
  if (!status) return status.error();
  open_request_count_ = 0;
  for (int index = 0; index < chunk.series_size(); ++index) {
    add_rows(kAllSeries.at(index), *chunk.mutable_series(index), on_row);
  }
  if (chunk.has_archive_page()) {
    const pb::ArchivePage& page = chunk.archive_page();
    if (on_archive_page) on_archive_page(page);
    request_.set_next_archive_digest(page.next_digest());
    if (!page.has_next_digest()) {
      request_.clear_next_archive_digest();
      drop_rows_before(ranges_.at(static_cast<int>(Series::kResults)), request_.archived_block_count());
    }
  }
  request_.set_snapshot_id(chunk.snapshot_id());
  StateSnapshot& snapshot = completion_.snapshot;
  if (chunk.has_state()) {
    snapshot.state = std::move(*chunk.mutable_state());
    snapshot.unsealed_writes = std::move(*chunk.mutable_unsealed_writes());
    completion_.checkpoint = std::move(*chunk.mutable_checkpoint());
    if (!adopt_ranges(snapshot.state)) {
      return Error{ErrorCode::kMalformedSnapshot, "the state is older than the history rows that came before it"};
    }
    is_module_omitted_ = chunk.omits_module();
    decoder_.emplace(kAllSections);
  }
  for (const pb::SnapshotChunk& record_chunk : chunk.record_chunks()) {
    Result<std::optional<EpochState>> sealed = record_chunk.is_last() ? std::optional(EpochState()) : std::nullopt;
    if (!discards_records_) sealed = decoder_->add_chunk(record_chunk);
    if (!sealed) return sealed.error();
    request_.set_next_record_chunk(record_chunk.chunk_index() + 1);
    if (*sealed) {
      snapshot.sealed = std::move(**sealed);
      if (is_module_omitted_) snapshot.sealed.records.put_record(kModuleCodeKey, own_module_);
      return std::optional(std::move(completion_));
    }
  }
  return std::optional<Completion>();
}

pb::TransferRequest make_gap_request(const History& history, Series series) {
  pb::TransferRequest request;
  request.mutable_next_rows()->Resize(kAllSeries.size(), UINT64_MAX);
  request.mutable_end_rows()->Resize(kAllSeries.size(), 0);
  const pb::RowRange gap = get_last_gap(history.get_range(series));
  request.set_next_rows(static_cast<int>(series), gap.first());
  request.set_end_rows(static_cast<int>(series), gap.end());
  if (series == Series::kResults) {
    request.set_next_archive_digest(history.get_next_archive_digest());
    request.set_archived_block_count(gap.end());
  }
  // A peer that lags behind this member can still verify the first visible block.
  if (const pb::SeriesRange& results = history.get_range(Series::kResults); results.end() > results.first()) {
    request.set_result_block_count(results.first() + 1);
    request.set_chain_hash(history.read_chain_hash(results.first() + 1));
  }
  return request;
}

bool add_gap_chunk(History& history, Series series, pb::TransferChunk& chunk) {
  if (chunk.format_version() != kFormatVersion || chunk.series_size() <= static_cast<int>(series)) return false;
  if (chunk.has_archive_page()) {
    history.fill_archive_gap(chunk.archive_page());
    return true;
  }
  pb::TransferChunk::Rows& rows = *chunk.mutable_series(static_cast<int>(series));
  const pb::SeriesRange& range = history.get_range(series);
  const bool is_trimmed = rows.first_row() > get_last_gap(range).first();
  if (is_trimmed && series == Series::kResults) {
    if (rows.first_row() >= range.first()) return false;
    // The rows come before the archive, because the sender goes on trimming.
    history.split_gap(series, rows.first_row());
  } else if (is_trimmed) {
    history.abandon_gaps(series, rows.first_row());
  }
  uint64_t row_number = rows.first_row();
  for (std::string& row : *rows.mutable_rows()) {
    if (!has_gap(range) || row_number != get_last_gap(range).first()) break;
    history.fill_gap_row(series, std::move(row));
    ++row_number;
  }
  return is_trimmed || row_number > rows.first_row();
}

}  // namespace clustermap::store
