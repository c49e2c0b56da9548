#include "replica/new_generation.h"

#include "replica/sequencer.h"

namespace clustermap::replica {
namespace {

// A start raises an incarnation by at most 2^20, so the time in milliseconds times 2^20 exceeds all earlier ones.
constexpr int kIncarnationShift = 20;
// Covers the starts of other members, if the clock is behind that of an earlier restore.
constexpr uint64_t kIncarnationMargin = uint64_t{1000} << kIncarnationShift;

}  // namespace

StoreRewriter::StoreRewriter(store::WriteBuffer& buffer, paxos::LogIndex last_log_index) : buffer_(buffer) {
  Sequencer sequencer(store_);
  for (const paxos::EntryPointer& entry : old_log_.entries) {
    if (entry->index() > store_.get_state().applied_index() && entry->index() <= last_log_index)
      sequencer.apply_chosen_entry(*entry);
  }
}

void StoreRewriter::write_generation(const NewGeneration& generation) {
  if (generation.last_result_epoch < store_.get_installed_epoch())
    store_.get_history().release_request_ids(generation.last_result_epoch);
  append_restore_command(generation);
  store_.install_writes(generation.writes);
  store_.seal_writes_after_gap(generation.counters.epoch);
  store_.get_mutable_state().set_restored_pool_id(generation.counters.pool_id);
  update_removed_members(generation);
  replace_log(generation);
  store_.write_state();
  buffer_.request_sync(store::Sync::kImmediate);
  buffer_.submit_batch();
}

void StoreRewriter::append_restore_command(const NewGeneration& generation) {
  pb::LogPayload payload;
  pb::Commands& commands = *payload.mutable_commands();
  commands.set_first_command_index(generation.counters.command_index);
  commands.set_timestamp_ms(generation.time_ms);
  commands.set_epoch(generation.counters.epoch);
  pb::Command& command = *commands.add_commands();
  command.set_kind(pb::Command::REPAIR);
  command.set_principal(std::string(kLocalPrincipal));
  command.set_description(generation.description);
  pb::PaxosEntry entry;
  entry.set_payload(payload.SerializeAsString());

  pb::ReplicatedState& state = store_.get_mutable_state();
  pb::ResultBlock block;
  block.add_batch_numbers(store_.get_history().append_commands(entry));
  block.mutable_chain_hash()->assign(to_view(compute_sha256({state.chain_hash(), entry.payload()})));
  pb::CommandResult& result = *block.add_results();
  result.set_command_index(generation.counters.command_index);
  result.set_principal(command.principal());
  result.set_timestamp_ms(generation.time_ms);
  result.set_epoch(generation.counters.epoch);
  result.set_input_epoch(generation.counters.epoch);
  result.set_kind(command.kind());
  store_.get_history().append_results(block);

  state.set_chain_hash(block.chain_hash());
  state.set_installed_command_index(generation.counters.command_index);
  state.set_first_unresolved_batch(block.batch_numbers(0) + 1);
}

void StoreRewriter::update_removed_members(const NewGeneration& generation) {
  pb::ReplicatedState& state = store_.get_mutable_state();
  std::set<MemberId> removed_ids = generation.former_member_ids;
  removed_ids.insert(state.removed_member_ids().begin(), state.removed_member_ids().end());
  for (const pb::PaxosMember& member : generation.members.members()) removed_ids.erase(member.id());
  state.mutable_removed_member_ids()->Assign(removed_ids.begin(), removed_ids.end());
  state.clear_membership_change();
}

// The new log contradicts every position of the old one, so a member that still has its old store is detected.
void StoreRewriter::replace_log(const NewGeneration& generation) {
  const auto time_ms = static_cast<uint64_t>(std::max(generation.time_ms, generation.min_log_time_ms));
  const paxos::Ballot ballot = time_ms / kMsPerBallotRound * (paxos::kMaxMemberId + 1);
  paxos::Write write{.truncate_from = old_log_.checkpoint.position().index() + 1};
  write.state.set_promised_ballot(ballot);
  write.state.set_restored_index(store_.get_state().applied_index());
  // These sync positions supersede those of the old generation, and tell each empty member that it has lost nothing of
  // the new one.
  for (const pb::PaxosMember& member : generation.members.members()) {
    const bool is_own = member.id() == generation.member_id;
    pb::SyncPosition& sync_position =
        is_own ? *write.state.mutable_sync_position() : *write.state.add_peer_sync_positions();
    sync_position.set_member_id(member.id());
    sync_position.set_incarnation(
        std::max(time_ms << kIncarnationShift, generation.recorded_incarnation + kIncarnationMargin));
  }
  pb::PaxosCheckpoint& checkpoint = write.checkpoint.emplace();
  *checkpoint.mutable_configuration() = generation.members;
  checkpoint.set_promised_ballot(ballot);
  pb::PaxosPosition& first = *checkpoint.add_ballot_starts();
  first.set_index(1);
  first.set_ballot(ballot);
  first.set_hash(generation.time_ms);
  *checkpoint.mutable_position() = first;
  checkpoint.mutable_position()->set_index(store_.get_state().applied_index());
  log_.write_state(write);
}

}  // namespace clustermap::replica
