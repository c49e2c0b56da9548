#include "replica/node.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/generation.h"
#include "base/revocation.h"
#include "protocol/past_epoch.h"
#include "replica/sync_monitor.h"

namespace clustermap::replica {
namespace {

// This row exists while the stored state is at least as new as every epoch that this member has served.
constexpr const char* kCaughtUpKey = "caught_up";
// Absent from a store of release 0.4 or of a restore, whose index starts at 0.
// No row has this key. Its deletion gives an fsync something to write.
constexpr const char* kDiskProbeKey = "disk_probe";
constexpr Duration kDiskProbeInterval = std::chrono::milliseconds(500);
constexpr Duration kTrimInterval = std::chrono::seconds(1);
constexpr Duration kTrimStepInterval = std::chrono::milliseconds(5);
constexpr Duration kLeaderTransferInterval = std::chrono::milliseconds(100);
constexpr Duration kNeededEpochLifetime = std::chrono::minutes(10);
// A member whose disk delays a seal for longer reports no quorum, and so refuses writes.
constexpr Duration kMaxPublicationDelay = std::chrono::seconds(2);
// The usual delay of the disk is added up to this limit, because a steadily slow disk still commits writes.
constexpr Duration kMaxSteadyPublicationDelay = std::chrono::seconds(3);
// Large epochs alone, on a disk that keeps up, must not pause the log.
constexpr Duration kMinBacklogDelay = std::chrono::milliseconds(500);
// The time for which the process was stopped must not count against a command or a peer.
constexpr Duration kMaxTimeStep = std::chrono::milliseconds(250);
// The leader and its two fastest followers normally decide a result, which is then installed within this time. The
// other followers therefore report only the results that are still open after it.
constexpr Duration kLateVoterReportDelay = std::chrono::milliseconds(5);
// A divergence is decided only with all reports, so none is delayed for this long after a wrong prediction. That covers
// the time for which the leader then predicts nothing.
constexpr Duration kMismatchLifetime = std::chrono::seconds(10);

bool may_change_access(const Installation& installation) {
  return std::ranges::any_of(installation.block.results(),
                             [](const pb::CommandResult& result) { return result.kind() != pb::Command::MAP; }) ||
         std::ranges::any_of(installation.write_set.writes(),
                             [](const pb::Write& write) { return write.key().starts_with(kRevocationPrefix); });
}

}  // namespace

Node::Node(NodeOptions options, store::Database& database, Host& host)
    : options_(std::move(options)),
      host_(host),
      buffer_(database),
      store_(buffer_),
      log_store_(buffer_),
      core_(start_core()),
      sequencer_(store_),
      context_{options_.member_id, options_.settings, host, *core_, sequencer_, members_, clock_},
      command_runner_(sequencer_, host),
      forwarder_(context_, options_.random_seed,
                 [this](MemberId leader_id, const pb::PeerMessage& message) {
                   if (leader_id == options_.member_id) return handle_forward(leader_id, message.forward());
                   host_.send_to_peer(leader_id, message);
                 }),
      snapshots_(context_, store_, options_.random_seed),
      needs_catch_up_(!database.find_row(store::Table::kState, kCaughtUpKey)),
      ballot_(core_->get_ballot()),
      elected_ballot_(ballot_) {
  store_.load_next_sampled_key();
  store_.get_history().set_page_time_limit(options_.settings.page_time_limit);
}

std::unique_ptr<paxos::Core> Node::start_core() {
  using enum paxos::DiskVerdict;
  paxos::DiskVerdict disk_verdict = options_.disk_verdict;
  // The rules for copies and reboots start with the first generation.
  if (!has_generation(store_.get_sealed_state().records)) {
    if (disk_verdict == kCopied) disk_verdict = kUnverified;
    if (disk_verdict == kRebooted) disk_verdict = kCurrent;
  }
  const paxos::StartOptions start_options{.member_id = options_.member_id,
                                          .seed_configuration = options_.seed_configuration,
                                          .applied_index = store_.get_state().applied_index(),
                                          .disk_verdict = disk_verdict,
                                          .random_seed = options_.random_seed,
                                          .settings = options_.settings.paxos};
  paxos::StoredState stored = log_store_.load_state();
  try {
    return std::make_unique<paxos::Core>(start_options, std::move(stored));
  } catch (const std::runtime_error& error) {
    throw store::CorruptionError(error.what());
  }
}

void Node::advance_time(Duration elapsed_time) {
  context_.now += std::min(elapsed_time, kMaxTimeStep);
  clock_.advance_time(elapsed_time);
  if (!storage_failure_) core_->advance_time(elapsed_time);
}

void Node::handle_peer_message(MemberId sender_id, pb::PeerMessage message) {
  if (message.has_status()) {
    clock_.record_status(sender_id, message.status());
    members_.record_status(sender_id, std::move(*message.mutable_status()), context_.now);
  }
  if (storage_failure_) return;
  if (message.has_segment_fragment()) {
    segment_assembler_.add_fragment(message.segment_fragment(), core_->get_commit_index(), context_.now);
    return handle_partial_message(sender_id);
  }
  segment_splitter_.record_request(sender_id, message);
  if (!segment_assembler_.assemble_message(sender_id, message, context_.now)) return;
  switch (message.body_case()) {
    case pb::PeerMessage::kPaxos:
      return handle_paxos_message(sender_id, std::move(*message.mutable_paxos()));
    case pb::PeerMessage::kReport:
      if (leader_) leader_->get_proposer().add_report(sender_id, std::move(*message.mutable_report()));
      return;
    case pb::PeerMessage::kClaimLedger:
      return claim_judge_.merge_ledger(message.claim_ledger());
    case pb::PeerMessage::kEndsListening:
      return core_->end_listening();
    case pb::PeerMessage::kForward:
      return handle_forward(sender_id, std::move(*message.mutable_forward()));
    case pb::PeerMessage::kForwardReply:
      return forwarder_.add_reply(std::move(*message.mutable_forward_reply()));
    case pb::PeerMessage::kTransferRequest:
      return snapshots_.handle_request(sender_id, message.transfer_request());
    case pb::PeerMessage::kTransferKeepalive:
      return snapshots_.handle_keepalive(sender_id);
    case pb::PeerMessage::kTransferRefusal:
      return snapshots_.handle_refusal(sender_id);
    case pb::PeerMessage::kTransferChunk:
      if (auto completion = snapshots_.handle_chunk(std::move(*message.mutable_transfer_chunk()))) {
        install_snapshot(std::move(*completion));
      }
      return;
    default:
      return;
  }
}

bool Node::is_publication_backlogged() const {
  return synced_seal_announcer_.get_pending_write_count() >= options_.settings.max_unpublished_writes &&
         synced_seal_announcer_.get_delay() >= kMinBacklogDelay;
}

void Node::handle_paxos_message(MemberId sender_id, pb::PaxosMessage message) {
  if (message.has_accept()) core_->set_publication_backlogged(is_publication_backlogged());
  core_->handle_message(sender_id, std::move(message));
}

void Node::handle_partial_message(MemberId sender_id) {
  core_->report_partial_message(sender_id);
  snapshots_.handle_partial_message(sender_id);
  segment_assembler_.handle_partial_message(sender_id, context_.now);
}

void Node::handle_peer_disconnection(MemberId peer_id) {
  members_.record_disconnection(peer_id);
  segment_splitter_.handle_disconnection(peer_id);
  segment_assembler_.handle_disconnection(peer_id, context_.now);
  if (!storage_failure_) core_->report_disconnected(peer_id);
}

void Node::handle_write_progress(const store::WriteProgress& progress) {
  buffer_.release_batches(progress.written_sequence);
  if (!unsynced_writes_.empty() && unsynced_writes_.front().batch_sequence <= progress.synced_sequence) {
    const Duration start_time = std::max(sync_time_, unsynced_writes_.front().write_time);
    log_sync_durations_ = {log_sync_durations_.back(), context_.now - start_time};
  }
  if (std::exchange(synced_sequence_, progress.synced_sequence) < progress.synced_sequence) sync_time_ = context_.now;
  std::optional<paxos::WriteSequence> synced_write;
  for (; !unsynced_writes_.empty() && unsynced_writes_.front().batch_sequence <= synced_sequence_;
       unsynced_writes_.pop_front()) {
    synced_write = unsynced_writes_.front().core_sequence;
  }
  if (synced_write) core_->report_synced(*synced_write);
}

void Node::handle_worker_result(pb::InvocationResult result) {
  const bool is_fault = result.verdict() == pb::InvocationResult::FAULT;
  const uint64_t fuel_used = result.fuel_used();
  const auto index = command_runner_.handle_worker_result(std::move(result));
  // Nothing may follow a fault into the log before its flow is charged for it.
  if (index && leader_ && !is_fault) leader_->record_execution(*index, fuel_used);
}

void Node::handle_storage_failure(std::string reason) {
  storage_failure_ = std::move(reason);
  reset_leader();
}

void Node::handle_forward(MemberId origin_id, pb::Forward forward) {
  update_leader();
  // Only the process that led the ballot knows whether it has seen this attempt: a duplicate of a declined attempt must
  // not be admitted, and a duplicate of an admitted one must not be declined.
  if (forward.ballot() < first_led_ballot_ || forward.ballot() > last_led_ballot_) return;
  uint64_t& last_attempt = last_attempts_[forward.session()];
  if (forward.attempt() <= last_attempt) return;
  last_attempt = forward.attempt();

  if (!leader_) return admit_forward(origin_id, std::move(forward), nullptr);
  request_lookup_.add_forward(origin_id, std::move(forward));
}

void Node::check_request_lookups() {
  const Duration delay = request_lookup_.get_delay();
  if (delay >= options_.settings.paxos.election_timeout) transfer_to_complete_member();
  if (delay >= options_.settings.result_timeout) request_lookup_.cancel_lookups();
}

void Node::admit_forward(MemberId origin_id, pb::Forward forward, const RecordedResults* results) {
  if (results != nullptr) update_leader();
  std::optional<pb::CommandError> reason;
  if (!leader_) {
    reason = make_no_quorum_error(origin_id);
  } else if (results == nullptr) {
    reason = make_error(
        ErrorCode::kUnavailable,
        fmt::format("the disk of member {} has not answered the lookup of a request id", options_.member_id));
  } else {
    reason = leader_->find_reason_to_decline(forward.submit(), *results);
    if (!reason) return leader_->handle_forward(origin_id, std::move(forward), *results);
  }
  pb::ForwardReply reply;
  reply.set_session(forward.session());
  reply.set_attempt(forward.attempt());
  *reply.mutable_declined() = std::move(*reason);
  send_forward_reply(origin_id, std::move(reply));
}

void Node::send_forward_reply(MemberId origin_id, pb::ForwardReply reply) {
  if (origin_id == options_.member_id) return forwarder_.add_reply(std::move(reply));
  pb::PeerMessage message;
  *message.mutable_forward_reply() = std::move(reply);
  host_.send_to_peer(origin_id, message);
}

void Node::install_snapshot(store::TransferReceiver::Completion completion) {
  handle_core_effects();
  if (completion.checkpoint.position().index() <= store_.get_state().applied_index()) return;
  if (!core_->install_snapshot(completion.checkpoint)) return;
  reset_leader();
  store_.install_snapshot(std::move(completion.snapshot));
  is_state_changed_ = true;
  ++access_version_;
  generation_guard_.update_stamp();
  sequencer_.reload_state();
  last_accepted_entry_.reset();
  host_.reload_records();
  command_runner_.restart_execution();
  buffer_.request_sync(store::Sync::kImmediate);
  add_sealed_state(nullptr);
  ++counters_.installed_snapshots;
  spdlog::info("snapshot_installed applied_index={} epoch={}", store_.get_state().applied_index(),
               store_.get_state().epoch());
  handle_core_effects();
}

Status Node::overrule_subscriber(const std::string& subscriber) {
  if (storage_failure_) {
    return Error{ErrorCode::kUnavailable, fmt::format("member {} cannot write its store", options_.member_id)};
  }
  return claim_judge_.overrule_subscriber(subscriber);
}

void Node::end_listening() {
  core_->end_listening();
  pb::PeerMessage message;
  message.set_ends_listening(true);
  for (const pb::PaxosMember& peer : core_->get_peers()) host_.send_to_peer(peer.id(), message);
}

void Node::judge_claims() {
  if (storage_failure_) return;
  claim_judge_.judge_claims();
  core_->set_recovery_blocked(claim_judge_.get_contradicted_claim().has_value());
}

void Node::flush_effects() {
  judge_claims();
  update_leader();
  check_request_lookups();
  if (get_leader_id() != 0) last_leader_time_ = context_.now;
  forwarder_.send_submissions(get_leader_id(), last_leader_time_);
  // Applying entries can produce results and proposals, so this repeats until the core has nothing new.
  for (bool has_effects = !storage_failure_; has_effects;) {
    verify_tentative_entries();
    report_results();
    host_.flush_output();
    const auto progress = std::pair(store_.get_state().applied_index(), sequencer_.get_accepted_index());
    if (leader_) propose_entries();
    handle_core_effects();
    execute_commands();
    publish_chosen_states();
    host_.flush_output();
    has_effects = progress != std::pair(store_.get_state().applied_index(), sequencer_.get_accepted_index());
  }
  forwarder_.deliver_replies();
  publish_states();
  send_member_status();
  if (storage_failure_) return;
  snapshots_.continue_transfers(buffer_.get_unwritten_bytes(), is_publication_backlogged());
  is_state_changed_ |= snapshots_.take_state_change();
  if (snapshots_.is_receiving() && context_.now >= next_disk_probe_time_) probe_disk();
  submit_writes();
}

void Node::probe_disk() {
  next_disk_probe_time_ = context_.now + kDiskProbeInterval;
  buffer_.add_mutation({store::Mutation::Kind::kDelete, store::Table::kState, kDiskProbeKey, {}});
  buffer_.request_sync(store::Sync::kImmediate);
}

// The followers need the leader's prediction as soon as their own result, so its worker starts before the Accepts
// leave.
void Node::propose_entries() {
  leader_->admit_commands(options_.bootstrap_writes);
  leader_->get_proposer().propose_entries();
  drop_truncated_commands();
  add_accepted_entries();
  execute_commands();
  host_.flush_output();
}

void Node::publish_chosen_states() {
  chosen_seal_announcer_.publish_states(is_sync_overdue() ? buffer_.get_open_sequence() : synced_sequence_);
}

void Node::publish_states() {
  publish_chosen_states();
  synced_seal_announcer_.publish_states(synced_sequence_);
  update_quorum();
  for (SealAnnouncer* seal_announcer : {&chosen_seal_announcer_, &synced_seal_announcer_}) {
    seal_announcer->finish_barriers(context_.now - last_leader_time_ < kElectionWaitTimeout);
  }
}

void Node::reset_leader() {
  leader_.reset();
  request_lookup_.cancel_lookups();
}

// Ends what belongs to an earlier ballot.
void Node::update_leader() {
  const bool is_new_ballot = std::exchange(ballot_, core_->get_ballot()) != core_->get_ballot();
  if (is_new_ballot) command_runner_.repeat_reports();
  if (std::exchange(elected_ballot_, core_->get_elected_ballot()) < core_->get_elected_ballot()) {
    ++counters_.ballot_changes;
  } else if (is_new_ballot) {
    ++counters_.ballot_renewals;
  }
  if (core_->get_leader_id() != options_.member_id) return reset_leader();
  last_led_ballot_ = ballot_;
  if (std::exchange(first_led_ballot_, elected_ballot_) != elected_ballot_) {
    reset_leader();
    last_attempts_.clear();
  }
}

void Node::handle_core_effects() {
  core_->set_departing_member(core_->has_quorum() ? MemberId{} : sequencer_.find_departing_member());
  paxos::Effects effects = core_->take_effects();
  update_leader();
  if (effects.chosen_entries.empty()) send_messages(effects.messages);
  if (effects.write) write_log(*effects.write);
  drop_truncated_commands();
  for (const paxos::EntryPointer& entry : effects.chosen_entries) apply_chosen_entry(*entry, effects.messages);
  send_messages(effects.messages);
  confirm_barriers(effects);
  if (effects.snapshot_source_id) snapshots_.start_download(*effects.snapshot_source_id);

  add_accepted_entries();
  if (core_->get_state() != paxos::State::kLeader || !core_->is_ballot_established()) return;
  // It would take the retry of an applied command for a new one.
  if (lacks_request_ids()) return transfer_to_complete_member();
  if (!leader_ && claim_judge_.delays_service()) return;
  if (!leader_) leader_.emplace(context_, std::bind_front(&Node::send_forward_reply, this));
  leader_->get_proposer().finish_renewal();
}

void Node::confirm_barriers(const paxos::Effects& effects) {
  if (effects.confirmed_log_ticket) claim_judge_.confirm_barriers(*effects.confirmed_log_ticket);
  if (effects.confirmed_read_ticket) delayed_read_ticket_ = effects.confirmed_read_ticket;
  if (!delayed_read_ticket_ || claim_judge_.delays_service()) return;
  chosen_seal_announcer_.confirm_barriers(*delayed_read_ticket_);
  synced_seal_announcer_.confirm_barriers(*delayed_read_ticket_);
  delayed_read_ticket_.reset();
}

void Node::transfer_to_complete_member() {
  if (context_.now < next_transfer_time_) return;
  next_transfer_time_ = context_.now + kLeaderTransferInterval;
  const MemberId successor_id = core_->find_successor([this](MemberId peer_id) {
    return members_.get_status(peer_id).executes_commands() && !members_.get_status(peer_id).lacks_request_ids();
  });
  if (successor_id != 0) std::ignore = core_->transfer_leadership(successor_id);
}

void Node::send_messages(std::vector<paxos::OutgoingMessage>& messages) {
  // Connections are written in the order of their first message, so the members that wait for a reply come first.
  forwarder_.deliver_replies();
  for (paxos::OutgoingMessage& outgoing : std::exchange(messages, {})) {
    pb::PeerMessage message;
    *message.mutable_paxos() = std::move(outgoing.message);
    segment_assembler_.add_request(message, context_.now);
    for (const pb::PeerMessage& fragment : segment_splitter_.split_segment(outgoing.receiver_id, message)) {
      host_.send_to_peer(outgoing.receiver_id, fragment);
    }
    host_.send_to_peer(outgoing.receiver_id, message);
  }
  host_.flush_output();
}

void Node::write_log(const paxos::Write& write) {
  log_store_.write_state(write);
  unsynced_writes_.push_back({buffer_.get_open_sequence(), write.sequence, context_.now});
  // Nobody waits for a Commands entry alone: its results follow within a round trip, and one fsync covers both.
  const bool expects_results =
      options_.settings.apply_at_accept && core_->has_quorum() && !write.entries.empty() &&
      std::ranges::all_of(write.entries, [](const auto& entry) { return Sequencer::holds_commands(*entry); });
  buffer_.request_sync(expects_results ? store::Sync::kDeferred : store::Sync::kImmediate);
}

void Node::drop_truncated_commands() {
  if (!last_accepted_entry_) return;
  const paxos::EntryPointer entry = core_->get_entry(last_accepted_entry_->index());
  if (entry && entry->hash() == last_accepted_entry_->hash()) return;
  last_accepted_entry_.reset();
  sequencer_.drop_accepted_commands();
  host_.discard_speculative_writes();
  command_runner_.restart_execution();
}

void Node::add_accepted_entries() {
  const paxos::LogIndex applied_index = store_.get_state().applied_index();
  if (last_accepted_entry_ && last_accepted_entry_->index() <= applied_index) last_accepted_entry_.reset();
  paxos::LogIndex index = last_accepted_entry_ ? paxos::LogIndex(last_accepted_entry_->index()) : applied_index;
  while (paxos::EntryPointer entry = core_->get_entry(++index)) {
    if (!Sequencer::holds_commands(*entry)) continue;
    sequencer_.add_accepted_entry(*entry);
    last_accepted_entry_ = std::move(entry);
  }
}

void Node::apply_chosen_entry(const pb::PaxosEntry& entry, std::vector<paxos::OutgoingMessage>& messages) {
  CHECK_INVARIANT(entry.index() == store_.get_state().applied_index() + 1);
  is_state_changed_ = true;
  const Installation* installation = sequencer_.apply_chosen_entry(entry, [&](const Installation& results) {
    request_lookup_.handle_installation(results);
    if (leader_) leader_->handle_installation(results);
    send_messages(messages);
  });
  if (entry.has_configuration() || (installation != nullptr && may_change_access(*installation))) ++access_version_;
  // A correct leader proposes no results that the sequencer must ignore.
  CHECK_INVARIANT(installation != nullptr || entry.payload().empty() || Sequencer::holds_commands(entry));
  if (installation == nullptr) return;
  if (may_change_access(*installation)) generation_guard_.update_stamp();
  command_runner_.handle_installation(*installation);
  for (const pb::CommandResult& result : installation->block.results()) {
    if (result.error().code() == ErrorCode::kFuelUnderestimated) continue;
    ++(result.has_error() ? counters_.rejected_commands : counters_.applied_commands);
    if (result.error().has_fault()) ++counters_.faulted_commands;
  }
  if (installation->update) add_sealed_state(installation->update);
}

void Node::add_sealed_state(const std::shared_ptr<const pb::StateUpdate>& update) {
  claim_judge_.compare_sealed_epoch();
  buffer_.request_sync(store::Sync::kImmediate);
  chosen_seal_announcer_.add_sealed_state(buffer_.get_open_sequence(), update);
  synced_seal_announcer_.add_sealed_state(buffer_.get_open_sequence(), update);
}

// A member that is catching up executes nothing: the results of its commands may be later in the log.
void Node::execute_commands() {
  if (!core_->has_quorum()) return;
  command_runner_.execute_commands(options_.settings.apply_at_accept ? sequencer_.get_accepted_index()
                                                                     : sequencer_.get_committed_index());
}

void Node::verify_tentative_entries() {
  if (core_->get_state() != paxos::State::kFollower) return;
  const std::deque<paxos::EntryPointer>& entries = core_->get_tentative_entries();
  while (!entries.empty()) {
    const std::optional<bool> is_equal = command_runner_.verify_entry(*entries.front());
    if (is_equal == false) mismatch_time_ = context_.now;
    if (is_equal != true) return;
    core_->accept_tentative_entries(entries.front()->index());
  }
}

void Node::report_results() {
  const MemberId leader_id = core_->get_leader_id();
  if (!core_->is_ballot_established() || (leader_id == options_.member_id && !leader_)) return;
  const bool may_defer = core_->is_late_voter() && context_.now < report_time_ + kLateVoterReportDelay &&
                         context_.now >= mismatch_time_ + kMismatchLifetime;
  if (may_defer && command_runner_.has_unreported_results()) return;
  report_time_ = context_.now;
  while (auto report = command_runner_.take_report()) {
    if (leader_) {
      leader_->get_proposer().add_report(leader_id, std::move(*report));
    } else {
      pb::PeerMessage message;
      *message.mutable_report() = std::move(*report);
      host_.send_to_peer(leader_id, message);
    }
  }
}

void Node::update_quorum() {
  if (storage_failure_ || !core_->has_quorum() || claim_judge_.delays_service()) {
    quorum_seal_count_.reset();
  } else if (!quorum_seal_count_) {
    quorum_seal_count_ = store_.get_state().seal_count();
  }
  const bool needs_catch_up = core_->is_suspect() || (needs_catch_up_ && !has_quorum());
  if (std::exchange(needs_catch_up_, needs_catch_up) == needs_catch_up) return;
  using Kind = store::Mutation::Kind;
  buffer_.add_mutation({needs_catch_up ? Kind::kDelete : Kind::kPut, store::Table::kState, kCaughtUpKey, {}});
  buffer_.request_sync(store::Sync::kImmediate);
}

bool Node::has_quorum() const {
  // A seal waits for one sync or for two.
  const Duration steady_delay = 2 * synced_seal_announcer_.get_last_publication_delay();
  const Duration max_delay =
      kMaxPublicationDelay + std::min(steady_delay, kMaxSteadyPublicationDelay) + context_.slow_disk_margin;
  return quorum_seal_count_ && synced_seal_announcer_.get_seal_count() >= *quorum_seal_count_ &&
         synced_seal_announcer_.get_state().epoch > 0 && synced_seal_announcer_.get_delay() < max_delay &&
         !core_->is_suspect();
}

void Node::send_member_status() {
  if (context_.now < next_status_time_ && announced_quorum_ == quorum_seal_count_.has_value()) return;
  next_status_time_ = context_.now + MemberTable::kStatusInterval;
  announced_quorum_ = quorum_seal_count_.has_value();
  pb::PeerMessage message;
  *message.mutable_status() = make_member_status();
  *message.mutable_status()->mutable_clock() = clock_.make_reading();
  for (const pb::PaxosMember& peer : core_->get_peers()) host_.send_to_peer(peer.id(), message);
  members_.record_status(options_.member_id, message.status(), context_.now);
  context_.slow_disk_margin = compute_slow_disk_margin(context_);

  // A report may have been lost if no result was installed for a whole interval.
  const CommandIndex installed_index = sequencer_.get_installed_index();
  if (std::exchange(index_at_last_status_, installed_index) == installed_index) command_runner_.repeat_reports();
}

void Node::start_trimming() {
  store::Retention retention = options_.settings.retention;
  retention.expiry_time_ms = clock_.get_expiry_time_ms(core_->get_configuration()).value_or(0);
  if (context_.now < needed_epoch_time_ + kNeededEpochLifetime) retention.oldest_needed_epoch = oldest_needed_epoch_;
  next_trim_time_ = Duration::max();
  const auto plan = std::make_shared<store::TrimPlan>();
  host_.read_history(
      store_.get_history(),
      [plan, retention](const store::History& history) { *plan = history.plan_trimming(retention); },
      [this, plan] {
        store::History& history = store_.get_history();
        history.apply_trim_plan(*plan);
        is_state_changed_ = true;
        next_trim_time_ = context_.now + (history.has_results_to_trim() ? kTrimStepInterval : kTrimInterval);
      });
}

void Node::submit_writes() {
  if (is_state_changed_ && context_.now >= next_trim_time_) start_trimming();
  if (std::exchange(is_state_changed_, false)) store_.write_state();
  buffer_.submit_batch();
  if (const paxos::LogIndex index = snapshots_.get_releasable_index(); index > released_index_) {
    released_index_ = index;
    core_->release_entries(index);
  }
}

std::optional<Duration> Node::get_flush_delay() const {
  Duration delay = Duration::max();
  if (chosen_seal_announcer_.has_pending_states()) delay = synced_seal_announcer_.get_time_until_overdue();
  if (leader_) {
    if (const auto due_time = leader_->get_proposer().get_next_proposal_time())
      delay = std::min(delay, *due_time - context_.now);
    delay = std::min(delay, core_->get_notice_delay().value_or(delay));
  }
  return delay == Duration::max() ? std::nullopt : std::optional(delay);
}

pb::EncodedEpochsEvent::Epochs read_epoch_page(const store::History& history, const pb::HistoryQuery& query,
                                               EpochNumber newest_epoch) {
  const EpochNumber end_epoch = newest_epoch + 1;
  const EpochNumber first_epoch = query.first_epoch();
  const uint64_t limit = std::min<uint64_t>(query.limit(), end_epoch - std::min(end_epoch, first_epoch));
  const SectionMask sections = restrict_query(query, kPublishedSections).sections();
  auto page = query.rewinds() ? history.read_previous_records(first_epoch, limit, sections)
                              : history.read_epochs(first_epoch, limit, sections);
  page.set_newest_epoch(newest_epoch);
  return page;
}

void Node::set_oldest_needed_epoch(EpochNumber epoch) {
  oldest_needed_epoch_ = epoch;
  needed_epoch_time_ = context_.now;
}

}  // namespace clustermap::replica
