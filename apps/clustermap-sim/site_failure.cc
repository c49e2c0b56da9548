#include "clustermap-sim/site_failure.h"

#include <fmt/format.h>

#include <ranges>

#include "map/access.h"
#include "map/keys.h"

namespace clustermap::sim {
namespace {

bool is_failing_client(uint32_t index, uint32_t site_count) {
  return is_in_failing_site(get_client_host(index), site_count);
}

std::string make_successor_id(std::string_view instance_id) { return fmt::format("{}-evacuated", instance_id); }

// `expects_admission` takes whether the client is one of the failing site.
void check_admissions(const MapSize& size, const EpochState& state, std::string_view instance_id,
                      bool (*expects_admission)(bool), Violations& violations) {
  for (uint32_t index = 0; index < size.client_count; ++index) {
    const std::string name = make_client_name(index);
    const bool is_admitted = map::admits_instance(state.records, name, instance_id);
    if (is_admitted == expects_admission(is_failing_client(index, size.site_count))) continue;
    return add_violation(violations, "exactly_site_fenced",
                         fmt::format("epoch {} {} instance {} of client {}", state.epoch,
                                     is_admitted ? "admits" : "denies", instance_id, name));
  }
}

}  // namespace

size_t count_failing_clients(uint32_t client_count, uint32_t site_count) {
  return std::ranges::count_if(std::views::iota(0U, client_count),
                               [&](uint32_t index) { return is_failing_client(index, site_count); });
}

std::vector<std::string> list_failing_relays(const RelayAddresses& addresses, uint32_t site_count) {
  std::vector<std::string> names;
  for (const uint32_t rack_index : std::views::keys(addresses.racks)) {
    if (get_rack_site(rack_index, site_count) != kFailingSite) continue;
    for (uint32_t index = 0; index < kRelaysPerRack; ++index) names.push_back(make_rack_relay_name(rack_index, index));
  }
  return names;
}

Command make_site_fence() {
  const std::string site = make_site_name(kFailingSite);
  return {.body = fmt::format(R"({{"type":"site.fence","site":"{}"}})", site),
          .effects = {{Effect::Operation::kPut, map::make_location_fence_key("site:" + site)}}};
}

std::vector<Command> plan_evacuation(const MapSize& size, std::string_view instance_id) {
  std::vector<uint32_t> hosts = list_hosts(size.daemon_count, size.client_count);
  std::erase_if(hosts, [&](uint32_t host_index) { return is_in_failing_site(host_index, size.site_count); });
  const std::string successor_id = make_successor_id(instance_id);
  std::vector<std::string> bodies;
  for (uint32_t index = 0; index < size.client_count; ++index) {
    if (!is_failing_client(index, size.site_count)) continue;
    bodies.push_back(format_client_assign(index, successor_id, hosts[bodies.size() % hosts.size()]));
  }
  std::vector<Command> commands;
  for (std::string& batch : format_batches(std::move(bodies))) commands.push_back({std::move(batch)});
  return commands;
}

void check_evacuation(const MapSize& size, std::string_view instance_id, const Commands& commands,
                      const History& history, Violations& violations) {
  const auto fence = std::ranges::find(commands, MassChange::kSiteFence, &Command::mass_change);
  if (fence == commands.end() || !fence->is_applied()) {
    return add_violation(violations, "exactly_site_fenced", "the site's fence was not applied");
  }
  std::optional<EpochState> fence_state;
  EpochState last_state;
  replay_history(history, [&](const EpochTransition& transition) {
    last_state.epoch = transition.epoch;
    last_state.records = transition.records;
    if (!fence_state && transition.epoch >= fence->outcome.epoch) fence_state = last_state;
  });
  const auto is_outside_site = [](bool is_failing) { return !is_failing; };
  check_admissions(size, fence_state.value_or(last_state), instance_id, is_outside_site, violations);
  check_admissions(size, last_state, instance_id, is_outside_site, violations);
  check_admissions(
      size, last_state, make_successor_id(instance_id), [](bool is_failing) { return is_failing; }, violations);
}

}  // namespace clustermap::sim
