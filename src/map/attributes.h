#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

// Attributes are strings that the storage system keeps in the map. A scope is "cluster", "pool:NAME", "host:NAME" or
// "daemon:ID". A stored scope has a pool's id instead of its name, so that a rename writes no attribute.
namespace clustermap::map {

inline constexpr std::string_view kAttributePrefix = "t/attribute/";
inline constexpr size_t kMaxAttributeValueBytes = 4096;

struct AttributeScope {
  enum class Kind : uint8_t { kCluster, kPool, kHost, kDaemon };

  Kind kind = Kind::kCluster;
  std::string_view name{};  // The text after the colon.
  uint32_t id = 0;          // Of a daemon, or of a stored scope's pool.
};

// Returns nullopt for a malformed scope.
std::optional<AttributeScope> parse_attribute_scope(std::string_view text);
// Ignores `name` for a pool and a daemon.
std::string format_stored_scope(const AttributeScope& scope);

// A name that may also contain '/' after its first character.
bool is_valid_attribute_key(std::string_view key);
// An empty `key` gives the prefix of the scope's attributes.
std::string make_attribute_key(const AttributeScope& scope, std::string_view key = {});

}  // namespace clustermap::map
