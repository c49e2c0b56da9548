#include "map/override_check.h"

#include "map/keys.h"
#include "map/placement.h"
#include "map/record_codec.h"

namespace clustermap::map {

std::optional<OverrideViolation> find_override_violation(const RecordReader& records, const fb::Pool& pool, uint32_t pg,
                                                         std::span<const DaemonId> daemon_ids, OverrideCheck check) {
  using enum OverrideViolation::Kind;
  if (pg >= pool.pg_count()) return OverrideViolation{kPg};
  if (daemon_ids.size() != pool.size()) return OverrideViolation{kSize};
  const std::string_view device_class = to_view(pool.device_class());
  const PlacementRule rule = make_pg_rule(pool, pg);
  UsedDomains used_domains(rule);
  for (const DaemonId id : daemon_ids) {
    if (id == kNoDaemon && pool.placement_version() > 1) continue;
    const auto* daemon = find_decoded<fb::Daemon>(records, make_daemon_key(id));
    if (daemon == nullptr) return OverrideViolation{kMissingDaemon, id};
    const bool is_active = daemon->is_in() && daemon->weight() > 0;
    if (check == OverrideCheck::kPinned || (check == OverrideCheck::kActiveDaemons && !is_active)) continue;
    if (!device_class.empty() && to_view(daemon->device_class()) != device_class)
      return OverrideViolation{kDeviceClass, id};
    const DomainHashes domains = hash_domains(*daemon);
    if (used_domains.try_add(domains)) continue;
    if (!rule.permits_site(domains.site)) return OverrideViolation{kSite, id};
    return OverrideViolation{used_domains.is_domain_available(domains) ? kCopiesPerSite : kFailureDomain, id};
  }
  return std::nullopt;
}

bool is_override_obsolete(const RecordReader& records, const fb::Pool& pool, const fb::Override& entry) {
  OverrideCheck check = pool.placement_version() == 1 ? OverrideCheck::kAllDaemons : OverrideCheck::kActiveDaemons;
  if (entry.is_pinned()) check = OverrideCheck::kPinned;
  return find_override_violation(records, pool, entry.pg(), {entry.daemons()->data(), entry.daemons()->size()}, check)
      .has_value();
}

}  // namespace clustermap::map
