#include "module/failure_domains.h"

#include <set>

#include "module/errors.h"
#include "module/host_records.h"
#include "module/indexes.h"

namespace clustermap::module {
namespace {

// Bounds the fuel of a search. With more classes, a guard may ask for `force` needlessly.
constexpr size_t kMaxSearchedClassCount = 8;

}  // namespace

size_t DomainCounter::count_domains(const fb::Pool& pool) {
  const std::string_view device_class = map::to_view(pool.device_class());
  const auto [entry, is_new] = counts_.try_emplace({std::string(device_class), pool.failure_domain(), pool.size()});
  if (!is_new) return entry->second;
  const std::string prefix = concatenate_text(kActiveIndexPrefix, device_class, device_class.empty() ? "" : "/");
  std::set<std::string> domains;
  for (auto key = HostRecords::seek_key(prefix); key && domains.size() < pool.size();) {
    key->resize(key->rfind('/'));
    if (pool.failure_domain() == fb::FailureDomain::Rack) key->resize(key->rfind('/'));
    domains.insert(key->substr(key->rfind('/')));
    // Skips the other daemons of this domain.
    key = HostRecords::seek_key(prefix, *key + static_cast<char>('/' + 1));
  }
  return entry->second = domains.size();
}

bool has_active_peer(const fb::Daemon& daemon, fb::FailureDomain type, std::string_view device_class) {
  std::string domain = concatenate_text("/", map::to_view(daemon.site()), "/", map::to_view(daemon.rack()), "/");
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
  return concatenate_text("pool ", map::to_view(pool.name()), " needs ", pool.size(),
                          pool.failure_domain() == fb::FailureDomain::Rack ? " racks" : " hosts",
                          " with a daemon of its device class that is in with nonzero weight, and has ", domain_count);
}

}  // namespace clustermap::module
