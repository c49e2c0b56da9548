#include "module/commands/pool_placement.h"

#include "module/commands/feature.h"
#include "module/failure_domains.h"

namespace clustermap::module {
namespace {

// Returns the name of a field of `pool` that version 1 lacks, or an empty string.
std::string_view find_version_2_field(const fb::PoolT& pool) {
  if (pool.failure_domain == fb::FailureDomain::Site) return "failure_domain";
  if (pool.object_hash != fb::ObjectHash::Xxh64) return "object_hash";
  if (!pool.sites.empty()) return "sites";
  return pool.copies_per_site != 0 ? "copies_per_site" : "";
}

Status check_version_supports_rule(const fb::PoolT& pool) {
  const std::string_view field = find_version_2_field(pool);
  if (pool.placement_version > 1 || field.empty()) return {};
  return make_error(kFailedPrecondition, field, "pool ", pool.name, " has placement_version 1, which lacks this ",
                    field, "; set placement_version to 2 in this command");
}

}  // namespace

void set_pool_rule(fb::PoolT& pool, const JsonValue& fields) {
  if (const JsonValue* domain = fields.find_member("failure_domain"))
    pool.failure_domain = static_cast<fb::FailureDomain>(domain->number);
  pool.copies_per_site = fields.get_number("copies_per_site", pool.copies_per_site);
  if (const JsonValue* sites = fields.find_member("sites")) {
    pool.sites.clear();
    for (const JsonValue& site : sites->children) pool.sites.push_back(site.text);
    std::ranges::sort(pool.sites);
  }
}

Status check_pool_rule(const fb::PoolT& pool, ErrorCode error_code) {
  const size_t site_limit = pool.failure_domain == fb::FailureDomain::Site ? 1 : pool.copies_per_site;
  if (site_limit == 0 || pool.sites.empty() || pool.sites.size() * site_limit >= pool.size) return {};
  return make_error(error_code, "sites", pool.sites.size(), " sites with at most ", site_limit,
                    " replicas or shards each cannot hold the pool's size ", pool.size);
}

Status check_site_names(const Command& command) {
  const JsonValue* sites = command.fields.find_member("sites");
  if (sites == nullptr || !HostRecords::seek_key(kSiteIndexPrefix)) return {};
  for (const JsonValue& site : sites->children) {
    if (!HostRecords::seek_key(make_site_index_prefix(site.text)))
      return require_force(command, "sites", "site ", site.text, " has no daemon");
  }
  return {};
}

// An upgraded cluster may have programs of release 0.5, so only its operator's choice requires the feature.
Status select_placement_version(Transaction& transaction, const Command& command, fb::PoolT& pool) {
  const bool is_first_pool =
      read_totals(transaction).last_pool_id == 0 && transaction.find_record(kCreatedWithPlacementV2Key);
  const bool has_version_2_default = is_feature_required(transaction, Feature::kPlacementV2) ||
                                     !find_version_2_field(pool).empty() ||
                                     (is_first_pool && !find_daemon_without(transaction, Feature::kPlacementV2));
  pool.placement_version = command.fields.get_number("placement_version", has_version_2_default ? 2 : 1);
  RETURN_IF_ERROR(check_version_supports_rule(pool));
  if (pool.placement_version == 1) return {};
  // Before the first pool, no subscriber can have data, so the command need not ask the relays for older ones.
  return require_feature(transaction, {command.fields, command.is_forced || is_first_pool, command.caller},
                         Feature::kPlacementV2);
}

Status convert_pool(Transaction& transaction, const Command& command, const fb::PoolT& previous, fb::PoolT& pool) {
  pool.placement_version = command.fields.get_number("placement_version", previous.placement_version);
  if (pool.placement_version < previous.placement_version) {
    return make_error(kFailedPrecondition, "placement_version", "placement_version of pool ", pool.name,
                      " cannot fall from ", previous.placement_version, " to ", pool.placement_version);
  }
  RETURN_IF_ERROR(check_version_supports_rule(pool));
  if (pool.placement_version > previous.placement_version) {
    RETURN_IF_ERROR(require_feature(transaction, command, Feature::kPlacementV2));
    pool.pinned_pg_count = previous.placement_pg_count == 0 ? previous.pg_count : previous.placement_pg_count;
    pool.pinned_failure_domain = previous.failure_domain;
  }
  const uint32_t pinned_pg_count = command.fields.get_number("pinned_pg_count", pool.pinned_pg_count);
  if (pinned_pg_count > pool.pinned_pg_count) {
    return make_error(kFailedPrecondition, "pinned_pg_count", "pinned_pg_count must be at most its current value ",
                      pool.pinned_pg_count);
  }
  pool.pinned_pg_count = pinned_pg_count;
  if (pinned_pg_count == 0) pool.pinned_failure_domain = {};
  return {};
}

Status check_pin_release(const RecordReader& records, const fb::Pool& pool, std::string_view field) {
  if (read_totals(records).up_count == 0) return {};
  const size_t domain_count = DomainCounter().count_domains(pool);
  if (domain_count >= pool.size()) return {};
  return make_unsafe_error(
      field, "a PG that leaves its pin would lose copies or shards: ", describe_shortage(pool, domain_count));
}

}  // namespace clustermap::module
