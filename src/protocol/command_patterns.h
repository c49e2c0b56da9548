#pragma once

#include <algorithm>
#include <array>
#include <string_view>

// Only the module parses a command's JSON, so native code classifies a body by its substrings.
namespace clustermap {

// Also accepts a `body` with an escaped dot, colon or lowercase letter, which could hide one of `patterns`.
inline bool may_contain_pattern(std::string_view body, std::initializer_list<std::string_view> patterns) {
  constexpr std::array kEscapes{"\\u002e", "\\u002E", "\\u003a", "\\u003A", "\\u006", "\\u007"};
  const auto contains_text = [body](std::string_view text) { return body.find(text) != std::string_view::npos; };
  return std::ranges::any_of(patterns, contains_text) ||
         (contains_text("\\u00") && std::ranges::any_of(kEscapes, contains_text));
}

// Whether `body` may withdraw a token or a relay's certificate.
inline bool may_contain_revocation(std::string_view body) {
  return may_contain_pattern(body, {"token.revoke\"", "token.rotate\"", "relay.remove\""});
}

// Whether `body` may give a token a TTL or an overlap. A valid token command has no inner brace.
inline bool may_set_token_lifetime(std::string_view body) {
  for (size_t start = 0, end = 0; start < body.size(); start = end + 1) {
    end = std::min(body.find('}', start), body.size());
    const std::string_view command = body.substr(start, end - start);
    if (may_contain_pattern(command, {"token.create\"", "token.rotate\""}) &&
        may_contain_pattern(command, {"\"ttl_seconds\"", "\"overlap_seconds\"", "\\u005f", "\\u005F"})) {
      return true;
    }
  }
  return false;
}

// Whether `body` may add a fence with a TTL.
inline bool may_add_expiring_fence(std::string_view body) {
  return may_contain_pattern(body, {"blocklist.add\""}) &&
         may_contain_pattern(body, {"\"ttl_seconds\"", "\\u005f", "\\u005F"});
}

// Whether `body` may contain a command that stores its epoch, as `daemon.mark_lost` does. An escape could hide that
// type.
inline bool may_mark_daemon_lost(std::string_view body) {
  constexpr std::array kPatterns{"mark_lost", "daemon.replace", "daemon.remove", "restore_disk",
                                 "\\u002",    "\\u005",         "\\u006",        "\\u007"};
  return std::ranges::any_of(kPatterns, [body](const char* text) { return body.find(text) != std::string_view::npos; });
}

// Whether `body` may change which records depend on a daemon or a pool, or which pool has a name.
inline bool may_change_dependencies(std::string_view body) {
  return may_contain_pattern(body, {"\"daemon:", "\"host:", "\"rack:", "\"pool:", "override.set\"", "pool.create\"",
                                    "pool.update\"", "daemon.update\"", "daemon.remove\"", "host.move\""});
}

// Whether `body` may remove a daemon, or the last daemon of a host or a rack.
inline bool may_vacate_scope(std::string_view body) {
  return may_contain_pattern(body, {"daemon.remove\"", "daemon.update\"", "host.move\""});
}

// For the `body` of a batch of `undo`, which appends that field after `commands`.
inline bool has_changes_hash(std::string_view body) {
  return body.find("\"if_changes_hash\":", body.rfind(']')) != std::string_view::npos;
}

// For the `body` of a batch of `import`, which appends that field after `commands`.
inline bool has_checkpoint(std::string_view body) {
  return body.find("\"checkpoint\":", body.rfind(']')) != std::string_view::npos;
}

}  // namespace clustermap
