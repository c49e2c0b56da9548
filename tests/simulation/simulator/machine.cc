#include "simulator/machine.h"

#include "protocol/outcome_codec.h"
#include "simulator/cluster.h"

namespace clustermap::simulation {

Machine::Machine(Cluster& cluster, MemberId member_id, pb::PaxosConfiguration seed_configuration)
    : cluster_(cluster),
      scheduler_(cluster.get_scheduler()),
      member_id_(member_id),
      seed_configuration_(std::move(seed_configuration)),
      worker_(member_id, scheduler_) {}

void Machine::start_process() {
  if (node_) return;
  scheduler_.draw_chance(0);  // Unused. Without this draw, each seed that a test names would give another run.
  scheduler_.record_event("process_started", "member={}", member_id_);
  const bool is_behind = store::read_sync_position(disk_) < disk_.get_synced_image().sync_position;
  replica::NodeOptions options{.member_id = member_id_,
                               .seed_configuration = seed_configuration_,
                               .disk_verdict = is_behind ? paxos::DiskVerdict::kBehind : paxos::DiskVerdict::kCurrent,
                               .random_seed = scheduler_.draw_number(),
                               .settings = cluster_.get_options().settings};
  if (is_rebooted_ && !is_behind) options.disk_verdict = paxos::DiskVerdict::kRebooted;
  if (copy_verdict_ && !is_behind) options.disk_verdict = *copy_verdict_;
  add_write(*options.bootstrap_writes.mutable_writes(), kBootstrapKey, "");
  if (cluster_.get_options().has_generation)
    add_write(*options.bootstrap_writes.mutable_writes(), kGenerationKeys[0], kGeneration);
  // A rollback that nobody notices, followed by a vote with a bare majority, is outside the fault model.
  if (has_lost_data_ && !cluster_.get_checker().allows_history_loss()) options.settings.paxos.recovery_timeout = 1h;
  node_ = std::make_unique<replica::Node>(std::move(options), disk_, static_cast<replica::Host&>(*this));
  reload_records();
  published_epochs_.erase(replica::Stage::kChosen);
  check_published_state(replica::Stage::kChosen);
  check_published_state(replica::Stage::kSynced);
  process_.step_time = scheduler_.get_time();
  schedule_tick();
}

void Machine::crash_process(bool closes_connections) {
  if (!node_) return;
  scheduler_.record_event("process_crashed", "member={}", member_id_);
  node_.reset();
  process_ = {};
  ++crash_count_;
  const uint64_t unsynced_count = disk_.get_last_sequence() - disk_.get_progress().synced_sequence;
  const uint64_t lost_count = scheduler_.draw_chance(0.5) ? unsynced_count : scheduler_.draw_number(unsynced_count + 1);
  if (lost_count > 0) scheduler_.record_event("unsynced_writes_lost", "member={} count={}", member_id_, lost_count);
  disk_.sync_batches(disk_.get_last_sequence() - lost_count);
  disk_ = Disk(disk_.get_synced_image());
  if (!closes_connections) return;
  for (Machine* peer : cluster_.get_machines()) {
    if (peer == this) continue;
    cluster_.get_network().send_packet(member_id_, peer->get_id(),
                                       [this, peer] { peer->report_disconnection(member_id_); });
  }
}

void Machine::report_disconnection(MemberId peer_id) {
  post_input([peer_id](replica::Node& node) { node.handle_peer_disconnection(peer_id); });
}

void Machine::set_paused(bool is_paused) {
  if (!node_ || std::exchange(process_.is_paused, is_paused) == is_paused) return;
  scheduler_.record_event(is_paused ? "process_paused" : "process_resumed", "member={}", member_id_);
}

void Machine::replace_disk(Disk::Image image) {
  crash_process(/*closes_connections=*/false);
  scheduler_.record_event(image.tables == Disk::Tables() ? "disk_wiped" : "disk_rolled_back", "member={}", member_id_);
  disk_ = Disk(std::move(image));
  seed_configuration_ = cluster_.get_checker().get_configuration();
  has_lost_data_ = true;
  has_recovered_ = false;
  published_epochs_.clear();
}

void Machine::copy_disk(bool is_adopted) {
  crash_process(/*closes_connections=*/true);
  scheduler_.record_event("disk_copied", "member={}", member_id_);
  copy_verdict_ = is_adopted ? paxos::DiskVerdict::kUnverified : paxos::DiskVerdict::kCopied;
  has_recovered_ = false;
}

void Machine::fail_storage() {
  post_input([this](replica::Node& node) {
    scheduler_.record_event("storage_failed", "member={}", member_id_);
    process_.has_storage_failed = true;
    node.handle_storage_failure("no space left on device");
  });
}

void Machine::kill_worker() {
  post_input([this](replica::Node& node) {
    reload_records();
    node.handle_worker_loss(/*is_fault=*/false);
  });
}

void Machine::stall_worker(Duration duration) {
  if (node_) schedule_once(process_.is_invocation_scheduled, duration, [] {});
}

void Machine::post_input(std::function<void(replica::Node&)> input) {
  if (!node_) return;
  process_.inputs.push_back(std::move(input));
  schedule_once(process_.is_step_scheduled, scheduler_.draw_duration(cluster_.get_options().max_step_delay),
                [this] { run_step(); });
}

// Clocks differ between members and step at every restart.
int64_t Machine::get_unix_time_ms() {
  return scheduler_.get_time() / 1ms + static_cast<int64_t>((member_id_ + crash_count_) % 3) * 3'600'000;
}

void Machine::send_to_peer(MemberId peer_id, const pb::PeerMessage& message) {
  if (!message.has_transfer_chunk() || chunk_byte_delay_ == Duration()) return send_packet(peer_id, message);
  scheduler_.schedule_event(chunk_byte_delay_ * message.ByteSizeLong(),
                            [this, peer_id, message] { send_packet(peer_id, message); });
}

void Machine::send_packet(MemberId peer_id, pb::PeerMessage packet) {
  Machine& peer = cluster_.get_machine(peer_id);
  cluster_.get_network().send_packet(member_id_, peer_id, [this, &peer, packet = std::move(packet)]() mutable {
    peer.post_input([this, input = std::move(packet)](replica::Node& node) mutable {
      node.handle_peer_message(member_id_, std::move(input));
    });
  });
}

void Machine::read_history(const store::History& history, const replica::HistoryReader& reader,
                           const std::function<void()>& on_done) {
  reader(history);
  if (history_read_latency_ == Duration()) return on_done();
  scheduler_.schedule_event(history_read_latency_, [this, crash_count = crash_count_, on_done] {
    if (crash_count == crash_count_) post_input([on_done](replica::Node&) { on_done(); });
  });
}

void Machine::publish_update(replica::Stage stage, const pb::StateUpdate& update) {
  const EpochNumber previous_epoch = published_epochs_[stage];
  check_invariant(!update.has_delta() || update.delta().epoch() == previous_epoch + 1,
                  "member {} published epoch {} after epoch {}", member_id_, update.delta().epoch(), previous_epoch);
  check_published_state(stage);
}

void Machine::publish_snapshot(replica::Stage stage) {
  if (stage == replica::Stage::kSynced) scheduler_.record_event("snapshot_installed", "member={}", member_id_);
  check_published_state(stage);
}

void Machine::check_published_state(replica::Stage stage) {
  const EpochState& state = node_->get_published_state(stage);
  const EpochNumber previous_epoch = std::exchange(published_epochs_[stage], state.epoch);
  check_invariant(state.epoch >= previous_epoch, "member {} went back from epoch {} to epoch {}", member_id_,
                  previous_epoch, state.epoch);
  cluster_.get_checker().check_machine(*this);
  cluster_.get_checker().check_epoch(member_id_, state);
}

void Machine::schedule_once(bool& is_scheduled, Duration delay, std::function<void()> action) {
  if (std::exchange(is_scheduled, true)) return;
  scheduler_.schedule_event(delay, [this, &is_scheduled, crash_count = crash_count_, action = std::move(action)] {
    if (crash_count != crash_count_) return;
    is_scheduled = false;
    action();
  });
}

void Machine::schedule_tick() {
  schedule_once(process_.is_tick_scheduled, cluster_.get_options().tick_interval, [this] {
    schedule_tick();
    run_step();
  });
}

void Machine::schedule_sync() {
  const Duration delay = sync_latency_ + scheduler_.draw_duration(sync_latency_ / 8);
  schedule_once(process_.is_sync_scheduled, delay, [this, sequence = disk_.get_last_sequence()] {
    if (process_.has_storage_failed) return;
    const std::string previous_position = disk_.get_synced_image().sync_position;
    disk_.sync_batches(sequence);
    // A real member records its location with the first sync position, which a copy without an adoption withholds.
    if (disk_.get_synced_image().sync_position != previous_position) is_rebooted_ = false;
    if (copy_verdict_ == paxos::DiskVerdict::kUnverified) copy_verdict_.reset();
    if (scheduler_.draw_chance(0.5)) disk_.write_batches(disk_.get_last_sequence());
    post_input([progress = disk_.get_progress()](replica::Node& node) { node.handle_write_progress(progress); });
  });
}

void Machine::schedule_invocation() {
  schedule_once(process_.is_invocation_scheduled, scheduler_.draw_duration(200us), [this] {
    post_input([this](replica::Node& node) {
      for (uint64_t count = 1 + scheduler_.draw_number(8); count > 0 && worker_.has_invocation(); --count) {
        if (auto result = worker_.run_invocation()) {
          cluster_.get_checker().record_response(member_id_, result->response());
          encode_outcome(*result);
          node.handle_worker_result(std::move(*result));
        } else {
          reload_records();
          node.handle_worker_loss(/*is_fault=*/true);
        }
      }
    });
  });
}

void Machine::run_step() {
  if (process_.is_paused) return;
  const uint64_t last_sequence = disk_.get_last_sequence();
  node_->advance_time(scheduler_.get_time() - std::exchange(process_.step_time, scheduler_.get_time()));
  for (const auto& input : std::exchange(process_.inputs, {})) input(*node_);
  node_->flush_effects();
  if (disk_.is_sync_requested()) schedule_sync();
  if (worker_.has_invocation()) schedule_invocation();
  track_recovery();
  cluster_.get_checker().check_machine(*this);
  const paxos::Core& core = node_->get_core();
  const size_t tentative_count = core.get_tentative_entries().size();
  const bool has_new_tentative_entry = std::exchange(process_.tentative_count, tentative_count) < tentative_count;
  if (has_new_tentative_entry) {
    scheduler_.record_event("entry_tentative", "member={} index={}", member_id_,
                            core.get_last_index() + tentative_count);
  }
  if (disk_.get_last_sequence() > last_sequence || has_new_tentative_entry) cluster_.report_write(*this);
}

void Machine::track_recovery() {
  const paxos::Core& core = node_->get_core();
  if (core.is_suspect()) has_recovered_ = false;
  if (process_.role == paxos::State::kRecovering) process_.recovery_sequence = disk_.get_last_sequence();
  if (std::exchange(process_.role, core.get_state()) != core.get_state()) {
    constexpr std::array kEventNames{"became_recovering", "became_follower", "became_candidate", "became_leader",
                                     "halted"};
    const bool is_renewal = process_.role == paxos::State::kCandidate && core.get_leader_id() == member_id_;
    scheduler_.record_event(is_renewal ? "ballot_renewed" : kEventNames.at(static_cast<size_t>(core.get_state())),
                            "member={} ballot={:#x} commit_index={} last_index={}", member_id_, core.get_ballot(),
                            core.get_commit_index(), core.get_last_index());
  }
  if (process_.role != paxos::State::kRecovering &&
      disk_.get_progress().synced_sequence >= process_.recovery_sequence) {
    has_recovered_ = true;
    copy_verdict_.reset();
    if (std::exchange(has_lost_data_, false)) cluster_.get_checker().check_durability();
  }
}

}  // namespace clustermap::simulation
