#include "paxos/core.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace clustermap::paxos {
namespace {

constexpr Duration kHealthPollInterval = std::chrono::milliseconds(5);

}  // namespace

Core::Core(const StartOptions& options, StoredState stored)
    : context_(options, std::move(stored)),
      run_id_(context_.random()),
      delivered_index_(options.applied_index),
      state_(std::in_place_type<Recovery>, context_) {}

void Core::handle_message(MemberId sender_id, pb::PaxosMessage message) {
  if (get_state() == State::kHalted || sender_id == context_.member_id) return;
  if (message.has_health()) return health_meter_.handle_health(sender_id, std::move(*message.mutable_health()));
  if (!check_history(sender_id, message) || !merge_sync_positions(sender_id, message)) return;
  context_.record_contact(sender_id, message);
  adopt_promise(message.promised_ballot(), message.elected_ballot());
  context_.acceptor.accept_tentative_entries(message.last_position().index(), message.last_position().hash());
  if (context_.get_log().contains(message.commit_position().index(), message.commit_position().hash())) {
    context_.acceptor.advance_commit_index(message.commit_position().index());
  }
  dispatch_message(sender_id, message);
  if (message.promised_ballot() == get_ballot()) dispatch_ballot_message(sender_id, message);
}

void Core::restart_recovery() {
  context_.acceptor.drop_tentative_entries();
  context_.is_recovering = true;
  state_.emplace<Recovery>(context_);
}

void Core::set_recovery_blocked(bool is_blocked) {
  const bool was_blocked = std::exchange(context_.is_recovery_blocked, is_blocked);
  if (is_blocked && !was_blocked && get_state() != State::kHalted) restart_recovery();
}

bool Core::is_listening() const {
  const auto* recovery = std::get_if<Recovery>(&state_);
  return recovery != nullptr && recovery->is_listening();
}

bool Core::check_history(MemberId sender_id, const pb::PaxosMessage& message) {
  if (!message.has_conflict() && !context_.acceptor.contradicts_chosen_entry(message)) return true;
  context_.peers[sender_id] = {.is_of_other_branch = true};
  context_.failure_detector.record_disconnection(sender_id);
  // The side that has a leader keeps serving; the other halts with its data untouched.
  if (!message.has_conflict()) context_.queue_message(sender_id).mutable_conflict()->set_has_leader(has_quorum());
  if (!has_quorum() && (message.has_accept() || message.conflict().has_leader())) halt(sender_id);
  return false;
}

void Core::halt(MemberId peer_id) {
  halt_reason_ = fmt::format("member {} has a different history of chosen entries at or before log index {}", peer_id,
                             get_commit_index());
  state_.emplace<Halted>();
}

bool Core::merge_sync_positions(MemberId sender_id, pb::PaxosMessage& message) {
  bool is_sender_current = true;
  for (const pb::SyncPosition& sync_position : message.sync_positions()) {
    const pb::SyncPosition& known_position = context_.acceptor.get_sync_position(sync_position.member_id());
    if (sync_position.member_id() == sender_id)
      is_sender_current = sync_position.incarnation() >= known_position.incarnation();
    const pb::SyncPosition* replaced_position = find_replaced_position(message.replaced_positions(), sync_position);
    if (sync_position.member_id() != context_.member_id) {
      if (context_.acceptor.merge_peer_sync_position(sync_position, replaced_position))
        void_votes(sync_position.member_id());
    } else if (context_.acceptor.merge_own_sync_position(sync_position, replaced_position)) {
      restart_recovery();
    }
  }
  if (is_sender_current) return true;
  // A recovering sender casts no vote, and may not know its incarnation yet.
  if (message.has_recover_reply()) message.mutable_recover_reply()->set_intact(false);
  if (message.recovering()) return true;
  // The sync positions in this answer tell a sender that is still running that its disk is out of date.
  if (!message.has_recover_reply()) context_.queue_message(sender_id).mutable_recover_reply();
  return false;
}

