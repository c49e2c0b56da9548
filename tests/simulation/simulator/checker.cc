#include "simulator/checker.h"

#include "simulator/cluster.h"

namespace clustermap::simulation {

Checker::Checker(Cluster& cluster, pb::PaxosConfiguration configuration)
    : cluster_(cluster), configuration_(std::move(configuration)) {}

void Checker::check_machine(const Machine& machine) {
  if (allows_history_loss_) return;
  check_invariant(allows_stops_ || !machine.get_node()->get_claim_judge().get_contradicted_claim(),
                  "claims: member {} has stopped for an epoch that the cluster has", machine.get_id());
  check_chosen_entries(machine);
  check_results(machine);
}

void Checker::check_chosen_entries(const Machine& machine) {
  const paxos::Core& core = machine.get_node()->get_core();
  // The chain hash covers all earlier entries.
  const paxos::EntryPointer known_entry =
      core.get_entry(std::min<paxos::LogIndex>(core.get_commit_index(), chosen_hashes_.size()));
  if (known_entry) {
    check_invariant(known_entry->hash() == chosen_hashes_[known_entry->index() - 1].value_or(known_entry->hash()),
                    "agreement: member {} chose a second value at log index {}", machine.get_id(),
                    known_entry->index());
  }
  if (core.get_commit_index() <= chosen_hashes_.size()) return;
  // An entry may be trimmed in the step that chose it, so the configuration comes from a checkpoint.
  const pb::PaxosCheckpoint checkpoint = core.make_checkpoint(core.get_commit_index());
  while (chosen_hashes_.size() < core.get_commit_index()) {
    const paxos::EntryPointer entry = core.get_entry(chosen_hashes_.size() + 1);
    chosen_hashes_.push_back(entry ? std::optional(entry->hash()) : std::nullopt);
  }
  chosen_hashes_.back() = checkpoint.position().hash();
  if (configuration_.SerializeAsString() != checkpoint.configuration().SerializeAsString()) {
    configuration_ = checkpoint.configuration();
    cluster_.get_scheduler().record_event("configuration_changed", "member_count={} commit_index={}",
                                          configuration_.members_size(), core.get_commit_index());
  }
  check_durability();
}

void Checker::check_durability() const {
  if (allows_history_loss_ || chosen_hashes_.empty()) return;
  std::map<MemberId, pb::PaxosPosition> positions;
  std::optional<pb::PaxosPosition> best_position_without_entry;
  for (const Machine* machine : cluster_.get_members()) {
    if (machine->has_lost_data()) continue;
    const pb::PaxosPosition& position = positions[machine->get_id()] = machine->get_disk().read_synced_position();
    if (machine->get_disk().has_synced_entry(chosen_hashes_.size(), *chosen_hashes_.back())) continue;
    if (!best_position_without_entry || paxos::is_ahead(position, *best_position_without_entry)) {
      best_position_without_entry = position;
    }
  }
  if (!best_position_without_entry) return;
  const bool can_lose_entry = paxos::has_majority(configuration_, [&](MemberId voter_id) {
    return positions.contains(voter_id) && !paxos::is_ahead(positions[voter_id], *best_position_without_entry);
  });
  check_invariant(!can_lose_entry,
                  "durability: after a power loss, a majority could adopt a log without chosen entry {}",
                  chosen_hashes_.size());
}

void Checker::check_results(const Machine& machine) {
  const store::StateStore& store = machine.get_node()->get_store();
  const CommandIndex installed_index = store.get_state().installed_command_index();
  const auto known_hash = result_chain_hashes_.try_emplace(installed_index, store.get_state().chain_hash()).first;
  check_invariant(known_hash->second == store.get_state().chain_hash(),
                  "agreement: member {} installed other results up to command {}", machine.get_id(), installed_index);
  if (installed_index <= results_.size()) return;
  pb::ReplicaRequest::ListResults request;
  request.set_first_command_index(results_.size() + 1);
  request.set_limit(installed_index - results_.size());
  pb::ReplicaEvent::Results listing = store.get_history().list_results(request);
  for (pb::CommandResult& result : *listing.mutable_results()) apply_result(std::move(result));
  check_invariant(results_.size() == installed_index, "audit: member {} lists {} of its {} results", machine.get_id(),
                  results_.size(), installed_index);
}

void Checker::apply_result(pb::CommandResult result) {
  check_invariant(result.request_id().empty() || finished_request_ids_.insert(result.request_id()).second,
                  "one outcome: request {} has a result after a refusal or another result", result.request_id());
  check_invariant(result.response().empty() || witness_ids_[result.response()].size() >= 2,
                  "witnesses: fewer than two members computed the result of request {}", result.request_id());
  const bool is_update = result.kind() == pb::Command::MAP;
  if (!result.has_error() && (is_update || result.kind() == pb::Command::BOOTSTRAP)) {
    check_invariant(!result.body().starts_with('!'), "poison: command {} was applied", result.body());
    check_invariant(result.epoch() > get_published_epoch(), "epochs: command {} names the published epoch {}",
                    result.command_index(), result.epoch());
    std::string& value = records_[is_update ? result.body() : std::string(kBootstrapKey)];
    if (is_update) value = compute_updated_value(value, result.request_id());
    if (cluster_.get_options().has_generation) records_[std::string(kGenerationKeys[0])] = kGeneration;
    epoch_records_[result.epoch()] = records_;
  }
  result.clear_body();
  results_.push_back(std::move(result));
}

void Checker::check_epoch(MemberId member_id, const EpochState& state) {
  if (allows_history_loss_) return;
  check_invariant(epoch_hashes_.try_emplace(state.epoch, state.hash).first->second == state.hash,
                  "epochs: member {} has a second hash for epoch {}", member_id, state.epoch);
  check_invariant(copy_records(state.records) == epoch_records_[state.epoch],
                  "epochs: epoch {} on member {} differs from the sequential model", state.epoch, member_id);
}

void Checker::check_acknowledgement(const pb::Command& command, const pb::CommandResult& result) const {
  if (allows_history_loss_) return;
  const auto matches_result = [&](const pb::CommandResult& expected) {
    const bool is_abridged = !result.has_has_published_writes();
    return is_abridged
               ? result.request_id() == expected.request_id() && result.epoch() == expected.epoch() &&
                     result.error().code() == expected.error().code() && result.response() == expected.response()
               : result.SerializeAsString() == expected.SerializeAsString();
  };
  check_invariant(result.request_id() == command.request_id() && result.command_index() <= results_.size() &&
                      matches_result(results_.at(result.command_index() - 1)),
                  "acknowledgement: the answer to request {} is not its committed result", command.request_id());
}

void Checker::record_refusal(const std::string& request_id) {
  check_invariant(finished_request_ids_.insert(request_id).second,
                  "one outcome: request {} is refused but has a result", request_id);
}

}  // namespace clustermap::simulation
