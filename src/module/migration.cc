#include "module/migration.h"

#include <charconv>
#include <cstring>

#include "base/record_format.h"
#include "base/section.h"
#include "map/capacity_state.h"
#include "map/deleted_pools.h"
#include "module/commands/removal_marks.h"
#include "module/dependent_records.h"
#include "module/errors.h"
#include "module/fenced_locations.h"
#include "module/host_summary.h"
#include "module/imported_disks.h"
#include "module/indexes.h"
#include "module/instance_fences.h"
#include "module/invariants.h"
#include "module/orphans.h"
#include "module/preparation.h"
#include "module/record_formats.h"
#include "module/token_scope.h"

namespace clustermap::module {
namespace {

struct Step {
  Transaction transaction;
  abi::MigrationHeader formats{};
  // The cursor is these three fields.
  size_t pass_index = 0;
  int64_t unmatched_entry_count = 0;  // The index entries found so far, less those that the visited records have.
  std::string next_key{};
  std::optional<bool> has_imported_pool{};  // Absent until it is needed.

  bool is_index_kept(std::string_view key) const { return !abi::is_later_index_key(key, formats.target_format); }
};

// One scan. `migrate_key` must be idempotent after the earlier passes, because an activation can start over.
struct Pass {
  std::string_view prefix;
  Status (*migrate_key)(Step&, std::string_view key);
  bool is_checked = false;
  std::string_view skipped_prefix{};
  bool (*is_needed)(const Step&) = nullptr;

  bool is_skipped(std::string_view key) const { return !skipped_prefix.empty() && key.starts_with(skipped_prefix); }

