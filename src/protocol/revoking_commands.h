#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace clustermap {

// Whether the JSON `body` may withdraw a token or a relay's certificate. Only the module parses a body, so this also
// accepts one with an escaped dot or lowercase letter, which could hide the command's type.
inline bool may_contain_revocation(std::string_view body) {
  constexpr std::array kPatterns{"\\u002e",        "\\u002E",        "\\u006",        "\\u007",
                                 "token.revoke\"", "token.rotate\"", "relay.remove\""};
  return std::ranges::any_of(kPatterns, [&](const char* text) { return body.find(text) != std::string_view::npos; });
}

}  // namespace clustermap
