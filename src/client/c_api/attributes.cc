#include "client/c_api/support.h"
#include "client/index/attribute_records.h"

using namespace clustermap;
using namespace clustermap::client;

namespace {

// Null gives null pointers.
clustermap_effective_attribute convert_effective_attribute(const fb::Attribute* record) {
  if (record == nullptr) return {};
  const char* value = record->value() == nullptr ? "" : record->value()->c_str();
  return {{record->key()->c_str(), value, map::to_view(record->value()).size(), record->version()},
          record->scope()->c_str()};
}

clustermap_attribute_change convert_change(const AttributeRecordChange& change) {
  return {(change.record != nullptr ? change.record : change.previous_record)->key()->c_str(),
          convert_effective_attribute(change.previous_record), convert_effective_attribute(change.record)};
}

}  // namespace

clustermap_error clustermap_find_effective_attribute(const clustermap_map* map, uint32_t daemon_id, const char* key,
                                                     clustermap_effective_attribute* attribute) {
  return call_guarded([&] {
    const fb::Attribute* record = find_effective_record(get_stored_map(map), daemon_id, get_text_or_empty(key));
    if (record == nullptr) {
      return report_error(CLUSTERMAP_NOT_FOUND,
                          fmt::format("in epoch {}, daemon {} has no attribute {}", clustermap_get_epoch(map),
                                      daemon_id, get_text_or_empty(key)));
    }
    *attribute = convert_effective_attribute(record);
    return CLUSTERMAP_OK;
  });
}

clustermap_error clustermap_list_effective_attributes(const clustermap_map* map, uint32_t daemon_id,
                                                      clustermap_effective_attribute* attributes, size_t capacity,
                                                      size_t* count) {
  return call_guarded([&] {
    return copy_items(list_effective_records(get_stored_map(map), daemon_id), attributes, capacity, count,
                      convert_effective_attribute);
  });
}

clustermap_error clustermap_list_attribute_changes(const clustermap_map* previous_map, const clustermap_map* map,
                                                   uint32_t daemon_id, clustermap_attribute_change* changes,
                                                   size_t capacity, size_t* count) {
  return call_guarded([&] {
    return copy_items(list_effective_record_changes(get_map_or_empty(previous_map), get_stored_map(map), daemon_id),
                      changes, capacity, count, convert_change);
  });
}