  std::optional<std::string> seek_key(std::string_view first_key) const {
    auto key = HostRecords::seek_key(prefix, first_key);
    if (!key || !is_skipped(*key)) return key;
    std::string end_key(skipped_prefix);
    ++end_key.back();
    return HostRecords::seek_key(prefix, end_key);
  }
};

Status reset_totals(Step& step, std::string_view key) {
  fb::TotalsT totals;
  totals.last_pool_id = read_totals(step.transaction).last_pool_id;
  step.transaction.send_write(key, map::encode_record(totals));
  return {};
}

Status reset_summary(Step& step, std::string_view key) {
  clear_host_summary(step.transaction, key);
  return {};
}

Status prune_summary(Step& step, std::string_view key) {
  const auto* summary = map::find_decoded<fb::HostSummary>(step.transaction, key);
  if (summary == nullptr || summary->daemon_count() == 0) step.transaction.send_write(key, std::nullopt);
  return {};
}

Status migrate_record(Step& step, std::string_view key) {
  Transaction& transaction = step.transaction;
  std::string_view value = *transaction.find_record(key);
  auto converted_value = convert_record(step.formats, key, value);
  RETURN_IF_ERROR(converted_value);
  if (auto pruned = remove_dangling_references(transaction, key, *converted_value ? **converted_value : value))
    *converted_value = std::move(pruned);
  if (*converted_value == "") {
    transaction.send_write(key, std::nullopt);
    return {};
  }
  if (*converted_value) transaction.send_write(key, value = **converted_value);

  const DerivedChange derived = derive_change(key, std::nullopt, value);
  for (const std::string& index_key : derived.added_keys) {
    if (!step.is_index_kept(index_key)) continue;
    const OptionalValue entry = transaction.find_record(index_key);
    if (entry) --step.unmatched_entry_count;
    if (entry != key) transaction.send_write(index_key, key);
  }
  transaction.add_to_totals(derived);
  if (key.starts_with(map::kDaemonPrefix)) restore_host_summary(transaction, map::decode_record<fb::Daemon>(value));
  return {};
}

Status count_index_entry(Step& step, std::string_view) {
  ++step.unmatched_entry_count;
  return {};
}

bool has_stale_index_entries(const Step& step) { return step.unmatched_entry_count != 0; }

// Whether the record `record_key` should have the entry `index_key`.
bool is_index_entry_expected(const Step& step, std::string_view index_key, std::string_view record_key) {
  const DerivedChange derived = derive_change(record_key, std::nullopt, step.transaction.find_record(record_key));
  return step.is_index_kept(index_key) && std::ranges::count(derived.added_keys, index_key) > 0;
}

Status prune_index_entry(Step& step, std::string_view key) {
  if (is_index_entry_expected(step, key, *step.transaction.find_record(key))) return {};
  step.transaction.send_write(key, std::nullopt);
  --step.unmatched_entry_count;
  return {};
}

// Earlier formats kept a flag after the last daemon of its scope.
Status prune_flag(Step& step, std::string_view key) {
  const auto* flag = map::find_decoded<fb::Flag>(step.transaction, key);
  if (flag != nullptr && !has_flag_scope(map::to_view(flag->scope()))) step.transaction.send_write(key, std::nullopt);
  return {};
}

// Up to release 0.4, token.create did not start the ownership of the clients that already named the token.
Status register_token_owner(Step& step, std::string_view key) {
  const auto* token = map::find_decoded<fb::Token>(step.transaction, key);
  if (token == nullptr || token->role() != fb::Role::Orchestrator) return {};
  return register_owner(step.transaction, map::to_view(token->name()));
}

// The modules with this record format or a later one maintain the owner and the pools of an absent client's fences.
constexpr uint32_t kFenceScopeFormat = 4;
// A rollback from release 0.5 wrote this: the command index, in decimal, up to which those records were maintained.
constexpr std::string_view kFenceScopeIndexKey = "s/fence-scope-index";
constexpr std::string_view kRollbackKeys[] = {kFenceScopeIndexKey, "s/upgraded_from_format_2", "s/needs_rollback"};

// False only if the client was not revoked after kFenceScopeIndexKey, and one of its fences is unchanged since then.
bool may_have_new_fence_owner(const Transaction& transaction, std::string_view client_name) {
  constexpr size_t kMaxVisitedCount = 1000;
  const std::string_view text = transaction.find_record(kFenceScopeIndexKey).value_or("0");
  uint64_t scope_index = 0;
  std::from_chars(text.data(), text.data() + text.size(), scope_index);
  if (read_removal_mark(transaction, map::make_client_key(client_name)) > scope_index) return true;
  bool has_unchanged_fence = false;
  size_t visited_count = 0;
  transaction.scan_records(map::make_instance_blocklist_key(client_name, ""), {}, [&](auto, std::string_view value) {
    const auto* entry = map::decode_record<fb::BlocklistEntry>(value);
    has_unchanged_fence = entry != nullptr && entry->version() <= scope_index;
    return !has_unchanged_fence && ++visited_count < kMaxVisitedCount;
  });
  return !has_unchanged_fence;
}

// The module of release 0.4 keeps the owner and the pools of a client's fences after its grant or its last fence.
template <const std::string_view& kPrefix>
Status prune_fence_scope(Step& step, std::string_view key) {
  const std::string_view client_name = key.substr(kPrefix.size());
  if (step.transaction.find_record(map::make_client_key(client_name)) ||
      !step.transaction.seek_key(map::make_instance_blocklist_key(client_name, ""))) {
    step.transaction.send_write(key, std::nullopt);
  } else if (step.formats.source_format < kFenceScopeFormat && step.formats.target_format >= kFenceScopeFormat &&
             may_have_new_fence_owner(step.transaction, client_name)) {
    step.transaction.send_write(key, kPrefix == kFencePoolsPrefix ? std::nullopt : std::optional(kUnknownFenceOwner));
  }
  return {};
}

// From this record format on, every agent that an enroller may have added needs session proofs.
constexpr uint32_t kAgentRestrictionFormat = 5;

// Up to release 0.4, an agent's record did not show whether an enroller had added it, and release 0.5 kept such
// records.
bool may_have_unrestricted_enrolled_agents(const Step& step) {
  return step.formats.source_format < kAgentRestrictionFormat &&
         step.formats.target_format >= kAgentRestrictionFormat &&
         (step.formats.source_format < kFenceScopeFormat || step.transaction.find_record(kCheckpointStartKey));
}

Status require_session_proofs(Step& step, std::string_view key) {
  const auto* record = map::find_decoded<fb::Agent>(step.transaction, key);
  if (record == nullptr || record->needs_session_proofs()) return {};
  fb::AgentT agent = map::unpack_record(*record);
  agent.needs_session_proofs = true;
  step.transaction.send_write(key, map::encode_record(agent));
  return {};
}

// From this record format on, a pin sets `is_imported`.
constexpr uint32_t kImportedDiskFormat = 6;

bool may_have_unmarked_imports(const Step& step) {
  return step.formats.source_format < kImportedDiskFormat && step.formats.target_format >= kImportedDiskFormat;
}

// Only a pool from Ceph has this hash.
bool has_imported_pool(Step& step) {
  if (!step.has_imported_pool) {
    step.has_imported_pool = false;
    step.transaction.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
      const auto* pool = map::decode_record<fb::Pool>(value);
      step.has_imported_pool = pool != nullptr && pool->object_hash() == fb::ObjectHash::Rjenkins;
      return !*step.has_imported_pool;
    });
  }
  return *step.has_imported_pool;
}

// The balancer of release 0.6 may have released the pins of a daemon that has been in without a boot.
Status mark_earlier_import(Step& step, std::string_view key) {
  const auto* record = map::find_decoded<fb::Daemon>(step.transaction, key);
  if (record == nullptr || record->is_imported() || !is_first_unbooted_disk(step.transaction, *record)) return {};
  fb::DaemonT daemon = map::unpack_record(*record);
  daemon.is_imported = (!daemon.is_empty && has_imported_pool(step)) ||
                       has_pinned_override(step.transaction, make_override_index_prefix(daemon.id));
  if (daemon.is_imported) step.transaction.send_write(key, map::encode_record(daemon));
  return {};
}

