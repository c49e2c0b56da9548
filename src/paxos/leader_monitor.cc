#include "paxos/leader_monitor.h"

#include <algorithm>
#include <utility>

namespace clustermap::paxos {
namespace {

using namespace std::chrono_literals;

constexpr int kSlowdownFactor = 3;
// Below kSlowdownFactor, so that a member which gets the leadership for its priority keeps it.
constexpr int kPriorityFactor = 2;
// Lost time is forgotten this many times more slowly than it accrues, so that repeated pauses add up.
constexpr int kRecoveryDivisor = 4;
// The next four are fractions of the election timeout, so raising that also makes this rule more tolerant.
constexpr double kMinLinkDelay = 1.0 / 16;
constexpr double kMinDiskDelay = 5.0 / 8;
// A link delay accrues lost time at the full rate from here on, and in proportion below.
constexpr double kFullRateDelay = 1.0 / 4;
// With the ramp above, a single silence reaches it no earlier than the election timeout.
constexpr double kMaxLostTime = 3.0 / 4;
// Single syncs of healthy disks take far longer than their round trips.
constexpr double kDiskRate = 1.0 / 4;
// Any leader needs time for a large message on a slow link.
constexpr Duration kLargeMessageDelay = 5s;
constexpr Duration kProbationDuration = 3s;
constexpr Duration kMaxToleratedDelay = 40s;
constexpr Duration kMinDeferral = 1s;
// How long a useless replacement, or a member's loss of the leadership, is remembered.
constexpr Duration kMemoryDuration = 10min;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

void LeaderMonitor::handle_pre_vote_reply(MemberId sender_id, const pb::PaxosMessage& message) {
  if (pre_vote_) pre_vote_->handle_reply(sender_id, message);
}

Duration LeaderMonitor::get_commit_time(MemberId member_id) const {
  return std::max(Duration(context_.get_health(member_id).commit_time()), meter_.get_link_delay(member_id));
}

bool LeaderMonitor::can_lead(MemberId member_id) const {
  return context_.get_health(member_id).can_lead() && is_voter(context_.get_configuration(), member_id);
}

bool LeaderMonitor::is_much_faster(MemberId member_id) const {
  if (member_id == leader_id_ || delay_ <= kSlowdownFactor * get_commit_time(member_id) || !can_lead(member_id))
    return false;
  return get_priority(member_id) > 0 || get_priority(leader_id_) == 0 || delay_ >= context_.settings.election_timeout;
}

bool LeaderMonitor::has_lost_time(Duration margin) const {
  return lost_time_ > Duration::zero() &&
         lost_time_ >= scale_duration(context_.settings.election_timeout, kMaxLostTime) + margin;
}

// The candidate may have started to count one heartbeat earlier.
bool LeaderMonitor::can_grant_pre_vote(MemberId candidate_id) const {
  return has_lost_time(-context_.settings.heartbeat_interval) && is_much_faster(candidate_id);
}

bool LeaderMonitor::is_preferred_successor(MemberId member_id) const {
  const auto deferral = deferrals_.find(member_id);
  if (deferral != deferrals_.end() && context_.now < deferral->second.end_time) return false;
  if (context_.now < transfer_deferral_.end_time || !context_.get_health(member_id).has_quorum()) return false;
  if (has_lost_time({}) && is_much_faster(member_id)) return true;
  if (get_priority(member_id) <= get_priority(leader_id_) || !can_lead(member_id)) return false;
  Duration best_time = get_commit_time(leader_id_);
  for (const pb::PaxosMember& member : context_.get_configuration().members()) {
    if (can_lead(member.id()) && get_priority(member.id()) > 0)
      best_time = std::min(best_time, get_commit_time(member.id()));
  }
  const Duration timeout = context_.settings.election_timeout;
  const Duration tolerated_time = get_priority(leader_id_) == 0 ? timeout : scale_duration(timeout, kMinLinkDelay);
  return get_commit_time(member_id) <= std::max(tolerated_time, kPriorityFactor * best_time) &&
         best_time < HealthMeter::kUnboundedDelay;
}

void LeaderMonitor::Deferral::extend(Duration now) {
  duration = now - end_time < kMemoryDuration ? std::min(2 * duration, kMemoryDuration) : kMinDeferral;
  end_time = now + duration;
}

void LeaderMonitor::handle_leader_change(MemberId leader_id) {
  if (leader_id_ != 0 && get_priority(leader_id_) > get_priority(leader_id))
    deferrals_[leader_id_].extend(context_.now);
  if (is_link_delay_ && has_lost_time(-2 * context_.settings.heartbeat_interval)) {
    replaced_id_ = leader_id_;
    probation_end_time_ = context_.now + kProbationDuration;
  }
  leader_id_ = leader_id;
  lost_time_ = {};
  peak_link_delay_ = {};
  transfer_deferral_ = {};
}

void LeaderMonitor::measure_delay() {
  const Duration timeout = context_.settings.election_timeout;
  const pb::MemberHealth& health = context_.get_health(context_.member_id);
  Duration link_delay = meter_.get_link_delay(leader_id_);
  if (link_delay >= HealthMeter::kUnboundedDelay) link_delay = {};
  peak_link_delay_.add_sample(link_delay, context_.now);
  // For a follower, a disk that is as slow as its own needs up to two syncs for a vote.
  Duration disk_delay = context_.now - progress_time_ - 2 * get_longest_sync_duration(health) - link_delay;
  if (leader_id_ == context_.member_id) {
    const Duration sync_wait(health.sync_wait());
    disk_delay = sync_wait > Duration::zero() ? std::max(get_steady_sync_duration(health), sync_wait) : sync_wait;
  }
  const Duration min_link_delay =
      std::max({scale_duration(timeout, kMinLinkDelay), tolerated_link_delay_,
                meter_.has_sent_large_message(leader_id_) ? kLargeMessageDelay : Duration::zero()});
  delay_ = {};
  if (link_delay > min_link_delay) {
    delay_ = link_delay;
    is_link_delay_ = true;
  }
  if (disk_delay > std::max(delay_, scale_duration(timeout, kMinDiskDelay))) {
    delay_ = disk_delay;
    is_link_delay_ = false;
  }
}

// The tolerance follows the successor's delay for as long as that keeps rising.
void LeaderMonitor::update_tolerated_delay() {
  if (context_.now >= tolerance_end_time_) tolerated_link_delay_ = {};
  const Duration link_delay = meter_.get_link_delay(leader_id_);
  if (link_delay >= HealthMeter::kUnboundedDelay) return;
  if (4 * link_delay > tolerated_link_delay_ && tolerated_link_delay_ > Duration::zero())
    tolerance_end_time_ = context_.now + kMemoryDuration;
  if (context_.now >= probation_end_time_ || 2 * link_delay <= tolerated_link_delay_) return;
  if (tolerated_link_delay_ == Duration::zero()) {
    // A predecessor that has been silent since its replacement says nothing about the load.
    const bool is_predecessor_running =
        meter_.get_receive_time(replaced_id_) > probation_end_time_ - kProbationDuration;
    if (!is_predecessor_running || !is_link_delay_ || !has_lost_time(-2 * context_.settings.heartbeat_interval)) return;
  }
  tolerated_link_delay_ = std::min(2 * link_delay, kMaxToleratedDelay);
  probation_end_time_ = context_.now + kProbationDuration;
  tolerance_end_time_ = context_.now + kMemoryDuration;
  lost_time_ = {};
}

void LeaderMonitor::poll_leader(MemberId leader_id) {
  const Duration elapsed_time = context_.now - std::exchange(poll_time_, context_.now);
  const Acceptor& acceptor = context_.acceptor;
  const bool has_committed = std::exchange(commit_index_, acceptor.get_commit_index()) < acceptor.get_commit_index();
  const bool is_new_ballot = std::exchange(ballot_, acceptor.get_promised_ballot()) != acceptor.get_promised_ballot();
  if (leader_id == 0 || is_new_ballot || has_committed || commit_index_ >= acceptor.get_durable_index())
    progress_time_ = context_.now;
  if (leader_id == 0) {
    delay_ = {};
    return pre_vote_.reset();
  }
  if (std::exchange(elected_ballot_, context_.elected_ballot) != context_.elected_ballot || leader_id != leader_id_)
    handle_leader_change(leader_id);
  update_tolerated_delay();
  measure_delay();

  const auto& members = context_.get_configuration().members();
  const Duration timeout = context_.settings.election_timeout;
  if (std::ranges::any_of(members, [&](const pb::PaxosMember& member) { return is_much_faster(member.id()); })) {
    const double link_rate = std::min(1.0, peak_link_delay_.get_value() / (timeout * kFullRateDelay));
    lost_time_ =
        std::min(lost_time_ + scale_duration(elapsed_time, is_link_delay_ ? link_rate : kDiskRate), 2 * timeout);
  } else {
    lost_time_ = std::max(lost_time_ - elapsed_time / kRecoveryDivisor, Duration::zero());
  }
  send_pre_vote();
}

// The candidates start in the order of precedence, so that there is usually one.
void LeaderMonitor::send_pre_vote() {
  if (leader_id_ == context_.member_id || !is_much_faster(context_.member_id)) return pre_vote_.reset();
  const auto rank = std::ranges::count_if(context_.get_configuration().members(), [&](const pb::PaxosMember& member) {
    return context_.has_precedence(member.id()) && is_much_faster(member.id());
  });
  if (!has_lost_time(rank * context_.settings.heartbeat_interval / 2)) return pre_vote_.reset();
  if (!pre_vote_) pre_vote_.emplace(context_, /*is_time_limited=*/true);
  pre_vote_->send_requests();
}

}  // namespace clustermap::paxos
