#include "map/attributes.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::map {
namespace {

using Kind = AttributeScope::Kind;

// Indexed by Kind.
constexpr std::array<std::string_view, 7> kScopePrefixes = {
    "cluster", "pool:", "host:", "daemon:", "rack:", "site:", "device_class:"};

}  // namespace

std::optional<AttributeScope> parse_attribute_scope(std::string_view text) {
  if (text == kScopePrefixes.front()) return AttributeScope();
  for (size_t index = 1; index < kScopePrefixes.size(); ++index) {
    const auto kind = static_cast<Kind>(index);
    const std::string_view prefix = kScopePrefixes[index];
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

std::vector<AttributeScope> list_inherited_scopes(const fb::Daemon& daemon) {
  std::vector<AttributeScope> scopes{{.kind = Kind::kDaemon, .id = daemon.id()},
                                     {Kind::kHost, to_view(daemon.host())},
                                     {Kind::kRack, to_view(daemon.rack())}};
  if (const std::string_view site = to_view(daemon.site()); !site.empty()) scopes.push_back({Kind::kSite, site});
  if (const std::string_view name = to_view(daemon.device_class()); !name.empty())
    scopes.push_back({Kind::kDeviceClass, name});
  scopes.emplace_back();
  return scopes;
}

std::optional<std::string> find_effective_attribute_key(const RecordReader& records, const fb::Daemon& daemon,
                                                        std::string_view key) {
  for (const AttributeScope& scope : list_inherited_scopes(daemon)) {
    if (std::string record_key = make_attribute_key(scope, key); records.find_record(record_key)) return record_key;
  }
  return std::nullopt;
}

std::map<std::string, std::string> list_effective_attribute_keys(const RecordReader& records, const fb::Daemon& daemon,
                                                                 std::string_view key_prefix) {
  std::map<std::string, std::string> record_keys;
  for (const AttributeScope& scope : list_inherited_scopes(daemon)) {
    const std::string prefix = make_attribute_key(scope, key_prefix);
    records.scan_records(prefix, {}, [&](std::string_view record_key, std::string_view) {
      record_keys.try_emplace(std::string(record_key.substr(prefix.size() - key_prefix.size())), record_key);
      return true;
    });
  }
  return record_keys;
}

}  // namespace clustermap::map
