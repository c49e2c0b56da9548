#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"

namespace clustermap::fb {
struct Daemon;
}

// Attributes are strings that the storage system keeps in the map, each in a scope of kAttributeScopeSyntax. A stored
// scope has a pool's id instead of its name, so that a rename writes no attribute.
namespace clustermap::map {

inline constexpr std::string_view kAttributePrefix = "t/attribute/";
inline constexpr size_t kMaxAttributeValueBytes = 4096;
inline constexpr std::string_view kAttributeScopeSyntax =
    "cluster, pool:NAME, device_class:NAME, site:NAME, rack:NAME, host:NAME or daemon:ID";

struct AttributeScope {
  enum class Kind : uint8_t { kCluster, kPool, kHost, kDaemon, kRack, kSite, kDeviceClass };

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

// The scopes from which `daemon` inherits, in order of precedence: itself, its host, its rack, its site, its device
// class and the cluster. The result refers to `daemon`.
std::vector<AttributeScope> list_inherited_scopes(const fb::Daemon& daemon);
// Returns the record key of the attribute `key` in the first of those scopes that has it.
std::optional<std::string> find_effective_attribute_key(const RecordReader& records, const fb::Daemon& daemon,
                                                        std::string_view key);
// The same for each attribute whose key starts with `key_prefix`, by that key.
std::map<std::string, std::string> list_effective_attribute_keys(const RecordReader& records, const fb::Daemon& daemon,
                                                                 std::string_view key_prefix = {});

}  // namespace clustermap::map
