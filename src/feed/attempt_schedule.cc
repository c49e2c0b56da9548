#include "feed/attempt_schedule.h"

#include <algorithm>
#include <functional>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

// A relay that accepts the hello and fails sooner counts toward the backoff.
constexpr Duration kStableDuration = 2s;
// After a relay has refused the subscriber, or has ended its feed at once. That may never change.
constexpr Backoff kRefusalDelay{25ms, 2s};
constexpr Duration kMaxRebalanceDelay = 40s;
// Such an attempt costs the members nothing.
constexpr Duration kMaxFallbackRebalanceDelay = 2s;
// This many standalone relays are tried for a standby before any member.
constexpr size_t kStandaloneStandbyCandidates = 6;
// A search tries this many relays. It waits this long for a greeting, and up to as long before its first attempt.
constexpr size_t kMaxSearchedRelays = 8;
constexpr Duration kSearchInterval = 20ms;

size_t get_max_attempt_count(const SubscriberTiming& timing) {
  return AttemptSchedule::kMaxStandaloneAttempts + timing.max_member_attempts;
}

}  // namespace

TimePoint AttemptSchedule::get_attempt_time(size_t open_attempt_count) const {
  if (goal_ == Goal::kNone) return TimePoint::max();
  if (goal_ == Goal::kRebalance) {
    // The attempts of an earlier goal may still be open.
    const bool can_start = rebalance_endpoint_ && open_attempt_count < get_max_attempt_count(timing_);
    return can_start ? attempt_time_ : TimePoint::max();
  }
  if (goal_ == Goal::kSearch) return is_search_complete_ ? TimePoint::max() : search_time_;
  const TimePoint time = goal_ == Goal::kFeed ? attempt_time_ : std::max(attempt_time_, probe_time_);
  if (open_attempt_count == 0) return time;
  return std::max(time, last_start_time_ + timing_.parallel_attempt_delay * static_cast<int>(open_attempt_count));
}

void AttemptSchedule::set_goal(Goal goal, TimePoint now) {
  const Goal previous_goal = std::exchange(goal_, goal);
  if (goal == previous_goal) return;
  goal_time_ = now;
  if (goal == Goal::kSearch) search_time_ = now + draw_duration({}, kSearchInterval);
  if (goal == Goal::kNone || goal == Goal::kFeed || goal == Goal::kSearch) return;
  // A relay that is suspect only at times would otherwise restart the delay for ever.
  if (std::exchange(keeps_attempt_time_, keeps_attempt_time_ || goal == Goal::kFailover)) return;
  const Duration max_delay = goal == Goal::kStandby ? timing_.standby_delay : timing_.first_probe_delay;
  attempt_time_ = std::max(attempt_time_, now + draw_duration(max_delay / 4, max_delay));
}

std::optional<net::Endpoint> AttemptSchedule::start_attempt(const RelayOrder& order,
                                                            const std::vector<net::Endpoint>& attempts,
                                                            const std::vector<net::Endpoint>& connected,
                                                            TimePoint now) {
  last_start_time_ = now;
  if (goal_ == Goal::kRebalance) return std::exchange(rebalance_endpoint_, std::nullopt);
  const auto is_tier_full = [&](RelayTier tier) {
    const size_t count = std::ranges::count(attempts, tier, std::bind_front(&RelayOrder::get_tier, &order));
    return attempts.size() >= get_max_attempt_count(timing_) ||
           count >= (tier == RelayTier::kMember ? timing_.max_member_attempts : kMaxStandaloneAttempts);
  };
  const auto is_excluded = [&](const net::Endpoint& endpoint) {
    return is_tier_full(order.get_tier(endpoint)) ||
           std::ranges::count(attempts, endpoint) + std::ranges::count(connected, endpoint) > 0;
  };
  if (goal_ == Goal::kSearch) {
    search_time_ = now + kSearchInterval;
    return continue_search(order, is_excluded);
  }
  // A standby is not urgent, and a member that holds it would have to feed it after a failure.
  const size_t first_member_index =
      goal_ == Goal::kStandby ? order.get_rack_relays().size() +
                                    2 * std::min(order.get_standalone_relays().size(), kStandaloneStandbyCandidates)
                              : 0;
  std::optional<net::Endpoint> choice;
  for (size_t count = 0; count < first_member_index + order.get_period(); ++count) {
    const net::Endpoint& endpoint = order.get_endpoint(order_index_ + count);
    const RelayTier tier = order.get_tier(endpoint);
    if (tier == RelayTier::kMember && order_index_ + count < first_member_index) continue;
    if (is_excluded(endpoint)) continue;
    choice = endpoint;
    // A relay of the rack that was left for being slow is still the best standby.
    if (endpoint == failed_endpoint_ && (tier != RelayTier::kRack || goal_ != Goal::kStandby)) continue;
    order_index_ += count + 1;
    break;
  }
  if (!choice && attempts.empty()) attempt_time_ = now + draw_probe_delay(timing_.probe_delay, probe_count_++);
  return choice;
}

