#include "sandbox/activation.h"

#include <fmt/core.h>

#include "base/generation.h"
#include "map/keys.h"
#include "protocol/epoch_codec.h"
#include "protocol/framing.h"
#include "protocol/map_budget.h"
#include "protocol/preparation_record.h"
#include "records/epoch_proof.h"
#include "records/sha256.h"
#include "sandbox/budget_check.h"
#include "sandbox/preparation.h"
#include "sandbox/staged_records.h"

namespace clustermap::sandbox {
namespace {

using Outcome = pb::InvocationResult;

// A result takes steps until their writes have this size.
constexpr size_t kResultBytes = 2 << 20;
// The modules with this record format or a later one keep the checkpoints of `import`.
constexpr uint32_t kCheckpointRecordFormat = 4;
// The activation of a module with this record format or a later one gives the map a generation, unless it has one.
constexpr uint32_t kGenerationRecordFormat = 5;
// Likewise for the key of the epochs' proofs.
constexpr uint32_t kEpochProofRecordFormat = 6;

// Runs steps of modules on an overlay of the records, until one fails.
class StepRunner {
 public:
  StepRunner(const SpeculativeRecords& records, const pb::Invocation& invocation,
             WriteCheckRunner* check_runner = nullptr)
      : records_(records),
        invocation_(invocation),
        check_runner_(check_runner),
        initial_size_(records.get_size()),
        budget_(decode_map_budget(records.find_record(kMapBudgetKey))) {}

  const StagedRecords& get_records() const { return records_; }
  bool has_failed() const { return result_.verdict() != Outcome::OK; }
  bool has_published_writes() const { return has_published_writes_; }
  Outcome take_result() { return std::move(result_); }

  // Replaces `cursor` with that of the next step, which is empty after the last.
  void migrate_records(LoadedModule& module, abi::MigrationHeader header, std::string& cursor) {
    cursor = run_step(module, abi::Operation::kMigrate,
                      std::string(reinterpret_cast<const char*>(&header), sizeof header) + cursor);
  }

  void check_map(LoadedModule& module, std::string cursor) {
    do {
      cursor = run_step(module, abi::Operation::kCheckMap, cursor);
    } while (!cursor.empty());
  }

 private:
  std::string run_step(LoadedModule& module, abi::Operation operation, std::string_view body) {
    const uint64_t earlier_fuel = result_.fuel_used();
    HostCalls host(module.get_interface(), records_, invocation_, operation, body);
    result_ = module.run_instance(host);
    result_.set_fuel_used(earlier_fuel + result_.fuel_used() + abi::kBaseFuel);
    std::string cursor = std::move(*result_.mutable_response());
    result_.clear_response();
    // The records that one step read do not determine the earlier steps.
    if (result_.error().has_fault()) result_.mutable_error()->mutable_fault()->clear_reproducer();
    if (!has_failed() && operation == abi::Operation::kMigrate) {
      Writes writes;
      host.take_writes(writes);
      if (check_runner_ != nullptr) check_runner_->check_records(writes);
      records_.add_writes(writes);
      has_published_writes_ |= std::ranges::any_of(
          writes, [](const pb::Write& write) { return contains_key(kPublishedSections, write.key()); });
    }
    if (!has_failed()) check_limits();
    return has_failed() ? std::string() : cursor;
  }

  // A map that is over its budget must stay upgradable, so an activation may add one whole budget.
  void check_limits() {
    const MapSize size = records_.get_size();
    const MapSize limit{initial_size_.record_count + budget_.max_records(),
                        initial_size_.byte_count + budget_.max_bytes()};
    const uint64_t fuel_limit = compute_activation_fuel_limit(std::max(initial_size_.record_count, size.record_count));
    if (const Status status = check_growth(initial_size_, size, limit); !status) {
      result_ = make_error_result(Outcome::CONFLICT, status.error());
    } else if (result_.fuel_used() > fuel_limit) {
      result_ = make_error_result(
          Outcome::CONFLICT,
          {ErrorCode::kLimitExceeded, fmt::format("the activation did not end within {} units of fuel", fuel_limit)});
    }
  }

  StagedRecords records_;
  const pb::Invocation& invocation_;
  WriteCheckRunner* check_runner_;
  MapSize initial_size_;
  pb::MapBudget budget_;
  Outcome result_;
  bool has_published_writes_ = false;
};

// The steps that convert the records of one module to those of another.
class Migration {
 public:
  // `outgoing` may be null unless `state.is_migrating_down`.
  Migration(pb::Migration state, LoadedModule* outgoing, LoadedModule& incoming)
      : state_(std::move(state)), outgoing_(outgoing), incoming_(incoming) {
    is_done_ = !state_.is_migrating_down() && !has_incoming_steps();
  }

  void run_steps(StepRunner& runner, size_t max_written_bytes) {
    while (!is_done_ && !runner.has_failed() && runner.get_records().get_written_bytes() < max_written_bytes) {
      const uint32_t target_format = incoming_.get_record_format();
      runner.migrate_records(state_.is_migrating_down() ? *outgoing_ : incoming_,
                             {state_.source_format(), target_format}, *state_.mutable_cursor());
      if (!state_.cursor().empty()) continue;
      is_done_ = !state_.is_migrating_down() || !has_incoming_steps();
      state_.set_is_migrating_down(false);
      state_.set_source_format(target_format);
    }
  }

