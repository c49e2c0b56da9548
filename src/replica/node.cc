#include "replica/node.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/generation.h"
#include "base/revocation.h"
#include "protocol/past_epoch.h"
#include "protocol/release.h"
#include "replica/sync_monitor.h"

namespace clustermap::replica {
namespace {

// The time for which the process was stopped must not count against a command or a peer.
constexpr Duration kMaxTimeStep = std::chrono::milliseconds(250);

bool may_change_access(const Installation& installation) {
  return std::ranges::any_of(installation.block.results(),
                             [](const pb::CommandResult& result) { return result.kind() != pb::Command::MAP; }) ||
         std::ranges::any_of(installation.write_set.writes(),
                             [](const pb::Write& write) { return write.key().starts_with(kRevocationPrefix); });
}

void log_replacement(const paxos::LeaderReplacement& replacement) {
  spdlog::warn("replacing_leader leader_id={} successor_id={} leader_delay_ms={} successor_commit_ms={}",
               replacement.leader_id, replacement.successor_id, replacement.leader_delay / std::chrono::milliseconds(1),
               replacement.successor_commit_time / std::chrono::milliseconds(1));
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
                   if (leader_id == options_.member_id) return leadership_.handle_forward(leader_id, message.forward());
                   host_.send_to_peer(leader_id, message);
                 }),
      snapshots_(context_, store_, options_.random_seed) {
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
      if (Leader* leader = leadership_.find_leader()) {
        leader->get_proposer().add_report(sender_id, std::move(*message.mutable_report()));
      }
      return;
    case pb::PeerMessage::kClaimLedger:
      return claim_judge_.merge_ledger(message.claim_ledger());
    case pb::PeerMessage::kEndsListening:
      return core_->end_listening();
    case pb::PeerMessage::kForward:
      return leadership_.handle_forward(sender_id, std::move(*message.mutable_forward()));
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

void Node::handle_paxos_message(MemberId sender_id, pb::PaxosMessage message) {
  if (message.has_accept()) core_->set_publication_backlogged(publication_.is_backlogged());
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

void Node::handle_worker_result(pb::InvocationResult result) {
  const bool is_fault = result.verdict() == pb::InvocationResult::FAULT;
  const uint64_t fuel_used = result.fuel_used();
  const auto index = command_runner_.handle_worker_result(std::move(result));
  Leader* const leader = leadership_.find_leader();
  // Nothing may follow a fault into the log before its flow is charged for it.
  if (index && leader != nullptr && !is_fault) leader->record_execution(*index, fuel_used);
}

void Node::handle_storage_failure(std::string reason) {
  storage_failure_ = std::move(reason);
  leadership_.stop_leader();
}

void Node::install_snapshot(store::TransferReceiver::Completion completion) {
  handle_core_effects();
  if (completion.checkpoint.position().index() <= store_.get_state().applied_index()) return;
  if (!core_->install_snapshot(completion.checkpoint)) return;
  leadership_.stop_leader();
  store_.install_snapshot(std::move(completion.snapshot));
  is_state_changed_ = true;
  ++access_version_;
  generation_guard_.update_stamp();
  sequencer_.reload_state();
  last_accepted_entry_.reset();
  host_.reload_records();
  command_runner_.restart_execution();
  buffer_.request_sync(store::Sync::kImmediate);
  publication_.add_sealed_state(nullptr);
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
  leadership_.update_ballot();
  leadership_.check_request_lookups();
  if (get_leader_id() != 0) last_leader_time_ = context_.now;
  forwarder_.send_submissions(get_leader_id(), last_leader_time_);
  // Applying entries can produce results and proposals, so this repeats until the core has nothing new.
  for (bool has_effects = !storage_failure_; has_effects;) {
    result_reporter_.verify_tentative_entries();
    result_reporter_.report_results();
    host_.flush_output();
    const auto progress = std::pair(store_.get_state().applied_index(), sequencer_.get_accepted_index());
    if (Leader* leader = leadership_.find_leader()) propose_entries(*leader);
    handle_core_effects();
    execute_commands();
    publication_.publish_chosen_states();
    host_.flush_output();
    has_effects = progress != std::pair(store_.get_state().applied_index(), sequencer_.get_accepted_index());
  }
  forwarder_.deliver_replies();
  publication_.publish_states(storage_failure_.has_value(), context_.now - last_leader_time_ < kElectionWaitTimeout);
  send_member_status();
  if (storage_failure_) return;
  snapshots_.continue_transfers(buffer_.get_unwritten_bytes(), publication_.is_backlogged());
  is_state_changed_ |= snapshots_.take_state_change();
  if (snapshots_.is_receiving()) syncs_.probe_disk();
  submit_writes();
}

// The followers need the leader's prediction as soon as their own result, so its worker starts before the Accepts
// leave.
void Node::propose_entries(Leader& leader) {
  leader.admit_commands(options_.bootstrap_writes);
  leader.get_proposer().propose_entries();
  drop_truncated_commands();
  add_accepted_entries();
  execute_commands();
  host_.flush_output();
}

void Node::handle_core_effects() {
  core_->set_departing_member(core_->has_quorum() ? MemberId{} : sequencer_.find_departing_member());
  paxos::Effects effects = core_->take_effects();
  leadership_.update_ballot();
  if (effects.chosen_entries.empty()) send_messages(effects.messages);
  if (effects.write) write_log(*effects.write);
  drop_truncated_commands();
  for (const paxos::EntryPointer& entry : effects.chosen_entries) apply_chosen_entry(*entry, effects.messages);
  leadership_.send_deferred_replies();
  send_messages(effects.messages);
  publication_.confirm_barriers(effects);
  if (effects.leader_replacement) log_replacement(*effects.leader_replacement);
  if (effects.snapshot_source_id) snapshots_.start_download(*effects.snapshot_source_id);

  add_accepted_entries();
  leadership_.start_leader(/*may_start=*/!claim_judge_.delays_service());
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
  syncs_.add_log_write(write.sequence);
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
    leadership_.handle_installation(results);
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
  if (installation->update) publication_.add_sealed_state(installation->update);
}

// A member that is catching up executes nothing: the results of its commands may be later in the log.
void Node::execute_commands() {
  if (!core_->has_quorum()) return;
  command_runner_.execute_commands(options_.settings.apply_at_accept ? sequencer_.get_accepted_index()
                                                                     : sequencer_.get_committed_index());
}

void Node::send_member_status() {
  if (context_.now < next_status_time_ && announced_quorum_ == publication_.has_log_quorum()) return;
  next_status_time_ = context_.now + MemberTable::kStatusInterval;
  announced_quorum_ = publication_.has_log_quorum();
  core_->set_leader_preference(read_leader_priority(store_.get_installed_reader(), options_.member_id),
                               /*can_lead=*/!lacks_request_ids());
  pb::PeerMessage message;
  *message.mutable_status() = make_member_status();
  *message.mutable_status()->mutable_clock() = clock_.make_reading();
  for (const pb::PaxosMember& peer : core_->get_peers()) host_.send_to_peer(peer.id(), message);
  members_.record_status(options_.member_id, message.status(), context_.now);
  context_.slow_disk_margin = compute_slow_disk_margin(context_);
  result_reporter_.repeat_stalled_reports();
}

void Node::submit_writes() {
  if (is_state_changed_) trimmer_.start_due_step();
  if (std::exchange(is_state_changed_, false)) store_.write_state();
  buffer_.submit_batch();
  if (const paxos::LogIndex index = snapshots_.get_releasable_index(); index > released_index_) {
    released_index_ = index;
    core_->release_entries(index);
  }
}

std::optional<Duration> Node::get_flush_delay() const {
  Duration delay = publication_.get_flush_delay();
  if (const Leader* leader = leadership_.find_leader()) {
    if (const auto due_time = leader->get_proposer().get_next_proposal_time())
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

}  // namespace clustermap::replica
