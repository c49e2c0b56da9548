#include "map/attributes.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "map/keys.h"

namespace clustermap::map {
namespace {

using Kind = AttributeScope::Kind;

// Indexed by Kind.
constexpr std::array<std::string_view, 4> kScopePrefixes = {"cluster", "pool:", "host:", "daemon:"};

}  // namespace

std::optional<AttributeScope> parse_attribute_scope(std::string_view text) {
  if (text == kScopePrefixes.front()) return AttributeScope();
  for (const Kind kind : {Kind::kPool, Kind::kHost, Kind::kDaemon}) {
    const std::string_view prefix = kScopePrefixes[static_cast<size_t>(kind)];
    if (!text.starts_with(prefix)) continue;
    AttributeScope scope{kind, text.substr(prefix.size())};
    const auto [end, error] = std::from_chars(scope.name.data(), scope.name.data() + scope.name.size(), scope.id);
    const bool is_number = error == std::errc() && end == scope.name.data() + scope.name.size();
    if (kind == Kind::kDaemon ? is_number : is_valid_name(scope.name)) return scope;
  }
  return std::nullopt;
}

std::string format_stored_scope(const AttributeScope& scope) {
  const std::string_view prefix = kScopePrefixes[static_cast<size_t>(scope.kind)];
  const bool has_id = scope.kind == Kind::kPool || scope.kind == Kind::kDaemon;
  return has_id ? join_parts({prefix, std::to_string(scope.id)}) : join_parts({prefix, scope.name});
}

bool is_valid_attribute_key(std::string_view key) {
  std::string name(key.substr(0, kMaxNameBytes + 1));
  std::ranges::replace(name, '/', '.');
  return is_valid_name(name);
}

std::string make_attribute_key(const AttributeScope& scope, std::string_view key) {
  return join_parts({kAttributePrefix, format_stored_scope(scope), "/", key});
}

}  // namespace clustermap::map
