#pragma once

#include "replica/generation_guard.h"
#include "replica/history_trimmer.h"
#include "replica/publication.h"
#include "replica/result_reporter.h"
#include "replica/segment_fragments.h"
#include "replica/snapshot_exchange.h"
#include "store/log_store.h"

namespace clustermap::replica {

struct NodeOptions {
  MemberId member_id = 0;
  pb::PaxosConfiguration seed_configuration;                       // As in paxos::StartOptions.
  paxos::DiskVerdict disk_verdict = paxos::DiskVerdict::kCurrent;  // As in paxos::StartOptions.
  uint64_t random_seed = 0;                                        // Must differ at every start.
  std::string offered_module_hash;
  // Empty if this member must not start a new cluster. Otherwise these must write to a published section, because
  // commands are admitted from epoch 1 on.
  pb::WriteSet bootstrap_writes;
  Settings settings;
  std::optional<pb::GenerationStamp> adopted_stamp{};  // See GenerationGuard.
};

// One replica without its I/O. It drives the Paxos core: it passes each input to the part that handles it, and carries
// out the core's effects in the order that safety needs. The server and the simulator both run it. Not thread-safe.
// The owner calls any number of input methods and then flush_effects(), from which all handlers are called.
// Every method, and the constructor, may throw store::StoreError, after which the Node must be destroyed.
class Node {
 public:
  // Does not call `host`.
  Node(NodeOptions options, store::Database& database, Host& host);
  Node(const Node&) = delete;

  // Call at least every 10 ms, and after get_flush_delay().
  void advance_time(Duration elapsed_time);
  // Ignores `routed_message`.
  void handle_peer_message(MemberId sender_id, pb::PeerMessage message);
  void handle_partial_message(MemberId sender_id);
  void handle_peer_disconnection(MemberId peer_id);
  void handle_write_progress(const store::WriteProgress& progress) { syncs_.handle_progress(progress); }
  void handle_worker_result(pb::InvocationResult result);
  void handle_worker_loss(bool is_fault) { command_runner_.handle_worker_loss(is_fault); }
  // The database takes no more writes. From now on this Node does not vote and serves only what it has published.
  void handle_storage_failure(std::string reason);

  // The reply has one answer per command and comes within a bounded time.
  void submit_commands(pb::ReplicaRequest::Submit submit, SubmitHandler on_reply) {
    forwarder_.add_submission(std::move(submit), std::move(on_reply));
  }
  void wait_for_read_barrier(Stage stage, paxos::Urgency urgency, BarrierHandler handler) {
    publication_.get_announcer(stage).add_barrier(urgency, std::move(handler));
  }
  // Ignored unless this member leads.
  void record_daemon_delays(PublicationLimiter::SourceId source_id, pb::DaemonDelays delays) {
    if (Leader* leader = leadership_.find_leader()) {
      leader->get_publication_limiter().record_delays(source_id, std::move(delays), context_.now);
    }
  }
  Status transfer_leadership() { return core_->transfer_leadership(); }
  // These have the contracts of the ClaimJudge methods of the same names.
  void add_claims(const pb::ClaimReport& report) { claim_judge_.add_claims(report); }
  Status overrule_subscriber(const std::string& subscriber);
  // As paxos::Core::end_listening(), on every reachable member.
  void end_listening();

  void flush_effects();
  // Calls the handlers of the submissions that the leader has answered, which flush_effects() does too.
  void deliver_replies() { forwarder_.deliver_replies(); }

