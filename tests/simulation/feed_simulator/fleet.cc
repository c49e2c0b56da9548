#include "feed_simulator/fleet.h"

#include <algorithm>

namespace clustermap::simulation::feeds {

Fleet::Fleet(uint64_t seed, const FleetOptions& options) : World(seed) {
  for (size_t index = 0; index < options.member_count; ++index) {
    member_hosts.emplace_back(*this, fmt::format("member{}", index), options.history_bytes);
  }
  service.vm_count = options.vm_count;
  add_relays(options);
  add_subscribers(options);
  service.seal_epoch();
  service.epochs_per_second = options.epochs_per_second;
  for (SubscriberHost& host : subscriber_hosts) host.cached_epoch = service.get_head();
  for (Host* host : list_hosts()) host->start();
}

Fleet::~Fleet() {
  for (Host* host : list_hosts()) host->stop();
}

void Fleet::add_relays(const FleetOptions& options) {
  std::vector<net::Endpoint> level;
  for (size_t level_index = 0; level_index < options.relay_level_count; ++level_index) {
    const std::vector<net::Endpoint> upstreams = std::exchange(level, {});
    for (const char suffix : {'a', 'b'}) {
      relay_hosts.emplace_back(*this, fmt::format("relay{}{}", level_index, suffix), options.history_bytes, upstreams);
      level.push_back({relay_hosts.back().get_name(), 3});
    }
  }
  for (size_t index = 0; index < options.silent_relay_count; ++index) {
    silent_relay_hosts_.emplace_back(*this, fmt::format("silent{}", index), 0, level).is_isolated = true;
    level.push_back({silent_relay_hosts_.back().get_name(), 3});
  }
  for (const Host& relay : relay_hosts) list_relay(relay.get_name(), "");
  for (const Host& relay : silent_relay_hosts_) list_relay(relay.get_name(), "");
  for (size_t index = 0; index < 2 * options.rack_count; ++index) {
    relay_hosts.emplace_back(*this, fmt::format("rack{}{}", index / 2, "ab"[index % 2]), options.history_bytes,
                             std::vector<net::Endpoint>());
    list_relay(relay_hosts.back().get_name(), fmt::format("rack{}", index / 2));
  }
}

void Fleet::list_relay(const std::string& name, const std::string& rack) {
  fb::RelayT relay{.name = name, .rack = rack};
  (rack.empty() ? relay.address : relay.rack_address) = net::format_endpoint({name, 3});
  service.put_record(map::make_relay_key(name), map::encode_record(relay));
}

void Fleet::add_subscribers(const FleetOptions& options) {
  const std::string key = get_signing_key().get_public_key();
  pb::SubscriberHello identity;
  for (size_t index = 0; index < options.client_count; ++index) {
    identity.set_client_name(fmt::format("client{}", index));
    service.put_object(test::make_client(identity.client_name(), key, {}));
    subscriber_hosts.emplace_back(*this, identity.client_name(), identity);
  }
  for (DaemonId id = 0; id < options.daemon_count; ++id) {
    identity.set_daemon_id(id);
    fb::DaemonT daemon = test::make_daemon(id);
    daemon.public_key.assign(key.begin(), key.end());
    service.put_object(daemon);
    subscriber_hosts.emplace_back(*this, fmt::format("daemon{}", id), identity);
  }
  for (size_t index = 0; index < options.agent_count; ++index) {
    identity.set_agent_host(fmt::format("agent{}", index));
    service.put_record(map::make_agent_key(identity.agent_host()),
                       map::encode_record(fb::AgentT{
                           .host = identity.agent_host(),
                           .public_key = {key.begin(), key.end()},
                           .rack = options.rack_count == 0 ? "" : fmt::format("rack{}", index % options.rack_count)}));
    subscriber_hosts.emplace_back(*this, identity.agent_host(), identity);
  }
}

bool Fleet::is_current() const { return std::ranges::all_of(subscriber_hosts, &SubscriberHost::is_current); }

Duration Fleet::wait_until_current(Duration timeout) {
  const Duration start_time = scheduler.get_time();
  // Under load, the subscribers need not hold the newest epoch all at the same moment.
  auto host = subscriber_hosts.begin();
  const auto is_done = [&] {
    while (host != subscriber_hosts.end() && host->is_current()) ++host;
    return host == subscriber_hosts.end();
  };
  if (!scheduler.run_until(is_done, timeout)) {
    throw Violation(fmt::format("{} is not current after {} ms", host->get_name(), timeout / 1ms));
  }
  return scheduler.get_time() - start_time;
}

Duration Fleet::measure_max_lag(Duration duration) {
  std::map<uint64_t, Duration> commit_times;
  Duration max_lag{};
  for (const Duration end_time = scheduler.get_time() + duration; scheduler.get_time() < end_time;) {
    commit_times.try_emplace(service.get_head()->state.epoch, scheduler.get_time());
    scheduler.run_for(2ms);
    for (const SubscriberHost& host : subscriber_hosts) {
      const auto missing = commit_times.upper_bound(host.cached_epoch->state.epoch);
      if (missing != commit_times.end()) max_lag = std::max(max_lag, scheduler.get_time() - missing->second);
    }
  }
  return max_lag;
}

uint64_t Fleet::count_events(std::string_view name) const {
  const auto entry = scheduler.get_event_counts().find(name);
  return entry == scheduler.get_event_counts().end() ? 0 : entry->second;
}

std::vector<Host*> Fleet::list_hosts() {
  std::vector<Host*> hosts;
  hosts.reserve(member_hosts.size() + relay_hosts.size() + subscriber_hosts.size());
  for (Host& host : member_hosts) hosts.push_back(&host);
  for (Host& host : relay_hosts) hosts.push_back(&host);
  for (Host& host : subscriber_hosts) hosts.push_back(&host);
  return hosts;
}

void Fleet::restore_service(EpochNumber first_epoch) {
  for (Host& member : member_hosts) member.stop(scheduler.draw_chance(0.2));
  const EpochNumber oldest_epoch = service.get_first_epoch();
  const EpochNumber source_epoch =
      oldest_epoch + scheduler.draw_number(service.get_head()->state.epoch - oldest_epoch + 1);
  scheduler.record_event("restore", "epoch {} as epoch {}", uint64_t{source_epoch}, uint64_t{first_epoch});
  service.restore_epoch(source_epoch, first_epoch);
  for (Host& member : member_hosts) member.start();
}

}  // namespace clustermap::simulation::feeds
