#include "replica/proposer.h"

#include <fmt/format.h>

namespace clustermap::replica {
namespace {

// Each byte limit may be exceeded by one command.
constexpr size_t kMaxEntryBytes = 1 << 20;
constexpr int kMaxEntryResults = 512;
// This many entries may follow each other without Settings::entry_interval.
constexpr int kMaxBurstEntries = 8;
// A large entry counts as up to kMaxEntryCost small ones. The cost of each entry would otherwise take half of the
// leader's time just when it has none to spare.
constexpr double kCommandsPerEntryCost = 24;
constexpr double kMaxEntryCost = 3;
// Sealed at once, whatever else waits, so that a delta fits in a frame.
constexpr size_t kMaxUnsealedBytes = 16 << 20;

TokenBucket make_pacer(const Settings& settings) {
  return {std::chrono::duration<double>(1) / std::max(settings.entry_interval, Duration(1)), kMaxBurstEntries};
}

void charge_entry(TokenBucket& pacer, int command_count, Duration now) {
  const net::Clock::time_point time(now);
  if (pacer.try_take_tokens(1, time)) {
    pacer.take_tokens(std::min(command_count / kCommandsPerEntryCost, kMaxEntryCost - 1), time);
  }
}

Duration get_ready_time(const TokenBucket& pacer) {
  return std::chrono::ceil<Duration>(pacer.get_ready_time(1).time_since_epoch());
}

}  // namespace

paxos::MembershipChange to_membership_change(const pb::Command& command) {
  using Kind = paxos::MembershipChange::Kind;
  if (command.kind() == pb::Command::REMOVE_MEMBER) return {Kind::kRemove, command.member_id()};
  return {command.kind() == pb::Command::ADD_MEMBER ? Kind::kAdd : Kind::kUpdate, command.member_id(),
          command.member_address()};
}

Proposer::Proposer(const Context& context)
    : context_(context),
      tally_(context),
      command_pacer_(make_pacer(context.settings)),
      last_command_index_(context.sequencer.get_accepted_index()),
      result_pacer_(make_pacer(context.settings)),
      sealed_epoch_(context.sequencer.get_store().get_state().epoch()),
      unsealed_bytes_(context.sequencer.get_store().get_unsealed_bytes()),
      has_unsealed_published_writes_(context.sequencer.get_store().get_installed_epoch() > sealed_epoch_) {
  for (CommandIndex index = tally_.get_decided_index() + 1; index <= last_command_index_; ++index) {
    if (context.sequencer.get_command(index).batch->entry.single_epoch()) last_single_epoch_index_ = index;
  }
}

void Proposer::set_single_epoch(bool is_single_epoch) {
  if (is_single_epoch || is_single_epoch_) is_last_entry_open_ = false;
  is_single_epoch_ = is_single_epoch;
}

void Proposer::add_command(pb::Command command) {
  ++last_command_index_;
  if (command.is_priority()) priority_indexes_.push_back(last_command_index_);
  if (command_entries_.empty() || !is_last_entry_open_) {
    pb::Commands& entry = *command_entries_.emplace_back().mutable_commands();
    entry.set_first_command_index(last_command_index_);
    entry.set_single_epoch(is_single_epoch_);
    last_entry_bytes_ = 0;
  }
  last_entry_bytes_ += command.body().size() + command.description().size();
  is_last_entry_open_ = is_single_epoch_ || last_entry_bytes_ < kMaxEntryBytes;
  *command_entries_.back().mutable_commands()->add_commands() = std::move(command);
}

std::optional<Duration> Proposer::get_next_proposal_time() const {
  std::optional<Duration> next_time;
  for (const auto& [is_waiting, time] :
       {std::pair(!command_entries_.empty(), get_ready_time(command_pacer_)),
        std::pair(!result_entry_.results().executions().empty(), get_ready_time(result_pacer_))}) {
    if (is_waiting && time > context_.now) next_time = std::min(time, next_time.value_or(time));
  }
  return next_time;
}

bool Proposer::is_result_entry_full() const {
  return result_entry_bytes_ >= kMaxEntryBytes || result_entry_.results().executions_size() >= kMaxEntryResults;
}

void Proposer::propose_entries() {
  do {
    collect_results();
  } while (propose_results());
  propose_commands();
  propose_membership_change();
}

void Proposer::collect_results() {
  pb::Results& results = *result_entry_.mutable_results();
  while (tally_.get_decided_index() < context_.sequencer.get_accepted_index() && !is_result_entry_full()) {
    const pb::Commands& entry = context_.sequencer.get_command(tally_.get_decided_index() + 1).batch->entry;
    auto execution = entry.single_epoch() && entry.epoch() != sealed_epoch_ + 1
                         ? tally_.impose_rejection(make_error(
                               ErrorCode::kEpochFull,
                               fmt::format("epoch {} reached its limit of {} bytes", entry.epoch(), kMaxUnsealedBytes)))
                         : tally_.decide_next_result();
    if (!execution) return;

    bool counts_as_unsealed = has_unsealed_published_writes_;
    if (!counts_as_unsealed) {
      pb::Outcome outcome;
      decode_outcome(*execution, outcome);
      counts_as_unsealed = !outcome.writes().empty();
      has_unsealed_published_writes_ = std::ranges::any_of(
          outcome.writes(), [](const pb::Write& write) { return contains_key(kPublishedSections, write.key()); });
    }
    if (counts_as_unsealed) unsealed_bytes_ += execution->outcome().size();
    result_entry_bytes_ += execution->ByteSizeLong();
    *results.add_executions() = std::move(*execution);
  }
}

bool Proposer::propose_results() {
  pb::Results& results = *result_entry_.mutable_results();
  results.set_seal((is_seal_due() && !is_seal_blocked()) || unsealed_bytes_ >= kMaxUnsealedBytes);
  const bool has_priority = !priority_indexes_.empty() && priority_indexes_.front() <= tally_.get_decided_index();
  const bool is_due = results.executions().empty()
                          ? results.seal()
                          : has_priority || context_.now >= get_ready_time(result_pacer_) || is_result_entry_full();
  if (!is_due) return false;
  results.set_first_command_index(tally_.get_decided_index() + 1 - results.executions_size());
  results.set_sealed_epoch(sealed_epoch_);
  results.mutable_chain_hash()->assign(to_view(tally_.get_chain_hash()));
  if (!context_.core.propose(result_entry_.SerializeAsString())) return false;
  if (results.seal()) {
    if (has_unsealed_published_writes_) ++sealed_epoch_;
    has_unsealed_published_writes_ = false;
    unsealed_bytes_ = 0;
  }
  std::erase_if(priority_indexes_, [&](CommandIndex index) { return index <= tally_.get_decided_index(); });
  charge_entry(result_pacer_, results.executions_size(), context_.now);
  result_entry_.Clear();
  result_entry_bytes_ = 0;
  return true;
}

void Proposer::propose_commands() {
  for (; !command_entries_.empty(); command_entries_.pop_front()) {
    pb::Commands& entry = *command_entries_.front().mutable_commands();
    const bool has_priority = !priority_indexes_.empty() && priority_indexes_.back() >= entry.first_command_index();
    if (command_entries_.size() == 1 && !has_priority && context_.now < get_ready_time(command_pacer_)) return;
    // Otherwise overlapping single-epoch entries could postpone the seal indefinitely.
    if (entry.single_epoch() && is_seal_due()) return;
    const auto timestamp_ms = context_.clock.get_timestamp_ms(context_.core.get_configuration());
    if (!timestamp_ms) return;
    entry.set_epoch(sealed_epoch_ + 1);
    entry.set_timestamp_ms(*timestamp_ms);
    if (!context_.core.propose(command_entries_.front().SerializeAsString())) return;
    charge_entry(command_pacer_, entry.commands_size(), context_.now);
    if (entry.single_epoch()) last_single_epoch_index_ = entry.first_command_index() + entry.commands_size() - 1;
  }
}

// The configuration changes only after the command is applied, so a rejected command changes nothing.
void Proposer::propose_membership_change() {
  const pb::ReplicatedState& state = context_.sequencer.get_store().get_state();
  if (state.has_membership_change()) {
    // The core refuses the change while its entry is in the log but not chosen.
    std::ignore = context_.core.propose({}, to_membership_change(state.membership_change()));
  }
}

}  // namespace clustermap::replica
