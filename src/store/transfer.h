#pragma once

#include "store/state_store.h"

// Copies one StateStore to another, one requested chunk at a time. The receiver keeps the history rows that it has, so
// it can change senders at any time and loses at most the records that it has received.
namespace clustermap::store {

inline constexpr uint32_t kMaxTransferChunkBytes = 32 << 20;

// Includes trimmed rows.
struct HistorySize {
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
};

class TransferSender {
 public:
  // Describes the Paxos log at the store's applied index.
  using CheckpointFactory = std::function<pb::PaxosCheckpoint()>;

  TransferSender() = default;
  // A snapshot that defers history still has the latest results; see History::find_first_required_row().
  explicit TransferSender(uint64_t required_result_count, uint64_t required_command_bytes = UINT64_MAX)
      : required_result_count_(required_result_count), required_command_bytes_(required_command_bytes) {}

  // Answers a repeated request with the same chunk. Errors: `history_diverged` if the receiver has results that `store`
  // contradicts, and `recovering` if it needs rows from a gap of `store`.
  Result<pb::TransferChunk> make_chunk(const pb::TransferRequest& request, const StateStore& store,
                                       const CheckpointFactory& make_checkpoint) {
    prepare_chunk(request, store.get_history());
    return finish_chunk(request, store, make_checkpoint);
  }
  // The two steps of make_chunk(). The first reads the disk, and may run on another thread, concurrently with
  // get_snapshot_index(). The second reads only the rows that were appended since.
  void prepare_chunk(const pb::TransferRequest& request, const History& history);
  Result<pb::TransferChunk> finish_chunk(const pb::TransferRequest& request, const StateStore& store,
                                         const CheckpointFactory& make_checkpoint);
  // The applied index of the state that is being sent, after which the receiver will need the log.
  std::optional<uint64_t> get_snapshot_index() const { return snapshot_index_; }

 private:
  // Returns true if `chunk` now reaches the end of every series, and of the archive unless that is deferred.
  Result<bool> add_history_rows(const pb::TransferRequest& request, const History& history, pb::TransferChunk& chunk);
  bool is_repeated(const pb::TransferRequest& request) const;
  bool continues_snapshot(const pb::TransferRequest& request) const;

  pb::TransferChunk prepared_chunk_;
  Result<bool> has_all_rows_ = false;  // Of `prepared_chunk_`, as add_history_rows() returns it.
  uint64_t required_result_count_ = UINT64_MAX;
  uint64_t required_command_bytes_ = UINT64_MAX;
  // For each series, the end of the rows that the next snapshot defers. It stays fixed, or each chunk could add a gap.
  std::optional<std::array<uint64_t, kAllSeries.size()>> first_required_rows_;
  std::optional<HistorySize> previous_history_size_;  // At the previous chunk.
  // The latest request that advanced the snapshot, and its answer.
  pb::TransferRequest last_request_;
  pb::TransferChunk last_chunk_;
  uint64_t snapshot_id_ = 0;
  std::optional<uint64_t> snapshot_index_;
  std::optional<SnapshotEncoder> encoder_;
  uint32_t next_record_chunk_ = 0;
};

using ArchivePageHandler = std::function<void(const pb::ArchivePage&)>;

class TransferReceiver {
 public:
  using RowHandler = std::function<void(Series series, uint64_t row_number, std::string row)>;
  struct Completion {
    StateSnapshot snapshot;
    pb::PaxosCheckpoint checkpoint;
  };

  // `own_state` and `own_module` are what the receiver holds. `first_request_number` must be nonzero and differ between
  // transfers.
  TransferReceiver(const pb::ReplicatedState& own_state, uint64_t first_request_number,
                   std::string_view own_module = {});

  // The receiver then neither keeps nor verifies the records, and its Completion has no `snapshot.sealed`.
  void discard_records() { discards_records_ = true; }
  // Requests the next chunk, or repeats the request for it.
  const pb::TransferRequest& make_request();
  // `chunk` answers any of the requests since the last chunk.
  bool is_expected(const pb::TransferChunk& chunk) const {
    return request_.request_number() - chunk.request_number() < open_request_count_;
  }
  // Returns the verified state after the last chunk. Errors: `unsupported_version` and those of SnapshotDecoder.
  Result<std::optional<Completion>> add_chunk(pb::TransferChunk chunk, const RowHandler& on_row,
                                              const ArchivePageHandler& on_archive_page = {});

 private:
  void add_rows(Series series, pb::TransferChunk::Rows& rows, const RowHandler& on_row);
  // Replaces the sender's ranges in `state` with the receiver's. Returns false if required rows are missing.
  bool adopt_ranges(pb::ReplicatedState& state) const;

  pb::TransferRequest request_;
  uint64_t open_request_count_ = 0;
  std::array<pb::SeriesRange, kAllSeries.size()> ranges_;  // The rows that the receiver has.
  std::string own_module_;
  bool is_module_omitted_ = false;
  bool discards_records_ = false;
  Completion completion_;
  std::optional<SnapshotDecoder> decoder_;
};

// Requests the start of the last gap of `series`, or the archive from a sender that has trimmed all of that gap's
// results. The caller sets the request number.
pb::TransferRequest make_gap_request(const History& history, Series series);
// Takes the answer to that request. Returns false if it did not shorten the gap.
bool add_gap_chunk(History& history, Series series, pb::TransferChunk& chunk);

}  // namespace clustermap::store
