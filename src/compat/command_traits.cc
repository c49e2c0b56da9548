#include "compat/command_traits.h"

#include <algorithm>

namespace clustermap::compat {
namespace {

// Also true if `body` has an escaped dot, underscore or lowercase letter, which could hide one of `patterns`.
bool may_contain_pattern(std::string_view body, std::initializer_list<std::string_view> patterns) {
  constexpr std::string_view kEscapes[] = {"\\u002e", "\\u002E", "\\u005f", "\\u005F", "\\u006", "\\u007"};
  const auto contains_text = [body](std::string_view text) { return body.find(text) != std::string_view::npos; };
  return std::ranges::any_of(patterns, contains_text) ||
         (contains_text("\\u00") && std::ranges::any_of(kEscapes, contains_text));
}

// A valid token command has no inner brace.
bool may_set_token_lifetime(std::string_view body) {
  for (size_t start = 0, end = 0; start < body.size(); start = end + 1) {
    end = std::min(body.find('}', start), body.size());
    const std::string_view command = body.substr(start, end - start);
    if (may_contain_pattern(command, {"token.create\"", "token.rotate\""}) &&
        may_contain_pattern(command, {"\"ttl_seconds\"", "\"overlap_seconds\""})) {
      return true;
    }
  }
  return false;
}

}  // namespace

pb::CommandTraits get_command_traits(const pb::Command& command) {
  if (command.has_traits() || command.kind() != pb::Command::MAP) return command.traits();
  const std::string_view body = command.body();
  pb::CommandTraits traits;
  // The module of this release may apply the command, if the finalization follows its dry run.
  traits.set_needs_exact_epoch(
      may_contain_pattern(body, {"mark_lost", "daemon.replace", "daemon.remove", "restore_disk"}));
  traits.set_sets_token_lifetime(may_set_token_lifetime(body));
  traits.set_may_vacate_scope(may_contain_pattern(body, {"daemon.remove\"", "daemon.update\"", "host.move\""}));
  return traits;
}

bool may_contain_revocation(std::string_view body) {
  return may_contain_pattern(body, {"token.revoke\"", "token.rotate\"", "relay.remove\""});
}

}  // namespace clustermap::compat
