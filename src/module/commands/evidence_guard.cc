#include "module/commands/evidence_guard.h"

#include <charconv>

#include "map/copies.h"
#include "map/placement_inputs.h"

namespace clustermap::module {
namespace {

using abi::ClaimKind;

// Orders the requests that pass on status reports: one may count on a copy that arrived after another was judged.
// Nothing else raises it, so other traffic cannot starve them. The key is stored data.
constexpr std::string_view kGuardedRequestCountKey = "s/withdrawal_count";

uint32_t read_guarded_request_count(const RecordReader& records) {
  const auto value = records.find_record(kGuardedRequestCountKey);
  return value ? map::parse_key_number(*value) : 0;
}

// The index of the last command that may have moved a PG.
constexpr std::string_view kPlacementIndexKey = "s/placement_index";

uint64_t read_placement_index(const RecordReader& records) {
  const std::string_view text = records.find_record(kPlacementIndexKey).value_or("0");
  uint64_t index = 0;
  std::from_chars(text.data(), text.data() + text.size(), index);
  return index;
}

template <typename Table>
bool has_changed_input(const Transaction::Change& change, bool (*has_same_inputs)(const Table*, const Table*)) {
  return !change.previous_value || !change.value ||
         !has_same_inputs(map::decode_record<Table>(*change.previous_value), map::decode_record<Table>(*change.value));
}

bool may_move_pg(const Transaction::Change& change) {
  if (change.key.starts_with(map::kDaemonPrefix)) return has_changed_input(change, map::has_same_position);
  if (change.key.starts_with(map::kPoolPrefix)) return has_changed_input(change, map::has_same_rule);
  return map::is_placement_key(change.key);
}

bool depends_on_placement(const abi::Claims& preconditions) {
  return preconditions.contains(ClaimKind::kHasReports) || preconditions.contains(ClaimKind::kSafeMinSize);
}

Error make_stale_error(const auto&... cause) { return make_error(kStaleEvidence, "", cause...); }

Status check_counted_copies(const Transaction& transaction, const abi::Claims& evidence, ClaimKind kind) {
  const std::vector<uint64_t> epochs = evidence.list_numbers(ClaimKind::kEpoch);
  const bool counts_noout = evidence.contains(ClaimKind::kSafeToMaintain);
  std::string checked_host;
  for (const uint64_t id : evidence.list_numbers(kind)) {
    RETURN_IF_ERROR(transaction.check_work_limits());
    const HostRecords::ReadScope scope(transaction);
    const auto* daemon = map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(id));
    if (daemon == nullptr || !daemon->up() || epochs.empty() || daemon->up_from_epoch() > epochs.front() ||
        (kind == ClaimKind::kActiveCopy && !is_active(*daemon))) {
      return make_stale_error("daemon ", id, " became unavailable after its copies were counted");
    }
    if (checked_host == map::to_view(daemon->host())) continue;
    checked_host = map::to_view(daemon->host());
    if (!map::find_maintenance_scope(transaction, *daemon, counts_noout).empty()) {
      return make_stale_error("daemon ", id, " entered maintenance after its copies were counted");
    }
  }
  return {};
}

Status check_min_sizes(const Transaction& transaction, const abi::Claims& evidence) {
  for (const uint64_t number : evidence.list_numbers(ClaimKind::kMinSize)) {
    const HostRecords::ReadScope scope(transaction);
    const auto [pool_id, min_size] = abi::unpack_pair(number);
    const auto* pool = map::find_decoded<fb::Pool>(transaction, map::make_pool_key(pool_id));
    if (pool != nullptr && pool->min_size() > min_size) {
      return make_stale_error("min_size of pool ", map::to_view(pool->name()), " rose after the check");
    }
  }
  return {};
}

// The module cannot place every PG, so it takes each change of placement for one that moves a PG onto the daemons.
Status check_placement(const Transaction& transaction, const abi::Claims& evidence) {
  const std::vector<uint64_t> indexes = evidence.list_numbers(ClaimKind::kPlacementIndex);
  if (!indexes.empty() && indexes.front() == read_placement_index(transaction)) return {};
  return make_stale_error(abi::kStalePlacementMessage);
}

}  // namespace

void require_safety(Transaction& transaction, const Command& command, ClaimKind kind, const fb::Daemon& daemon) {
  if (command.is_forced) return;
  const bool has_reports = read_totals(transaction).reporting_count > 0;
  transaction.preconditions.add_claim(kind, daemon.id());
  transaction.preconditions.add_claim(ClaimKind::kBootEpoch, daemon.up_from_epoch());
  transaction.preconditions.add_claim(ClaimKind::kHasReports, has_reports ? 1 : 0);
  if (has_reports)
    transaction.preconditions.add_claim(ClaimKind::kGuardedRequestCount, read_guarded_request_count(transaction));
}

void require_up_daemons(Transaction& transaction, const Command& command, PoolId pool_id) {
  if (!command.is_forced && read_totals(transaction).up_count > 0)
    transaction.preconditions.add_claim(ClaimKind::kSafeMinSize, pool_id);
}

Status check_preconditions(Transaction& transaction) {
  const abi::Claims& preconditions = transaction.preconditions;
  if (preconditions.is_empty()) return {};
  if (transaction.get_header().operation != abi::Operation::kApply) {
    abi::Claims claims = preconditions;
    if (depends_on_placement(claims)) claims.add_claim(ClaimKind::kPlacementIndex, read_placement_index(transaction));
    write_output(abi::Channel::kPreconditions, claims.encode());
    return {};
  }
  if (transaction.evidence.starts_with(abi::kDenialPrefix))
    return make_unsafe_error("", transaction.evidence.substr(1));
  const abi::Claims evidence(transaction.evidence);
  if (!evidence.includes(preconditions) || !evidence.contains(ClaimKind::kDeadline)) {
    return make_stale_error("the request needs a check by a gateway, and none was made on this state of the map");
  }
  RETURN_IF_ERROR(check_deadline(transaction, evidence));
  RETURN_IF_ERROR(check_counted_copies(transaction, evidence, ClaimKind::kCopy));
  RETURN_IF_ERROR(check_counted_copies(transaction, evidence, ClaimKind::kActiveCopy));
  RETURN_IF_ERROR(check_min_sizes(transaction, evidence));
  if (depends_on_placement(preconditions)) RETURN_IF_ERROR(check_placement(transaction, evidence));
  if (preconditions.contains(ClaimKind::kGuardedRequestCount)) {
    transaction.send_write(kGuardedRequestCountKey,
                           map::format_key_number(read_guarded_request_count(transaction) + 1));
  }
  return {};
}

void record_placement_change(Transaction& transaction) {
  if (std::ranges::any_of(transaction.get_changes(), may_move_pg))
    transaction.send_write(kPlacementIndexKey, concatenate_text(transaction.get_header().command_index));
}

Status check_deadline(const Transaction& transaction, const abi::Claims& evidence) {
  const std::vector<uint64_t> deadlines = evidence.list_numbers(ClaimKind::kDeadline);
  const int64_t delay_ms =
      deadlines.empty() ? 0 : transaction.get_header().timestamp_ms - static_cast<int64_t>(deadlines[0]);
  return delay_ms <= 0 ? Status()
                       : make_stale_error("the command reached the log ", delay_ms, " ms after its deadline");
}

}  // namespace clustermap::module
