#include "feed_simulator/random_run.h"

#include "feed_simulator/fleet.h"

namespace clustermap::simulation::feeds {
namespace {

constexpr Duration kFaultPhaseDuration = 30s;
// The longest probe delay of a client, and the time to move.
constexpr Duration kCatchUpTimeout = 45s;
// From this seed on, the agents take filtered maps and change their interests, and some relays cannot filter.
constexpr uint64_t kFirstFilterSeed = 1'000'000;
constexpr size_t kVmCount = 12;

FleetOptions draw_options(uint64_t seed) {
  Scheduler random(seed);
  return {.member_count = random.draw_element<size_t>({1, 3, 3, 5}),
          .relay_level_count = random.draw_element<size_t>({0, 0, 1, 2}),
          .silent_relay_count = random.draw_element<size_t>({0, 0, 0, 3}),
          .rack_count = random.draw_element<size_t>({0, 1, 2}),
          .client_count = 2,
          .daemon_count = 2,
          .agent_count = 2,
          .history_bytes = random.draw_element<size_t>({10'000, 100'000, 8 << 20}),
          .epochs_per_second = random.draw_element<double>({0, 2, 20, 50}),
          .vm_count = seed >= kFirstFilterSeed ? kVmCount : 0};
}

class RandomRun {
 public:
  explicit RandomRun(uint64_t seed) : fleet_(seed, draw_options(seed)), hosts_(fleet_.list_hosts()) {
    for (MemberHost& member : fleet_.member_hosts) hosts_.push_back(&member.peer_link);
    if (fleet_.service.vm_count == 0) return;
    const double old_relay_chance = scheduler_.draw_element<double>({0, 0, 0.3});
    for (const auto& [name, relay] : fleet_.listeners) {
      if (scheduler_.draw_chance(old_relay_chance)) fleet_.old_relay_names.insert(name);
    }
    for (SubscriberHost& host : fleet_.subscriber_hosts) {
      if (host.get_identity().has_agent_host()) change_interest(host);
    }
  }

  EventCounts run_phases() {
    const Duration fault_interval = scheduler_.draw_element<Duration>({500ms, 2s, 6s});
    while (scheduler_.get_time() < kFaultPhaseDuration) {
      scheduler_.run_for(scheduler_.draw_duration(fault_interval));
      inject_fault();
      poll_barriers();
    }
    repair_hosts();
    fleet_.wait_until_current(kCatchUpTimeout);
    check_steady_state();
    return scheduler_.get_event_counts();
  }

