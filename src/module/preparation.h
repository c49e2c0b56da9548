#pragma once

#include <charconv>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

// The part of the host interface that prepares an activation while the previous module still applies commands.
//
// Operation::kPrepare has the body of kMigrate. It does a short part of the work of kMigrate and kCheckMap, and
// responds with the next cursor, or with the same one when the rest has to wait for the activation. Both operations may
// then start from that cursor.
//
// Operation::kTrackChanges follows each command in between, and sees its writes. The body is a MigrationHeader, and
// then as fields the cursor and each written key with its previous value. It responds with the cursor that replaces it.
//
// Both may write only the indexes that the source format lacks. After any other write or any error, the host abandons
// the preparation, and the activation starts from an empty cursor.
namespace clustermap::abi {

// From record format 4 on, the indexes that format N adds are under this prefix and "N/".
inline constexpr std::string_view kFormatIndexPrefix = "s/x/format/";

// True if `key` is in an index of a later format than `format`, whose module therefore never reads it.
inline bool is_later_index_key(std::string_view key, uint32_t format) {
  if (!key.starts_with(kFormatIndexPrefix)) return false;
  uint32_t key_format = 0;
  std::from_chars(key.data() + kFormatIndexPrefix.size(), key.data() + key.size(), key_format);
  return key_format > format;
}

// A field is its size, or -1 if it is absent, and its bytes.
inline void append_field(std::string& body, std::optional<std::string_view> field) {
  const int32_t size = field ? static_cast<int32_t>(field->size()) : -1;
  body.append(reinterpret_cast<const char*>(&size), sizeof size).append(field.value_or(""));
}

// Returns a copy, which is aligned as a record's value has to be.
inline std::optional<std::string> take_field(std::string_view& body) {
  int32_t size = 0;
  std::memcpy(&size, body.data(), sizeof size);
  body.remove_prefix(sizeof size);
  if (size < 0) return std::nullopt;
  std::string field(body.substr(0, size));
  body.remove_prefix(size);
  return field;
}

}  // namespace clustermap::abi
