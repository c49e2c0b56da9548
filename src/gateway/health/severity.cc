#include "gateway/health/severity.h"

#include <algorithm>
#include <array>

namespace clustermap::gateway {
namespace {

// Writes fail, data is lost, or an answer may be wrong. Every other code is a warning.
constexpr std::string_view kCriticalCodes[] = {
    "daemons_full",         // Writes to their PGs fail.
    "data_lost",            // No write is accepted until a restore.
    "feed_held",            // Subscribers receive no epoch.
    "generation_conflict",  // A member has missed a restore.
    "history_conflict",     // Members hold different branches.
    "history_diverged",     // This member's log differs from the committed one.
    "module_failing",       // The module may refuse every command.
    "network_split",        // Healthy daemons are down, and their PGs may be inactive.
    "no_quorum",            // Writes fail and reads are stale.
    "pgs_below_min_size",   // They serve no writes.
    "pgs_inactive",         // They serve no requests.
    "record_quarantined",   // Snapshots may be unavailable.
    "request_ids_missing",  // Writes fail.
    "restoring",            // Subscribers receive no epoch.
    "result_diverged",      // This member computes other results than the committed ones.
    "start_not_permitted",  // No write is accepted.
    "storage_failed",       // This member cannot vote.
    "subscriber_diverged",  // A subscriber holds an epoch of another branch.
};

}  // namespace

Severity get_severity(const pb::ReplicaStatus::Warning& warning) {
  const bool is_pause = warning.code() == "flag_set" && warning.message().starts_with("flag pause ");
  return is_pause || std::ranges::count(kCriticalCodes, warning.code()) > 0 ? Severity::kCritical : Severity::kWarning;
}

void sort_warnings(std::vector<pb::ReplicaStatus::Warning>& warnings) {
  std::ranges::sort(warnings, {}, [](const pb::ReplicaStatus::Warning& warning) {
    // An operator has set each flag on purpose, and there may be hundreds.
    const int rank = get_severity(warning) == Severity::kCritical ? 0 : (warning.code() == "flag_set" ? 2 : 1);
    return std::tuple(rank, std::string_view(warning.code()), std::string_view(warning.message()));
  });
}

std::string_view get_name(Severity severity) {
  constexpr std::array kNames{"ok", "warning", "critical"};
  return kNames[static_cast<size_t>(severity)];
}

}  // namespace clustermap::gateway