 private:
  void inject_fault() {
    Host& host = *scheduler_.draw_element(hosts_);
    const Duration duration = scheduler_.draw_duration(scheduler_.draw_element<Duration>({300ms, 3s, 20s}));
    const auto start_fault = [&](std::string_view name, Task repair) {
      scheduler_.record_event(name, "{} for {} ms", host.get_name(), duration / 1ms);
      scheduler_.schedule_event(duration, std::move(repair));
    };
    const uint64_t choice = scheduler_.draw_number(100);
    if (choice < 25) {
      host.bytes_per_second = scheduler_.draw_element<double>({500, 3000, 20'000});
      start_fault("slow_link", [&host] { host.bytes_per_second = 0; });
    } else if (choice < 45) {
      host.pause();
      start_fault("pause", [&host] { host.resume(); });
    } else if (choice < 60) {
      host.is_isolated = true;
      start_fault("isolation", [&host] { host.is_isolated = false; });
    } else if (choice < 82) {
      const bool loses_power = scheduler_.draw_chance(0.5);
      host.stop(loses_power);
      start_fault(loses_power ? "power_loss" : "crash", [&host] { host.start(); });
    } else if (choice < 90) {
      fence_client();
    } else if (choice < 96) {
      fleet_.service.epochs_per_second = scheduler_.draw_element<double>({0, 2, 20, 50});
    } else {
      // A correct restore raises the epoch. The other kind stands for a cluster that was created again.
      const EpochNumber head = fleet_.service.get_head()->state.epoch;
      const EpochNumber lower_epoch = head - std::min<uint64_t>(head - 1, scheduler_.draw_number(50));
      fleet_.restore_service(scheduler_.draw_chance(0.5) ? EpochNumber(head + 1'000'000) : lower_epoch);
    }
  }

  // Some changes follow each other within a round trip.
  void change_interest(SubscriberHost& host) {
    if (scheduler_.get_time() >= kFaultPhaseDuration) return;
    std::vector<std::string> names;
    for (uint64_t count = scheduler_.draw_number(5); count > 0; --count)
      names.push_back(fmt::format("vm{}", scheduler_.draw_number(kVmCount)));
    host.request_interest(scheduler_.draw_chance(0.15) ? nullptr : std::make_shared<const Interest>(std::move(names)));
    const Duration delay = scheduler_.draw_duration(scheduler_.draw_element<Duration>({2ms, 100ms, 6s}));
    scheduler_.schedule_event(delay, [this, &host] { change_interest(host); });
  }

  void fence_client() {
    SubscriberHost& host = fleet_.subscriber_hosts.front();
    // The restart makes a new instance, which no fence names.
    scheduler_.schedule_event(scheduler_.draw_duration(5s), [&host] { restart_host(host); });
    scheduler_.record_event("fence", "{}", host.get_name());
    fleet_.service.put_object(fb::BlocklistEntryT{.client = host.get_identity().client_name(),
                                                  .instance_id = host.get_identity().instance_id()});
  }

  static void restart_host(Host& host) {
    host.stop();
    host.start();
  }

  // A daemon that a barrier counts holds the barrier's epoch, in the history of the relay.
  void poll_barriers() {
    for (MemberHost& member : fleet_.member_hosts) {
      if (!member.is_available()) continue;
      const EpochNumber newest_epoch = member.get_state().epoch;
      const EpochNumber epoch =
          newest_epoch - scheduler_.draw_number(newest_epoch - fleet_.service.get_first_epoch() + 1);
      member.poll_barrier(epoch, [&](const feed::Identity& daemon) {
        const SubscriberHost& host = fleet_.subscriber_hosts.at(2 + daemon.daemon_id);
        scheduler_.record_event("barrier_confirmation", "{} epoch {}", host.get_name(), uint64_t{epoch});
        check_invariant(
            host.cached_epoch->state.epoch >= epoch && fleet_.service.is_of_current_history(host.cached_epoch->state),
            "the barrier for epoch {} counts {}, which lacks it", uint64_t{epoch}, host.get_name());
      });
    }
  }

  void repair_hosts() {
    scheduler_.record_event("repair", "every host");
    for (Host* host : hosts_) {
      host->bytes_per_second = 0;
      host->is_isolated = false;
      host->resume();
      host->start();
    }
    // A subscriber that is ahead of a new history stays stale until an operator discards what it holds.
    const auto is_ahead = [&](const EpochState& state) {
      return state.epoch >= fleet_.service.get_first_epoch() && !fleet_.service.is_of_current_history(state);
    };
    // A segment that is on the slowest link now, and may be of an earlier history, arrives within this time.
    scheduler_.run_for(9s);
    for (ChainedRelayHost& host : fleet_.relay_hosts) {
      if (is_ahead(host.get_state())) restart_host(host);
    }
    for (SubscriberHost& host : fleet_.subscriber_hosts) {
      if (!is_ahead(host.cached_epoch->state)) continue;
      host.cached_epoch = fleet_.service.find_epoch(fleet_.service.get_first_epoch());
      restart_host(host);
    }
  }

  // Nobody turns stale without a fault, and a strict barrier passes at once.
  void check_steady_state() {
    scheduler_.run_for(4s);
    const uint64_t stale_count = fleet_.count_events("stale");
    scheduler_.run_for(4s);
    std::vector<feed::TimePoint> request_times;
    for (SubscriberHost& host : fleet_.subscriber_hosts) {
      request_times.push_back(host.read_clock());
      host.get_process().request_confirmation();
    }
    scheduler_.run_for(200ms);
    for (size_t index = 0; index < request_times.size(); ++index) {
      SubscriberHost& host = fleet_.subscriber_hosts[index];
      check_invariant(host.get_process().get_status().confirmation_time >= request_times[index],
                      "the read barrier of {} has not passed", host.get_name());
      check_invariant(host.has_requested_interest(), "{} lacks the interest that it has requested", host.get_name());
    }
    check_invariant(fleet_.count_events("stale") == stale_count, "a subscriber turned stale without a fault");
  }

  Fleet fleet_;
  Scheduler& scheduler_ = fleet_.scheduler;
  std::vector<Host*> hosts_;
};

}  // namespace

EventCounts run_random_simulation(uint64_t seed) { return RandomRun(seed).run_phases(); }

}  // namespace clustermap::simulation::feeds
