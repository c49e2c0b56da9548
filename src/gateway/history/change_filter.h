#pragma once

#include <set>
#include <string>

#include "map/read_scope.h"

namespace clustermap::gateway {

// What a filter can tell about one write of an epoch.
struct ChangeName {
  std::string_view kind;  // Empty for an unknown one. Has static storage duration.
  std::string name;
  std::string replaced_name{};  // Of a pool that the epoch renames, which matches by both names.
  std::string key{};
};

// An empty field selects every change.
struct ChangeFilter {
  std::set<std::string, std::less<>> kinds{};
  std::string name{};    // The first words of a name.
  std::string prefix{};  // The first characters of a name.
  std::optional<map::ReadScope> scope{};

  bool is_empty() const { return kinds.empty() && name.empty() && prefix.empty() && !scope; }
  bool matches_key(std::string_view key) const { return !scope || scope->may_contain_key(key); }
  // Whether the scope needs the record's values, before and after the change.
  bool needs_values(std::string_view key) const {
    return scope && matches_key(key) && scope->needs_previous_value(key);
  }
  // Whether a change of a client can change how a selected fence or namespace appears.
  bool needs_past_clients() const {
    return scope && scope->depends_on_clients() && (matches_kind("blocklist") || matches_kind("namespace"));
  }
  // Returns `value` as the scope shows it in `records`.
  std::optional<std::string> filter_value(const RecordReader& records, std::string_view key,
                                          std::optional<std::string_view> value) const {
    return scope && value ? scope->filter_value(records, key, *value) : std::optional<std::string>(value);
  }
  bool matches_kind(std::string_view kind) const { return kinds.empty() || kinds.contains(kind); }
  bool matches_name(std::string_view text) const {
    return text.starts_with(prefix) && text.starts_with(name) &&
           (name.empty() || text.size() == name.size() || text[name.size()] == ' ');
  }
  bool matches_change(const ChangeName& change) const {
    return (matches_name(change.name) || matches_name(change.replaced_name)) && matches_kind(change.kind) &&
           matches_key(change.key);
  }
};

}  // namespace clustermap::gateway
