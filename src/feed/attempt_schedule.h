#pragma once

#include <functional>
#include <random>

#include "feed/relay_directory.h"
#include "feed/subscriber_timing.h"

namespace clustermap::feed {

// Decides when a subscriber opens its next connection, and to which relay.
class AttemptSchedule {
 public:
  // Why a connection is needed.
  enum class Goal : uint8_t {
    kNone,
    kFeed,       // There is none.
    kStandby,    // The feeding link is healthy, and the standby is missing or failing.
    kFailover,   // The feeding link is suspect, and no standby is better.
    kSearch,     // Both links are silent or stale, so each other relay is tried once, without a backoff.
    kRebalance,  // The feeding link is healthy, but its relay is not the preferred one.
  };
  static constexpr size_t kMaxStandaloneAttempts = 2;

  // The first attempt for Goal::kFeed is due at once.
  AttemptSchedule(const SubscriberTiming& timing, std::mt19937_64& random_engine)
      : timing_(timing), random_engine_(random_engine), order_seed_(random_engine()) {}

  Goal get_goal() const { return goal_; }
  uint64_t get_order_seed() const { return order_seed_; }
  // The number of failed attempts since a connection last proved to be stable.
  int get_failure_count() const { return failure_count_; }
  TimePoint get_attempt_time(size_t open_attempt_count) const;
  TimePoint get_rebalance_time() const { return rebalance_time_; }
  bool is_search_complete() const { return is_search_complete_; }

  // A greeting has ended the open attempts, whose relays a search must therefore try again.
  void resume_search() { is_search_complete_ = false; }
  void set_goal(Goal goal, TimePoint now);
  // Returns the next relay of `order` that is neither among `attempts` nor `connected`, or nullopt if none may be
  // tried.
  std::optional<net::Endpoint> start_attempt(const RelayOrder& order, const std::vector<net::Endpoint>& attempts,
                                             const std::vector<net::Endpoint>& connected, TimePoint now);
  // An attempt or a standby has ended. `was_reached` if it has cost its relay a handshake.
  void record_failure(const net::Endpoint& endpoint, bool was_reached, TimePoint now);
  void record_declined_probe(const net::Endpoint& endpoint, TimePoint now);
  void record_feed_start(TimePoint now);
  // The feeding link has ended, or has been left for a better one.
  void record_feed_end(const net::Endpoint& endpoint, TimePoint now);
  // The order has gained better relays, and the first is to be tried at once.
  void restart_order(TimePoint now);
  // The feeding link is not suspect. Once it has been confirmed for a while without a goal, every backoff ends.
  void record_confirmation(TimePoint confirmation_time);
  // The next goal's first attempt is due at once.
  void expedite_attempt(TimePoint now);
  // Returns the relay that should replace `feed` or, if that is in the subscriber's rack, `standby`, which may be null.
  // Schedules the next check.
  std::optional<net::Endpoint> start_rebalance(const RelayOrder& order, const net::Endpoint& feed,
                                               const net::Endpoint* standby, TimePoint now);
  void schedule_rebalance(TimePoint now);
  // Rebalances are frequent while an agent skips a relay of its rack, or a relay skips the standalone relays.
  void set_on_fallback(bool is_on_fallback, TimePoint now);

 private:
  std::optional<net::Endpoint> continue_search(const RelayOrder& order,
                                               const std::function<bool(const net::Endpoint&)>& is_excluded);
  Duration draw_duration(Duration minimum, Duration maximum);
  Duration draw_probe_delay(const Backoff& backoff, int doubling_count);
  void record_success();

  const SubscriberTiming& timing_;
  std::mt19937_64& random_engine_;
  uint64_t order_seed_;
  Goal goal_ = Goal::kFeed;
  TimePoint goal_time_;  // Of the latest change of `goal_`, or start of a feed.
  TimePoint attempt_time_;
  bool keeps_attempt_time_ = false;  // A new goal adds no delay to it.
  bool is_on_fallback_ = false;
  bool is_search_complete_ = false;
  TimePoint search_time_;                          // Of the next attempt of a search.
  std::vector<net::Endpoint> searched_endpoints_;  // They have failed or declined since the feed was last stable.
  TimePoint last_start_time_;
  TimePoint feed_start_time_;
  TimePoint probe_time_;  // No attempt beside a feeding link starts earlier.
  TimePoint rebalance_time_;
  size_t order_index_ = 0;
  std::optional<net::Endpoint> failed_endpoint_;  // The next attempt avoids it.
  std::optional<net::Endpoint> rebalance_endpoint_;
  int failure_count_ = 0;
  int refusal_count_ = 0;
  int probe_count_ = 0;           // The consecutive relays that were reached and were no better.
  int declined_probe_count_ = 0;  // These cost no handshake, so they do not lengthen the delay after one.
  uint64_t rebalance_count_ = 0;
};

}  // namespace clustermap::feed
