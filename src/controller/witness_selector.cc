#include "controller/witness_selector.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/generation.h"
#include "map/keys.h"

namespace clustermap::controller {
namespace {

using map::to_view;

// A rack or a host that has up daemons.
struct Domain {
  std::vector<const fb::Daemon*> up_daemons;
  bool is_qualified = false;
};
using Domains = std::map<std::string, Domain, std::less<>>;  // By scope.

void add_domains(Domains& domains, std::string_view prefix, const flatbuffers::String* (fb::Daemon::*get_name)() const,
                 std::span<const fb::Daemon* const> up_daemons) {
  absl::flat_hash_map<std::string_view, Domain> groups;
  for (const fb::Daemon* daemon : up_daemons) groups[to_view((daemon->*get_name)())].up_daemons.push_back(daemon);
  for (auto& [name, domain] : groups) {
    domain.is_qualified = 4 * domain.up_daemons.size() * groups.size() >= up_daemons.size();
    domains[map::join_parts({prefix, name})] = std::move(domain);
  }
}

// Returns the scopes of the selected domains that have `prefix`. It prefers `current_scopes`, and then larger domains.
std::vector<std::string> select_scopes(const Domains& domains, std::string_view prefix,
                                       const std::vector<std::string>& current_scopes) {
  std::vector<const Domains::value_type*> candidates;
  for (const auto& item : domains) {
    if (item.first.starts_with(prefix) && item.second.is_qualified) candidates.push_back(&item);
  }
  absl::flat_hash_map<std::string_view, size_t> site_counts, rack_counts;
  std::vector<std::string> scopes;
  while (!candidates.empty() && scopes.size() < map::kPreferredWitnessCount) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const Domains::value_type* item) {
      const fb::Daemon& daemon = *item->second.up_daemons.front();
      return std::tuple(site_counts[to_view(daemon.site())], rack_counts[to_view(daemon.rack())],
                        std::ranges::count(current_scopes, item->first) == 0, -std::ssize(item->second.up_daemons));
    });
    const fb::Daemon& daemon = *(*best)->second.up_daemons.front();
    ++site_counts[to_view(daemon.site())];
    ++rack_counts[to_view(daemon.rack())];
    scopes.push_back((*best)->first);
    candidates.erase(best);
  }
  return scopes;
}

// Returns the up daemons in an order in which consecutive ones are on different hosts.
std::vector<DaemonId> list_interleaved_ids(const Domain& domain) {
  absl::flat_hash_map<std::string_view, size_t> host_counts;
  std::vector<std::pair<size_t, DaemonId>> ranked_ids;
  ranked_ids.reserve(domain.up_daemons.size());
  for (const fb::Daemon* daemon : domain.up_daemons)
    ranked_ids.emplace_back(host_counts[to_view(daemon->host())]++, daemon->id());
  std::ranges::sort(ranked_ids);
  ranked_ids.resize(std::min(ranked_ids.size(), map::kMaxDaemonsPerWitness));
  std::vector<DaemonId> ids;
  ids.reserve(ranked_ids.size());
  for (const auto& [rank, id] : ranked_ids) ids.push_back(id);
  return ids;
}

// The stored list is replaced only once it lacks over a quarter of the daemons that it could have, since each
// replacement is an epoch.
bool is_list_outdated(const flatbuffers::Vector<DaemonId>& stored_ids, const Domain& domain) {
  const std::set<DaemonId> ids(stored_ids.begin(), stored_ids.end());
  const size_t listed_count =
      std::ranges::count_if(domain.up_daemons, [&](const fb::Daemon* daemon) { return ids.contains(daemon->id()); });
  return 4 * listed_count < 3 * std::min(domain.up_daemons.size(), map::kMaxDaemonsPerWitness);
}

// Adds before it removes, so that the set never has fewer witnesses than the selection.
void apply_one_change(std::vector<std::string>& scopes, const std::vector<std::string>& selection) {
  const auto missing = std::ranges::find_if(selection, [&](auto& scope) { return !std::ranges::count(scopes, scope); });
  const auto surplus = std::ranges::find_if(scopes, [&](auto& scope) { return !std::ranges::count(selection, scope); });
  if (missing != selection.end() && scopes.size() <= selection.size()) {
    scopes.push_back(*missing);
  } else if (surplus != scopes.end()) {
    scopes.erase(surplus);
  }
  CHECK_INVARIANT(scopes.size() >= map::kMinWitnessCount && scopes.size() <= map::kMaxWitnessCount);
}

}  // namespace

CommandBodies WitnessSelector::list_changes(const RecordReader& records, std::span<const fb::Daemon* const> up_daemons,
                                            bool is_busy, ServiceTime now) {
  if (!has_generation(records)) return {};
  const map::WitnessSet set(records);
  if (std::exchange(version_, set.get_version()) != version_) version_time_ = now;
  Domains domains;
  add_domains(domains, map::kRackScopePrefix, &fb::Daemon::rack, up_daemons);
  add_domains(domains, map::kHostScopePrefix, &fb::Daemon::host, up_daemons);

  std::vector<std::string> current_scopes;
  bool has_failed_witness = false;
  for (size_t index = 0; index < set.get_count(); ++index) {
    const auto domain = domains.find(current_scopes.emplace_back(set.get_scope(index)));
    has_failed_witness |=
        domain == domains.end() ||
        (!domain->second.is_qualified && domain->second.up_daemons.size() < set.get_daemon_ids(index).size());
  }
  failure_time_ = has_failed_witness ? failure_time_.value_or(now) : std::optional<ServiceTime>();
  if (failure_time_ && now < *failure_time_ + kReplacementDelay) return {};
  if (is_busy && set.get_count() > 0 && now < version_time_ + kBusyChangeInterval) return {};

  std::vector<std::string> selection = select_scopes(domains, map::kRackScopePrefix, current_scopes);
  if (selection.size() < map::kMinWitnessCount)
    selection = select_scopes(domains, map::kHostScopePrefix, current_scopes);
  // While a fleet boots, the selection changes with every scan. The first set awaits the end of that.
  const bool is_steady = std::exchange(previous_selection_, selection) == selection;
  if (selection.size() < map::kMinWitnessCount || (current_scopes.empty() && !is_steady)) return {};
  std::vector<std::string> scopes = current_scopes.empty() ? selection : current_scopes;
  apply_one_change(scopes, selection);

  bool has_change = scopes != current_scopes;
  std::vector<std::string> witnesses;
  for (const std::string& scope : scopes) {
    const size_t index = std::ranges::find(current_scopes, scope) - current_scopes.begin();
    const auto domain = domains.find(scope);
    std::vector<DaemonId> ids;
    if (index < set.get_count() &&
        (domain == domains.end() || !is_list_outdated(set.get_daemon_ids(index), domain->second))) {
      ids.assign(set.get_daemon_ids(index).begin(), set.get_daemon_ids(index).end());
    } else {
      ids = list_interleaved_ids(domain->second);
      has_change = true;
    }
    witnesses.push_back(fmt::format("{} {}", scope, fmt::join(ids, " ")));
  }
  if (!has_change) return {};
  return {nlohmann::json{{"type", "witness.set"}, {"if_version", version_}, {"witnesses", witnesses}}.dump()};
}

}  // namespace clustermap::controller
