#include "map/placement_rule.h"

#include "map/placement_score.h"
#include "map/record_codec.h"

namespace clustermap::map {

uint64_t hash_site(std::string_view site) { return site.empty() ? 0 : hash_name(site); }

DomainHashes hash_domains(const fb::Daemon& daemon) {
  return {hash_name(to_view(daemon.host())), hash_name(to_view(daemon.rack())), hash_site(to_view(daemon.site()))};
}

PlacementRule::PlacementRule(const fb::Pool& pool)
    : size_(pool.size()),
      site_limit_(map::get_site_limit(pool)),
      domain_type_(pool.failure_domain()),
      has_site_rule_(map::has_site_rule(pool)),
      site_count_(std::min<uint32_t>(flatbuffers::VectorLength(pool.sites()), kMaxPoolSiteCount)) {
  for (uint32_t index = 0; index < site_count_; ++index)
    site_hashes_[index] = hash_site(to_view(pool.sites()->Get(index)));
}

}  // namespace clustermap::map
