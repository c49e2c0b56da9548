#pragma once

#include <random>
#include <set>

#include "replica/history_backfill.h"
#include "store/transfer.h"

namespace clustermap::replica {

// Sends snapshots to peers whose logs end before this member's begins, and receives one in the opposite case.
// The receiver requests the next chunk only when its disk has taken the earlier ones. Leader changes do not matter.
class SnapshotExchange {
 public:
  SnapshotExchange(const Context& context, store::StateStore& store, uint64_t random_seed)
      : context_(context), store_(store), random_(random_seed), backfill_(context, store.get_history(), random_()) {}

  // During a download, changes to `sender_id` only if the current sender is silent.
  void start_download(MemberId sender_id);
  void handle_request(MemberId receiver_id, pb::TransferRequest request);
  void handle_keepalive(MemberId receiver_id);
  // Continues the download from another peer.
  void handle_refusal(MemberId sender_id);
  void handle_partial_message(MemberId sender_id);
  // Returns the snapshot after its last chunk.
  std::optional<store::TransferReceiver::Completion> handle_chunk(pb::TransferChunk chunk);
  // Requests the next chunk and ends idle transfers. `unwritten_bytes` is the backlog of this member's disk.
  void continue_transfers(size_t unwritten_bytes, bool is_publication_backlogged);

  // Call after TransferSender::prepare_chunk().
  Result<pb::TransferChunk> finish_chunk(store::TransferSender& sender, const pb::TransferRequest& request) const;
  // The receivers of this member's snapshots will need the log after this index.
  paxos::LogIndex get_releasable_index() const;
  bool is_receiving() const { return download_.has_value(); }
  // The store holds a part of another log than the sender's. Its owner must archive it, and start a new Node.
  bool has_foreign_rows() const { return has_foreign_rows_; }
  // Whether a gap of the history has shrunk since the last call, so that the store's state must be written.
  bool take_state_change() { return std::exchange(is_state_changed_, false); }

 private:
  struct Upload {
    std::shared_ptr<store::TransferSender> sender;
    Duration request_time{};
    uint64_t snapshot_history_bytes = 0;  // count_history_bytes() when the snapshot was taken.
    ChunkSplitter splitter{};
    bool is_reading = false;  // Host::read_history() is preparing a chunk.
  };
  struct Download {
    store::TransferReceiver receiver;
    MemberId sender_id;
    Duration start_time;
    MemberId next_sender_id = 0;  // Takes over if the sender is silent.
    Duration activity_time{};     // Of the last demand for a snapshot, or of the last bytes from the sender.
    Duration keepalive_time{};
    Duration silence_start_time{};  // Of the open request, or of the last bytes from the sender after it.
    // Doubles with each replaced sender, because the next one starts the map again and may be as slow.
    Duration sender_timeout = std::chrono::seconds(5);
    std::set<MemberId> silent_sender_ids{};
    ChunkTimer timer{};
    ChunkAssembler assembler{};
  };

  bool has_state() const { return store_.get_state().applied_index() > 0; }
  // Returns `preferred_id` unless it has refused recently or was replaced as silent, and otherwise the most advanced
  // other peer, or 0.
  MemberId select_sender(MemberId preferred_id) const;
  // A sender whose disk hangs still answers the core, which therefore keeps proposing it.
  void replace_silent_sender();
  void send_chunk(MemberId receiver_id, const pb::TransferRequest& request);
  void request_chunk();
  // All bytes that were ever appended to the commands and the epochs, which approximates those of the log.
  uint64_t count_history_bytes() const;

  const Context& context_;
  store::StateStore& store_;
  std::mt19937_64 random_;
  std::map<MemberId, Upload> uploads_;
  std::optional<Download> download_;
  std::map<MemberId, Duration> refusal_times_;
  HistoryBackfill backfill_;  // Runs only between downloads.
  bool is_state_changed_ = false;
  bool has_foreign_rows_ = false;
};

}  // namespace clustermap::replica
