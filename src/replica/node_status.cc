// The methods of Node that describe it to peers and operators.
#include <fmt/format.h>

#include "base/generation.h"
#include "protocol/release.h"
#include "replica/node.h"

namespace clustermap::replica {
namespace {

constexpr Duration kSlowDiskDelay = std::chrono::milliseconds(500);

void add_member_warnings(pb::ReplicaStatus& status) {
  bool offers_other_module = false;
  for (const pb::ReplicaStatus::Member& member : status.members()) {
    if (!member.reachable()) {
      add_warning(status, "member_unreachable",
                  fmt::format("member {} at {} is unreachable", member.id(), member.address()),
                  "start the member or restore its network; replace it if the machine is lost");
    } else if (member.state() == "recovering" || member.state() == "failed") {
      add_warning(status, "member_not_voting",
                  fmt::format("member {} is in the state {} and does not vote", member.id(), member.state()),
                  "read the health warnings of that member");
    }
    offers_other_module |= !member.offered_module().empty() && member.offered_module() != status.active_module();
  }
  if (offers_other_module && !status.active_module().empty()) {
    add_warning(status, "upgrade_pending",
                fmt::format("a member offers a module other than the active module {}", status.active_module()),
                "upgrade every member and run `clustermapctl upgrade finalize`, or roll the upgraded members back");
  }
}

void add_quorum_warnings(pb::ReplicaStatus& status, MemberId member_id, size_t majority_size) {
  const char* const recovery_remedy =
      "run every member: a new cluster needs all of them once, and a member of an existing one recovers from the "
      "others";
  if (!status.quorum()) {
    add_warning(
        status, "no_quorum", make_no_quorum_error(member_id).message(),
        status.suspect()
            ? recovery_remedy
            : fmt::format("make sure that {} members are running and connected; if that many will never return, stop "
                          "the remaining member with the highest epoch and run `clustermapd backup restore --members "
                          "IDS` there",
                          majority_size));
  }
  if (status.suspect()) {
    add_warning(status, "disk_suspect", "this member's disk is empty, restored or damaged, so it serves no data",
                recovery_remedy);
  }
}

}  // namespace

void add_warning(pb::ReplicaStatus& status, const char* code, std::string message, std::string remedy) {
  pb::ReplicaStatus::Warning& warning = *status.add_warnings();
  warning.set_code(code);
  warning.set_message(std::move(message));
  warning.set_remedy(std::move(remedy));
}

pb::MemberStatus Node::make_member_status() const {
  const paxos::State role = core_->get_state();
  const pb::PaxosMember* member = context_.find_member(options_.member_id);
  pb::MemberStatus status;
  status.set_release(std::string(get_release()));
  status.set_capabilities(kOwnCapabilities);
  status.set_offered_module(options_.offered_module_hash);
  status.set_epoch(is_suspect() ? EpochNumber{} : get_published_state().epoch);
  status.set_has_start_permit(store_.get_installed_epoch() == 0 && host_.has_start_permit());
  status.set_key_sha256(host_.get_key_sha256());
  status.set_lacks_request_ids(lacks_request_ids());
  status.set_syncs_during_download(snapshots_.is_receiving() && syncs_.has_synced_recently());
  status.set_is_listening(core_->is_listening());
  status.set_executes_commands(publication_.has_log_quorum());
  if (storage_failure_ || role == paxos::State::kHalted) {
    status.set_state("failed");
  } else if (core_->get_leader_id() == options_.member_id) {
    status.set_state("leader");
  } else {
    const bool is_voter = role != paxos::State::kRecovering && member != nullptr && !member->learner();
    status.set_state(is_voter ? "follower" : "recovering");
  }
  return status;
}

pb::ReplicaStatus Node::get_status() const {
  pb::ReplicaStatus status;
  status.set_member_id(options_.member_id);
  status.set_leader_id(get_leader_id());
  status.set_quorum(has_quorum());
  status.set_suspect(is_suspect());
  status.set_ballot(core_->get_elected_ballot());
  const auto timestamp_ms = clock_.get_timestamp_ms(core_->get_configuration());
  if (timestamp_ms && !clock_.is_outdated()) {
    status.set_expiry_time_ms(clock_.get_expiry_time_ms(core_->get_configuration()).value_or(0));
    status.set_cluster_time_ms(*timestamp_ms);
  }
  if (!is_suspect()) {
    const EpochState& state = get_published_state();
    status.set_epoch(state.epoch);
    status.set_hash(state.hash);
    status.set_active_module(std::string(state.records.find_record(kModuleHashKey).value_or("")));
  }
  const pb::MemberStatus own_status = make_member_status();
  for (const pb::PaxosMember& configured : core_->get_configuration().members()) {
    const MemberId id = configured.id();
    const pb::MemberStatus& reported = id == options_.member_id ? own_status : members_.get_status(id);
    pb::ReplicaStatus::Member& member = *status.add_members();
    member.set_id(id);
    member.set_address(configured.address());
    member.set_reachable(context_.is_reachable(id));
    member.set_release(reported.release());
    member.set_offered_module(reported.offered_module());
    member.set_epoch(reported.epoch());
    member.set_key_sha256(reported.key_sha256());
    member.set_state(member.reachable() ? reported.state() : "unknown");
    if (member.reachable() && reported.is_listening()) status.add_listening_member_ids(id);
  }
  *status.mutable_claim_ledger() = claim_judge_.make_ledger();
  if (const auto& claim = claim_judge_.get_contradicted_claim()) status.set_lost_epoch(claim->epoch());
  add_warnings(status);
  add_member_warnings(status);
  add_metrics(status);
  return status;
}

void Node::add_data_loss_warnings(pb::ReplicaStatus& status) const {
  if (const auto& claim = claim_judge_.get_contradicted_claim()) {
    add_warning(status, "data_lost",
                fmt::format("{} holds an epoch {} that the members lack, so they have stopped: a disk was rolled back",
                            claim->subscriber(), claim->epoch()),
                "start the members that are down; if the warning stays, restore from their directories or from that "
                "subscriber's cache; if the subscriber is faulty, run `clustermapctl claim overrule`");
  } else if (core_->has_majority_lost_data()) {
    add_warning(status, "data_lost", "a majority of the members lost synced data, so acknowledged commands may be gone",
                "bring back the lost disks, adopt the copies that `store_copied` names, or run `clustermapd backup "
                "restore`");
  }
  if (options_.disk_verdict == paxos::DiskVerdict::kCopied && core_->is_suspect()) {
    add_warning(status, "store_copied", "this member's store is a copy whose source may still run",
                "it recovers from a majority of other members; without one, make sure that the source never starts, "
                "stop this member and run `clustermapd member adopt`");
  }
  for (const MemberId id : status.listening_member_ids()) {
    add_warning(status, "rollback_check_pending",
                fmt::format("member {} has rebooted into a bare majority, and listens for signs of a rollback", id),
                "wait, or start another member; if its disks were not rolled back, `clustermapctl member resume` ends "
                "the wait");
  }
}

void Node::add_warnings(pb::ReplicaStatus& status) const {
  if (storage_failure_) {
    add_warning(status, "storage_failed", "this member cannot write and does not vote: " + *storage_failure_,
                "free disk space or repair the disk; the member then rejoins by itself");
  }
  if (core_->get_state() == paxos::State::kHalted) {
    add_warning(status, "history_diverged", core_->get_halt_reason(),
                "keep a copy of this member's data directory, then empty the directory and restart the member");
  }
  for (const pb::PaxosMember& peer : core_->get_peers()) {
    if (!core_->get_peer_status(peer.id()).is_of_other_branch) continue;
    add_warning(status, "history_conflict", fmt::format("member {} holds another history than this member", peer.id()),
                "it has missed a restore by release 0.5 or earlier: stop it, move its data/ away and start it");
  }
  add_quorum_warnings(status, options_.member_id, context_.get_majority_size());
  if (store_.get_history().has_gaps()) {
    add_warning(status, "history_incomplete",
                "this member votes, and is downloading the results and epochs that it missed",
                "wait; if the warning stays, start the members that are down");
  }
  const auto can_admit_commands = [this](const pb::PaxosMember& member) {
    const pb::MemberStatus& reported = members_.get_status(member.id());
    return !member.learner() && context_.is_reachable(member.id()) && reported.executes_commands() &&
           !reported.lacks_request_ids();
  };
  if (members_.get_status(core_->get_leader_id()).lacks_request_ids() &&
      std::ranges::none_of(core_->get_configuration().members(), can_admit_commands)) {
    add_warning(status, "request_ids_missing", "no reachable voter has all request ids, so no write is accepted",
                "start the members that are down; if their disks are lost, run `clustermapd backup restore`");
  }
  if (context_.find_member(options_.member_id) == nullptr) {
    add_warning(status, "not_a_member", fmt::format("member {} is not in the configuration", options_.member_id),
                "add the member, or stop it if it was removed");
  }
  add_data_loss_warnings(status);
  if (core_->has_quorum() && store_.get_installed_epoch() == 0 && options_.bootstrap_writes.writes().empty()) {
    add_warning(status, "data_lost", "no member holds the data of this cluster",
                "restore a backup with `clustermapd backup restore`");
  } else if (core_->has_quorum() && store_.get_installed_epoch() == 0 && !context_.is_start_permitted()) {
    add_warning(status, "start_not_permitted",
                "every member is empty, and the permit for a first start is used or older than one hour",
                "if this cluster has run before, restore it with `clustermapd backup restore`; otherwise run "
                "`clustermapd member permit --config config.toml` on one member");
  }
  if (is_restoring(store_.get_installed_reader())) {
    add_warning(status, "restoring", "the cluster has been restored, and feeds no subscriber yet",
                "run `clustermapctl restore status`, which names the next command");
  }
  generation_guard_.add_warnings(status);
  for (const auto& [member_id, offset_ms] : clock_.list_skews(core_->get_configuration())) {
    add_warning(status, "clock_skew",
                fmt::format("the clock of member {} is {} s {} the median of the members' clocks", member_id,
                            std::abs(offset_ms) / 1000, offset_ms > 0 ? "ahead of" : "behind"),
                "synchronize that machine's clock; fences expire by the clocks of the majority");
  }
  if (snapshots_.is_receiving()) {
    add_warning(status, "catching_up", "this member is receiving a snapshot", "wait until the transfer has finished");
  }
  // While a majority's disks stall, no epoch is sealed and only the log waits.
  const Duration sync_delay = std::max(Duration(core_->get_health(options_.member_id).sync_wait()),
                                       publication_.get_announcer(Stage::kSynced).get_delay());
  if (sync_delay >= kSlowDiskDelay && !storage_failure_) {
    add_warning(status, "slow_disk",
                fmt::format("a write has waited {} ms for fsync", sync_delay / std::chrono::milliseconds(1)),
                "check the disk that holds the data directory");
  }
  if (command_runner_.get_divergence_count() > 0) {
    add_warning(status, "result_diverged",
                fmt::format("this member computed {} results that differ from the committed ones, last at log_index {}",
                            command_runner_.get_divergence_count(), command_runner_.get_last_divergent_index()),
                "check this machine's memory and binary; a restart of the member clears this warning");
  }
}

void Node::add_metrics(pb::ReplicaStatus& status) const {
  const auto set_metric = [&](const char* name, uint64_t value) {
    (*status.mutable_metrics())[name] = static_cast<double>(value);
  };
  const pb::SeriesRange& epochs = store_.get_history().get_range(store::Series::kEpochs);
  set_metric("replica_applied_commands_total", counters_.applied_commands);
  set_metric("replica_rejected_commands_total", counters_.rejected_commands);
  set_metric("replica_faulted_commands_total", counters_.faulted_commands);
  set_metric("replica_divergent_results_total", command_runner_.get_divergence_count());
  set_metric("replica_ballot_changes_total", leadership_.get_ballot_change_count());
  set_metric("replica_ballot_renewals_total", leadership_.get_ballot_renewal_count());
  set_metric("replica_installed_snapshots_total", counters_.installed_snapshots);
  set_metric("replica_installed_command_index", sequencer_.get_installed_index());
  set_metric("replica_unresolved_commands", sequencer_.get_accepted_index() - sequencer_.get_installed_index());
  set_metric("replica_committed_command_index", sequencer_.get_committed_index());
  (*status.mutable_metrics())["replica_expected_commit_seconds"] =
      std::chrono::duration<double>(Duration(core_->get_health(options_.member_id).commit_time())).count();
  set_metric("store_retained_epochs", epochs.end() - epochs.first());
  set_metric("store_unwritten_bytes", buffer_.get_unwritten_bytes());
}

}  // namespace clustermap::replica
