#include "module/commands/daemon_state.h"

namespace clustermap::module {
namespace {

constexpr int64_t kFlapWindowMs = 600'000;

Status check_ratio(const Command& command, uint64_t remaining_count, uint64_t daemon_count, uint64_t min_percent,
                   std::string_view state) {
  if (remaining_count * 100 >= daemon_count * min_percent) return {};
  return require_force(command, "id", "only ", remaining_count, " of ", daemon_count, " daemons would be ", state,
                       ", which is less than ", min_percent, "%");
}

}  // namespace

Result<fb::DaemonT> load_daemon(const RecordReader& records, const Command& command) {
  const DaemonId id = command.fields.get_number("id");
  const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
  if (daemon == nullptr) return make_error(kNotFound, "id", "daemon ", id, " does not exist");
  RETURN_IF_ERROR(check_version(command, daemon->version()));
  return map::unpack_record(*daemon);
}

Status store_daemon(Transaction& transaction, fb::DaemonT& daemon) {
  return transaction.put_record(map::make_daemon_key(daemon.id), daemon);
}

Status check_up_ratio(const RecordReader& records, const Command& command, const fb::DaemonT& daemon) {
  if (!daemon.up) return {};
  const fb::TotalsT totals = read_totals(records);
  return check_ratio(command, totals.up_count - 1, totals.daemon_count, kMinUpPercent, "up");
}

Status check_in_ratio(const RecordReader& records, const Command& command, const fb::DaemonT& daemon) {
  if (!daemon.is_in || daemon.weight == 0) return {};
  const fb::TotalsT totals = read_totals(records);
  return check_ratio(command, totals.active_count - 1, totals.daemon_count, kMinInPercent, "in with nonzero weight");
}

void set_down(fb::DaemonT& daemon, int64_t timestamp_ms) {
  if (!daemon.up) return;
  if (daemon.down_since_ms <= timestamp_ms - kFlapWindowMs) daemon.recent_down_count = 0;
  daemon.up = false;
  daemon.down_since_ms = timestamp_ms;
}

}  // namespace clustermap::module