std::optional<net::Endpoint> AttemptSchedule::continue_search(
    const RelayOrder& order, const std::function<bool(const net::Endpoint&)>& is_excluded) {
  for (size_t index = 0; index < order.get_period() && searched_endpoints_.size() < kMaxSearchedRelays; ++index) {
    const net::Endpoint& endpoint = order.get_endpoint(index);
    if (!is_excluded(endpoint) && std::ranges::count(searched_endpoints_, endpoint) == 0) return endpoint;
  }
  is_search_complete_ = true;
  return std::nullopt;
}

void AttemptSchedule::record_failure(const net::Endpoint& endpoint, bool was_reached, TimePoint now) {
  if (goal_ == Goal::kSearch) {
    searched_endpoints_.push_back(endpoint);
    search_time_ = now;
    return;
  }
  failed_endpoint_ = endpoint;
  Duration max_delay = timing_.retry_delay.get_delay(failure_count_++);
  if (was_reached) max_delay = std::max(max_delay, kRefusalDelay.get_delay(refusal_count_++));
  attempt_time_ = now + draw_duration(1ms, max_delay);
  last_start_time_ = {};
  if (was_reached && goal_ != Goal::kFeed && goal_ != Goal::kRebalance)
    probe_time_ = now + draw_probe_delay(timing_.probe_delay, probe_count_++);
}

void AttemptSchedule::record_declined_probe(const net::Endpoint& endpoint, TimePoint now) {
  if (goal_ == Goal::kSearch) return record_failure(endpoint, false, now);
  failed_endpoint_ = endpoint;
  last_start_time_ = {};
  if (goal_ != Goal::kRebalance)
    probe_time_ = now + draw_probe_delay(timing_.declined_probe_delay, declined_probe_count_++);
}

void AttemptSchedule::record_feed_start(TimePoint now) {
  feed_start_time_ = goal_time_ = probe_time_ = now;
  keeps_attempt_time_ = false;
  probe_count_ = declined_probe_count_ = 0;
  schedule_rebalance(now);
}

void AttemptSchedule::record_feed_end(const net::Endpoint& endpoint, TimePoint now) {
  if (now - feed_start_time_ >= kStableDuration) record_success();
  failed_endpoint_ = endpoint;
  attempt_time_ =
      now + draw_duration(1ms, std::max(timing_.reconnect_delay, kRefusalDelay.get_delay(refusal_count_++)));
}

void AttemptSchedule::record_confirmation(TimePoint confirmation_time) {
  if (goal_ == Goal::kNone && confirmation_time >= goal_time_ + kStableDuration) record_success();
  if (confirmation_time < search_time_ + kStableDuration) return;
  searched_endpoints_.clear();
  resume_search();
}

void AttemptSchedule::expedite_attempt(TimePoint now) {
  attempt_time_ = now;
  keeps_attempt_time_ = true;
}

void AttemptSchedule::record_success() {
  keeps_attempt_time_ = false;
  failure_count_ = refusal_count_ = probe_count_ = declined_probe_count_ = 0;
  order_index_ = 0;
  probe_time_ = {};
}

void AttemptSchedule::restart_order(TimePoint now) {
  order_index_ = 0;
  attempt_time_ = now;
}

std::optional<net::Endpoint> AttemptSchedule::start_rebalance(const RelayOrder& order, const net::Endpoint& feed,
                                                              const net::Endpoint* standby, TimePoint now) {
  schedule_rebalance(now);
  const RelayTier tier = order.get_tier(feed);
  // Any relay of a better tier is an improvement, and the preferred one may be down.
  std::vector<net::Endpoint> candidates = order.get_rack_relays();
  if (tier == RelayTier::kMember) std::ranges::copy(order.get_standalone_relays(), std::back_inserter(candidates));
  if (tier == RelayTier::kRack && standby != nullptr && order.get_tier(*standby) == RelayTier::kRack)
    candidates.clear();
  if (candidates.empty() && tier != RelayTier::kRack) {
    rebalance_count_ = 0;
    rebalance_endpoint_ = order.get_endpoint(0);
    if (rebalance_endpoint_ == feed) rebalance_endpoint_.reset();
    return rebalance_endpoint_;
  }
  std::erase(candidates, feed);
  rebalance_endpoint_ =
      candidates.empty() ? std::nullopt : std::optional(candidates[rebalance_count_++ % candidates.size()]);
  return rebalance_endpoint_;
}

void AttemptSchedule::set_on_fallback(bool is_on_fallback, TimePoint now) {
  if (std::exchange(is_on_fallback_, is_on_fallback) != is_on_fallback) schedule_rebalance(now);
}

Duration AttemptSchedule::draw_duration(Duration minimum, Duration maximum) {
  return Duration(std::uniform_int_distribution(minimum.count(), maximum.count())(random_engine_));
}

Duration AttemptSchedule::draw_probe_delay(const Backoff& backoff, int doubling_count) {
  const Duration maximum = backoff.get_delay(doubling_count);
  return draw_duration(maximum / 4, maximum);
}

void AttemptSchedule::schedule_rebalance(TimePoint now) {
  const Duration max_delay = is_on_fallback_ ? kMaxFallbackRebalanceDelay : kMaxRebalanceDelay;
  rebalance_time_ = now + draw_duration(max_delay / 4, max_delay);
}

}  // namespace clustermap::feed