  // Returns the staged writes and those that record the remaining steps.
  WriteLayer describe_progress(const StepRunner& runner, std::string_view outgoing_wasm) const {
    Writes writes;
    runner.get_records().copy_changes(writes);
    add_write(writes, kMigrationKey, is_done_ ? std::nullopt : std::optional(state_.SerializeAsString()));
    add_write(writes, kOutgoingCodeKey, state_.is_migrating_down() ? std::optional(outgoing_wasm) : std::nullopt);
    WriteLayer progress;
    for (const pb::Write& write : writes) progress.add_write(write);
    return progress;
  }

 private:
  bool has_incoming_steps() const { return incoming_.get_record_format() > abi::kFirstRecordFormat; }

  pb::Migration state_;
  LoadedModule* outgoing_;
  LoadedModule& incoming_;
  bool is_done_;
};

std::optional<pb::Migration> read_migration(const RecordView& records) {
  pb::Migration state;
  const auto value = records.find_record(kMigrationKey);
  return value && parse_message(*value, state) ? std::optional(state) : std::nullopt;
}

// Every member must compute the same id, so its randomness is that of the command's request id and credential.
Generation derive_generation(const pb::Invocation& invocation) {
  const pb::Command& command = invocation.command();
  const std::string position = fmt::format("{} {}", invocation.command_index(), invocation.timestamp_ms());
  return create_generation(invocation.timestamp_ms(), 0,
                           to_view(compute_sha256({position, command.request_id(), command.credential()})));
}

// Every member must compute the same key, so its secrecy is that of the hashes of all tokens, which no subscriber gets.
std::string derive_epoch_proof_key(const RecordView& records, const pb::Invocation& invocation) {
  Digest key = compute_sha256({kEpochProofKey, invocation.command().request_id(), invocation.command().credential()});
  for (auto token_key = records.seek_key(map::kTokenPrefix, map::kTokenPrefix); token_key;
       token_key = records.seek_key(map::kTokenPrefix, std::string(*token_key) + '\0')) {
    key = compute_sha256({to_view(key), *token_key});
  }
  return std::string(to_view(key));
}

}  // namespace

Outcome activate_module(ModuleCache& modules, const SpeculativeRecords& records, const pb::Invocation& invocation,
                        WriteCheckRunner* check_runner) {
  const pb::Command& command = invocation.command();
  // An unfinished migration is abandoned, and the steps of the new one accept the records of both its formats.
  const auto unfinished = read_migration(records);
  const std::string_view outgoing_wasm =
      records.find_record(kOutgoingCodeKey).value_or(records.find_record(kModuleCodeKey).value_or(""));
  const auto incoming = modules.load_module(command.body());
  if (!incoming) return make_error_result(Outcome::INVALID, incoming.error());
  LoadedModule& module = **incoming;
  if (module.is_retired()) {
    return make_error_result(Outcome::CONFLICT, {ErrorCode::kFailedPrecondition, std::string(abi::kNoRollbackMessage)});
  }
  const bool is_active = records.find_record(kModuleHashKey) == module.get_hash();
  if (is_active && !unfinished) return {};
  if (command.is_rollback() && records.find_record(kPreviousCodeKey) != command.body()) {
    return make_error_result(Outcome::CONFLICT,
                             {ErrorCode::kFailedPrecondition, "another finalization has preceded this rollback"});
  }

  pb::Migration state;
  state.set_source_format(read_module_description(outgoing_wasm).record_format);
  state.set_is_migrating_down(state.source_format() > module.get_record_format());
  const auto outgoing =
      state.is_migrating_down() ? modules.load_module(outgoing_wasm) : std::shared_ptr<LoadedModule>();
  if (!outgoing) return make_error_result(Outcome::CONFLICT, outgoing.error());
  if (unfinished && !state.is_migrating_down()) {
    state.set_source_format(std::min(state.source_format(), unfinished->source_format()));
  }
  state.set_cursor(find_prepared_cursor(records, command, module));
  StepRunner runner(records, invocation, check_runner);
  Migration migration(state, outgoing->get(), module);
  migration.run_steps(runner, kResultBytes);
  WriteLayer writes = migration.describe_progress(runner, outgoing_wasm);
  migration.run_steps(runner, SIZE_MAX);
  // The records that the preparation has checked may depend on one that has been converted since.
  if (!runner.has_failed()) runner.check_map(module, runner.has_published_writes() ? "" : state.cursor());
  if (runner.has_failed()) return runner.take_result();

  writes.entries[std::string(kModuleCodeKey)].value = command.body();
  writes.entries[std::string(kModuleHashKey)].value = module.get_hash();
  writes.entries[std::string(kPreparationKey)].value.reset();
  writes.entries[std::string(kIncomingCodeKey)].value.reset();
  if (command.is_rollback()) {
    writes.entries[std::string(kPreviousCodeKey)].value.reset();
  } else if (!is_active) {
    writes.entries[std::string(kPreviousCodeKey)].value = records.find_record(kModuleCodeKey);
  }
  if (state.source_format() < kCheckpointRecordFormat && module.get_record_format() >= kCheckpointRecordFormat) {
    writes.entries[std::string(kCheckpointStartKey)].value = std::to_string(invocation.command_index());
  }
  if (module.get_record_format() >= kGenerationRecordFormat && !records.find_record(kGenerationKeys[0])) {
    const std::string generation = encode_generation(derive_generation(invocation));
    for (const std::string_view key : kGenerationKeys) writes.entries[std::string(key)].value = generation;
  }
  if (module.get_record_format() >= kEpochProofRecordFormat && !records.find_record(kEpochProofKey))
    writes.entries[std::string(kEpochProofKey)].value = derive_epoch_proof_key(records, invocation);
  writes.entries[std::string(kMapBudgetKey)].value =
      encode_map_budget(decode_map_budget(records.find_record(kMapBudgetKey)), runner.get_records().get_size());
  Outcome result = runner.take_result();
  writes.take_changes(records, *result.mutable_writes());
  return result;
}

Outcome continue_migration(ModuleCache& modules, const SpeculativeRecords& records, const pb::Invocation& invocation) {
  const auto state = read_migration(records);
  if (!state) return {};
  const std::string_view outgoing_wasm = records.find_record(kOutgoingCodeKey).value_or("");
  const auto outgoing =
      state->is_migrating_down() ? modules.load_module(outgoing_wasm) : std::shared_ptr<LoadedModule>();
  const auto incoming = modules.load_active_module(records);
  if (!outgoing || !incoming) return make_error_result(Outcome::CONFLICT, (outgoing ? incoming : outgoing).error());

  StepRunner runner(records, invocation);
  Migration migration(*state, outgoing->get(), **incoming);
  migration.run_steps(runner, kResultBytes);
  if (runner.has_failed()) return runner.take_result();
  Outcome result = runner.take_result();
  migration.describe_progress(runner, outgoing_wasm).take_changes(records, *result.mutable_writes());
  return result;
}

Outcome run_rebuild_command(ModuleCache& modules, const SpeculativeRecords& records, const pb::Invocation& invocation,
                            WriteCheckRunner* check_runner) {
  const auto module = modules.load_active_module(records);
  if (!module) return make_error_result(Outcome::CONFLICT, module.error());
  if (records.find_record(kMigrationKey) || (*module)->get_record_format() == abi::kFirstRecordFormat) {
    return make_error_result(Outcome::CONFLICT, {ErrorCode::kFailedPrecondition, "the upgrade is not finalized"});
  }
  pb::Migration state;
  state.set_source_format((*module)->get_record_format());
  StepRunner runner(records, invocation, check_runner);
  Migration(state, nullptr, **module).run_steps(runner, SIZE_MAX);
  if (runner.has_failed()) return runner.take_result();
  Outcome result = runner.take_result();
  runner.get_records().copy_changes(*result.mutable_writes());
  return result;
}

Result<pb::WriteSet> rebuild_derived_records(const RecordSet& records, const EmbeddedModule& module) {
  ModuleCache modules;
  if (const Status status = modules.add_native_module(module); !status) return status.error();
  const std::shared_ptr<LoadedModule> loaded = *modules.load_module(module.wasm);
  const uint32_t format = read_module_description(records.find_record(kModuleCodeKey).value_or("")).record_format;
  if (format > loaded->get_record_format()) {
    return Error{ErrorCode::kUnsupportedModule,
                 fmt::format("the records have format {}, and this release knows the formats up to {}", format,
                             loaded->get_record_format())};
  }
  const SpeculativeRecords base(records);
  StepRunner runner(base, pb::Invocation::default_instance());
  std::string cursor;
  do {
    runner.migrate_records(*loaded, {format, format}, cursor);
  } while (!cursor.empty());
  if (runner.has_failed()) {
    const pb::CommandError error = runner.take_result().error();
    return Error{parse_error_code(error.code()), error.message()};
  }
  pb::WriteSet write_set;
  runner.get_records().copy_changes(*write_set.mutable_writes());
  return write_set;
}

Result<pb::WriteSet> activate_embedded_module(RecordSet records, const EmbeddedModule& module) {
  ModuleCache modules;
  if (const Status status = modules.add_native_module(module); !status) return status.error();
  pb::Invocation invocation;
  invocation.mutable_command()->set_body(std::string(module.wasm));
  pb::WriteSet write_set;
  for (bool is_first = true;; is_first = false) {
    const SpeculativeRecords base(records);
    const Outcome result = is_first ? activate_module(modules, base, invocation, /*check_runner=*/nullptr)
                                    : continue_migration(modules, base, invocation);
    if (result.verdict() != Outcome::OK)
      return Error{parse_error_code(result.error().code()), result.error().message()};
    apply_writes(records, result.writes());
    write_set.mutable_writes()->MergeFrom(result.writes());
    if (!records.find_record(kMigrationKey)) return write_set;
  }
}

}  // namespace clustermap::sandbox
