#include "gateway/health/shared_warnings.h"

#include <fmt/format.h>

#include <algorithm>

#include "gateway/health/memory_check.h"

namespace clustermap::gateway {
namespace {

constexpr std::chrono::seconds kSendInterval{1};
constexpr std::chrono::seconds kLifetime{4};

// Every member derives the other warnings itself. `no_quorum` describes the answering member.
constexpr std::string_view kMemberCodes[] = {
    "catching_up",         "certificate_expiring",
    "certificate_revoked", "disk_low",
    "disk_suspect",        "feed_held",
    "history_diverged",    "history_incomplete",
    "memory_limit_low",    "module_interpreted",
    "record_quarantined",  "relay_outdated",
    "result_diverged",     "revocations_not_recorded",
    "slow_disk",           "storage_failed",
    "store_copied",        "store_damaged",
};

}  // namespace

SharedWarnings::SharedWarnings(net::EventLoop& loop, ReplicaClient& replica,
                               std::function<std::vector<Warning>()> list_own_warnings)
    : timer_(loop) {
  timer_.start_periodic(kSendInterval, [&replica, list_own_warnings = std::move(list_own_warnings)] {
    pb::GatewayMessage message;
    pb::MemberWarnings& shared = *message.mutable_member_warnings();
    for (Warning& warning : list_own_warnings()) {
      if (warning.member_id() != 0) *shared.add_warnings() = std::move(warning);
    }
    *shared.mutable_memory_limits() = read_memory_limits();
    replica.send_routed_message(pb::RoutedMessage::ALL_MEMBERS, pb::ROLE_GATEWAY, message);
  });
}

void SharedWarnings::attribute_warning(Warning& warning, MemberId member_id) {
  if (std::ranges::count(kMemberCodes, warning.code()) == 0) return;
  warning.set_member_id(member_id);
  warning.set_message(fmt::format("member {}: {}", member_id, warning.message()));
}

void SharedWarnings::handle_warnings(MemberId member_id, pb::MemberWarnings warnings) {
  entries_[member_id] = {std::move(warnings), net::Clock::now()};
}

std::map<MemberId, pb::MemoryLimits> SharedWarnings::list_memory_limits() const {
  std::map<MemberId, pb::MemoryLimits> limits;
  for (const auto& [member_id, entry] : entries_) {
    if (entry.message.has_memory_limits()) limits[member_id] = entry.message.memory_limits();
  }
  return limits;
}

void SharedWarnings::append_peer_warnings(std::vector<Warning>& warnings) const {
  for (const auto& [member_id, entry] : entries_) {
    if (net::Clock::now() - entry.time >= kLifetime) continue;
    warnings.insert(warnings.end(), entry.message.warnings().begin(), entry.message.warnings().end());
  }
}

}  // namespace clustermap::gateway
