#pragma once

#include <map>
#include <string>

#include "map/record_codec.h"

namespace clustermap::module {

std::string_view get_domain_name(const fb::Daemon& daemon, fb::FailureDomain type);
bool uses_site(const fb::Pool& pool, std::string_view site);

// Caches its results, so it is valid until the next write.
class DomainCounter {
 public:
  // By site, the failure domains with an active daemon that a PG of `pool` can use.
  using SiteCounts = std::map<std::string, size_t, std::less<>>;

  // Returns how many replicas or shards a PG of `pool` can have, up to its size.
  size_t count_domains(const fb::Pool& pool);
  // Visits every site, so it takes longer.
  const SiteCounts& count_site_domains(const fb::Pool& pool) { return search_domains(pool, SIZE_MAX); }

 private:
  const SiteCounts& search_domains(const fb::Pool& pool, size_t max_count);

  std::map<std::string, SiteCounts> counts_;  // By all arguments of the search.
};

// True if the host, the rack or the site of `daemon` has an active daemon for a pool of `device_class`, which is either
// the class of `daemon` or empty.
bool has_active_peer(const fb::Daemon& daemon, fb::FailureDomain type, std::string_view device_class);
// Describes a pool that has only `domain_count` failure domains.
std::string describe_shortage(const fb::Pool& pool, size_t domain_count);

}  // namespace clustermap::module