Status delete_key(Step& step, std::string_view key) {
  step.transaction.send_write(key, std::nullopt);
  return {};
}

// An earlier module does not maintain the records of the capacity guard.
bool drops_capacity_records(const Step& step) {
  return step.formats.source_format >= 6 && step.formats.target_format < 6;
}

bool is_rollback_to_format_5(const Step& step) { return step.formats.target_format < 6; }

// The first byte of a key selects its section.
constexpr Pass kPasses[] = {
    // A preparation runs these kPreparedPassCount passes. Their records are most of the map, and add to no total.
    {kIndexPrefix, count_index_entry},
    {kAddedIndexPrefix, count_index_entry},
    {.prefix = "a", .migrate_key = migrate_record, .is_checked = true},
    {.prefix = map::kOverridePrefix, .migrate_key = migrate_record, .is_checked = true},

    {kTotalsKey, reset_totals},
    {kHostSummaryPrefix, reset_summary},
    {.prefix = "t", .migrate_key = migrate_record, .is_checked = true},
    {.prefix = "p", .migrate_key = migrate_record, .is_checked = true, .skipped_prefix = map::kOverridePrefix},
    {.prefix = map::kTokenPrefix, .migrate_key = migrate_record, .is_checked = true},
    {map::kDaemonSourcePrefix, migrate_record},
    {kHostSummaryPrefix, prune_summary},
    {.prefix = kAddedIndexPrefix, .migrate_key = prune_index_entry, .is_needed = has_stale_index_entries},
    {.prefix = kIndexPrefix, .migrate_key = prune_index_entry, .is_needed = has_stale_index_entries},
    {map::kFlagPrefix, prune_flag},
    {.prefix = map::kAgentPrefix,
     .migrate_key = require_session_proofs,
     .is_needed = may_have_unrestricted_enrolled_agents},
    {.prefix = map::kDaemonPrefix, .migrate_key = mark_earlier_import, .is_needed = may_have_unmarked_imports},
    {map::kTokenPrefix, register_token_owner},
    {map::kFenceOwnerPrefix, prune_fence_scope<map::kFenceOwnerPrefix>},
    {kFencePoolsPrefix, prune_fence_scope<kFencePoolsPrefix>},
    {.prefix = map::kCapacityPrefix, .migrate_key = delete_key, .is_needed = drops_capacity_records},
    // The module of release 0.6 would not maintain these.
    {.prefix = kArchivedLocationPrefix, .migrate_key = delete_key, .is_needed = is_rollback_to_format_5},
    {.prefix = map::kDeletedPoolPrefix, .migrate_key = delete_key, .is_needed = is_rollback_to_format_5},
    // Only a restore by release 0.5 or earlier reads these.
    {"s/bootstrap_id", delete_key},
    {"s/restore_", delete_key},
};
constexpr size_t kPreparedPassCount = 4;

// What one invocation does with each key of the passes, and after how much work it ends.
struct StepPlan {
  bool migrates = false;
  bool checks = false;
  size_t pass_count = std::size(kPasses);
  uint64_t max_fuel = 50'000'000;
  size_t max_written_bytes = 1 << 20;
};

// A fence may wait for one such step, which takes about 10 ms.
constexpr StepPlan kPreparationPlan{.migrates = true,
                                    .checks = true,
                                    .pass_count = kPreparedPassCount,
                                    .max_fuel = 10'000'000,
                                    .max_written_bytes = 128 << 10};

// Removes a number and the space after it from the start of `cursor`. Returns 0 for an empty cursor.
int64_t take_cursor_number(std::string_view& cursor) {
  int64_t number = 0;
  std::from_chars(cursor.data(), cursor.data() + cursor.size(), number);
  cursor.remove_prefix(cursor.find(' ') + 1);
  return number;
}

void read_cursor(Step& step, std::string_view cursor) {
  step.pass_index = take_cursor_number(cursor);
  step.unmatched_entry_count = take_cursor_number(cursor);
  step.next_key = cursor;
}

void write_cursor(const Step& step) {
  write_output(abi::Channel::kResponse,
               concatenate_text(step.pass_index, " ", step.unmatched_entry_count, " ", step.next_key));
}

// Returns the rest of `body`.
std::string_view read_formats(Step& step, std::string_view body) {
  std::memcpy(&step.formats, body.data(), sizeof step.formats);
  return body.substr(sizeof step.formats);
}

// Deletes what release 0.5 stored for a rollback to an earlier release.
void delete_rollback_records(Step& step) {
  if (step.formats.target_format < abi::kOldestRollbackFormat) return;
  for (const std::string_view key : kRollbackKeys) {
    if (step.transaction.find_record(key)) step.transaction.send_write(key, std::nullopt);
  }
}