void Core::void_votes(MemberId peer_id) {
  if (auto* leader = std::get_if<Leader>(&state_)) leader->void_votes(peer_id);
  if (auto* follower = std::get_if<Follower>(&state_)) follower->void_votes(peer_id);
  if (auto* candidate = std::get_if<Candidate>(&state_)) candidate->void_votes(peer_id);
  if (auto* recovery = std::get_if<Recovery>(&state_)) recovery->void_votes(peer_id);
}

void Core::adopt_promise(Ballot ballot, Ballot elected_ballot) {
  if (ballot == get_ballot()) context_.elected_ballot = std::max(context_.elected_ballot, elected_ballot);
  if (ballot <= get_ballot()) return;
  context_.acceptor.raise_promise(ballot);
  const bool is_renewal =
      std::exchange(context_.elected_ballot, elected_ballot) == elected_ballot && elected_ballot != 0;
  if (auto* follower = std::get_if<Follower>(&state_); follower != nullptr && is_renewal)
    return follower->handle_renewal();
  // The ballot may belong to a failed candidate, so its proposer gets less than the election timeout to appear.
  if (get_state() != State::kRecovering) state_.emplace<Follower>(context_, 2 * context_.settings.heartbeat_interval);
}

void Core::dispatch_message(MemberId sender_id, pb::PaxosMessage& message) {
  auto* follower = std::get_if<Follower>(&state_);
  auto* candidate = std::get_if<Candidate>(&state_);
  switch (message.body_case()) {
    case pb::PaxosMessage::kRecover:
      answer_recover(sender_id, message.recover().nonce());
      break;
    case pb::PaxosMessage::kRecoverReply:
      if (auto* recovery = std::get_if<Recovery>(&state_)) recovery->handle_reply(sender_id, message);
      break;
    case pb::PaxosMessage::kPreVote:
      answer_pre_vote(sender_id, message);
      break;
    case pb::PaxosMessage::kPreVoteReply:
      if (follower != nullptr) follower->handle_pre_vote_reply(sender_id, message);
      if (candidate != nullptr) candidate->record_reply(sender_id);
      leader_monitor_.handle_pre_vote_reply(sender_id, message);
      break;
    case pb::PaxosMessage::kAccepted:
      // In another proposer's ballot, it is a shared vote and answers no request.
      if (candidate != nullptr && get_proposer_id(message.promised_ballot()) == context_.member_id)
        candidate->record_reply(sender_id);
      break;
    case pb::PaxosMessage::kFetch:
      log_fetcher_.handle_fetch(sender_id, message);
      break;
    case pb::PaxosMessage::kFetchReply:
      if (lacks_active_leader() && log_fetcher_.handle_fetch_reply(sender_id, message) && follower != nullptr) {
        follower->reset_match_index();
      }
      break;
    case pb::PaxosMessage::kReadReply:
      read_tracker_.handle_reply(message.read_reply());
      break;
    default:
      break;
  }
}

void Core::dispatch_ballot_message(MemberId sender_id, pb::PaxosMessage& message) {
  if (auto* leader = std::get_if<Leader>(&state_)) {
    if (message.has_promise()) leader->handle_promise(sender_id);
    if (message.has_accepted()) leader->handle_accepted(sender_id, message);
    if (message.has_read_request()) leader->handle_read_request(sender_id, message.read_request());
  } else if (auto* candidate = std::get_if<Candidate>(&state_)) {
    if (message.has_promise()) candidate->handle_promise(sender_id, message);
  } else if (auto* follower = std::get_if<Follower>(&state_)) {
    if (message.has_accepted()) follower->handle_accepted(sender_id, message.accepted());
    if (message.has_prepare()) follower->handle_prepare();
    if (message.has_accept()) health_meter_.handle_accept(sender_id, message.accept());
    if (message.has_accept() && !follower->handle_accept(message)) halt(sender_id);
    if (message.has_transfer()) start_election();
  }
}

