#include "module/commands/daemon_state.h"

#include "map/copies.h"
#include "module/capacity.h"
#include "module/commands/evidence_guard.h"

namespace clustermap::module {
namespace {

constexpr int64_t kFlapWindowMs = 600'000;

}  // namespace

Result<fb::DaemonT> load_daemon(const RecordReader& records, const Command& command) {
  const DaemonId id = command.fields.get_number("id");
  const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
  if (daemon == nullptr) return make_error(kNotFound, "id", "daemon ", id, " does not exist");
  RETURN_IF_ERROR(check_version(command, daemon->version()));
  return map::unpack_record(*daemon);
}

Status store_daemon(Transaction& transaction, fb::DaemonT& daemon) {
  if (daemon.is_in && daemon.weight > 0) daemon.is_empty = false;
  return transaction.put_record(map::make_daemon_key(daemon.id), daemon);
}

Status check_rack(const fb::DaemonT& daemon, const fb::Daemon* host_daemon) {
  if (host_daemon == nullptr || map::to_view(host_daemon->rack()) == daemon.rack) return {};
  return make_error(kFailedPrecondition, "rack", "host ", daemon.host, " is in rack ",
                    map::to_view(host_daemon->rack()), ", not ", daemon.rack, "; host.move changes its rack");
}

Status check_new_daemon(const RecordReader& records, const fb::DaemonT& daemon) {
  if (read_totals(records).daemon_count >= kMaxDaemonCount)
    return make_error(kLimitExceeded, "id", "the map already has the maximum of ", kMaxDaemonCount, " daemons");
  return check_rack(daemon, find_host_daemon(records, daemon.host));
}

Status check_up_ratio(const RecordReader& records) {
  const fb::TotalsT totals = read_totals(records);
  if (!has_low_up_ratio(totals)) return {};
  return make_unsafe_error("id", "only ", describe_ratio(totals.up_weight, totals.booted_weight),
                           " would be up, which is less than ", kMinUpPercent, "%");
}

Status check_in_ratio(const RecordReader& records) {
  const fb::TotalsT totals = read_totals(records);
  if (!has_low_in_ratio(totals)) return {};
  return make_unsafe_error("id", "only ", describe_ratio(totals.in_weight, totals.in_weight + totals.excluded_weight),
                           " would be in and not drained, which is less than ", kMinInPercent, "%");
}

void guard_imported_disk(Transaction& transaction, const Command& command, DaemonId id) {
  const auto* daemon = map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(id));
  if (daemon != nullptr && map::is_awaited_import(*daemon) && is_active(*daemon) &&
      read_totals(transaction).up_count > 0)
    require_safety(transaction, command, abi::ClaimKind::kSafeToErase, *daemon);
}

void set_down(fb::DaemonT& daemon, int64_t timestamp_ms, fb::DownReason reason) {
  if (!daemon.up) return;
  if (daemon.down_since_ms <= timestamp_ms - kFlapWindowMs) daemon.recent_down_count = 0;
  daemon.up = false;
  daemon.down_reason = reason;
  daemon.down_since_ms = timestamp_ms;
}

}  // namespace clustermap::module
