#include "sandbox/preparation.h"

#include "module/preparation.h"
#include "protocol/preparation_record.h"
#include "sandbox/budget_check.h"
#include "sandbox/staged_records.h"

namespace clustermap::sandbox {
namespace {

constexpr int kMaxDeletionsPerCommand = 2000;

// Each of these three returns the writes of its command.

Writes start_preparation(ModuleCache& modules, const RecordView& records, std::string_view wasm) {
  const auto outgoing = modules.load_active_module(records);
  const auto incoming = modules.load_module(wasm);
  // A migration to an earlier format removes what the active module still needs.
  if (!outgoing || !incoming || records.find_record(kMigrationKey) ||
      (*outgoing)->get_record_format() > (*incoming)->get_record_format()) {
    return {};
  }
  pb::Preparation state;
  state.set_phase(pb::Preparation::RUNNING);
  state.set_module_hash((*incoming)->get_hash());
  state.set_source_format((*outgoing)->get_record_format());
  Writes writes;
  add_write(writes, kIncomingCodeKey, wasm);
  add_write(writes, kPreparationKey, state.SerializeAsString());
  if (!check_budget(records, writes, /*reserve_count=*/0)) writes.Clear();
  return writes;
}

// `arguments` follow the MigrationHeader.
Writes run_incoming_module(ModuleCache& modules, const RecordView& records, const pb::Invocation& invocation,
                           pb::Preparation state, abi::Operation operation, const std::string& arguments) {
  const auto abandon_preparation = [] {
    Writes writes;
    add_write(writes, kPreparationKey, pb::Preparation().SerializeAsString());
    return writes;
  };
  const auto module =
      modules.load_module(state.module_hash(), [&] { return records.find_record(kIncomingCodeKey).value_or(""); });
  if (!module) return abandon_preparation();
  const abi::MigrationHeader header{state.source_format(), (*module)->get_record_format()};
  const std::string body = std::string(reinterpret_cast<const char*>(&header), sizeof header) + arguments;
  HostCalls host((*module)->get_interface(), records, invocation, operation, body);
  const pb::InvocationResult result = (*module)->run_instance(host);
  Writes writes;
  host.take_writes(writes);
  const auto is_unread = [&](const pb::Write& write) {
    return abi::is_later_index_key(write.key(), state.source_format());
  };
  // The reserves of the budget stay free for fences.
  if (result.verdict() != pb::InvocationResult::OK || !std::ranges::all_of(writes, is_unread) ||
      !check_budget(records, writes, /*reserve_count=*/0)) {
    return abandon_preparation();
  }
  const bool has_same_cursor = result.response() == state.cursor();
  if (operation == abi::Operation::kPrepare) {
    state.set_fuel_used(state.fuel_used() + result.fuel_used() + abi::kBaseFuel);
    if (state.fuel_used() > compute_activation_fuel_limit(records.get_size().record_count))
      return abandon_preparation();
    if (has_same_cursor) state.set_phase(pb::Preparation::COMPLETE);
  } else if (has_same_cursor) {
    return writes;
  }
  state.set_cursor(result.response());
  add_write(writes, kPreparationKey, state.SerializeAsString());
  return writes;
}

Writes discard_preparation(const RecordView& records) {
  const uint32_t format = read_module_description(records.find_record(kModuleCodeKey).value_or("")).record_format;
  constexpr std::string_view kPrefix = abi::kFormatIndexPrefix;
  Writes writes;
  for (std::string next_key(kPrefix); const auto key = records.seek_key(kPrefix, next_key);) {
    next_key = std::string(*key) + '\0';
    if (abi::is_later_index_key(*key, format)) {
      add_write(writes, *key, std::nullopt);
      if (writes.size() == kMaxDeletionsPerCommand) return writes;
    } else if (const size_t offset = key->find('/', kPrefix.size()); offset != std::string_view::npos) {
      next_key = std::string(key->substr(0, offset)) + '0';  // '0' follows '/', so this skips the key's format.
    }
  }
  add_write(writes, kIncomingCodeKey, std::nullopt);
  add_write(writes, kPreparationKey, std::nullopt);
  return writes;
}

// As in every result, `writes` is then in key order, and has only those that differ from `records`.
void merge_writes(const RecordView& records, const Writes& added_writes, Writes& writes) {
  if (added_writes.empty()) return;
  WriteLayer layer;
  for (const pb::Write& write : writes) layer.add_write(write);
  for (const pb::Write& write : added_writes) layer.add_write(write);
  writes.Clear();
  layer.take_changes(records, writes);
}

}  // namespace

pb::InvocationResult run_preparation_command(ModuleCache& modules, const SpeculativeRecords& records,
                                             const pb::Invocation& invocation) {
  const pb::Command& command = invocation.command();
  Writes writes;
  if (command.preparation_action() == pb::Command::START) {
    writes = start_preparation(modules, records, command.body());
  } else if (command.preparation_action() == pb::Command::DISCARD) {
    writes = discard_preparation(records);
  } else if (const pb::Preparation state = read_preparation(records); state.phase() == pb::Preparation::RUNNING) {
    writes = run_incoming_module(modules, StagedRecords(records), invocation, state, abi::Operation::kPrepare,
                                 state.cursor());
  }
  pb::InvocationResult result;
  merge_writes(records, writes, *result.mutable_writes());
  return result;
}

void track_writes(ModuleCache& modules, const SpeculativeRecords& records, const pb::Invocation& invocation,
                  Writes& writes) {
  StagedRecords changed_records(records);
  changed_records.add_writes(writes);
  const pb::Preparation state = read_preparation(changed_records);
  if (writes.empty() || state.phase() == pb::Preparation::ABANDONED) return;
  std::string arguments;
  abi::append_field(arguments, state.cursor());
  for (const pb::Write& write : writes) {
    abi::append_field(arguments, write.key());
    abi::append_field(arguments, records.find_record(write.key()));
  }
  merge_writes(
      records,
      run_incoming_module(modules, changed_records, invocation, state, abi::Operation::kTrackChanges, arguments),
      writes);
}

std::string find_prepared_cursor(const RecordView& records, const pb::Command& activation, const LoadedModule& module) {
  const pb::Preparation state = read_preparation(records);
  const bool is_prepared = activation.preparation_action() == pb::Command::TRACK &&
                           state.phase() == pb::Preparation::COMPLETE && state.module_hash() == module.get_hash();
  return is_prepared ? state.cursor() : std::string();
}

}  // namespace clustermap::sandbox