  // The time until a publication, or this leader's paced entry or commit notification, is due.
  std::optional<Duration> get_flush_delay() const;
  // True until a member whose disk was suspect has caught up. Such a member must serve no records and no history.
  bool is_suspect() const { return publication_.is_suspect(); }
  // The published state is current, as far as this member can know without a read barrier.
  bool has_quorum() const { return publication_.has_quorum(); }
  CommandIndex get_synced_command_index() const {
    return publication_.get_announcer(Stage::kSynced).get_command_index();
  }
  MemberId get_leader_id() const { return storage_failure_ ? 0 : core_->get_leader_id(); }
  bool is_reachable(MemberId member_id) const { return context_.is_reachable(member_id); }
  Duration get_slow_disk_margin() const { return context_.slow_disk_margin; }
  bool has_open_submissions() const { return !forwarder_.is_idle(); }
  bool has_unresolved_commands() const { return sequencer_.get_accepted_index() > sequencer_.get_installed_index(); }
  // Increases whenever the members or the revocation records may have changed.
  uint64_t get_access_version() const { return access_version_; }
  pb::ReplicaStatus get_status() const;
  const EpochState& get_published_state(Stage stage = Stage::kSynced) const {
    return publication_.get_announcer(stage).get_state();
  }
  // Stage::kChosen does not wait for the disk.
  bool is_sync_overdue() const { return publication_.is_sync_overdue(); }
  // As SealAnnouncer::set_recovered_state(), for Stage::kChosen. Call it before the first flush.
  void set_recovered_state(EpochState state) {
    publication_.get_announcer(Stage::kChosen).set_recovered_state(std::move(state));
  }
  void set_oldest_needed_epoch(EpochNumber epoch) { trimmer_.set_oldest_needed_epoch(epoch); }
  const store::StateStore& get_store() const { return store_; }
  // The owner passes every peer message through it before handle_peer_message().
  GenerationGuard& get_generation_guard() { return generation_guard_; }
  const GenerationGuard& get_generation_guard() const { return generation_guard_; }
  const ClaimJudge& get_claim_judge() const { return claim_judge_; }
  const paxos::Core& get_core() const { return *core_; }
  bool has_unfinished_removal() const { return may_need_removed_member(context_); }
  const SnapshotExchange& get_snapshot_exchange() const { return snapshots_; }

 private:
  std::unique_ptr<paxos::Core> start_core();
  void install_snapshot(store::TransferReceiver::Completion completion);

  bool lacks_request_ids() const { return store_.get_history().lacks_request_ids(); }
  void handle_paxos_message(MemberId sender_id, pb::PaxosMessage message);
  void propose_entries(Leader& leader);
  void handle_core_effects();
  void judge_claims();
  void write_log(const paxos::Write& write);
  void drop_truncated_commands();
  void add_accepted_entries();
  // Empties `messages`.
  void send_messages(std::vector<paxos::OutgoingMessage>& messages);
  // Sends `messages` as soon as the answers to the entry's commands have left.
  void apply_chosen_entry(const pb::PaxosEntry& entry, std::vector<paxos::OutgoingMessage>& messages);
  void execute_commands();
  void send_member_status();
  void submit_writes();

  pb::MemberStatus make_member_status() const;
  void add_warnings(pb::ReplicaStatus& status) const;
  void add_data_loss_warnings(pb::ReplicaStatus& status) const;
  void add_metrics(pb::ReplicaStatus& status) const;

  const NodeOptions options_;
  Host& host_;
  store::WriteBuffer buffer_;
  store::StateStore store_;
  store::LogStore log_store_;
  std::unique_ptr<paxos::Core> core_;
  Sequencer sequencer_;
  MemberTable members_;
  ClusterClock clock_{options_.member_id, host_};
  Context context_;
  GenerationGuard generation_guard_{context_, buffer_, options_.adopted_stamp};
  ClaimJudge claim_judge_{context_, buffer_};
  CommandRunner command_runner_;
  Forwarder forwarder_;
  SnapshotExchange snapshots_;
  SegmentSplitter segment_splitter_;
  SegmentAssembler segment_assembler_;
  SyncTracker syncs_{context_, buffer_};
  Publication publication_{context_, buffer_, syncs_, claim_judge_};
  Leadership leadership_{context_, command_runner_, forwarder_};
  ResultReporter result_reporter_{context_, command_runner_, leadership_};
  HistoryTrimmer trimmer_{context_, store_.get_history(), [this] { is_state_changed_ = true; }};

  bool is_state_changed_ = false;
  uint64_t access_version_ = 0;
  std::optional<std::string> storage_failure_;
  paxos::LogIndex released_index_ = 0;
  // The last Commands entry that the sequencer has seen, unless it is chosen.
  paxos::EntryPointer last_accepted_entry_;
  Duration last_leader_time_{};
  bool announced_quorum_ = false;
  Duration next_status_time_{};

  struct Counters {
    uint64_t applied_commands = 0;
    uint64_t rejected_commands = 0;
    uint64_t faulted_commands = 0;
    uint64_t installed_snapshots = 0;
  } counters_;
};

pb::EncodedEpochsEvent::Epochs read_epoch_page(const store::History& history, const pb::HistoryQuery& query,
                                               EpochNumber newest_epoch);
void add_warning(pb::ReplicaStatus& status, const char* code, std::string message, std::string remedy);

}  // namespace clustermap::replica
