#include "module/orphans.h"

#include <algorithm>

#include "map/acting_sets.h"
#include "map/attributes.h"
#include "map/keys.h"
#include "map/namespaces.h"
#include "map/placement.h"
#include "map/pool_cleanup.h"
#include "map/record_codec.h"
#include "map/snapshots.h"
#include "module/invariants.h"

namespace clustermap::module {
namespace {

using map::to_view;
using Replacement = std::optional<std::string>;

// A pool that a command has deleted keeps a cleanup record until no other record names it.
bool is_pool_missing(const RecordReader& records, PoolId pool_id) {
  return !records.find_record(map::make_pool_key(pool_id)) && !records.find_record(map::make_pool_cleanup_key(pool_id));
}

Replacement prune_client(const RecordReader& records, const fb::Client& record) {
  const auto is_dangling = [&](PoolId pool_id, std::string_view name) {
    return is_pool_missing(records, pool_id) || !records.find_record(map::make_namespace_key(pool_id, name));
  };
  bool is_changed = false;
  for (size_t index = 0; index < flatbuffers::VectorLength(record.grants()); ++index)
    is_changed = is_changed || is_pool_missing(records, record.grants()->Get(index)->pool_id());
  for (size_t index = 0; index < flatbuffers::VectorLength(record.namespaces()); ++index) {
    const fb::NamespaceGrant& grant = *record.namespaces()->Get(index);
    is_changed = is_changed || is_dangling(grant.pool_id(), to_view(grant.name()));
  }
  if (!is_changed) return std::nullopt;
  fb::ClientT client = map::unpack_record(record);
  std::erase_if(client.grants, [&](const fb::Grant& grant) { return is_pool_missing(records, grant.pool_id()); });
  std::erase_if(client.namespaces, [&](const auto& grant) { return is_dangling(grant->pool_id, grant->name); });
  return map::encode_record(client);
}

Replacement prune_namespace(const RecordReader& records, const fb::Namespace& record) {
  if (is_pool_missing(records, record.pool_id())) return "";
  const auto is_missing = [&](std::string_view name) { return !records.find_record(map::make_client_key(name)); };
  if (std::none_of(record.attachments()->begin(), record.attachments()->end(),
                   [&](const fb::Attachment* attachment) { return is_missing(to_view(attachment->client())); }))
    return std::nullopt;
  fb::NamespaceT remainder = map::unpack_record(record);
  std::erase_if(remainder.attachments, [&](const auto& attachment) { return is_missing(attachment->client); });
  return remainder.attachments.empty() ? "" : map::encode_record(remainder);
}

// Only a strict override must not name a missing daemon, and `daemon.remove` deletes such a one too.
bool is_orphan(const RecordReader& records, const fb::Override& record) {
  const auto is_missing = [&](DaemonId id) {
    return id != map::kNoDaemon && !records.find_record(map::make_daemon_key(id));
  };
  return has_strict_overrides(records, record.pool_id()) &&
         (is_pool_missing(records, record.pool_id()) ||
          std::any_of(record.daemons()->begin(), record.daemons()->end(), is_missing));
}

bool is_orphan(const RecordReader& records, const fb::Attribute& record) {
  using Kind = map::AttributeScope::Kind;
  const auto scope = map::parse_attribute_scope(to_view(record.scope()));
  if (scope && scope->kind == Kind::kDaemon) return !records.find_record(map::make_daemon_key(scope->id));
  return scope && scope->kind == Kind::kPool && is_pool_missing(records, scope->id);
}

bool is_orphan(const RecordReader& records, const auto& record) { return is_pool_missing(records, record.pool_id()); }

template <typename Table>
Replacement prune_record(const RecordReader& records, std::string_view value) {
  const auto* record = map::decode_record<Table>(value);
  if (record == nullptr) return std::nullopt;
  if constexpr (std::is_same_v<Table, fb::Client>) {
    return prune_client(records, *record);
  } else if constexpr (std::is_same_v<Table, fb::Namespace>) {
    return prune_namespace(records, *record);
  } else {
    return is_orphan(records, *record) ? Replacement("") : std::nullopt;
  }
}

}  // namespace

Replacement remove_dangling_references(const RecordReader& records, std::string_view key, std::string_view value) {
  if (key.starts_with(map::kClientPrefix)) return prune_record<fb::Client>(records, value);
  if (key.starts_with(map::kNamespacePrefix)) return prune_record<fb::Namespace>(records, value);
  if (key.starts_with(map::kOverridePrefix)) return prune_record<fb::Override>(records, value);
  if (key.starts_with(map::kAttributePrefix)) return prune_record<fb::Attribute>(records, value);
  if (key.starts_with(map::kActingGroupPrefix)) return prune_record<fb::ActingGroup>(records, value);
  if (key.starts_with(map::kSnapshotCounterPrefix)) return prune_record<fb::SnapshotCounter>(records, value);
  if (key.starts_with(map::kRemovedSnapshotPrefix)) return prune_record<fb::RemovedSnapshotRange>(records, value);
  return std::nullopt;
}

}  // namespace clustermap::module
