#pragma once

#include <random>

#include "replica/context.h"
#include "store/transfer.h"

namespace clustermap::replica {

// Sends snapshots to peers whose logs end before this member's begins, and receives one in the opposite case.
// The receiver requests the next chunk only when its disk has taken the earlier ones. Leader changes do not matter.
class SnapshotExchange {
 public:
  SnapshotExchange(const Context& context, store::StateStore& store, uint64_t random_seed)
      : context_(context), store_(store), random_(random_seed) {}

  // During a download, changes to `sender_id` only if the current sender is silent.
  void start_download(MemberId sender_id);
  void handle_request(MemberId receiver_id, const pb::TransferRequest& request);
  // Returns the snapshot after its last chunk.
  std::optional<store::TransferReceiver::Completion> handle_chunk(pb::TransferChunk chunk);
  // Requests the next chunk and ends idle transfers. `unwritten_bytes` is the backlog of this member's disk.
  void continue_transfers(size_t unwritten_bytes);

  Result<pb::TransferChunk> make_chunk(store::TransferSender& sender, const pb::TransferRequest& request) const;
  // The receivers of this member's snapshots will need the log after this index.
  paxos::LogIndex get_releasable_index() const;
  bool is_receiving() const { return download_.has_value(); }

 private:
  struct Upload {
    store::TransferSender sender;
    Duration request_time{};
  };
  struct Download {
    store::TransferReceiver receiver;
    MemberId sender_id;
    Duration demand_time;
    Duration chunk_time;
    std::optional<Duration> request_time;
  };

  const Context& context_;
  store::StateStore& store_;
  std::mt19937_64 random_;
  std::map<MemberId, Upload> uploads_;
  std::optional<Download> download_;
};

}  // namespace clustermap::replica
