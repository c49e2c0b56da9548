#pragma once

#include "store/state_store.h"

// Copies one StateStore to another, one requested chunk at a time. The receiver keeps the history rows that it has, so
// it can change senders at any time and loses at most the records that it has received.
namespace clustermap::store {

class TransferSender {
 public:
  // Describes the Paxos log at the store's applied index.
  using CheckpointFactory = std::function<pb::PaxosCheckpoint()>;

  // Returns `history_diverged` if the receiver has results that `store` contradicts.
  Result<pb::TransferChunk> make_chunk(const pb::TransferRequest& request, const StateStore& store,
                                       const CheckpointFactory& make_checkpoint);
  // The applied index of the state that is being sent, after which the receiver will need the log.
  std::optional<uint64_t> get_snapshot_index() const { return snapshot_index_; }

 private:
  uint64_t snapshot_id_ = 0;
  std::optional<uint64_t> snapshot_index_;
  std::optional<SnapshotEncoder> encoder_;
  uint32_t next_record_chunk_ = 0;
};

class TransferReceiver {
 public:
  using RowHandler = std::function<void(Series series, uint64_t row_number, std::string row)>;
  struct Completion {
    StateSnapshot snapshot;
    pb::PaxosCheckpoint checkpoint;
  };

  // `own_state` is what the receiver holds. `first_request_number` must be nonzero and differ between transfers.
  TransferReceiver(const pb::ReplicatedState& own_state, uint64_t first_request_number);

  // Supersedes all earlier requests.
  const pb::TransferRequest& make_request();
  bool is_expected(const pb::TransferChunk& chunk) const { return chunk.request_number() == request_.request_number(); }
  // Returns the verified state after the last chunk. Errors: `unsupported_version` and those of SnapshotDecoder.
  Result<std::optional<Completion>> add_chunk(pb::TransferChunk chunk, const RowHandler& on_row);

 private:
  void add_rows(Series series, pb::TransferChunk::Rows& rows, const RowHandler& on_row);

  pb::TransferRequest request_;
  std::array<uint64_t, kAllSeries.size()> first_rows_{};  // Of the consecutive rows that end at request_.next_rows.
  Completion completion_;
  std::optional<SnapshotDecoder> decoder_;
};

}  // namespace clustermap::store
