#pragma once

#include "paxos/types.h"
#include "protocol/epoch_codec.h"
#include "protocol/peer.pb.h"
#include "protocol/worker.pb.h"
#include "store/history.h"

namespace clustermap::replica {

// Times are durations since the start of the Node.
using paxos::Duration;

// How far a sealed state has come. Each stage has its own sequence of publications and its own read barriers.
enum class Stage : uint8_t {
  kChosen,  // Durable on a majority, and on this member unless its disk is slow.
  kSynced,  // Also durable on this member, which therefore never has an older state at this stage.
};

// Must use nothing but its argument and its own captured values, because another thread may call it.
using HistoryReader = std::function<void(const store::History&)>;

// The outputs of a Node, other than its disk writes. No method may call back into the Node's non-const methods.
class Host {
 public:
  virtual ~Host() = default;

  // Used only by ClusterClock.
  virtual int64_t get_unix_time_ms() = 0;
  // Of the certificate that this member presents to its peers.
  virtual std::string get_key_sha256() { return {}; }
  // Whether this member permits the first start of a new cluster. Called only while it has no epoch.
  virtual bool has_start_permit() { return true; }
  // The message may be lost, duplicated or reordered.
  virtual void send_to_peer(MemberId peer_id, const pb::PeerMessage& message) = 0;

  // Sends the queued messages, invocations and publications now, because other work follows that nobody waits for.
  virtual void flush_output() {}

  // Calls `reader` with `history` or a later state of it, and then `on_done`. A host that does so later, to keep a
  // stalled disk from stalling the Node, must then call Node::flush_effects().
  virtual void read_history(const store::History& history, const HistoryReader& reader,
                            const std::function<void()>& on_done) {
    reader(history);
    on_done();
  }

  // As read_history(), for reads that commands wait for.
  virtual void read_request_ids(const store::History& history, const HistoryReader& reader,
                                const std::function<void()>& on_done) {
    read_history(history, reader, on_done);
  }

  // These have the contracts of the WorkerClient methods of the same names.
  virtual void invoke(pb::Invocation invocation) = 0;
  virtual void refresh_records(CommandIndex command_index) = 0;
  virtual void discard_speculative_writes() = 0;
  virtual void reload_records() = 0;
  virtual void restart_executor() { reload_records(); }

  // Node::get_published_state(`stage`) now includes `update`.
  virtual void publish_update(Stage stage, const pb::StateUpdate& update) = 0;
  // Node::get_published_state(`stage`) was replaced and may have skipped epochs.
  virtual void publish_snapshot(Stage stage) = 0;
};

}  // namespace clustermap::replica
