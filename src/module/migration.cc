#include "module/migration.h"

#include <charconv>
#include <cstring>

#include "module/dependent_records.h"
#include "module/errors.h"
#include "module/host_summary.h"
#include "module/indexes.h"
#include "module/invariants.h"
#include "module/record_formats.h"

namespace clustermap::module {
namespace {

constexpr uint64_t kStepFuel = 50'000'000;
constexpr size_t kStepWriteBytes = 1 << 20;

struct Step {
  Transaction transaction;
  abi::MigrationHeader formats{};
  // The index entries that the records have, less those found so far.
  int64_t index_entry_count = 0;

  bool is_index_kept(std::string_view key) const {
#ifdef CLUSTERMAP_NEXT
    if (key.starts_with(kNextIndexPrefix)) return formats.target_format >= 4;
#endif
    return formats.target_format > abi::kFirstRecordFormat || key.starts_with(kIndexPrefix);
  }
};

// One scan. `visit_key` must be idempotent after the earlier passes, because an activation can start over.
struct Pass {
  std::string_view prefix;
  Status (*visit_key)(Step&, std::string_view key);
  bool (*is_needed)(const Step&) = nullptr;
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
  const auto converted_value = convert_record(step.formats, key, value);
  RETURN_IF_ERROR(converted_value);
  if (*converted_value == "") {
    transaction.send_write(key, std::nullopt);
    return {};
  }
  if (*converted_value) transaction.send_write(key, value = **converted_value);

  const DerivedChange derived = derive_change(key, std::nullopt, value);
  for (const std::string& index_key : derived.added_keys) {
    if (!step.is_index_kept(index_key)) continue;
    ++step.index_entry_count;
    if (transaction.find_record(index_key) != key) transaction.send_write(index_key, key);
  }
  transaction.add_to_totals(derived);
  if (key.starts_with(map::kDaemonPrefix)) restore_host_summary(transaction, map::decode_record<fb::Daemon>(value));
  return {};
}

Status count_index_entry(Step& step, std::string_view) {
  --step.index_entry_count;
  return {};
}

bool has_stale_index_entries(const Step& step) { return step.index_entry_count != 0; }

Status prune_index_entry(Step& step, std::string_view key) {
  const std::string_view record_key = *step.transaction.find_record(key);
  const DerivedChange derived = derive_change(record_key, std::nullopt, step.transaction.find_record(record_key));
  if (step.is_index_kept(key) && std::ranges::count(derived.added_keys, key) > 0) return {};
  step.transaction.send_write(key, std::nullopt);
  ++step.index_entry_count;
  return {};
}

// Earlier formats kept a flag after the last daemon of its scope.
Status prune_flag(Step& step, std::string_view key) {
  const auto* flag = map::find_decoded<fb::Flag>(step.transaction, key);
  if (flag != nullptr && !has_flag_scope(map::to_view(flag->scope()))) step.transaction.send_write(key, std::nullopt);
  return {};
}

Status check_stored_key(Step& step, std::string_view key) { return check_stored_record(step.transaction, key); }

// The first byte of a key selects its section.
constexpr Pass kMigrationPasses[] = {
    {kTotalsKey, reset_totals},
    {kHostSummaryPrefix, reset_summary},
    {"t", migrate_record},
    {"p", migrate_record},
    {"a", migrate_record},
    {map::kTokenPrefix, migrate_record},
    {map::kDaemonSourcePrefix, migrate_record},
    {kHostSummaryPrefix, prune_summary},
    {kIndexPrefix, count_index_entry},
    {kAddedIndexPrefix, count_index_entry},
    {kAddedIndexPrefix, prune_index_entry, has_stale_index_entries},
    {kIndexPrefix, prune_index_entry, has_stale_index_entries},
    {map::kFlagPrefix, prune_flag},
};

constexpr Pass kCheckPasses[] = {
    {"t", check_stored_key}, {"p", check_stored_key}, {"a", check_stored_key}, {map::kTokenPrefix, check_stored_key}};

// Removes a number and the space after it from the start of `cursor`. Returns 0 for an empty cursor.
int64_t take_cursor_number(std::string_view& cursor) {
  int64_t number = 0;
  std::from_chars(cursor.data(), cursor.data() + cursor.size(), number);
  cursor.remove_prefix(cursor.find(' ') + 1);
  return number;
}

// A cursor is the index of the pass, Step::index_entry_count and the next key.
Status run_passes(Step& step, std::span<const Pass> passes, std::string_view cursor) {
  size_t pass_index = take_cursor_number(cursor);
  step.index_entry_count = take_cursor_number(cursor);
  for (; pass_index < passes.size(); ++pass_index, cursor = {}) {
    const Pass& pass = passes[pass_index];
    for (auto key = HostRecords::seek_key(pass.prefix, cursor);
         key && (pass.is_needed == nullptr || pass.is_needed(step));
         key = HostRecords::seek_key(pass.prefix, key->append(1, '\0'))) {
      if (host_get_used_fuel() >= kStepFuel || step.transaction.get_written_bytes() >= kStepWriteBytes) {
        write_output(abi::Channel::kResponse, concatenate_text(pass_index, " ", step.index_entry_count, " ", *key));
        return {};
      }
      write_output(abi::Channel::kRecordKey, hide_token_hash(*key));
      const HostRecords::ReadScope scope(step.transaction);
      RETURN_IF_ERROR(pass.visit_key(step, *key));
    }
  }
  return {};
}

}  // namespace

Status run_migration_step(const Request& request) {
  Step step{Transaction(request.header)};
  std::memcpy(&step.formats, request.body.data(), sizeof step.formats);
  return run_passes(step, kMigrationPasses, request.body.substr(sizeof step.formats));
}

Status run_check_step(const Request& request) {
  Step step{Transaction(request.header)};
  return run_passes(step, kCheckPasses, request.body);
}

}  // namespace clustermap::module
