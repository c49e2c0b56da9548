#include "map/placement.h"
#include "module/invariants.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords& records, std::string_view key, const fb::Override& entry, const fb::Override*) {
  REQUIRE(key == map::make_override_key(entry.pool_id(), entry.pg()));
  RETURN_IF_ERROR(check_override(records, entry));
  const auto& pool = *map::find_decoded<fb::Pool>(records, map::make_pool_key(entry.pool_id()));
  RETURN_IF_ERROR(map::locate_pg(records, map::Topology(to_view(pool.device_class())), pool, entry.pg()));
  return {};
}

void append_index_keys(std::vector<std::string>& keys, const fb::Override& entry, const fb::Override*) {
  const std::string pg = concatenate_text(map::format_key_number(entry.pool_id()), map::format_key_number(entry.pg()));
  for (const DaemonId id : *entry.daemons()) keys.push_back(make_override_index_prefix(id) + pg);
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
