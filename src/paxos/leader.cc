#include "paxos/leader.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

namespace clustermap::paxos {
namespace {

// The vote that completes a majority of followers usually arrives within this time after the one that chose the entry.
constexpr Duration kNoticeDelay = std::chrono::milliseconds(1);

Result<pb::PaxosConfiguration> apply_change(pb::PaxosConfiguration configuration, const MembershipChange& change) {
  using Kind = MembershipChange::Kind;
  auto& members = *configuration.mutable_members();
  const auto existing = std::ranges::find(members, change.member_id, &pb::PaxosMember::id);
  if (change.kind != Kind::kAdd && existing == members.end()) {
    return Error{ErrorCode::kNotFound, fmt::format("member {} does not exist", change.member_id)};
  }
  if (change.kind == Kind::kRemove) {
    members.erase(existing);
    return configuration;
  }
  if (change.member_id == 0 || change.member_id > kMaxMemberId) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("member id {} is outside [1, {}]", change.member_id, kMaxMemberId)};
  }
  for (const pb::PaxosMember& member : members) {
    if (member.id() == change.member_id ? change.kind == Kind::kAdd : member.address() == change.address) {
      return Error{ErrorCode::kAlreadyExists,
                   fmt::format("member {} already exists at {}", member.id(), member.address())};
    }
  }
  if (change.kind == Kind::kUpdate) {
    existing->set_address(change.address);
    return configuration;
  }
  pb::PaxosMember& member = *members.Add();
  member.set_id(change.member_id);
  member.set_address(change.address);
  member.set_learner(true);
  return configuration;
}

}  // namespace

Leader::Leader(Context& context, ReadTracker& read_tracker)
    : context_(context),
      read_tracker_(read_tracker),
      start_time_(context.now),
      first_index_(context.get_log().get_last_index() + 1),
      min_read_index_(first_index_) {
  const bool has_logged_configuration = !context_.get_log().get_configuration(first_index_ - 1).members().empty();
  context_.acceptor.append_entry({}, has_logged_configuration ? nullptr : &context_.seed_configuration);
  update_followers();
}

void Leader::update_followers() {
  std::map<MemberId, Progress> followers;
  const LogIndex previous_index = context_.get_log().get_last_index() - 1;
  for (const pb::PaxosMember& peer : context_.get_peers()) {
    const Progress initial_progress{.sent_index = previous_index, .window_index = previous_index};
    followers[peer.id()] = followers_.try_emplace(peer.id(), initial_progress).first->second;
  }
  followers_ = std::move(followers);
}

LogIndex Leader::append_configuration(std::string payload, const pb::PaxosConfiguration& configuration) {
  const LogIndex index = context_.acceptor.append_entry(std::move(payload), &configuration);
  update_followers();
  return index;
}

Result<LogIndex> Leader::propose(std::string payload, const std::optional<MembershipChange>& change,
                                 bool is_tentative) {
  if (transfer_)
    return Error{ErrorCode::kNotLeader, fmt::format("leadership is moving to member {}", transfer_->target_id)};
  const Log& log = context_.get_log();
  const size_t tentative_bytes = context_.acceptor.get_tentative_bytes();
  const size_t unchosen_bytes =
      log.count_bytes(context_.acceptor.get_commit_index(), log.get_last_index()) + tentative_bytes;
  const size_t unsynced_bytes = context_.acceptor.get_unsynced_bytes();
  if (unchosen_bytes >= context_.settings.max_unchosen_bytes ||
      tentative_bytes >= context_.settings.max_in_flight_bytes ||
      unsynced_bytes >= context_.settings.max_unsynced_bytes) {
    return Error{ErrorCode::kOverloaded,
                 fmt::format("the leader's log has {} unchosen and {} unsynced bytes", unchosen_bytes, unsynced_bytes)};
  }
  if (!change) return context_.acceptor.append_entry(std::move(payload), nullptr, is_tentative);
  const Result<pb::PaxosConfiguration> configuration = plan_membership_change(*change);
  if (!configuration) return configuration.error();
  return append_configuration(std::move(payload), *configuration);
}

bool Leader::can_propose_tentatively() const {
  return has_majority(context_.get_configuration(), [&](MemberId voter_id) {
    return is_responsive(voter_id) &&
           (voter_id == context_.member_id || followers_.at(voter_id).takes_tentative_entries);
  });
}

bool Leader::is_responsive(MemberId member_id) const {
  const auto follower = followers_.find(member_id);
  return member_id == context_.member_id ||
         (follower != followers_.end() && context_.is_recent(follower->second.reply_time) &&
          context_.is_reachable(member_id));
}

