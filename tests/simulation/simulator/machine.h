#pragma once

#include "replica/node.h"
#include "simulator/disk.h"
#include "simulator/scheduler.h"
#include "simulator/worker.h"

namespace clustermap::simulation {

class Cluster;

// One member: a disk and, while it runs, a production replica::Node with a worker.
class Machine final : private replica::Host {
 public:
  Machine(Cluster& cluster, MemberId member_id, pb::PaxosConfiguration seed_configuration);

  MemberId get_id() const { return member_id_; }
  // Null unless the process runs.
  const replica::Node* get_node() const { return node_.get(); }
  const Disk& get_disk() const { return disk_; }
  // Synced writes were lost, and the recovery that followed is not durable yet.
  bool has_lost_data() const { return has_lost_data_; }
  // The disk holds a finished recovery, so the member can vote with a bare majority.
  bool is_intact() const { return has_recovered_; }

  // Does nothing if the process runs.
  void start_process();
  // A random prefix of the unsynced batches survives. Peers are told only if `closes_connections`.
  void crash_process(bool closes_connections);
  void report_disconnection(MemberId peer_id);
  void set_paused(bool is_paused);
  // Crashes the process and replaces the disk. `image.sync_position` decides whether the member can notice by itself.
  void replace_disk(Disk::Image image);
  // Crashes the process and moves it to an exact copy of the disk, which it cannot tell from an old one.
  // Unless `is_adopted`, the copy counts as lost data until its recovery is durable, or until adopt_disk().
  void copy_disk(bool is_adopted = true);
  void adopt_disk() { copy_verdict_ = paxos::DiskVerdict::kUnverified; }
  // The next starts find no copy of the sync position in memory, until one has synced a write.
  void clear_memory() { is_rebooted_ = true; }
  // The disk takes no more writes until the next start.
  void fail_storage();
  void set_sync_latency(Duration sync_latency) { sync_latency_ = sync_latency; }
  // Applies to the reads that a real member runs on other threads.
  void set_history_read_latency(Duration latency) { history_read_latency_ = latency; }
  void set_uncached_table(std::optional<store::Table> table) { disk_.set_uncached_table(table); }
  // Delays each snapshot chunk that this member sends by `delay` for each byte.
  void set_chunk_byte_delay(Duration delay) { chunk_byte_delay_ = delay; }
  void corrupt_worker() { worker_.corrupt_memory(); }
  void kill_worker();
  void stall_worker(Duration duration);

  // Passes an input to the Node soon, unless the process crashes first.
  void post_input(std::function<void(replica::Node&)> input);

 private:
  int64_t get_unix_time_ms() override;
  void send_to_peer(MemberId peer_id, const pb::PeerMessage& message) override;
  void read_history(const store::History& history, const replica::HistoryReader& reader,
                    const std::function<void()>& on_done) override;
  void invoke(pb::Invocation invocation) override { worker_.invoke(std::move(invocation)); }
  void refresh_records(CommandIndex index) override {
    worker_.refresh_records(index, node_->get_store().get_installed_records());
  }
  void discard_speculative_writes() override { worker_.discard_speculative_writes(); }
  void reload_records() override { worker_.load_records(node_->get_store().get_installed_records()); }
  void publish_update(replica::Stage stage, const pb::StateUpdate& update) override;
  void publish_snapshot(replica::Stage stage) override;

  void send_packet(MemberId peer_id, pb::PeerMessage packet);
  // Runs `action` after `delay`, unless `is_scheduled` is already set or the process crashes first.
  void schedule_once(bool& is_scheduled, Duration delay, std::function<void()> action);
  void schedule_tick();
  void schedule_sync();
  void schedule_invocation();
  void run_step();
  void check_published_state(replica::Stage stage);
  void track_recovery();

  Cluster& cluster_;
  Scheduler& scheduler_;
  const MemberId member_id_;
  pb::PaxosConfiguration seed_configuration_;
  Disk disk_;
  Worker worker_;
  std::unique_ptr<replica::Node> node_;
  Duration sync_latency_ = 1ms;
  Duration history_read_latency_{};
  Duration chunk_byte_delay_{};
  uint64_t crash_count_ = 0;
  std::map<replica::Stage, EpochNumber> published_epochs_;
  bool has_lost_data_ = false;
  bool has_recovered_ = false;
  std::optional<paxos::DiskVerdict> copy_verdict_;
  bool is_rebooted_ = false;

  // Reset by a crash.
  struct Process {
    std::vector<std::function<void(replica::Node&)>> inputs;
    Duration step_time{};
    bool is_paused = false;
    bool has_storage_failed = false;
    bool is_step_scheduled = false;
    bool is_tick_scheduled = false;
    bool is_sync_scheduled = false;
    bool is_invocation_scheduled = false;
    paxos::State role = paxos::State::kRecovering;
    size_t tentative_count = 0;
    uint64_t recovery_sequence = 0;  // The last batch that recovery wrote.
  } process_;
};

}  // namespace clustermap::simulation
