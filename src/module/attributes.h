#pragma once

#include "map/attributes.h"
#include "module/fuel.h"
#include "module/schema.h"
#include "module/transaction.h"

// The scopes of attributes, for their commands, their reads and the commands that delete a scope.
namespace clustermap::module {

Status validate_attribute_scope(JsonValue& value);

inline constexpr ValueType kAttributeScope{
    .kind = ValueType::Kind::kString,
    .syntax = "`cluster`, `pool:NAME`, `device_class:NAME`, `site:NAME`, `rack:NAME`, `host:NAME` or `daemon:ID`",
    .pattern = "^(cluster|(pool|device_class|site|rack|host):.+|daemon:[0-9]+)$",
    .validate_value = validate_attribute_scope};

inline map::AttributeScope make_pool_scope(PoolId id) { return {.kind = map::AttributeScope::Kind::kPool, .id = id}; }
inline map::AttributeScope make_daemon_scope(DaemonId id) {
  return {.kind = map::AttributeScope::Kind::kDaemon, .id = id};
}

// `scope` has the id of a pool. A host, a rack, a site or a device class exists while it has a daemon.
bool has_scope(const RecordReader& records, const map::AttributeScope& scope);
// Returns the validated `text` with the id of its pool, or `not_found`. The result refers to `text`.
Result<map::AttributeScope> resolve_scope(const RecordReader& records, std::string_view text);

// Call after a write that may have deleted `scope`.
Status delete_orphaned_attributes(Transaction& transaction, const map::AttributeScope& scope);
// Provides for delete_orphaned_attributes of each scope that the daemon is in.
void estimate_daemon_attribute_fuel(const RecordReader& records, DaemonId id, FuelEstimate& estimate);

}  // namespace clustermap::module
