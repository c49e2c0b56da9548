#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/record_reader.h"
#include "map/json_writer.h"

// Records as the REST API shows them. The functions accept any bytes and always produce valid JSON.
// `records` supplies pool names; a pool that it lacks is named "#ID". A value must be 8-byte aligned.
namespace clustermap::map {

// Indexed by fb::Role, fb::FailureDomain, fb::Grant::access - 1 and Section.
inline constexpr std::array<std::string_view, 4> kRoleNames = {"reader", "orchestrator", "operator", "admin"};
inline constexpr std::array<std::string_view, 2> kFailureDomainNames = {"host", "rack"};
inline constexpr std::array<std::string_view, 3> kAccessNames = {"r", "w", "rw"};
inline constexpr std::array<std::string_view, 3> kSectionNames = {"topology", "pools", "access"};

// Writes the record's `item`, or {"undecodable": true} if its kind is unknown or its value is malformed.
void write_item(JsonWriter& writer, const RecordReader& records, std::string_view key, std::string_view value);

// Writes an element of `changes`: {"key", "kind", "operation": "put" or "delete", "item"}. A deletion has no `value`,
// and its item is null. `key` must be in a published section, because a token's key contains its hash.
void write_change(JsonWriter& writer, const RecordReader& records, std::string_view key,
                  std::optional<std::string_view> value);

}  // namespace clustermap::map
