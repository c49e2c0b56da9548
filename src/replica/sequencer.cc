#include "replica/sequencer.h"

#include <algorithm>

#include "base/check.h"

namespace clustermap::replica {
namespace {

// The memory of an Installation is reused unless its entry was larger.
constexpr size_t kMaxReusedEntryBytes = 256 << 10;

// The batch has no commands if `entry` is malformed.
std::shared_ptr<CommandBatch> parse_batch(const pb::PaxosEntry& entry) {
  auto batch = std::make_shared<CommandBatch>();
  batch->log_index = entry.index();
  batch->entry_hash = entry.hash();
  auto& payload = *google::protobuf::Arena::CreateMessage<pb::LogPayload>(&batch->arena);
  if (payload.ParseFromString(entry.payload())) batch->entry.Swap(payload.mutable_commands());
  return batch;
}

}  // namespace

bool Sequencer::holds_commands(const pb::PaxosEntry& entry) {
  constexpr char kLengthDelimitedCommandsTag = pb::LogPayload::kCommandsFieldNumber << 3 | 2;
  return entry.payload().starts_with(kLengthDelimitedCommandsTag);
}

std::string_view Sequencer::get_active_module() const {
  return store_.get_installed_reader().find_record(kModuleHashKey).value_or("");
}

MemberId Sequencer::find_departing_member() const {
  const pb::Command& change = store_.get_state().membership_change();
  if (change.kind() == pb::Command::REMOVE_MEMBER) return change.member_id();
  for (const auto& [batch, command] : unresolved_) {
    if (command->kind() == pb::Command::REMOVE_MEMBER) return command->member_id();
  }
  return 0;
}

void Sequencer::reload_state() {
  const pb::ReplicatedState& state = store_.get_state();
  chain_hash_ = {};
  state.chain_hash().copy(chain_hash_.data(), chain_hash_.size());
  unresolved_.clear();
  const store::History& history = store_.get_history();
  const uint64_t end_row = history.get_range(store::Series::kCommands).end();
  for (uint64_t row_number = state.first_unresolved_batch(); row_number < end_row; ++row_number) {
    const auto batch = parse_batch(history.read_commands(row_number));
    batch->row_number = row_number;
    CommandIndex index = batch->entry.first_command_index();
    for (const pb::Command& command : batch->entry.commands()) {
      if (index++ > get_installed_index()) unresolved_.push_back({batch, &command});
    }
    CHECK_INVARIANT(index == get_accepted_index() + 1);
  }
  committed_count_ = unresolved_.size();
}

void Sequencer::add_accepted_entry(const pb::PaxosEntry& entry) {
  if (!holds_commands(entry)) return;
  const auto batch = parse_batch(entry);
  if (batch->entry.first_command_index() != get_accepted_index() + 1) return;
  for (const pb::Command& command : batch->entry.commands()) unresolved_.push_back({batch, &command});
}

void Sequencer::commit_commands(const pb::PaxosEntry& entry) {
  if (committed_count_ == unresolved_.size()) add_accepted_entry(entry);
  if (committed_count_ == unresolved_.size()) return;
  CommandBatch& batch = *unresolved_[committed_count_].batch;
  if (batch.log_index != entry.index()) return;
  batch.row_number = store_.get_history().append_commands(entry);
  // The accepted commands of a replaced entry must have been dropped.
  CHECK_INVARIANT(batch.entry_hash == entry.hash() && batch.entry.first_command_index() == get_committed_index() + 1);
  committed_count_ += batch.entry.commands_size();
  CHECK_INVARIANT(committed_count_ <= unresolved_.size());
}

Installation* Sequencer::apply_chosen_entry(const pb::PaxosEntry& entry,
                                            const std::function<void(const Installation&)>& on_results) {
  pb::ReplicatedState& state = store_.get_mutable_state();
  state.set_applied_index(entry.index());
  if (entry.has_configuration()) finish_membership_change(entry.configuration());
  if (holds_commands(entry)) {
    commit_commands(entry);
    return nullptr;
  }
  if (std::exchange(last_entry_bytes_, entry.payload().size()) > kMaxReusedEntryBytes) {
    installation_ = {};
    outcome_ = {};
  }
  pb::LogPayload payload;
  installation_.entry.Clear();
  payload.mutable_results()->Swap(&installation_.entry);
  const bool is_parsed = payload.MergeFromString(entry.payload());
  payload.mutable_results()->Swap(&installation_.entry);
  if (!is_parsed || !continues_installed_results(installation_.entry)) return nullptr;

  installation_.block.Clear();
  installation_.underestimated_commands.clear();
  installation_.write_set.Clear();
  installation_.update.reset();
  const pb::Results& results = installation_.entry;
  if (!results.executions().empty()) {
    EpochNumber installed_epoch = store_.get_installed_epoch();
    for (const pb::Execution& execution : results.executions()) add_result(execution, installed_epoch);
    results.chain_hash().copy(chain_hash_.data(), chain_hash_.size());
    state.set_chain_hash(results.chain_hash());
    state.set_first_unresolved_batch(committed_count_ > 0
                                         ? unresolved_.front().batch->row_number
                                         : store_.get_history().get_range(store::Series::kCommands).end());
    installation_.block.set_chain_hash(results.chain_hash());
    store_.get_history().append_results(installation_.block);
    on_results(installation_);
    store_.install_writes(installation_.write_set);
    // The answers have named this epoch.
    CHECK_INVARIANT(installed_epoch == store_.get_installed_epoch());
  }
  if (results.seal() && store_.has_unsealed_writes()) {
    installation_.update = std::make_shared<pb::StateUpdate>(store_.seal_writes());
  }
  return &installation_;
}

bool Sequencer::continues_installed_results(const pb::Results& results) const {
  if (results.first_command_index() != get_installed_index() + 1 ||
      results.sealed_epoch() != store_.get_state().epoch() ||
      std::cmp_greater(results.executions_size(), committed_count_)) {
    return false;
  }
  Digest hash = chain_hash_;
  auto unresolved = unresolved_.begin();
  for (const pb::Execution& execution : results.executions()) {
    hash = extend_chain_hash(hash, (unresolved++)->batch->entry_hash, execution);
  }
  return to_view(hash) == results.chain_hash();
}

void Sequencer::add_result(const pb::Execution& execution, EpochNumber& installed_epoch) {
  CHECK_INVARIANT(committed_count_ > 0 && unresolved_.front().batch->log_index < store_.get_state().applied_index());
  const CommandBatch& batch = *unresolved_.front().batch;
  const pb::Command& command = *unresolved_.front().command;
  decode_outcome(execution, outcome_);
  bool has_published_writes = false;
  for (pb::Write& write : *outcome_.mutable_writes()) {
    has_published_writes = has_published_writes || contains_key(kPublishedSections, write.key());
    installation_.write_set.add_writes()->Swap(&write);
  }
  if (has_published_writes) installed_epoch = store_.get_state().epoch() + 1;
  if (!outcome_.has_error()) record_membership_change(command);

  pb::CommandResult& result = *installation_.block.add_results();
  installation_.block.add_batch_numbers(batch.row_number);
  result.set_command_index(get_installed_index() + 1);
  result.set_principal(command.principal());
  if (outcome_.error().code() == ErrorCode::kFuelUnderestimated) {
    // The request id stays free for the next execution.
    installation_.underestimated_commands.push_back(command);
  } else if (outcome_.error().code() != ErrorCode::kStaleEvidence) {
    // After `stale_evidence`, the gateway submits the request again with new evidence.
    result.set_request_id(command.request_id());
  }
  result.set_timestamp_ms(batch.entry.timestamp_ms());
  result.set_epoch(installed_epoch);
  result.set_has_published_writes(has_published_writes);
  result.set_input_epoch(batch.entry.epoch());
  result.set_kind(command.kind());
  if (!outcome_.response().empty()) result.set_response(outcome_.response());
  if (outcome_.has_error()) *result.mutable_error() = outcome_.error();
  if (command.kind() != pb::Command::CANCEL) {
    const Digest body_hash = compute_sha256({store::get_audit_body(command)});
    result.mutable_body_sha256()->assign(to_view(body_hash));
  }
  if (command.kind() == pb::Command::MAP && !batch.entry.single_epoch())
    fault_ledger_.record_result(command, result, execution.fault_fuel_used());

  store_.get_mutable_state().set_installed_command_index(result.command_index());
  unresolved_.pop_front();
  --committed_count_;
}

void Sequencer::record_membership_change(const pb::Command& command) {
  if (!is_membership_command(command)) return;
  pb::ReplicatedState& state = store_.get_mutable_state();
  pb::Command& change = *state.mutable_membership_change();
  change.set_kind(command.kind());
  change.set_member_id(command.member_id());
  change.set_member_address(command.member_address());
  if (command.kind() == pb::Command::REMOVE_MEMBER) state.add_removed_member_ids(command.member_id());
}

void Sequencer::finish_membership_change(const pb::PaxosConfiguration& configuration) {
  const pb::Command& change = store_.get_state().membership_change();
  const auto member = std::ranges::find(configuration.members(), change.member_id(), &pb::PaxosMember::id);
  const bool is_finished = member == configuration.members().end() ? change.kind() == pb::Command::REMOVE_MEMBER
                                                                   : change.kind() != pb::Command::REMOVE_MEMBER &&
                                                                         member->address() == change.member_address();
  if (is_finished) store_.get_mutable_state().clear_membership_change();
}

}  // namespace clustermap::replica
