#pragma once

#include "replica/server/feed.h"
#include "replica/server/history_thread.h"
#include "replica/server/paced_queue.h"
#include "replica/server/peer_network.h"
#include "store/timestamp_index.h"

namespace clustermap::replica {

// Serves protocol/local.proto to this member's roles.
class RoleService {
 public:
  // `on_node_input` is called after each request that needs Node::flush_effects(), and `on_barrier_passed` before
  // the reply to a read barrier.
  RoleService(net::EventLoop& loop, MemberId member_id, Node& node, PeerNetwork& peers, net::Callback on_node_input,
              net::Callback on_barrier_passed);

  void adopt_channel(pb::ProcessRole role, std::unique_ptr<Channel> channel, pb::ReplicaStatus status);
  void publish_status(pb::ReplicaStatus status);
  void publish_update(Stage stage, const pb::StateUpdate& update);
  void publish_snapshot(Stage stage);
  // Relays can read `epochs` until the next snapshot of Stage::kChosen, which replaces the Node's recovered state.
  void set_recovered_epochs(store::RecoveredEpochs epochs) {
    recovered_epochs_ = std::make_shared<const store::RecoveredEpochs>(std::move(epochs));
  }
  // Passes a message to this member's connections that it addresses, or to the source of a forwarded query.
  void deliver_routed_message(pb::RoutedMessage message);
  void forward_message(pb::IndirectMessage indirect);

 private:
  using SessionId = uint64_t;
  struct RoleConnection {
    // Subscribers never go back to an older epoch by themselves, so a relay need not wait for this member's disk.
    Stage get_stage() const { return role == pb::ROLE_RELAY ? Stage::kChosen : Stage::kSynced; }

    pb::ProcessRole role;
    std::unique_ptr<Channel> channel;
    std::optional<Feed> feed;
    // Null while a thread prepares a chunk.
    std::shared_ptr<store::TransferSender> backup_sender = std::make_shared<store::TransferSender>();
  };

  void handle_frame(SessionId id, std::string_view payload);
  void handle_request(SessionId id, RoleConnection& role_connection, pb::ReplicaRequest& request);
  void queue_epoch_read(SessionId id, pb::ProcessRole role, const pb::ReplicaRequest& request);
  void read_history(SessionId id, const pb::ReplicaRequest& request);
  void send_backup_chunk(SessionId id, const pb::ReplicaRequest& request,
                         const std::shared_ptr<store::TransferSender>& sender);
  void finish_barrier(SessionId id, uint64_t tag, bool is_passed);
  void send_status(const RoleConnection& role_connection);
  void route_message(SessionId id, pb::RoutedMessage message);
  void send_to_member(MemberId destination_id, const pb::PeerMessage& envelope);
  // Does nothing if the connection has ended.
  void send_reply(SessionId id, uint64_t tag, pb::ReplicaEvent event);
  // A follower's controller is idle, so an update alone does not wake it. Its events leave with the next status.
  void send_feed_events(bool skips_controller = false);

  MemberId member_id_;
  Node& node_;
  PeerNetwork& peers_;
  net::Callback on_node_input_;
  net::Callback on_barrier_passed_;
  std::map<SessionId, RoleConnection> role_connections_;
  SessionId last_role_connection_id_;
  pb::ReplicaEvent status_event_;
  std::shared_ptr<const store::RecoveredEpochs> recovered_epochs_;
  net::Timer feed_timer_;
  PacedQueue relay_reads_;
  // Subscribers must not delay the reads of the other roles.
  store::TimestampIndex timestamp_index_;  // Only the reads of `history_thread_` use it.
  HistoryThread relay_history_thread_;
  HistoryThread history_thread_;
};

}  // namespace clustermap::replica
