#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "base/section.h"
#include "protocol/local.pb.h"
#include "protocol/store.pb.h"
#include "store/page_timer.h"
#include "store/result_archive.h"
#include "store/series_range.h"
#include "store/write_buffer.h"

namespace clustermap::store {

// Consecutive epochs, by number, which an earlier process has published ahead of the store.
using RecoveredEpochs = std::map<uint64_t, pb::StoredEpoch>;

// A table of immutable rows, numbered from 0, that are equal on all replicas. Each row has a weight: its result count
// in kResults, and otherwise its size in bytes.
enum class Series : uint8_t { kCommands, kResults, kEpochs, kReproducers };
inline constexpr std::array kAllSeries = {Series::kCommands, Series::kResults, Series::kEpochs, Series::kReproducers};

struct Retention {
  uint64_t result_count = 5'000'000;
  uint64_t archive_days = 30;           // The age up to which trimmed results stay in the ResultArchive.
  uint64_t command_bytes = 2ULL << 30;  // An eighth of this is kept in addition for the reproducers of faults.
  uint64_t epoch_count = 2'500'000;
  uint64_t epoch_bytes = 2ULL << 30;
  // The most results that are kept beyond `result_count`, so that one principal's flood displaces no recent result of
  // another.
  uint64_t protected_result_count = 20'000'000;
  // This epoch and the later ones are kept up to twice `epoch_count` and `epoch_bytes`.
  EpochNumber oldest_needed_epoch = UINT64_MAX;
  // A Unix time that has certainly passed. It limits the age of results, whose timestamps are only upper bounds.
  int64_t expiry_time_ms = INT64_MAX;
};

struct TrimPlan {
  std::array<uint64_t, kAllSeries.size()> first_rows{};  // To retain.
  std::vector<pb::ResultBlock> archived_blocks;          // Those right before the first retained one.
  uint64_t end_block = 0;                                // Further plans archive the blocks up to here.
  int64_t expiry_time_ms = 0;
  uint64_t archive_days = 0;
};

std::string make_request_key(std::string_view principal, std::string_view request_id);
// The text that stands for `command` in the audit trail and in the comparison with a retry.
const std::string& get_audit_body(const pb::Command& command);

// Past commands, results and epochs, with indexes by request id, principal and fault.
class History {
 public:
  // Updates `state.series`, which the caller stores in the same batch.
  History(WriteBuffer& buffer, pb::ReplicatedState& state) : buffer_(buffer), state_(state) {}

  // What another thread needs to read the present rows, until they are trimmed.
  struct Snapshot {
    WriteBuffer::Snapshot writes;
    pb::ReplicatedState state;
    PageTimer::Limit page_time_limit;
    uint64_t trim_end_block = 0;
  };
  // `buffer` holds `snapshot.writes`.
  History(WriteBuffer& buffer, Snapshot& snapshot)
      : buffer_(buffer),
        state_(snapshot.state),
        trim_end_block_(snapshot.trim_end_block),
        page_time_limit_(snapshot.page_time_limit) {}
  Snapshot take_snapshot() const { return {buffer_.take_snapshot(), state_, page_time_limit_, trim_end_block_}; }
  // Returns a view in which reads of epochs continue in `epochs`, which may be null.
  History make_extended_view(const RecoveredEpochs* epochs) const {
    History view = *this;
    view.recovered_epochs_ = epochs;
    return view;
  }

  // A page of results, epochs or transferred rows ends early once it has waited this long for the disk.
  void set_page_time_limit(PageTimer::Limit limit) { page_time_limit_ = limit; }
  PageTimer start_page_timer() const { return PageTimer(page_time_limit_); }

  // Returns the row number.
  uint64_t append_commands(const pb::PaxosEntry& entry);
  // Moves the reproducers of faults out of `block`.
  void append_results(pb::ResultBlock& block);
  // The weight of the row excludes `rewind`, so that it equals the weight which release 0.1 computes.
  void append_epoch(pb::StoredEpoch epoch, const pb::StoredEpoch& rewind);
  // Never trims a command that has no result. Does nothing while a series has a gap.
  void trim_rows(const Retention& retention) { apply_trim_plan(plan_trimming(retention)); }
  // The two steps of trim_rows(), of which only the first reads the disk. Rows may be appended between them.
  TrimPlan plan_trimming(const Retention& retention) const;
  void apply_trim_plan(const TrimPlan& plan);
  // The last trim_rows() left results to archive, so that it would not occupy the event loop.
  bool has_results_to_trim() const { return get_range(Series::kResults).first() < trim_end_block_; }
  void discard_rows_before(Series series, uint64_t row_number);
  // For a restore that lacks their writes: frees the request ids of the results after `last_epoch`, which stay in the
  // audit trail. Submits batches.
  void release_request_ids(EpochNumber last_epoch);

