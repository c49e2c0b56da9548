#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// What a program declares about itself. Code that depends on what a peer can do tests a capability. A module's hash
// says nothing about either.
namespace clustermap {

// That of this program, such as "0.7.0".
std::string_view get_release();
// An empty release precedes all others.
bool is_earlier_release(const std::string& release, const std::string& other_release);

// The bits of MemberStatus.capabilities. They never change.
enum Capability : uint64_t {
  kForwardsIndirectMessages = 1 << 0,
  kChecksOrderConditions = 1 << 1,
  kChecksAdminTokens = 1 << 2,  // Its workers obey Command.requires_admin_token.
  kDefersHistory = 1 << 3,
  kReadsCommandTraits = 1 << 4,
  kReportsHealth = 1 << 5,  // It sends and reads pb::MemberHealth.
  kEnforcesRecordFormat6 = 1 << 6,
};

// A member refuses a peer that lacks one of these, so no other code tests them.
inline constexpr uint64_t kRequiredCapabilities = kForwardsIndirectMessages | kChecksOrderConditions |
                                                  kChecksAdminTokens | kDefersHistory | kReadsCommandTraits |
                                                  kReportsHealth;
inline constexpr uint64_t kOwnCapabilities = kRequiredCapabilities | kEnforcesRecordFormat6;

}  // namespace clustermap
