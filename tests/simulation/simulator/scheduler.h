#pragma once

#include <spdlog/spdlog.h>

#include <functional>
#include <map>
#include <random>
#include <stdexcept>
#include <string_view>

#include "paxos/types.h"

namespace clustermap::simulation {

using paxos::Duration;
using namespace std::chrono_literals;
using EventCounts = std::map<std::string_view, uint64_t>;

class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The only source of time and randomness in a simulation.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  Duration get_time() const { return now_; }
  // Events with equal times run in the order of their scheduling.
  void schedule_event(Duration delay, std::function<void()> event) { events_.emplace(now_ + delay, std::move(event)); }

  // Returns whether `condition` became true within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    const Duration deadline = now_ + timeout;
    while (!condition()) {
      if (events_.empty() || events_.begin()->first > deadline) {
        now_ = deadline;
        return false;
      }
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    return true;
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  // In [0, bound). The standard distributions are avoided because their values differ between libraries.
  uint64_t draw_number(uint64_t bound = UINT64_MAX) { return random_() % bound; }
  bool draw_chance(double probability) { return static_cast<double>(draw_number(1'000'000)) < probability * 1e6; }
  Duration draw_duration(Duration bound) { return Duration(draw_number(bound.count() + 1)); }
  template <typename T>
  T draw_element(const std::vector<T>& elements) {
    return elements[draw_number(elements.size())];
  }

  // Counts and traces an event. `name` is a literal.
  template <typename... Arguments>
  void record_event(std::string_view name, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    ++event_counts_[name];
    if (!spdlog::should_log(spdlog::level::debug)) return;
    spdlog::debug("{:10.3f} ms {} {}", now_ / 1.0ms, name, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  const EventCounts& get_event_counts() const { return event_counts_; }

 private:
  std::mt19937_64 random_;
  Duration now_{};
  std::multimap<Duration, std::function<void()>> events_;
  EventCounts event_counts_;
};

// Throws a Violation with the formatted message unless `condition` holds.
template <typename... Arguments>
void check_invariant(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace clustermap::simulation
