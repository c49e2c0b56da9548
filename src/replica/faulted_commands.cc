#include "replica/faulted_commands.h"

#include <fmt/format.h>

#include "base/backoff.h"
#include "protocol/worker.pb.h"
#include "replica/outcome.h"

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kRetryBackoff{1min, 1h};
constexpr Backoff kMachineFaultBackoff{1s, 1min};
// Each has up to 32 KiB of keys. The fault tokens still limit a command that has been evicted.
constexpr size_t kMaxFaultCount = 1024;

Digest compute_input_digest(const std::vector<std::string>& keys, const RecordSet& records) {
  Digest digest{};
  for (const std::string& key : keys) {
    const auto value = records.find_record(key);
    digest = compute_sha256({to_view(digest), value ? "+" : "-", value.value_or("")});
  }
  return digest;
}

Digest compute_map_digest(const RecordSet& records) {
  Digest digest{};
  for (size_t index = 0; index < kSectionCount; ++index) {
    digest = compute_sha256({to_view(digest), to_view(records.get_section_digest(static_cast<Section>(index)))});
  }
  return digest;
}

// The other system records include counters, which most commands change.
std::vector<std::string> list_input_keys(const std::string& encoded_reproducer) {
  std::vector<std::string> keys{std::string(kModuleHashKey)};
  pb::Reproducer reproducer;
  if (!reproducer.ParseFromString(encoded_reproducer)) return keys;
  for (const pb::Write& record : reproducer.records()) {
    if (contains_key(kPublishedSections, record.key())) keys.push_back(record.key());
  }
  return keys;
}

}  // namespace

void FaultedCommands::add_fault(const pb::CommandResult& result, const std::string& reproducer,
                                const RecordSet& records, paxos::Duration now) {
  Fault& fault = faults_[{result.principal(), result.body_sha256()}];
  fault.command_index = result.command_index();
  // Copies that were in the log together with the first count as one fault.
  if (now < fault.retry_time && fault.input_digest == compute_input_digest(fault.input_keys, records)) return;
  // A fault that has outlasted one change of its records would otherwise recur with each further change.
  fault.input_keys = list_input_keys(fault.count == 0 ? reproducer : "");
  fault.input_digest = compute_input_digest(fault.input_keys, records);
  const std::string& kind = result.error().fault().kind();
  const bool is_deterministic = kind != kSandboxFailure && kind != "divergent";
  fault.map_digest = is_deterministic ? std::optional(compute_map_digest(records)) : std::nullopt;
  const Backoff& backoff = is_deterministic ? kRetryBackoff : kMachineFaultBackoff;
  fault.retry_time = now + std::chrono::ceil<paxos::Duration>(backoff.get_delay(fault.count++));
  if (faults_.size() > kMaxFaultCount) {
    faults_.erase(std::ranges::min_element(faults_, {}, [](const auto& entry) { return entry.second.command_index; }));
  }
}

void FaultedCommands::remove_command(const pb::CommandResult& result) {
  if (has_principal(result.principal())) faults_.erase({result.principal(), result.body_sha256()});
}

std::optional<pb::CommandError> FaultedCommands::check_repetition(const pb::Command& command, const RecordSet& records,
                                                                  paxos::Duration now) const {
  const Fault* fault = find_fault(command);
  if (fault == nullptr || fault->input_digest != compute_input_digest(fault->input_keys, records)) return std::nullopt;
  if (now >= fault->retry_time && fault->map_digest != compute_map_digest(records)) return std::nullopt;
  const auto retry_seconds = std::max(fault->retry_time - now, paxos::Duration()) / 1s + 1;
  pb::CommandError error =
      make_error(ErrorCode::kFaultRateLimited,
                 fmt::format("the same command faulted at log_index {}; see GET /v1/faults. Retry after an upgrade, "
                             "or in {} s{}",
                             fault->command_index, retry_seconds, fault->map_digest ? " if the map has changed" : ""));
  error.set_retry_after_seconds(retry_seconds);
  return error;
}

bool FaultedCommands::has_principal(const std::string& principal) const {
  if (faults_.empty()) return false;
  const auto entry = faults_.lower_bound({principal, ""});
  return entry != faults_.end() && entry->first.first == principal;
}

// Only the commands of a principal with a fault are hashed.
const FaultedCommands::Fault* FaultedCommands::find_fault(const pb::Command& command) const {
  if (!has_principal(command.principal())) return nullptr;
  const auto entry = faults_.find({command.principal(), std::string(to_view(compute_sha256({command.body()})))});
  return entry == faults_.end() ? nullptr : &entry->second;
}

}  // namespace clustermap::replica