  pb::PaxosEntry read_commands(uint64_t row_number) const;
  // The result has no body and no reproducer. A trimmed one is abridged, as ResultArchive describes.
  std::optional<pb::CommandResult> find_result(std::string_view request_key, ReadMode mode = ReadMode::kBlocking) const;
  // A result whose command is trimmed has no body.
  pb::ReplicaEvent::Results list_results(const pb::ReplicaRequest::ListResults& request) const;
  pb::EncodedEpochsEvent::Epochs read_epochs(EpochNumber first_epoch, uint64_t limit, SectionMask sections) const;
  pb::EncodedEpochsEvent::Epochs read_previous_records(EpochNumber first_epoch, uint64_t limit,
                                                       SectionMask sections) const;
  // Whether the answer to `request` could differ if there were no gaps.
  bool needs_missing_rows(const pb::ReplicaRequest& request) const;
  // That of the newest epoch.
  std::string read_next_sampled_key() const;
  // False only if the first `block_count` result blocks are known to end in another chain hash.
  bool matches_chain_hash(uint64_t block_count, std::string_view chain_hash) const;

  const pb::SeriesRange& get_range(Series series) const { return state_.series(static_cast<int>(series)); }
  // The stored form of a retained row: the total weight of all earlier rows, then the message.
  std::string read_row(Series series, uint64_t row_number, ReadMode mode = ReadMode::kBlocking) const;
  // Stores and indexes another replica's row. It stays invisible until the range includes it.
  void import_row(Series series, uint64_t row_number, std::string row);

  // Old rows are missing, and readers see only those after the last gap, as if the others were trimmed.
  bool has_gap(Series series) const { return store::has_gap(get_range(series)); }
  bool has_gaps() const;
  bool lacks_request_ids() const { return has_gap(Series::kResults); }
  // The first row that a snapshot must include, if it is to have the latest results. These end at `result_count`
  // results or at `command_bytes` of their commands.
  uint64_t find_first_required_row(Series series, uint64_t result_count, uint64_t command_bytes) const;
  // Stores and indexes the first row of the last gap.
  void fill_gap_row(Series series, std::string row);
  void split_gap(Series series, uint64_t row_number) { split_last_gap(get_mutable_range(series), row_number); }
  // Treats the rows before `row_number` as trimmed, except those after the last gap.
  void abandon_gaps(Series series, uint64_t row_number = UINT64_MAX);
  // That after the first `block_count` result blocks, the last of which must be stored.
  std::string read_chain_hash(uint64_t block_count) const;

  ResultArchive& get_archive() { return archive_; }
  const ResultArchive& get_archive() const { return archive_; }
  // The archive always covers this many result blocks.
  uint64_t count_archived_blocks() const { return get_oldest_row(get_range(Series::kResults)); }
  // Where the download of a peer's archive continues.
  const std::string& get_next_archive_digest() const { return state_.next_archive_digest(); }
  // `page` must start there, in an archive that covers every gap. The last page closes the gaps.
  void fill_archive_gap(const pb::ArchivePage& page);

 private:
  pb::SeriesRange& get_mutable_range(Series series) { return *state_.mutable_series(static_cast<int>(series)); }
  std::optional<pb::CommandResult> find_retained_result(std::string_view request_key, ReadMode mode) const;
  // An id that release 0.4 trimmed may have been used again, in a block that is already indexed.
  bool has_later_result(std::string_view request_key, uint64_t block_number) const;
  uint64_t append_row(Series series, const google::protobuf::MessageLite& message, std::optional<uint64_t> weight);
  void index_results(uint64_t block_number, const pb::ResultBlock& block);
  template <typename Message>
  Message read_message(Series series, uint64_t row_number, ReadMode mode = ReadMode::kBlocking) const;
  // Returns the last retained block that starts at or before `command_index`, or the first block if there is none.
  uint64_t find_block(CommandIndex command_index) const;
  uint64_t find_first_retained_row(Series series, uint64_t retained_weight) const;
  uint64_t find_first_retained_epoch_row(const Retention& retention) const;
  EpochNumber get_oldest_epoch() const;
  // Visits the rows of up to `limit` epochs, while `visitor` returns true.
  void visit_epochs(EpochNumber first_epoch, uint64_t limit,
                    const std::function<bool(const pb::StoredEpoch&)>& visitor) const;
  std::set<std::string> find_dominant_principals(uint64_t result_count) const;
  uint64_t find_first_retained_block(const Retention& retention) const;
  // Returns a page of the blocks before `end_block`.
  std::vector<pb::ResultBlock> read_oldest_blocks(uint64_t end_block) const;
  void add_reproducer(const pb::ResultBlock& block, pb::CommandResult& result) const;
  std::optional<uint64_t> seek_block(const pb::ReplicaRequest::ListResults& request, uint64_t block_number) const;

  WriteBuffer& buffer_;
  pb::ReplicatedState& state_;
  ResultArchive archive_{buffer_};
  uint64_t trim_end_block_ = 0;
  PageTimer::Limit page_time_limit_;
  const RecoveredEpochs* recovered_epochs_ = nullptr;
};

}  // namespace clustermap::store
