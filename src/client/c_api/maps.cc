#include <fmt/core.h>

#include <cstring>

#include "client/c_api/support.h"
#include "client/index/attribute_records.h"
#include "client/index/map_state.h"
#include "map/keys.h"
#include "module/map_limits.h"

using namespace clustermap;
using namespace clustermap::client;

namespace {

static_assert(CLUSTERMAP_NAME_SIZE == map::kMaxNameBytes + 1 && CLUSTERMAP_MAX_POOL_SIZE == module::kMaxShardCount &&
              CLUSTERMAP_MAX_ADDRESSES == module::kMaxDaemonAddressCount);

clustermap_error report_absence(const clustermap_map* map, std::string_view kind, const auto& name) {
  return report_error(CLUSTERMAP_NOT_FOUND,
                      fmt::format("epoch {} has no {} {}", clustermap_get_epoch(map), kind, name));
}

clustermap_error find_pool(const clustermap_map* map, const auto& name_or_id, clustermap_pool* pool) {
  return call_guarded([&] {
    const std::optional<PoolInfo> found = get_stored_map(map).find_pool(name_or_id);
    if (!found) return report_absence(map, "pool", name_or_id);
    *pool = {found->id,
             found->pg_count,
             get_stored_map(map).get_placement_pg_count(found->id),
             found->size,
             found->min_size,
             found->erasure_k,
             found->erasure_m,
             found->quota_bytes,
             {},
             {},
             {},
             get_stored_map(map).is_pool_full(found->id)};
    copy_text(found->name, pool->name);
    copy_text(found->failure_domain, pool->failure_domain);
    copy_text(found->device_class, pool->device_class);
    return CLUSTERMAP_OK;
  });
}

clustermap_attribute convert_attribute(const fb::Attribute* record) {
  const flatbuffers::String* value = record->value();
  return {record->key()->c_str(), value == nullptr ? "" : value->c_str(), map::to_view(value).size(),
          record->version()};
}

clustermap_error copy_ids(const auto& items, uint32_t* ids, size_t capacity, size_t* count) {
  return copy_items(items, ids, capacity, count, [](const auto& item) { return item.id; });
}

uint32_t to_id(std::optional<DaemonId> id) { return id.value_or(CLUSTERMAP_NO_DAEMON); }

clustermap_error copy_location(const Location& source, clustermap_location* location) {
  if (source.daemons.size() > CLUSTERMAP_MAX_POOL_SIZE) {
    return report_error(CLUSTERMAP_UNSUPPORTED_VERSION, "the pool's size exceeds CLUSTERMAP_MAX_POOL_SIZE");
  }
  location->pool_id = source.pool_id;
  location->pg = source.pg;
  location->primary = to_id(source.primary);
  location->daemon_count = source.daemons.size();
  std::ranges::transform(source.daemons, location->daemons, to_id);
  std::ranges::transform(source.up, location->up, to_id);
  return CLUSTERMAP_OK;
}

void copy_hash(const std::string& source, uint8_t* hash) {
  if (hash == nullptr) return;
  std::memset(hash, 0, CLUSTERMAP_HASH_SIZE);
  source.copy(reinterpret_cast<char*>(hash), CLUSTERMAP_HASH_SIZE);
}

void visit_record(clustermap_record_visitor visitor, void* context, std::string_view key,
                  std::optional<std::string_view> value) {
  if (!value) return visitor(context, key.data(), key.size(), nullptr, 0);
  visitor(context, key.data(), key.size(), value->empty() ? "" : value->data(), value->size());
}

}  // namespace

clustermap_error client::copy_mapping(const PgMapping& source, clustermap_pg_mapping* mapping) {
  if (source.acting.size() > CLUSTERMAP_MAX_POOL_SIZE) {
    return report_error(CLUSTERMAP_UNSUPPORTED_VERSION, "the acting set exceeds CLUSTERMAP_MAX_POOL_SIZE");
  }
  mapping->acting_count = source.acting.size();
  std::ranges::transform(source.acting, mapping->acting, to_id);
  mapping->has_temporary_acting_set = source.has_temporary_acting_set;
  return copy_location(source, &mapping->location);
}

void clustermap_copy_map(const clustermap_map* source, clustermap_map* copy) {
  store_map(get_stored_map(source), copy);
}

void clustermap_release_map(clustermap_map* map) { get_stored_map(map).~ClusterMap(); }

uint64_t clustermap_get_epoch(const clustermap_map* map) { return get_stored_map(map).get_epoch(); }

uint32_t clustermap_get_sections(const clustermap_map* map) {
  return get_stored_map(map).get_state().contents.sections;
}

