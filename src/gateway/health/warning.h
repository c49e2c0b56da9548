#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "protocol/local.pb.h"

namespace clustermap::gateway {

using Warning = pb::ReplicaStatus::Warning;

inline Warning make_warning(std::string code, std::string message, std::string remedy) {
  Warning warning;
  warning.set_code(std::move(code));
  warning.set_message(std::move(message));
  warning.set_remedy(std::move(remedy));
  return warning;
}

inline Warning make_reload_warning(std::string message) {
  return make_warning("certificate_reload_failed", std::move(message),
                      "replace that file; the node uses its previous contents, and may fail at its next start");
}

inline bool is_voting(const pb::ReplicaStatus::Member& member) {
  return member.state() == "leader" || member.state() == "follower";
}

// Appends `certificate_expiring` if `day_count`, a result of net::count_remaining_days(), is below 30.
inline void check_expiry(int day_count, std::string_view description, const char* remedy,
                         std::vector<Warning>& warnings) {
  constexpr int kCertificateWarningDays = 30;
  if (day_count >= kCertificateWarningDays) return;
  const std::string state = day_count < 0 ? "has expired" : fmt::format("expires in {} days", day_count);
  warnings.push_back(make_warning("certificate_expiring", fmt::format("{} {}", description, state), remedy));
}

}  // namespace clustermap::gateway