bool Leader::has_responsive_majority(const pb::PaxosConfiguration& configuration) const {
  return has_majority(configuration, [&](MemberId voter_id) { return is_responsive(voter_id); });
}

bool Leader::is_change_in_progress() const {
  // Until this ballot has chosen an entry, an earlier leader's change may still be chosen instead.
  return context_.acceptor.get_commit_index() <
             std::max(first_index_, context_.get_log().get_last_configuration_index()) ||
         std::ranges::any_of(context_.acceptor.get_tentative_entries(), &pb::PaxosEntry::has_configuration);
}

Result<pb::PaxosConfiguration> Leader::plan_membership_change(const MembershipChange& change) const {
  if (is_change_in_progress()) {
    return Error{ErrorCode::kChangeInProgress, "the previous membership change or election is not committed yet"};
  }
  Result<pb::PaxosConfiguration> configuration = apply_change(context_.get_configuration(), change);
  if (configuration && !has_responsive_majority(*configuration)) {
    return Error{
        ErrorCode::kWouldLoseQuorum,
        fmt::format("after the change of member {}, the responsive voters would not be a majority", change.member_id)};
  }
  return configuration;
}

void Leader::promote_learner() {
  const auto& members = context_.get_configuration().members();
  const auto learner = std::ranges::find_if(members, [&](const pb::PaxosMember& member) {
    if (!member.learner() || member.id() == context_.member_id || !is_responsive(member.id())) return false;
    const LogIndex durable_index = followers_.at(member.id()).durable_index;
    return durable_index >= context_.get_log().get_last_configuration_index() &&
           context_.get_log().count_bytes(durable_index, context_.acceptor.get_commit_index()) <=
               context_.settings.max_message_bytes;
  });
  if (learner == members.end() || is_change_in_progress() || transfer_) return;
  pb::PaxosConfiguration configuration = context_.get_configuration();
  configuration.mutable_members(static_cast<int>(learner - members.begin()))->set_learner(false);
  if (has_responsive_majority(configuration)) append_configuration({}, configuration);
}

void Leader::handle_promise(MemberId sender_id) {
  const auto follower = followers_.find(sender_id);
  if (follower != followers_.end()) follower->second.reply_time = context_.now;
}

void Leader::handle_accepted(MemberId sender_id, const pb::PaxosMessage& message) {
  const auto follower = followers_.find(sender_id);
  if (follower == followers_.end()) return;
  Progress& progress = follower->second;
  const pb::PaxosMessage::Accepted& accepted = message.accepted();
  progress.reply_time = context_.now;
  progress.send_time_ms = accepted.send_time_ms();
  progress.takes_tentative_entries = accepted.takes_tentative_entries();
  progress.counts_votes = accepted.counts_votes();
  if (accepted.durable_index() > progress.durable_index) {
    const auto has_voted = [&](const auto& other) { return other.second.durable_index >= accepted.durable_index(); };
    progress.is_late_voter = std::ranges::count_if(followers_, has_voted) >= 2;
  }
  progress.acknowledged_round = std::max(progress.acknowledged_round, accepted.heartbeat_round());
  progress.durable_index = std::max<LogIndex>(progress.durable_index, accepted.durable_index());
  min_read_index_ = std::max(min_read_index_, progress.durable_index);
  progress.window_index = std::max<LogIndex>(progress.window_index, accepted.durable_index());
  progress.sent_index = std::max<LogIndex>(progress.sent_index, accepted.durable_index());
  if (accepted.mismatch() && accepted.generation() == progress.generation) {
    ++progress.generation;
    progress.sent_tentative_index = 0;
    progress.window_index = progress.sent_index = context_.find_common_index(message);
  }
}

void Leader::handle_read_request(MemberId sender_id, const pb::PaxosMessage::ReadRequest& request) {
  waiting_reads_[sender_id] = request.ticket();
  has_immediate_read_ = has_immediate_read_ || !request.is_periodic();
}

void Leader::handle_partial_message(MemberId peer_id) {
  if (is_responsive(peer_id)) followers_.at(peer_id).reply_time = context_.now;
}

void Leader::void_votes(MemberId peer_id) {
  const auto follower = followers_.find(peer_id);
  if (follower == followers_.end()) return;
  // The earlier incarnation may have sent the other followers a vote that did not arrive here.
  min_read_index_ = context_.acceptor.get_proposed_position().index();
  follower->second.durable_index = 0;
  follower->second.acknowledged_round = 0;
}

