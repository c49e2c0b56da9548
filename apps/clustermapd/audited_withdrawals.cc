#include "audited_withdrawals.h"

#include <fmt/core.h>

#include "audit_trail.h"
#include "map/keys.h"
#include "protocol/command_patterns.h"

namespace clustermap::server {
namespace {

// `command` may be a batch.
void add_command(const nlohmann::json& command, bool is_in_range, AuditedWithdrawals& withdrawals) {
  const std::string type = get_text(command, "type");
  if (const auto commands = command.find("commands"); commands != command.end()) {
    for (const nlohmann::json& element : *commands) add_command(element, is_in_range, withdrawals);
  }
  if (type == "agent.add")
    withdrawals.agent_keys.emplace(map::make_agent_key(get_text(command, "host")), get_text(command, "public_key"));
  if (!is_in_range) return;
  if (type == "client.revoke") {
    withdrawals.record_keys.insert(map::make_client_key(get_text(command, "name")));
  } else if (type == "agent.remove") {
    withdrawals.record_keys.insert(map::make_agent_key(get_text(command, "host")));
  } else if (type == "daemon.replace" || type == "daemon.remove") {
    if (const auto id = command.find("id"); id != command.end() && id->is_number())
      withdrawals.record_keys.insert(map::make_daemon_key(id->get<DaemonId>()));
  }
}

}  // namespace

AuditedWithdrawals find_audited_withdrawals(const store::History& history, const IndexRanges& ranges) {
  if (ranges.empty()) return {};
  AuditedWithdrawals withdrawals;
  uint64_t first_read_index = UINT64_MAX;
  bool has_opaque_command = false;
  try {
    visit_results(history, [&](const pb::CommandResult& result) {
      const bool is_applied_body = !result.has_error() && result.kind() == pb::Command::MAP;
      if (is_applied_body && result.body().empty()) return false;
      first_read_index = result.command_index();
      const bool is_in_range = contains_index(ranges, first_read_index);
      // The trail lacks the values that a repair has written.
      if (is_in_range && !result.has_error() && result.kind() == pb::Command::REPAIR) {
        const auto repaired_keys = find_repaired_keys(result);
        has_opaque_command |= !repaired_keys || !repaired_keys->empty();
      }
      if (is_applied_body &&
          may_contain_pattern(result.body(), {"client.revoke\"", "\"agent.", "daemon.replace\"", "daemon.remove\""})) {
        const auto command = nlohmann::json::parse(result.body(), nullptr, /*allow_exceptions=*/false);
        has_opaque_command |= is_in_range && command.is_discarded();
        add_command(command, is_in_range, withdrawals);
      }
      return true;
    });
  } catch (const store::CorruptionError& error) {
    fmt::print(stderr, "clustermapd: warning: the source's audit trail is damaged: {}\n", error.what());
  }
  withdrawals.has_all_record_keys = !has_opaque_command && first_read_index <= ranges.begin()->first;
  withdrawals.has_all_agent_keys = first_read_index == 1;
  return withdrawals;
}

}  // namespace clustermap::server
