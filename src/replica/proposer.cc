#include "replica/proposer.h"

#include <spdlog/spdlog.h>

namespace clustermap::replica {

paxos::MembershipChange to_membership_change(const pb::Command& command) {
  using Kind = paxos::MembershipChange::Kind;
  if (command.kind() == pb::Command::REMOVE_MEMBER) return {Kind::kRemove, command.member_id()};
  return {command.kind() == pb::Command::ADD_MEMBER ? Kind::kAdd : Kind::kUpdate, command.member_id(),
          command.member_address()};
}

Proposer::Proposer(const Context& context)
    : context_(context),
      results_(std::in_place, context, std::nullopt),
      command_pacer_(context.settings),
      last_command_index_(context.sequencer.get_accepted_index()) {}

void Proposer::set_single_epoch(bool is_single_epoch) {
  if (is_single_epoch || is_single_epoch_) is_last_entry_open_ = false;
  is_single_epoch_ = is_single_epoch;
}

void Proposer::add_command(pb::Command command) {
  ++last_command_index_;
  if (command.is_priority()) last_priority_index_ = last_command_index_;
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
  if (!results_) return std::nullopt;
  std::optional<Duration> next_time;
  for (const auto& time : {command_entries_.empty() ? std::nullopt : std::optional(command_pacer_.get_ready_time()),
                           results_->get_ready_time()}) {
    if (time && *time > context_.now) next_time = std::min(*time, next_time.value_or(*time));
  }
  return next_time;
}

void Proposer::propose_entries() {
  if (!results_) return;
  const TokenBucket::Clock::time_point now(context_.now);
  misprediction_ = results_->check_predictions();
  if (misprediction_) {
    spdlog::warn("result_mispredicted command_index={}", misprediction_->command_index);
    renewal_tokens_.take_tokens(1, now);
    results_.reset();
    abandoned_entries_ = context_.core.get_tentative_entries();
    return context_.core.renew_ballot();
  }
  results_->propose_entries(context_.core.can_propose_tentatively() && renewal_tokens_.get_ready_time(1) <= now);
  propose_commands(*results_);
  propose_membership_change();
}

void Proposer::finish_renewal() {
  if (results_) return;
  results_.emplace(context_, std::exchange(misprediction_, std::nullopt));
  is_last_entry_open_ = false;
  for (; !abandoned_entries_.empty(); abandoned_entries_.pop_back()) {
    pb::LogPayload entry;
    entry.ParseFromString(abandoned_entries_.back()->payload());
    const bool is_dropped = entry.commands().first_command_index() > context_.sequencer.get_accepted_index();
    if (is_dropped) command_entries_.push_front(std::move(entry));
  }
}

void Proposer::propose_commands(ResultProposer& results) {
  for (; !command_entries_.empty(); command_entries_.pop_front()) {
    pb::Commands& entry = *command_entries_.front().mutable_commands();
    const bool has_priority = last_priority_index_ >= entry.first_command_index();
    if (command_entries_.size() == 1 && !has_priority && context_.now < command_pacer_.get_ready_time()) return;
    // Otherwise overlapping single-epoch entries could postpone the seal indefinitely.
    const auto postpones_seal = [&](const pb::Command& command) { return needs_exact_epoch(entry, command); };
    if (results.is_seal_due() && std::ranges::any_of(entry.commands(), postpones_seal)) return;
    const auto timestamp_ms = context_.clock.get_timestamp_ms(context_.core.get_configuration());
    if (!timestamp_ms) return;
    entry.set_epoch(results.get_sealed_epoch() + 1);
    entry.set_timestamp_ms(*timestamp_ms);
    if (!context_.core.propose(command_entries_.front().SerializeAsString())) return;
    command_pacer_.charge_entry(entry.commands_size(), context_.now);
    results.add_commands(entry);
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