void Core::answer_recover(MemberId sender_id, uint64_t nonce) {
  pb::PaxosMessage::RecoverReply& reply = *context_.queue_message(sender_id).mutable_recover_reply();
  reply.set_nonce(nonce);
  reply.set_intact(context_.acceptor.is_intact());
  reply.set_durable(context_.acceptor.are_incarnations_durable());
  reply.set_run_id(run_id_);
  reply.set_is_founder(context_.acceptor.is_founder());
  reply.set_reaches_majority(
      has_majority(get_configuration(), [&](MemberId voter_id) { return context_.is_reachable(voter_id); }));
}

void Core::answer_pre_vote(MemberId sender_id, const pb::PaxosMessage& message) {
  auto* follower = std::get_if<Follower>(&state_);
  // A proposer that asks for a pre-vote has stepped down.
  if (follower != nullptr && message.promised_ballot() == get_ballot()) follower->handle_peer_loss(sender_id);
  pb::PaxosMessage::PreVoteReply& reply = *context_.queue_message(sender_id).mutable_pre_vote_reply();
  reply.set_nonce(message.pre_vote().nonce());
  const auto* candidate = std::get_if<Candidate>(&state_);
  const bool is_leader_overdue = leader_monitor_.can_grant_pre_vote(sender_id);
  reply.set_granted((follower != nullptr && (follower->can_grant_pre_vote() || is_leader_overdue)) ||
                    (candidate != nullptr && candidate->can_grant_pre_vote()));
}

void Core::start_election() {
  start_phase_one();
  context_.elected_ballot = get_ballot();
}

void Core::renew_ballot() {
  if (const auto* leader = std::get_if<Leader>(&state_)) start_phase_one(leader->list_reply_times());
}

void Core::start_phase_one(std::map<MemberId, Duration> reply_times) {
  const uint64_t round = get_ballot() / (kMaxMemberId + 1) + 1;
  context_.acceptor.raise_promise(round * (kMaxMemberId + 1) + context_.member_id);
  state_.emplace<Candidate>(context_, std::move(reply_times));
}

void Core::advance_time(Duration elapsed_time) {
  context_.now += std::clamp(elapsed_time, Duration::zero(), context_.settings.heartbeat_interval);
  health_meter_.record_tick(elapsed_time);
}

void Core::report_synced(WriteSequence sequence) {
  context_.acceptor.report_synced(sequence);
  health_meter_.record_sync(sequence);
}

void Core::report_disconnected(MemberId peer_id) {
  health_meter_.handle_disconnection(peer_id);
  context_.failure_detector.record_disconnection(peer_id);
  log_fetcher_.handle_disconnection(peer_id);
  if (auto* follower = std::get_if<Follower>(&state_)) follower->handle_peer_loss(peer_id);
}

void Core::report_partial_message(MemberId peer_id) {
  log_fetcher_.handle_partial_message(peer_id);
  health_meter_.handle_partial_message(peer_id);
  if (!context_.is_reachable(peer_id)) return;
  context_.failure_detector.record_contact(peer_id, context_.now);
  if (auto* follower = std::get_if<Follower>(&state_)) follower->handle_partial_message(peer_id);
  if (auto* leader = std::get_if<Leader>(&state_)) leader->handle_partial_message(peer_id);
}

Error Core::make_not_leader_error() const {
  return {ErrorCode::kNotLeader, fmt::format("member {} is not the leader", context_.member_id)};
}

Result<LogIndex> Core::propose(std::string payload, const std::optional<MembershipChange>& change) {
  if (auto* leader = std::get_if<Leader>(&state_))
    return leader->propose(std::move(payload), change, /*is_tentative=*/false);
  return make_not_leader_error();
}

Result<LogIndex> Core::propose_tentatively(std::string payload) {
  if (auto* leader = std::get_if<Leader>(&state_))
    return leader->propose(std::move(payload), {}, /*is_tentative=*/true);
  return make_not_leader_error();
}

bool Core::can_propose_tentatively() const {
  const auto* leader = std::get_if<Leader>(&state_);
  return leader != nullptr && leader->can_propose_tentatively();
}

