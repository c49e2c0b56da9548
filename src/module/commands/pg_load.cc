#include "module/commands/pg_load.h"

#include "module/host_summary.h"

namespace clustermap::module {
namespace {

constexpr uint64_t kMaxCopiesPerDaemon = 500;
// Placing this many takes a subscriber little time, so a small cluster may have them.
constexpr uint64_t kUnguardedCopyCount = 1 << 16;
// Pools may be created before their daemons.
constexpr uint64_t kAssumedDaemonCount = 2000;

Status check_copy_count(const Command& command, std::string_view device_class, uint64_t copy_count,
                        uint64_t daemon_count) {
  const uint64_t limit =
      std::max(kUnguardedCopyCount, (daemon_count == 0 ? kAssumedDaemonCount : daemon_count) * kMaxCopiesPerDaemon);
  if (copy_count <= limit) return {};
  return require_force(command, "pg_count", "the pools", device_class.empty() ? "" : " of device_class ", device_class,
                       " would place ", copy_count, " PG copies (pg_count times size) on ", daemon_count,
                       " daemons, for which the limit is ", limit,
                       "; about 100 per daemon suffice, and pg_count cannot be lowered");
}

Status check_class_load(const Transaction& transaction, const Command& command, std::string_view device_class) {
  uint64_t copy_count = 0;
  RETURN_IF_ERROR(visit_decoded<fb::Pool>(transaction, map::kPoolPrefix, [&](std::string_view, const fb::Pool& pool) {
    if (map::to_view(pool.device_class()) == device_class) copy_count += uint64_t{pool.pg_count()} * pool.size();
    return transaction.check_work_limits();
  }));
  uint64_t daemon_count = 0;
  for (auto key = HostRecords::seek_key(kHostSummaryPrefix);
       key && copy_count > std::max(kUnguardedCopyCount, daemon_count * kMaxCopiesPerDaemon);
       key = HostRecords::seek_key(kHostSummaryPrefix, *key + '\0')) {
    RETURN_IF_ERROR(transaction.check_work_limits());
    if (parse_summary_key(*key).device_class != device_class) continue;
    const HostRecords::ReadScope scope(transaction);
    if (const auto* summary = map::find_decoded<fb::HostSummary>(transaction, *key))
      daemon_count += summary->daemon_count();
  }
  return check_copy_count(command, device_class, copy_count, daemon_count);
}

}  // namespace

Status check_pg_load(const Transaction& transaction, const Command& command, const fb::PoolT& pool) {
  const fb::TotalsT totals = read_totals(transaction);
  if (command.is_forced || totals.pg_copy_count <= kUnguardedCopyCount) return {};
  RETURN_IF_ERROR(check_copy_count(command, {}, totals.pg_copy_count, totals.daemon_count));
  return pool.device_class.empty() ? Status() : check_class_load(transaction, command, pool.device_class);
}

void estimate_class_load_fuel(const RecordReader& records, uint64_t added_copy_count, FuelEstimate& estimate) {
  // Earlier commands of a batch may add copies too.
  estimate.add_unknown_batch_records();
  if (!estimate.is_saturated() && read_totals(records).pg_copy_count + added_copy_count > kUnguardedCopyCount) {
    estimate.add_unknown_records();
  }
}

}  // namespace clustermap::module
