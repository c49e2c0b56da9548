#pragma once

#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

#include "config/config.h"
#include "feed/freshness.h"
#include "net/connection.h"
#include "protocol/epoch_codec.h"
#include "protocol/local.pb.h"
#include "protocol/shared_epoch_codec.h"

namespace clustermap {

// A role's connection to the replica of its member, with the sealed records, which it maps from the replica's memory
// and whose epoch never decreases. Reconnects indefinitely. Handlers run only from the event loop.
class ReplicaClient {
 public:
  struct Handlers {
    // get_state() was replaced and may have skipped epochs.
    net::Callback on_snapshot = [] {};
    // get_state() now includes `update`.
    std::function<void(const pb::StateUpdate& update)> on_update = [](const auto&) {};
    // get_status() or is_stale() may have changed.
    net::Callback on_status = [] {};
    std::function<void(const pb::RoutedMessage&)> on_routed_message = [](const auto&) {};
  };
  // Called exactly once. Besides the replica's errors, the event may hold the error `not_connected` (the request was
  // not sent, as before the first on_status) or `connection_lost` (it may have been executed).
  using ReplyHandler = std::function<void(pb::ReplicaEvent& reply)>;
  using BarrierHandler = std::function<void(bool is_current)>;

  // Less than feed::kMaxFreshAge, so that a relay accepts no failover shortly before its subscribers turn stale.
  static constexpr std::chrono::seconds kMaxConfirmationAge{2};

  // With `sections` 0 there is no feed.
  ReplicaClient(net::EventLoop& loop, const NodeConfig& config, pb::ProcessRole role, SectionMask sections,
                Handlers handlers);

  // Epoch 0 until the first snapshot of a bootstrapped cluster.
  const EpochState& get_state() const { return state_; }
  // The latest status. While the replica is disconnected or silent, `quorum` is false and `leader_id` is 0.
  const pb::ReplicaStatus& get_status() const { return status_; }
  // An earlier and less certain sign of silence, for callers that can try another member at little cost.
  bool is_status_overdue() const;
  // True without quorum, and unless get_state() has every command that was acknowledged 2 s ago. Periodic read barriers
  // establish that, so a slow link or a pause of this process cannot hide it.
  bool is_stale() const;
  // False before the first snapshot and while the replica's disk is suspect.
  bool has_records() const { return get_state().epoch != 0 && !get_status().suspect(); }
  // Unix time by the clocks of a majority, as in the timestamps of commands. It counts on by os::BootClock, which never
  // steps, and while stale from the last certain time. Unless has_cluster_time(), it is this machine's wall clock.
  int64_t get_cluster_time_ms() const;
  // False until this process has learned the clocks of a majority.
  bool has_cluster_time() const { return time_offset_ms_.has_value(); }
  // Whether get_cluster_time_ms(), an upper bound, is close to the lower bound in the status.
  bool is_time_certain() const;
  // When the latest read barrier that has passed was sent.
  feed::TimePoint get_confirmation_time() const { return freshness_.get_confirmation_time(); }
  // The connected replica has shown that get_state() belongs to its history.
  bool is_state_verified() const { return is_state_verified_; }
  // get_state() is ahead of a replica that has passed a read barrier, so it belongs to another branch.
  bool has_diverged() const { return has_diverged_; }

  void send_request(pb::ReplicaRequest request, ReplyHandler on_reply);
  // Passes true once get_state() includes every command acknowledged before this call, or false without quorum.
  // Concurrent calls share requests.
  void wait_for_read_barrier(BarrierHandler handler);
  // Dropped while disconnected.
  void send_routed_message(pb::RoutedMessage message);
  void send_routed_message(pb::RoutedMessage::Scope scope, pb::ProcessRole role,
                           const google::protobuf::MessageLite& payload);
  void send_routed_message(const pb::RoutedMessage::Address& destination, pb::ProcessRole role,
                           const google::protobuf::MessageLite& payload);
  // See ReplicaRequest.oldest_needed_epoch.
  void defer_trimming(EpochNumber oldest_needed_epoch);
  // Sends `payload` to the gateway at `source`.
  void answer_gateway(const pb::RoutedMessage::Address& source, const google::protobuf::MessageLite& payload);

 private:
  void connect_to_replica();
  void handle_disconnect(const std::string& reason);
  Status handle_event(pb::ReplicaEvent& event);
  void handle_status(pb::ReplicaStatus& status);
  Status handle_snapshot_chunk(const pb::SnapshotChunk& chunk);
  Status handle_shared_epoch(const pb::SharedEpoch& message, bool is_snapshot);
  void handle_snapshot(EpochState snapshot);
  Status handle_update(const pb::StateUpdate& update);
  void adopt_state_if_caught_up();
  void check_liveness();
  void clear_quorum();
  void send_read_barrier();
  void renew_confirmation();
  void notify_if_staleness_changed();
  void fail_pending_requests(const std::string& reason);

  net::EventLoop& loop_;
  NodeConfig config_;
  pb::ProcessRole role_;
  SectionMask sections_;
  Handlers handlers_;

  net::ConnectionPtr connection_;
  net::Timer reconnect_timer_;
  net::Timer liveness_timer_;
  net::Timer barrier_timer_;
  // Counted in timer ticks, so that a pause of this process does not count against the replica.
  int silent_tick_count_ = 0;
  int unverified_tick_count_ = 0;
  std::string last_disconnect_reason_;

  SnapshotDecoder snapshot_decoder_;
  SharedEpochDecoder shared_epoch_decoder_;
  std::optional<EpochState> next_shared_state_;  // The result of the next update.
  EpochState state_;
  // Follows the connected replica for as long as that is behind state_.
  std::optional<EpochState> lagging_state_;
  pb::ReplicaStatus status_;
  std::optional<int64_t> time_offset_ms_;          // The last cluster time minus os::BootClock.
  std::optional<int64_t> certain_time_offset_ms_;  // The same for the last time that was certain.
  bool is_state_verified_ = false;
  bool has_diverged_ = false;
  feed::Freshness freshness_;
  feed::TimePoint next_barrier_time_;
  int pending_barrier_count_ = 0;
  bool was_stale_ = true;  // As of the last on_status.

  uint64_t next_tag_ = 1;
  std::unordered_map<uint64_t, ReplyHandler> reply_handlers_;
  std::vector<BarrierHandler> barrier_handlers_;
};

}  // namespace clustermap