Status Core::check_membership_change(const MembershipChange& change) const {
  const auto* leader = std::get_if<Leader>(&state_);
  if (leader == nullptr) return make_not_leader_error();
  const Result<pb::PaxosConfiguration> configuration = leader->plan_membership_change(change);
  return configuration ? Status{} : configuration.error();
}

Status Core::transfer_leadership(MemberId target_id) {
  if (auto* leader = std::get_if<Leader>(&state_)) return leader->transfer_leadership(target_id);
  return make_not_leader_error();
}

MemberId Core::find_successor(const std::function<bool(MemberId)>& is_eligible) const {
  const auto* leader = std::get_if<Leader>(&state_);
  return leader != nullptr ? leader->find_successor(is_eligible) : MemberId{};
}

void Core::release_entries(LogIndex index) {
  const Log& log = context_.get_log();
  const size_t retained_bytes = context_.settings.retained_bytes;
  index = std::min(index, delivered_index_);
  // The slack amortizes one checkpoint over many entries.
  if (log.count_bytes(log.get_base_index(), index) <= retained_bytes + retained_bytes / 32) return;
  LogIndex trim_index = log.get_base_index();
  while (log.count_bytes(trim_index, index) > retained_bytes) ++trim_index;
  context_.acceptor.trim_log(trim_index);
}

pb::PaxosCheckpoint Core::make_checkpoint(LogIndex index) const {
  return context_.get_log().make_checkpoint(index, get_ballot());
}

bool Core::install_snapshot(const pb::PaxosCheckpoint& checkpoint) {
  const pb::PaxosPosition& position = checkpoint.position();
  if (get_state() == State::kHalted || position.index() <= get_commit_index()) return false;
  if (Log(checkpoint, {}).contradicts(context_.get_log().get_position(get_commit_index()))) return false;
  adopt_promise(checkpoint.promised_ballot(), /*elected_ballot=*/0);
  context_.acceptor.accept_tentative_entries(position.index(), position.hash());
  // Entries after the checkpoint may have been acknowledged, so a log that contains it is kept.
  if (context_.get_log().contains(position.index(), position.hash())) {
    context_.acceptor.advance_commit_index(position.index());
    return false;
  }
  context_.acceptor.reset_log(checkpoint);
  delivered_index_ = position.index();
  return true;
}

void Core::replace_slow_leader() {
  // A loaded host takes the effects thousands of times a second.
  const std::tuple poll_state(context_.now / kHealthPollInterval, get_ballot(), get_leader_id());
  const bool is_poll_due = std::exchange(health_poll_state_, poll_state) != poll_state;
  if (is_poll_due) {
    const bool can_lead = can_lead_ && !context_.is_recovering && !context_.is_disk_backlogged();
    health_meter_.update_health(leader_priority_, can_lead, has_quorum());
    leader_monitor_.poll_leader(get_leader_id());
  }
  if (get_state() == State::kFollower && leader_monitor_.has_won_pre_vote()) {
    context_.effects.leader_replacement = leader_monitor_.describe_replacement(context_.member_id);
    return start_election();
  }
  auto* leader = std::get_if<Leader>(&state_);
  if (!is_poll_due || leader == nullptr || leader->is_transferring()) return;
  const MemberId successor_id =
      leader->find_successor([this](MemberId id) { return leader_monitor_.is_preferred_successor(id); });
  if (successor_id == 0 || !leader->transfer_leadership(successor_id)) return;
  context_.effects.leader_replacement = leader_monitor_.describe_replacement(successor_id);
  leader_monitor_.record_transfer();
}