void write_format_record(Step& step) {
  const bool has_format_6 = step.formats.target_format >= 6;
  if (has_record_format_6(step.transaction) == has_format_6) return;
  step.transaction.send_write(kRecordFormat6Key, has_format_6 ? OptionalValue("1") : std::nullopt);
}

Status run_passes(Step& step, const StepPlan& plan, std::string_view cursor) {
  for (read_cursor(step, cursor); step.pass_index < plan.pass_count; ++step.pass_index, step.next_key.clear()) {
    const Pass& pass = kPasses[step.pass_index];
    if (!plan.migrates && !pass.is_checked) continue;
    for (auto key = pass.seek_key(step.next_key); key && (pass.is_needed == nullptr || pass.is_needed(step));
         key = pass.seek_key(key->append(1, '\0'))) {
      if (host_get_used_fuel() >= plan.max_fuel || step.transaction.get_written_bytes() >= plan.max_written_bytes) {
        step.next_key = std::move(*key);
        write_cursor(step);
        return {};
      }
      write_output(abi::Channel::kRecordKey, hide_token_hash(*key));
      const HostRecords::ReadScope scope(step.transaction);
      if (plan.migrates) RETURN_IF_ERROR(pass.migrate_key(step, *key));
      if (plan.checks && pass.is_checked) RETURN_IF_ERROR(check_stored_record(step.transaction, *key));
    }
  }
  if (step.pass_index < std::size(kPasses)) {
    write_cursor(step);
  } else if (plan.migrates) {
    delete_rollback_records(step);
    write_format_record(step);
  }
  return {};
}

// Whether the preparation's cursor has passed `key`.
bool is_visited(const Step& step, std::string_view key) {
  for (size_t index = 0; index < kPreparedPassCount; ++index) {
    if (!key.starts_with(kPasses[index].prefix)) continue;
    return index == step.pass_index ? key < step.next_key : index < step.pass_index;
  }
  return false;
}

// Reverses the visit of `key`, which then had `previous_value`.
void undo_visit(Step& step, std::string_view key, std::string_view previous_value) {
  Transaction& transaction = step.transaction;
  const HostRecords::ReadScope scope(transaction);
  if (is_index_key(key)) {
    --step.unmatched_entry_count;
    // The command has damaged the entry of a record that it need not have changed. This repair ends the preparation.
    if (is_visited(step, previous_value) && is_index_entry_expected(step, key, previous_value)) {
      transaction.send_write(key, previous_value);
    }
    return;
  }
  const DerivedChange derived = derive_change(key, previous_value, std::nullopt);
  for (const std::string& index_key : derived.removed_keys) {
    if (abi::is_later_index_key(index_key, step.formats.source_format)) {
      transaction.send_write(index_key, std::nullopt);
    } else {
      ++step.unmatched_entry_count;
    }
  }
}

}  // namespace

Status run_migration_step(const Request& request) {
  Step step{Transaction(request.header)};
  const std::string_view cursor = read_formats(step, request.body);
  RETURN_IF_ERROR(check_formats(step.formats));
  return run_passes(step, {.migrates = true}, cursor);
}

Status run_check_step(const Request& request) {
  Step step{Transaction(request.header)};
  return run_passes(step, {.checks = true}, request.body);
}

Status run_preparation_step(const Request& request) {
  Step step{Transaction(request.header)};
  return run_passes(step, kPreparationPlan, read_formats(step, request.body));
}

// Leaves the cursor and the new indexes as if the steps so far had run after the command.
Status track_changes(const Request& request) {
  Step step{Transaction(request.header)};
  std::string_view body = read_formats(step, request.body);
  read_cursor(step, *abi::take_field(body));
  std::vector<std::pair<std::string, std::optional<std::string>>> previous_values;
  while (!body.empty()) {
    std::string key = *abi::take_field(body);
    previous_values.emplace_back(std::move(key), abi::take_field(body));
  }
  // An index key may move from one record to another, so all removals go first.
  for (const auto& [key, previous_value] : previous_values) {
    if (previous_value && is_visited(step, key)) undo_visit(step, key, *previous_value);
  }
  for (const auto& [key, previous_value] : previous_values) {
    const HostRecords::ReadScope scope(step.transaction);
    if (is_visited(step, key) && step.transaction.find_record(key)) {
      RETURN_IF_ERROR(is_index_key(key) ? count_index_entry(step, key) : migrate_record(step, key));
    }
    // Visited records may depend on one that no step has visited, as an override does on its daemons.
    RETURN_IF_ERROR(check_stored_record(step.transaction, key, previous_value));
  }
  write_cursor(step);
  return {};
}

}  // namespace clustermap::module