void Leader::advance_commit_index() {
  const auto get_durable_index = [&](MemberId member_id) {
    return member_id == context_.member_id ? context_.acceptor.get_durable_index()
                                           : followers_.at(member_id).durable_index;
  };
  const LogIndex chosen_index = find_majority_index(context_.get_configuration(), get_durable_index);
  // A log that ends before first_index_ has not been accepted in this ballot.
  if (chosen_index >= first_index_) context_.acceptor.advance_commit_index(chosen_index);
}

void Leader::schedule_notice() {
  const LogIndex learned_index = find_majority_index(context_.get_configuration(), [&](MemberId voter_id) {
    const bool is_counted = voter_id != context_.member_id && followers_.at(voter_id).counts_votes;
    return is_counted ? followers_.at(voter_id).durable_index : LogIndex(0);
  });
  const LogIndex commit_index = context_.acceptor.get_commit_index();
  if (commit_index <= std::max(learned_index, notice_index_)) {
    notice_time_.reset();
  } else if (!notice_time_) {
    notice_time_ = context_.now + kNoticeDelay;
  } else if (context_.now >= *notice_time_) {
    notice_index_ = commit_index;
    notice_time_.reset();
  }
}

// A follower's message may have changed the configuration or the commit index.
void Leader::track_configuration() {
  const std::pair state(context_.get_log().get_last_configuration_index(), is_change_in_progress());
  if (std::exchange(configuration_state_, state) != state) update_followers();
}

bool Leader::is_round_acknowledged(uint64_t heartbeat_round) const {
  return has_majority(context_.get_configuration(), [&](MemberId voter_id) {
    return voter_id == context_.member_id || followers_.at(voter_id).acknowledged_round >= heartbeat_round;
  });
}

void Leader::measure_round_trip() {
  if (!timed_round_ || !is_round_acknowledged(timed_round_->first)) return;
  round_trip_time_ = context_.now - timed_round_->second;
  timed_round_.reset();
}

void Leader::confirm_reads() {
  while (!confirming_reads_.tickets.empty() || !waiting_reads_.empty()) {
    // A read may join a batch until that batch's heartbeat is sent.
    if (confirming_reads_.tickets.empty() || confirming_reads_.heartbeat_round > heartbeat_round_) {
      for (const auto& [reader_id, ticket] : std::exchange(waiting_reads_, {})) {
        confirming_reads_.tickets[reader_id] = ticket;
      }
      confirming_reads_.heartbeat_round = heartbeat_round_ + 1;
      if (std::exchange(has_immediate_read_, false)) ++heartbeat_round_;
    }
    if (!is_round_acknowledged(confirming_reads_.heartbeat_round)) return;
    // The confirming majority has shown its logs, so an entry that is still tentative is not chosen.
    const LogIndex voted_index = std::min(min_read_index_, context_.get_log().get_last_index());
    for (const auto& [reader_id, ticket] : std::exchange(confirming_reads_.tickets, {})) {
      pb::PaxosMessage::ReadReply reply;
      reply.set_ticket(ticket);
      reply.set_read_index(std::max(voted_index, context_.acceptor.get_commit_index()));
      if (reader_id == context_.member_id) {
        read_tracker_.handle_reply(reply);
      } else {
        *context_.queue_message(reader_id).mutable_read_reply() = reply;
      }
    }
  }
}

