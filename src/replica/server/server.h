#pragma once

#include <future>

#include "replica/server/free_space_monitor.h"
#include "replica/server/published_epoch_file.h"
#include "replica/server/revocations.h"
#include "replica/server/role_service.h"
#include "store/disk_database.h"
#include "worker_client/worker_client.h"

namespace clustermap::replica {

// Connects a Node to the disk, the worker, the peers, the roles and the clock.
class Server final : private Host {
 public:
  enum class Exit : uint8_t {
    kTerminated,
    kRestart,  // The store had failed, or get_superseding_stamp() is present. A new Server must follow.
  };

  // The constructor and run_event_loop() throw store::CorruptionError if they find the store damaged.
  Server(const NodeConfig& config, NodeOptions options);
  Exit run_event_loop();
  // If it is present, the caller must archive the store, and pass it to the next Server as `adopted_stamp`.
  std::optional<pb::GenerationStamp> get_superseding_stamp() const;

 private:
  int64_t get_unix_time_ms() override { return net::get_unix_time_ms(); }
  std::string get_key_sha256() override { return tls_context_.get_own_identity().key_sha256; }
  bool has_start_permit() override;
  void send_to_peer(MemberId peer_id, const pb::PeerMessage& message) override {
    peers_.send_message(peer_id, message);
  }
  void flush_output() override { loop_.flush_connections(); }
  void read_history(const store::History& /*history*/, const HistoryReader& reader,
                    const net::Callback& on_done) override {
    add_read(history_thread_, reader, on_done);
  }
  void read_request_ids(const store::History& /*history*/, const HistoryReader& reader,
                        const net::Callback& on_done) override {
    add_read(request_id_thread_, reader, on_done);
  }
  void invoke(pb::Invocation invocation) override { worker_.invoke(std::move(invocation)); }
  void refresh_records(CommandIndex command_index) override { worker_.refresh_records(command_index); }
  void discard_speculative_writes() override { worker_.discard_speculative_writes(); }
  void reload_records() override { worker_.reload_records(); }
  void restart_executor() override { worker_.restart_executor(); }
  void publish_update(Stage stage, const pb::StateUpdate& update) override;
  void publish_snapshot(Stage stage) override;

  store::DiskDatabase::Handlers make_database_handlers();
  WorkerClient::Handlers make_worker_handlers();
  PeerNetwork::Handlers make_peer_handlers();
  void add_read(HistoryThread& thread, const HistoryReader& reader, const net::Callback& on_done);
  void adopt_channel(pb::ProcessRole role, std::unique_ptr<Channel> channel);
  void handle_storage_failure(const std::exception_ptr& failure);

  // Flushes the Node once, after all input that is ready in this iteration of the event loop.
  void schedule_flush();
  void flush_node();
  // Keeps the event loop from sleeping until poll_deadline_: waking a thread takes longer than most steps of a commit.
  void poll_for_input();
  void close_revoked_connections();
  void handle_tick();
  pb::ReplicaStatus get_status() const;
  void publish_status_if_reconfigured();
  void publish_status();
  void record_configuration();
  void consume_start_permit();
  void begin_shutdown();

  const NodeConfig& config_;
  const Duration busy_poll_time_;
  net::EventLoop loop_;
  net::TlsContext tls_context_;
  store::DiskDatabase database_;
  Node node_;
  HistoryThread history_thread_{loop_, node_.get_store().get_history()};
  HistoryThread request_id_thread_{loop_, node_.get_store().get_history()};
  Revocations revocations_{loop_, config_, tls_context_, node_};
  const PeerCheck check_peer_ = std::bind_front(&Revocations::check_peer, &revocations_);
  WorkerClient worker_;
  PeerNetwork peers_;
  RoleService roles_;
  PublishedEpochFile published_epoch_file_{loop_, config_, node_, roles_};
  FreeSpaceMonitor free_space_monitor_{loop_, config_};
  HandshakeListener listener_;
  net::Timer tick_timer_{loop_};
  net::Timer flush_timer_{loop_};
  net::Clock::time_point flush_time_;

  bool is_flush_scheduled_ = false;
  bool is_polling_ = false;
  bool is_start_permit_consumed_ = false;
  uint64_t checked_access_version_ = 0;  // Open connections were checked against the revocations up to here.
  net::Clock::time_point poll_deadline_;
  net::Clock::time_point node_time_ = net::Clock::now();
  net::Clock::time_point next_status_time_;
  std::tuple<bool, bool, MemberId> published_status_;  // Quorum, suspicion and leader.
  std::string published_configuration_;                // Members and active module.
  std::string recorded_configuration_;
  std::future<void> members_write_;
  std::optional<net::Clock::time_point> shutdown_deadline_;
  bool is_transferring_ = false;
};

}  // namespace clustermap::replica