void clustermap_get_hashes(const clustermap_map* map, uint8_t* hash, uint8_t* parent_hash) {
  const EpochState& state = get_stored_map(map).get_state().contents;
  copy_hash(state.hash, hash);
  copy_hash(state.parent_hash, parent_hash);
}

clustermap_error clustermap_find_daemon(const clustermap_map* map, uint32_t daemon_id, clustermap_daemon* daemon) {
  return call_guarded([&] {
    const std::optional<DaemonDetails> found = get_stored_map(map).find_daemon_details(daemon_id);
    if (!found) return report_absence(map, "daemon", daemon_id);
    *daemon = {found->id,
               found->is_up,
               found->is_in,
               found->weight_tib,
               found->up_from_epoch,
               found->alive_through_epoch,
               found->lost_epoch,
               {},
               {},
               {},
               0,
               {},
               {},
               {},
               found->is_full};
    copy_text(found->instance_id, daemon->instance_id);
    copy_text(found->public_key, daemon->public_key);
    copy_text(found->host, daemon->host);
    copy_text(found->rack, daemon->rack);
    copy_text(found->device_class, daemon->device_class);
    daemon->address_count = std::min<size_t>(found->addresses.size(), CLUSTERMAP_MAX_ADDRESSES);
    for (uint32_t index = 0; index < daemon->address_count; ++index) {
      copy_text(found->addresses[index], daemon->addresses[index]);
    }
    return CLUSTERMAP_OK;
  });
}

clustermap_error clustermap_is_daemon_lost(const clustermap_map* map, uint32_t daemon_id, uint64_t epoch,
                                           bool* is_lost) {
  return call_guarded([&] {
    *is_lost = get_stored_map(map).is_daemon_lost(daemon_id, epoch);
    return CLUSTERMAP_OK;
  });
}

clustermap_error clustermap_is_declared_stopped(const clustermap_map* map, uint32_t daemon_id, const char* instance_id,
                                                bool* is_stopped) {
  return call_guarded([&] {
    *is_stopped = get_stored_map(map).is_declared_stopped(daemon_id, instance_id);
    return CLUSTERMAP_OK;
  });
}

clustermap_error clustermap_list_tombstones(const clustermap_map* map, clustermap_tombstone* tombstones,
                                            size_t capacity, size_t* count) {
  return call_guarded([&] {
    return copy_items(get_stored_map(map).list_tombstones(), tombstones, capacity, count,
                      [](const Tombstone& item) { return clustermap_tombstone{item.id, item.epoch, item.is_lost}; });
  });
}

clustermap_error clustermap_find_pool(const clustermap_map* map, const char* pool_name, clustermap_pool* pool) {
  return find_pool(map, std::string_view(get_text_or_empty(pool_name)), pool);
}

clustermap_error clustermap_find_pool_by_id(const clustermap_map* map, uint32_t pool_id, clustermap_pool* pool) {
  return find_pool(map, pool_id, pool);
}

clustermap_error clustermap_list_daemon_ids(const clustermap_map* map, uint32_t* ids, size_t capacity, size_t* count) {
  return call_guarded([&] { return copy_ids(get_stored_map(map).list_daemons(), ids, capacity, count); });
}

clustermap_error clustermap_list_pool_ids(const clustermap_map* map, uint32_t* ids, size_t capacity, size_t* count) {
  return call_guarded([&] { return copy_ids(get_stored_map(map).list_pools(), ids, capacity, count); });
}

clustermap_error clustermap_has_flag(const clustermap_map* map, const char* flag, const char* scope, bool* is_set) {
  return call_guarded(
      [&] { *is_set = get_stored_map(map).has_flag(get_text_or_empty(flag), get_text_or_empty(scope)); });
}

clustermap_error clustermap_has_daemon_flag(const clustermap_map* map, const char* flag, uint32_t daemon_id,
                                            bool* is_set) {
  return call_guarded([&] { *is_set = get_stored_map(map).has_daemon_flag(get_text_or_empty(flag), daemon_id); });
}

clustermap_error clustermap_find_attribute(const clustermap_map* map, const char* scope, const char* key,
                                           clustermap_attribute* attribute) {
  return call_guarded([&] {
    const fb::Attribute* record =
        find_attribute_record(get_stored_map(map), get_text_or_empty(scope), get_text_or_empty(key));
    if (record == nullptr) return report_absence(map, "attribute", get_text_or_empty(key));
    *attribute = convert_attribute(record);
    return CLUSTERMAP_OK;
  });
}

clustermap_error clustermap_list_attributes(const clustermap_map* map, const char* scope,
                                            clustermap_attribute* attributes, size_t capacity, size_t* count) {
  return call_guarded([&] {
    return copy_items(list_attribute_records(get_stored_map(map), get_text_or_empty(scope)), attributes, capacity,
                      count, convert_attribute);
  });
}