void Leader::send_accepts(MemberId follower_id, Progress& progress) {
  const Log& log = context_.get_log();
  // If the follower has lost them, the next segment does not connect, and the cursor is rewound.
  progress.sent_index = std::max(progress.sent_index, std::min(progress.sent_tentative_index, log.get_last_index()));
  const auto is_window_open = [&] {
    return log.count_bytes(progress.window_index, progress.sent_index) < context_.settings.max_in_flight_bytes &&
           (is_responsive(follower_id) || context_.is_recent(start_time_));
  };
  const auto can_send_entries = [&] {
    return progress.sent_index >= log.get_base_index() && progress.sent_index < log.get_last_index() &&
           is_window_open();
  };
  const LogIndex proposed_index = context_.acceptor.get_proposed_position().index();
  const auto get_tentative_cursor = [&] { return std::max(progress.sent_index, progress.sent_tentative_index); };
  const auto can_send_tentative_entries = [&] {
    return progress.takes_tentative_entries && progress.sent_index == log.get_last_index() &&
           get_tentative_cursor() < proposed_index && is_window_open();
  };
  const LogIndex commit_index = context_.acceptor.get_commit_index();
  const LogIndex notice_index = progress.counts_votes ? notice_index_ : commit_index;
  while (can_send_entries() || can_send_tentative_entries() || progress.sent_round < heartbeat_round_ ||
         progress.sent_commit_index < std::min(notice_index, progress.sent_index)) {
    pb::PaxosMessage::Accept& accept = *context_.queue_message(follower_id).mutable_accept();
    *accept.mutable_segment() =
        log.make_segment(progress.sent_index, can_send_entries() ? context_.settings.max_message_bytes : 0);
    accept.set_shares_votes(true);
    accept.set_is_late_voter(progress.is_late_voter);
    if (is_responsive(follower_id)) accept.set_echoed_time_ms(progress.send_time_ms);
    accept.set_generation(progress.generation);
    accept.set_heartbeat_round(heartbeat_round_);
    progress.sent_index += accept.segment().entries_size();
    if (can_send_tentative_entries()) {
      const pb::PaxosMessage::Segment& segment = *accept.mutable_tentative_segment() =
          context_.acceptor.make_tentative_segment(get_tentative_cursor(), context_.settings.max_message_bytes);
      progress.sent_tentative_index = segment.previous_index() + segment.entries_size();
    }
    progress.sent_round = heartbeat_round_;
    progress.sent_commit_index = commit_index;
  }
}

MemberId Leader::find_successor(const std::function<bool(MemberId)>& is_eligible) const {
  std::tuple<uint32_t, LogIndex, MemberId> best{};
  for (const auto& [follower_id, progress] : followers_) {
    if (is_voter(context_.get_configuration(), follower_id) && is_responsive(follower_id) && is_eligible(follower_id)) {
      const pb::MemberHealth& health = context_.get_health(follower_id);
      const bool is_ready = health.can_lead() && health.has_quorum() &&
                            Duration(health.commit_time()) < context_.settings.election_timeout;
      best = std::max(best, std::tuple(is_ready ? health.leader_priority() : 0, progress.durable_index, follower_id));
    }
  }
  return std::get<2>(best);
}

Status Leader::transfer_leadership(MemberId target_id) {
  if (target_id == 0) target_id = find_successor([](MemberId) { return true; });
  if (target_id == 0) return Error{ErrorCode::kUnavailable, "no other voter is responsive"};
  if (!is_voter(context_.get_configuration(), target_id)) {
    return Error{ErrorCode::kNotFound, fmt::format("member {} is not a voter", target_id)};
  }
  if (!is_responsive(target_id))
    return Error{ErrorCode::kUnavailable, fmt::format("member {} is not responsive", target_id)};
  if (target_id != context_.member_id) {
    transfer_ = Transfer{.target_id = target_id, .deadline = context_.now + context_.settings.election_timeout};
  }
  return {};
}

bool Leader::is_removed() const {
  return !is_voter(context_.get_configuration(), context_.member_id) && !is_change_in_progress();
}

void Leader::advance_transfer() {
  const bool must_transfer =
      is_removed() || context_.acceptor.get_unsynced_bytes() >= context_.settings.max_unsynced_bytes;
  if (!transfer_ && !(must_transfer && transfer_leadership(0))) return;
  if (context_.now >= transfer_->deadline) {
    transfer_.reset();
  } else if (!is_ahead(context_.acceptor.get_proposed_position(), context_.peers[transfer_->target_id].last_position) &&
             context_.poll_heartbeat(transfer_->request_time)) {
    context_.queue_message(transfer_->target_id).mutable_transfer();
  }
}

void Leader::send_messages() {
  track_configuration();
  advance_commit_index();
  track_configuration();
  promote_learner();
  schedule_notice();
  confirm_reads();
  measure_round_trip();
  if (context_.poll_heartbeat(heartbeat_time_)) {
    ++heartbeat_round_;
    if (!timed_round_) timed_round_.emplace(heartbeat_round_, context_.now);
  }
  for (auto& [follower_id, progress] : followers_) send_accepts(follower_id, progress);
  advance_transfer();
}

std::map<MemberId, Duration> Leader::list_reply_times() const {
  std::map<MemberId, Duration> reply_times;
  for (const auto& [follower_id, progress] : followers_)
    reply_times[follower_id] = std::max(progress.reply_time, start_time_);
  return reply_times;
}

bool Leader::must_step_down() const {
  if (is_removed() && !transfer_) return true;
  return !context_.is_recent(start_time_) && !has_responsive_majority(context_.get_configuration());
}

}  // namespace clustermap::paxos
