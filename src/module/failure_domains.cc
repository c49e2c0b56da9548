#include "module/failure_domains.h"

#include <algorithm>
#include <set>

#include "map/placement_rule.h"
#include "map/schema.h"
#include "module/errors.h"
#include "module/host_records.h"
#include "module/indexes.h"

namespace clustermap::module {
namespace {

// Bounds the fuel of a search. With more classes, a guard may ask for `force` needlessly.
constexpr size_t kMaxSearchedClassCount = 8;

// A repair can store any value. As in get_domain_name(), an unknown one counts as the site.
size_t get_domain_level(const fb::Pool& pool) {
  return static_cast<size_t>(std::min(pool.failure_domain(), fb::FailureDomain::Site));
}

}  // namespace

std::string_view get_domain_name(const fb::Daemon& daemon, fb::FailureDomain type) {
  if (type == fb::FailureDomain::Host) return map::to_view(daemon.host());
  return map::to_view(type == fb::FailureDomain::Rack ? daemon.rack() : daemon.site());
}

bool uses_site(const fb::Pool& pool, std::string_view site) {
  return !map::has_site_rule(pool) || map::PlacementRule(pool).permits_site(map::hash_site(site));
}

size_t DomainCounter::count_domains(const fb::Pool& pool) {
  size_t domain_count = 0;
  for (const auto& [site, count] : search_domains(pool, pool.size())) domain_count += count;
  return domain_count;
}

const DomainCounter::SiteCounts& DomainCounter::search_domains(const fb::Pool& pool, size_t max_count) {
  const std::string_view device_class = map::to_view(pool.device_class());
  const std::string prefix = concatenate_text(kActiveIndexPrefix, device_class, device_class.empty() ? "" : "/");
  const size_t site_limit = map::get_site_limit(pool);
  const size_t domain_level = get_domain_level(pool);
  std::string arguments =
      concatenate_text(prefix, domain_level, " ", site_limit, " ", max_count, map::has_site_rule(pool) ? "/" : "");
  for (size_t index = 0; index < flatbuffers::VectorLength(pool.sites()); ++index)
    arguments.append(map::to_view(pool.sites()->Get(index))).push_back('/');
  const auto [entry, is_new] = counts_.try_emplace(std::move(arguments));
  SiteCounts& counts = entry->second;
  if (!is_new) return counts;
  std::set<std::string> domains;
  for (auto key = HostRecords::seek_key(prefix); key && domains.size() < max_count;) {
    const size_t site_offset = key->find('/', kActiveIndexPrefix.size()) + 1;
    const std::string site = key->substr(site_offset, key->find('/', site_offset) - site_offset);
    if (uses_site(pool, site) && counts[site] < site_limit) {
      for (size_t level = 0; level <= domain_level; ++level) key->resize(key->rfind('/'));
      if (domains.insert(key->substr(site_offset)).second) ++counts[site];
    } else {
      key->resize(site_offset + site.size());
    }
    // Skips the other daemons of this domain or site.
    key = HostRecords::seek_key(prefix, *key + static_cast<char>('/' + 1));
  }
  return counts;
}

bool has_active_peer(const fb::Daemon& daemon, fb::FailureDomain type, std::string_view device_class) {
  std::string domain = concatenate_text("/", map::to_view(daemon.site()), "/");
  if (type <= fb::FailureDomain::Rack) domain.append(map::to_view(daemon.rack())).push_back('/');
  if (type == fb::FailureDomain::Host) domain.append(map::to_view(daemon.host())).push_back('/');
  const auto has_class = [&](std::string_view name) {
    return HostRecords::seek_key(concatenate_text(kActiveIndexPrefix, name, domain)).has_value();
  };
  if (has_class(map::to_view(daemon.device_class()))) return true;
  if (!device_class.empty()) return false;
  auto key = HostRecords::seek_key(kActiveIndexPrefix);
  for (size_t count = 0; key && count < kMaxSearchedClassCount; ++count) {
    key->resize(key->find('/', kActiveIndexPrefix.size()));
    if (has_class(std::string_view(*key).substr(kActiveIndexPrefix.size()))) return true;
    key = HostRecords::seek_key(kActiveIndexPrefix, *key + static_cast<char>('/' + 1));
  }
  return false;
}

std::string describe_shortage(const fb::Pool& pool, size_t domain_count) {
  return concatenate_text(
      "pool ", map::to_view(pool.name()), " needs ", pool.size(), " ", map::kFailureDomainNames[get_domain_level(pool)],
      "s with a daemon of its device class that is in with nonzero weight, and has ", domain_count,
      pool.sites() != nullptr || pool.copies_per_site() != 0 ? " within its sites and copies_per_site" : "");
}

}  // namespace clustermap::module