clustermap_error clustermap_locate_object(const clustermap_map* map, uint32_t pool_id, const char* object_name,
                                          size_t name_size, clustermap_location* location) {
  return call_guarded(
      [&] { return copy_location(get_stored_map(map).locate_object(pool_id, {object_name, name_size}), location); });
}

clustermap_error clustermap_locate_pg(const clustermap_map* map, uint32_t pool_id, uint32_t pg,
                                      clustermap_location* location) {
  return call_guarded([&] { return copy_location(get_stored_map(map).locate_pg(pool_id, pg), location); });
}

clustermap_error clustermap_get_object_mapping(const clustermap_map* map, uint32_t pool_id, const char* object_name,
                                               size_t name_size, clustermap_pg_mapping* mapping) {
  return call_guarded(
      [&] { return copy_mapping(get_stored_map(map).get_object_mapping(pool_id, {object_name, name_size}), mapping); });
}

clustermap_error clustermap_get_pg_mapping(const clustermap_map* map, uint32_t pool_id, uint32_t pg,
                                           clustermap_pg_mapping* mapping) {
  return call_guarded([&] { return copy_mapping(get_stored_map(map).get_pg_mapping(pool_id, pg), mapping); });
}

clustermap_error clustermap_authorize_client(const clustermap_map* map, const clustermap_credentials* credentials,
                                             uint32_t pool_id, clustermap_access access) {
  return clustermap_authorize_namespace(map, credentials, pool_id, "", 0, access);
}

clustermap_error clustermap_authorize_namespace(const clustermap_map* map, const clustermap_credentials* credentials,
                                                uint32_t pool_id, const char* namespace_name, size_t name_size,
                                                clustermap_access access) {
  return call_guarded([&] {
    const ClientCredentials client{get_text_or_empty(credentials->name), get_text_or_empty(credentials->instance_id),
                                   get_text_or_empty(credentials->public_key), get_text_or_empty(credentials->address)};
    switch (get_stored_map(map).authorize_namespace(client, pool_id, {namespace_name, name_size},
                                                    static_cast<Access>(access))) {
      case AccessDecision::kAllowed:
        return CLUSTERMAP_OK;
      case AccessDecision::kUnauthenticated:
        return report_error(CLUSTERMAP_UNAUTHENTICATED, "the map has no such client, or not with this key");
      case AccessDecision::kBlocklisted:
        return report_error(CLUSTERMAP_BLOCKLISTED,
                            "the client's address or instance is fenced, or the instance is not assigned");
      default:
        return report_error(CLUSTERMAP_FORBIDDEN, "the client's grant does not cover this pool, namespace and access");
    }
  });
}

clustermap_error clustermap_list_attachments(const clustermap_map* map, const char* client_name,
                                             clustermap_attachment* attachments, size_t capacity, size_t* count) {
  static_assert(CLUSTERMAP_MAX_ATTACHMENTS == module::kMaxAttachmentCount);
  return call_guarded([&] {
    return copy_items(get_stored_map(map).list_attachments(get_text_or_empty(client_name)), attachments, capacity,
                      count, convert_attachment);
  });
}

clustermap_error clustermap_visit_records(const clustermap_map* map, const char* prefix,
                                          clustermap_record_visitor visitor, void* context) {
  return call_guarded([&] {
    const RecordSet& records = get_stored_map(map).get_state().contents.records;
    records.scan_records(get_text_or_empty(prefix), "", [&](std::string_view key, std::string_view value) {
      visit_record(visitor, context, key, value);
      return true;
    });
  });
}

clustermap_error clustermap_visit_changes(const clustermap_map* previous_map, const clustermap_map* map,
                                          clustermap_record_visitor visitor, void* context) {
  if (!is_successor(get_stored_map(previous_map), get_stored_map(map))) {
    return report_error(CLUSTERMAP_NOT_FOUND, "map is not known to follow previous_map");
  }
  // A delta from an agent has only keys.
  const ClusterMap::State& state = get_stored_map(map).get_state();
  const EpochState& previous = get_stored_map(previous_map).get_state().contents;
  if (state.contents.epoch != previous.epoch + 1) {
    for (const Delta::Write& write : state.delta->get_writes()) {
      if (previous.records.find_record(write.key) == state.contents.records.find_record(write.key))
        return report_error(CLUSTERMAP_NOT_FOUND, "an epoch between previous_map and map has a reverted change");
    }
  }
  for (const Delta::Write& write : state.delta->get_writes()) {
    visit_record(visitor, context, write.key, state.contents.records.find_record(write.key));
  }
  return CLUSTERMAP_OK;
}
