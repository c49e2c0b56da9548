#include "replica/settings.h"

namespace clustermap::replica {

Settings parse_settings(const NodeConfig& config) {
  RoleSettings table = config.replica;
  constexpr int64_t kUnlimited = INT64_MAX;
  const auto take_number = [&]<typename Number>(const char* name, Number& value, int64_t minimum, int64_t maximum) {
    value = static_cast<Number>(table.take_integer(name, static_cast<int64_t>(value), minimum, maximum));
  };
  const auto take_duration = [&](const char* name, paxos::Duration& value, int64_t minimum_ms, int64_t maximum_ms) {
    const auto default_value = std::chrono::duration_cast<std::chrono::milliseconds>(value);
    value = std::chrono::milliseconds(table.take_integer(name, default_value.count(), minimum_ms, maximum_ms));
  };
  Settings settings;
  table.ignore_removed_setting("seal_interval_ms");
  take_duration("entry_interval_ms", settings.entry_interval, 0, 100);
  take_duration("busy_poll_ms", settings.busy_poll_time, 0, 100);
  take_duration("result_timeout_ms", settings.result_timeout, 100, 600'000);
  take_duration("election_timeout_ms", settings.paxos.election_timeout, 200, 60'000);
  take_number("wait_for_further_member", settings.paxos.waits_for_further_member, 0, 1);
  settings.page_time_limit = std::chrono::milliseconds(20);
  take_number("retained_log_bytes", settings.paxos.retained_bytes, 0, 1LL << 32);
  take_number("retained_results", settings.retention.result_count, 1, kUnlimited);
  take_number("retained_request_id_days", settings.retention.archive_days, 1, kUnlimited);
  take_number("retained_command_bytes", settings.retention.command_bytes, 1, kUnlimited);
  take_number("retained_epochs", settings.retention.epoch_count, 1, kUnlimited);
  take_number("retained_epoch_bytes", settings.retention.epoch_bytes, 1, kUnlimited);
  take_number("max_unresolved_commands", settings.max_unresolved_commands, 1, 1'000'000);
  take_number("max_unresolved_bytes", settings.max_unresolved_bytes, 1, 1LL << 30);
  take_number("max_unresolved_fuel", settings.max_unresolved_fuel, 1, kUnlimited / 1000);
  take_number("apply_at_accept", settings.apply_at_accept, 0, 1);
  table.reject_unknown_settings();
  settings.fault_burst = RoleSettings(config.gateway).take_integer("fault_burst", settings.fault_burst, 1, kUnlimited);
  return settings;
}

}  // namespace clustermap::replica
