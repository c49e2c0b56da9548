#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "map/records_generated.h"

// Which sets of daemons may hold one PG. Placement, overrides and the balancer all use this one definition.
namespace clustermap::map {

// Bound the cost of one placement.
inline constexpr uint32_t kMaxPlacementSize = 64;
inline constexpr uint32_t kMaxPoolSiteCount = 16;

// Placement identifies a failure domain by the hash of its name.
struct DomainHashes {
  uint64_t host = 0;
  uint64_t rack = 0;
  uint64_t site = 0;  // 0 for no site.

  bool operator==(const DomainHashes&) const = default;
};

uint64_t hash_site(std::string_view site);
DomainHashes hash_domains(const fb::Daemon& daemon);

// A pool with a rule about sites uses no daemon without a site, because that daemon may be in any of them.
inline bool has_site_rule(const fb::Pool& pool) {
  return pool.failure_domain() == fb::FailureDomain::Site || pool.sites() != nullptr || pool.copies_per_site() != 0;
}

// The most replicas or shards of a PG that the pool permits in one site.
inline uint32_t get_site_limit(const fb::Pool& pool) {
  if (pool.failure_domain() == fb::FailureDomain::Site) return 1;
  return pool.copies_per_site() == 0 ? pool.size() : std::min(pool.copies_per_site(), pool.size());
}

class PlacementRule {
 public:
  // Ignores the sites beyond kMaxPoolSiteCount.
  explicit PlacementRule(const fb::Pool& pool);
  // A rule of version 1.
  PlacementRule(uint32_t size, fb::FailureDomain domain_type)
      : size_(size), site_limit_(size), domain_type_(domain_type) {}

  uint32_t get_size() const { return size_; }
  uint32_t get_site_limit() const { return site_limit_; }
  bool has_site_rule() const { return has_site_rule_; }
  fb::FailureDomain get_domain_type() const { return domain_type_; }
  uint64_t get_domain(const DomainHashes& domains) const {
    if (domain_type_ == fb::FailureDomain::Host) return domains.host;
    return domain_type_ == fb::FailureDomain::Rack ? domains.rack : domains.site;
  }
  bool permits_site(uint64_t site_hash) const {
    if (site_count_ == 0) return site_hash != 0 || !has_site_rule_;
    return std::count(site_hashes_.begin(), site_hashes_.begin() + site_count_, site_hash) > 0;
  }

  bool operator==(const PlacementRule&) const = default;

 private:
  uint32_t size_;
  uint32_t site_limit_;
  fb::FailureDomain domain_type_;
  bool has_site_rule_ = false;
  uint32_t site_count_ = 0;
  std::array<uint64_t, kMaxPoolSiteCount> site_hashes_{};
};

// The failure domains and sites that the daemons of one PG occupy.
class UsedDomains {
 public:
  // `rule` must outlive this object.
  explicit UsedDomains(const PlacementRule& rule) : rule_(rule) {}

  bool is_site_available(uint64_t site_hash) const {
    return !rule_.has_site_rule() ||
           (rule_.permits_site(site_hash) && count_matches(sites_, site_hash) < rule_.get_site_limit());
  }
  bool is_domain_available(const DomainHashes& domains) const {
    return count_matches(domains_, rule_.get_domain(domains)) == 0;
  }
  bool can_add(const DomainHashes& domains) const {
    return is_domain_available(domains) && is_site_available(domains.site);
  }
  // Returns false, and changes nothing, if the rule forbids a daemon in `domains` or the PG is full.
  bool try_add(const DomainHashes& domains) {
    if (is_full() || !can_add(domains)) return false;
    add_domains(domains);
    return true;
  }
  // The PG must not be full.
  void add_domains(const DomainHashes& domains) {
    domains_[count_] = rule_.get_domain(domains);
    sites_[count_++] = domains.site;
  }
  uint32_t get_count() const { return count_; }
  bool is_full() const { return count_ >= std::min(rule_.get_size(), kMaxPlacementSize); }

 private:
  using Hashes = std::array<uint64_t, kMaxPlacementSize>;

  uint32_t count_matches(const Hashes& hashes, uint64_t hash) const {
    uint32_t match_count = 0;
#pragma clang loop vectorize(disable) unroll(disable)
    for (uint32_t index = 0; index < count_; ++index) match_count += hashes[index] == hash;
    return match_count;
  }

  const PlacementRule& rule_;
  uint32_t count_ = 0;
  // Only the first `count_` elements are initialized.
  Hashes domains_;
  Hashes sites_;
};

}  // namespace clustermap::map
