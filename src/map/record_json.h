#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/record_reader.h"
#include "map/item_writer.h"

// Records as the REST API shows them. The functions accept any bytes and always produce valid JSON.
// `records` supplies pool names; a pool that it lacks is named "#ID". A value must be 8-byte aligned.
namespace clustermap::map {

// Returns null if the records with this key have no item.
const ItemType* find_item_type(std::string_view key);
bool is_item_kind(std::string_view kind);

// Writes the record's `item`, or {"undecodable": true} if its kind is unknown or its value is malformed.
// `details` adds the fields that come from other records, for a `value` that is itself from `records`.
void write_item(JsonWriter& writer, const RecordReader& records, std::string_view key, std::string_view value,
                const ItemDetails* details = nullptr);

// Writes an element of `changes`: {"key", "kind", "operation": "put" or "delete", "item"}. A deletion has no `value`,
// and its item is null. `key` must be in a published section, because a token's key contains its hash.
void write_change(JsonWriter& writer, const RecordReader& records, std::string_view key,
                  std::optional<std::string_view> value);
// The same without the braces.
void write_change_fields(JsonWriter& writer, const RecordReader& records, std::string_view key,
                         std::optional<std::string_view> value);

}  // namespace clustermap::map