void Core::advance_role() {
  if (auto* recovery = std::get_if<Recovery>(&state_); recovery != nullptr && recovery->advance_rounds()) {
    context_.acceptor.finish_recovery();
    context_.is_recovering = false;
    state_.emplace<Follower>(context_, Duration::zero());
  }
  if (get_state() != State::kHalted) replace_slow_leader();
  if (auto* follower = std::get_if<Follower>(&state_)) {
    follower->send_messages();
    if (follower->has_won_pre_vote()) start_election();
  }
  if (auto* candidate = std::get_if<Candidate>(&state_)) {
    const bool has_own_log = get_proposer_id(context_.get_log().get_last_position().ballot()) == context_.member_id;
    if (!has_own_log) context_.elected_ballot = get_ballot();
    if (candidate->has_succeeded()) {
      state_.emplace<Leader>(context_, read_tracker_);
    } else if (candidate->reaches_majority() && !context_.is_disk_backlogged()) {
      candidate->send_requests();
    } else {
      state_.emplace<Follower>(context_, Duration::zero());
    }
  }
  if (auto* leader = std::get_if<Leader>(&state_)) {
    leader->send_messages();
    if (leader->must_step_down()) {
      // As a follower, this member would be the second witness of its own entries.
      context_.acceptor.drop_tentative_entries();
      state_.emplace<Follower>(context_, Duration::zero());
    }
  }
}

void Core::send_read_request() {
  const auto request = read_tracker_.poll_request();
  if (!request) return;
  if (auto* leader = std::get_if<Leader>(&state_)) {
    leader->handle_read_request(context_.member_id, *request);
  } else {
    *context_.queue_message(get_leader_id()).mutable_read_request() = *request;
  }
}

Effects Core::take_effects() {
  if (!lacks_active_leader()) send_read_request();
  advance_role();
  if (lacks_active_leader() && get_state() != State::kHalted) log_fetcher_.request_segment();
  Effects effects = std::exchange(context_.effects, {});
  effects.write = context_.acceptor.take_write();
  if (effects.write) health_meter_.record_write(effects.write->sequence);
  while (delivered_index_ < get_commit_index()) effects.chosen_entries.push_back(get_entry(++delivered_index_));
  effects.confirmed_read_ticket = read_tracker_.take_confirmed_ticket();
  effects.confirmed_log_ticket = std::max(effects.confirmed_log_ticket, effects.confirmed_read_ticket);
  return effects;
}

std::optional<Duration> Core::get_notice_delay() const {
  const auto* leader = std::get_if<Leader>(&state_);
  const auto notice_time = leader != nullptr ? leader->get_notice_time() : std::nullopt;
  return notice_time ? std::optional(*notice_time - context_.now) : std::nullopt;
}

Duration Core::get_round_trip_time() const {
  const auto* leader = std::get_if<Leader>(&state_);
  return leader != nullptr ? leader->get_round_trip_time() : Duration::zero();
}

bool Core::is_late_voter() const {
  const auto* follower = std::get_if<Follower>(&state_);
  return follower != nullptr && follower->is_late_voter();
}

MemberId Core::get_leader_id() const {
  if (const auto* follower = std::get_if<Follower>(&state_)) return follower->get_leader_id();
  const bool is_renewing = get_state() == State::kCandidate && get_elected_ballot() != get_ballot();
  return get_state() == State::kLeader || is_renewing ? context_.member_id : 0;
}

bool Core::has_quorum() const {
  const auto* follower = std::get_if<Follower>(&state_);
  return get_leader_id() != 0 && context_.get_log().get_position(delivered_index_).ballot() >= get_elected_ballot() &&
         (follower == nullptr || follower->is_caught_up());
}

bool Core::is_ballot_established() const {
  return has_quorum() && context_.get_log().get_position(delivered_index_).ballot() == get_ballot();
}

bool Core::has_majority_lost_data() const {
  return context_.has_majority_lost_data([&](MemberId voter_id) {
    if (voter_id == context_.member_id) return context_.acceptor.has_lost_data();
    return context_.is_reachable(voter_id) && context_.peers.at(voter_id).has_lost_data;
  });
}

PeerStatus Core::get_peer_status(MemberId peer_id) const {
  if (peer_id == context_.member_id)
    return {.last_index = get_last_index(), .durable_index = context_.acceptor.get_durable_index()};
  const auto peer = context_.peers.find(peer_id);
  if (peer == context_.peers.end()) return {};
  return {context_.is_reachable(peer_id), peer->second.is_recovering, peer->second.is_of_other_branch,
          peer->second.last_position.index(), peer->second.durable_index};
}

}  // namespace clustermap::paxos
