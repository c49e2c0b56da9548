#include "module/attributes.h"

#include "module/indexes.h"
#include "module/spelling.h"

namespace clustermap::module {

Status validate_attribute_scope(JsonValue& value) {
  if (map::parse_attribute_scope(value.text)) return {};
  return make_value_error(map::kAttributeScopeSyntax);
}

bool has_scope(const RecordReader& records, const map::AttributeScope& scope) {
  switch (scope.kind) {
    case map::AttributeScope::Kind::kPool:
      return records.find_record(map::make_pool_key(scope.id)).has_value();
    case map::AttributeScope::Kind::kHost:
      return find_host_daemon(records, scope.name) != nullptr;
    case map::AttributeScope::Kind::kDaemon:
      return records.find_record(map::make_daemon_key(scope.id)).has_value();
    case map::AttributeScope::Kind::kRack:
      return is_name_in_use("rack", scope.name);
    case map::AttributeScope::Kind::kSite:
      return is_name_in_use("site", scope.name);
    case map::AttributeScope::Kind::kDeviceClass:
      return is_name_in_use("device_class", scope.name);
    default:
      return true;
  }
}

Result<map::AttributeScope> resolve_scope(const RecordReader& records, std::string_view text) {
  map::AttributeScope scope = map::parse_attribute_scope(text).value_or(map::AttributeScope());
  if (scope.kind == map::AttributeScope::Kind::kPool) {
    const auto pool = get_pool(records, scope.name, "scope");
    RETURN_IF_ERROR(pool);
    scope.id = (*pool)->id();
  }
  if (has_scope(records, scope)) return scope;
  return make_error(kNotFound, "scope", "scope ", truncate_input(text), " does not exist");
}

Status delete_orphaned_attributes(Transaction& transaction, const map::AttributeScope& scope) {
  const std::string prefix = map::make_attribute_key(scope);
  if (!HostRecords::seek_key(prefix) || has_scope(transaction, scope)) return {};
  return transaction.delete_records(prefix);
}

void estimate_daemon_attribute_fuel(const RecordReader& records, DaemonId id, FuelEstimate& estimate) {
  estimate.add_records(map::make_attribute_key(make_daemon_scope(id)));
  if (estimate.is_saturated()) return;
  const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
  if (daemon == nullptr) return;
  for (const map::AttributeScope& scope : map::list_inherited_scopes(*daemon)) {
    if (!scope.name.empty()) estimate.add_records(map::make_attribute_key(scope));
  }
}

}  // namespace clustermap::module
