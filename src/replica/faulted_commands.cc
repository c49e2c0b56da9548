#include "replica/faulted_commands.h"

#include <algorithm>

#include "records/sha256.h"

namespace clustermap::replica {
namespace {

// The fault tokens still limit a command that has been evicted.
constexpr size_t kMaxFaultCount = 1024;
constexpr size_t kMaxSubjectCount = 256;  // Of one principal.
constexpr size_t kMaxChargedSubjectCount = 4;
// Longer than a flow needs to repay its largest debt and to refill.
constexpr int64_t kSubjectLifetimeMs = 60'000;
constexpr int64_t kExpiryCheckIntervalMs = 1000;

}  // namespace

FaultClass FaultedCommands::add_fault(const pb::CommandResult& result, uint32_t subject_hash, FaultClass fault_class) {
  command_indexes_[{result.principal(), result.body_sha256()}] = result.command_index();
  if (command_indexes_.size() > kMaxFaultCount) {
    command_indexes_.erase(
        std::ranges::min_element(command_indexes_, {}, [](const auto& entry) { return entry.second; }));
  }
  if (subject_hash == 0) return fault_class;
  remove_expired_subjects(result.timestamp_ms());
  FaultTimes& fault_times = subjects_[result.principal()];
  if (fault_times.size() < kMaxSubjectCount || fault_times.contains(subject_hash))
    fault_times[subject_hash] = result.timestamp_ms();
  return fault_times.size() <= kMaxChargedSubjectCount ? std::max(fault_class, FaultClass::kSameSubject) : fault_class;
}

// An applied command does not clear its subject, because valid commands may alternate with poison.
void FaultedCommands::record_applied_command(const pb::CommandResult& result) {
  remove_expired_subjects(result.timestamp_ms());
  if (has_principal(result.principal())) command_indexes_.erase({result.principal(), result.body_sha256()});
}

void FaultedCommands::remove_expired_subjects(int64_t now_ms) {
  if (std::abs(now_ms - expiry_check_time_ms_) < kExpiryCheckIntervalMs) return;
  expiry_check_time_ms_ = now_ms;
  for (auto& [principal, fault_times] : subjects_) {
    std::erase_if(fault_times, [&](const auto& entry) { return std::abs(now_ms - entry.second) > kSubjectLifetimeMs; });
  }
  std::erase_if(subjects_, [](const auto& entry) { return entry.second.empty(); });
}

FaultClass FaultedCommands::classify_command(const pb::Command& command) const {
  // Only the commands of a principal with a fault are hashed.
  if (has_principal(command.principal()) &&
      command_indexes_.contains({command.principal(), std::string(to_view(compute_sha256({command.body()})))})) {
    return FaultClass::kSameBody;
  }
  const auto entry = subjects_.find(command.principal());
  const bool has_subject = entry != subjects_.end() && entry->second.contains(command.traits().subject_hash());
  return has_subject ? FaultClass::kSameSubject : FaultClass::kNone;
}

bool FaultedCommands::has_principal(const std::string& principal) const {
  if (command_indexes_.empty()) return false;
  const auto entry = command_indexes_.lower_bound({principal, ""});
  return entry != command_indexes_.end() && entry->first.first == principal;
}

}  // namespace clustermap::replica
