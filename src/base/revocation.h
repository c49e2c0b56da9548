#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"

// The keys of the records that revoke certificates. The replica tests only whether such a key exists, so it needs no
// map code.
namespace clustermap {

inline constexpr std::string_view kRevocationPrefix = "t/revocation/";

// The common names of certificates.
inline constexpr std::string_view kMemberNamePrefix = "member-";
inline constexpr std::string_view kRelayNamePrefix = "relay-";

inline std::string make_member_name(MemberId id) { return std::string(kMemberNamePrefix) + std::to_string(id); }
inline std::string make_relay_name(std::string_view name) { return std::string(kRelayNamePrefix).append(name); }

// `subject` is the name of a removed node, "member-ID" or "relay-NAME", or the 64 lowercase hexadecimal digits of a
// denied key's SHA-256.
inline std::string make_revocation_key(std::string_view subject) {
  return std::string(kRevocationPrefix).append(subject);
}

inline bool is_key_sha256(std::string_view text) {
  return text.size() == 64 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace clustermap
