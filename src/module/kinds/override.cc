#include "map/placement.h"
#include "map/pool_cleanup.h"
#include "module/invariants.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

// Whether `entry` is `previous` without some of its daemons.
bool has_only_lost_daemons(const fb::Override& entry, const fb::Override& previous) {
  const auto is_kept_or_lost = [](DaemonId id, DaemonId previous_id) {
    return id == previous_id || id == map::kNoDaemon;
  };
  return std::equal(entry.daemons()->begin(), entry.daemons()->end(), previous.daemons()->begin(),
                    previous.daemons()->end(), is_kept_or_lost);
}

Status check_record(const HostRecords& records, std::string_view key, const fb::Override& entry,
                    const fb::Override* previous) {
  REQUIRE(key == map::make_override_key(entry.pool_id(), entry.pg()));
  const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(entry.pool_id()));
  if (pool == nullptr) {
    REQUIRE(records.find_record(map::make_pool_cleanup_key(entry.pool_id())));
    return {};
  }
  if (has_strict_overrides(records, pool->id())) {
    RETURN_IF_ERROR(check_override(records, *pool, entry.pg(), {entry.daemons()->data(), entry.daemons()->size()}));
  } else if (previous != nullptr && has_only_lost_daemons(entry, *previous)) {
    return {};
  }
  RETURN_IF_ERROR(map::locate_pg(records, map::Topology(to_view(pool->device_class())), *pool, entry.pg()));
  return {};
}

void append_index_keys(std::vector<std::string>& keys, const fb::Override& entry, const fb::Override* other) {
  const std::string pg = concatenate_text(map::format_key_number(entry.pool_id()), map::format_key_number(entry.pg()));
  for (const DaemonId id : *entry.daemons()) {
    if (id == map::kNoDaemon ||
        (other != nullptr && std::count(other->daemons()->begin(), other->daemons()->end(), id) > 0))
      continue;
    keys.push_back(make_override_index_prefix(id) + pg);
  }
}

Status list_overrides(const Query& query) {
  const JsonValue* daemon_id = query.parameters.find_member("daemon");
  std::string prefix =
      daemon_id == nullptr ? std::string(map::kOverridePrefix) : make_override_index_prefix(daemon_id->number);
  if (query.parameters.has_member("pool")) {
    const auto pool = get_pool(query.records, query.parameters.get_text("pool"), "pool");
    RETURN_IF_ERROR(pool);
    prefix += map::format_key_number((*pool)->id());
  }
  return list_records(query, prefix);
}

constexpr Field kOverrideParameters[] = {
    kLimit,
    kCursor,
    {"pool", kName, "Only this pool", kOptional},
    {"daemon", kDaemonId, "Only those that name this daemon", kOptional},
};
constexpr Route kOverrideRoutes[] = {
    {"/v1/overrides", "List placement overrides", kOverrideParameters, list_overrides}};
constexpr RecordRules<fb::Override> kOverrideRules{.prefix = map::kOverridePrefix,
                                                   .check_record = check_record,
                                                   .append_index_keys = append_index_keys,
                                                   .routes = kOverrideRoutes};

}  // namespace

const RecordKind kOverrideKind = make_record_kind<fb::Override, kOverrideRules>();

}  // namespace clustermap::module
