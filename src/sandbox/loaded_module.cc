#include "sandbox/loaded_module.h"

#include <fmt/core.h>

#include <charconv>

#include "sandbox/speculative_records.h"

namespace clustermap::sandbox {
namespace {

using abi::Channel;
using abi::FaultKind;

constexpr int64_t kConstructorFuel = 100'000'000;

// Indexed by abi::FaultKind. These names are part of recorded results.
constexpr std::array kFaultKindNames = {"exception",          "abort",         "null_dereference", "memory_exhausted",
                                        "undefined_behavior", "out_of_bounds", "divide_by_zero",   "fuel_exhausted",
                                        "stack_overflow",     "invalid_map",   "output_limit",     "invalid_host_call"};
static_assert(kFaultKindNames.size() == static_cast<size_t>(FaultKind::kInvalidHostCall) + 1);
static_assert(static_cast<int>(abi::Verdict::kConflict) == pb::InvocationResult::CONFLICT);

std::optional<FaultKind> classify_execution(const Execution& execution, const HostCalls& host) {
  if (host.get_fault_kind()) return host.get_fault_kind();
  if (execution.trap == kNoTrap) {
    const auto verdict = static_cast<abi::Verdict>(execution.return_value);
    if (verdict < abi::Verdict::kInvalidMap) return std::nullopt;
    return verdict == abi::Verdict::kInvalidMap ? FaultKind::kInvalidMap : FaultKind::kUndefinedBehavior;
  }
  if (execution.fuel < 0) return FaultKind::kFuelExhausted;
  if (execution.call_depth > abi::kMaxCallDepth || execution.stack_pointer < 0) return FaultKind::kStackOverflow;
  if (execution.trap == kMemoryAccessTrap) return FaultKind::kOutOfBounds;
  return execution.trap == kDivisionByZeroTrap ? FaultKind::kDivideByZero : FaultKind::kUndefinedBehavior;
}

void set_fault(pb::InvocationResult& result, pb::Fault fault, HostCalls& host) {
  fault.set_stage(kStageNames[static_cast<size_t>(host.get_stage())]);
  fault.set_reproducer(host.make_reproducer().SerializeAsString());
  result.set_verdict(pb::InvocationResult::FAULT);
  pb::CommandError& error = *result.mutable_error();
  error.set_code(get_name(ErrorCode::kFault));
  const std::string key = host.take_output(Channel::kRecordKey);
  error.set_message(fmt::format("the module faulted with {} in stage {}{}{}; the map is unchanged", fault.kind(),
                                fault.stage(), key.empty() ? "" : " at record ", key));
  *error.mutable_fault() = std::move(fault);
}

void take_batch_index(HostCalls& host, pb::CommandError& error) {
  const std::string digits = host.take_output(Channel::kErrorCommandIndex);
  uint32_t command_index = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), command_index).ec == std::errc()) {
    error.set_command_index(command_index);
  }
}

pb::CommandError take_module_error(HostCalls& host) {
  pb::CommandError error;
  error.set_code(host.take_output(Channel::kErrorCode));
  // Only the host may use these codes.
  if (error.code().empty() || error.code() == ErrorCode::kFault || error.code() == ErrorCode::kFuelUnderestimated) {
    error.set_code(get_name(ErrorCode::kModuleError));
  }
  error.set_message(host.take_output(Channel::kErrorMessage));
  error.set_field(host.take_output(Channel::kErrorField));
  take_batch_index(host, error);
  return error;
}

void take_traits(HostCalls& host, pb::InvocationResult& result) {
  const std::string bytes = host.take_output(Channel::kTraits);
  if (bytes.size() != sizeof(abi::CommandTraits)) return;
  pb::CommandTraits& traits = *result.mutable_traits();
  traits.set_needs_exact_epoch(bytes[offsetof(abi::CommandTraits, needs_exact_epoch)] != 0);
  traits.set_sets_token_lifetime(bytes[offsetof(abi::CommandTraits, sets_token_lifetime)] != 0);
  traits.set_may_vacate_scope(bytes[offsetof(abi::CommandTraits, may_vacate_scope)] != 0);
  uint32_t subject_hash = 0;
  std::memcpy(&subject_hash, &bytes[offsetof(abi::CommandTraits, subject_hash)], sizeof subject_hash);
  traits.set_subject_hash(subject_hash);
}

}  // namespace

pb::InvocationResult make_error_result(pb::InvocationResult::Verdict verdict, const Error& error) {
  pb::InvocationResult result;
  result.set_verdict(verdict);
  result.mutable_error()->set_code(get_name(error.code));
  result.mutable_error()->set_message(error.message);
  return result;
}

LoadedModule::LoadedModule(std::string hash, std::string_view wasm, std::unique_ptr<Engine> engine)
    : hash_(std::move(hash)), description_(read_module_description(wasm)), engine_(std::move(engine)) {}

pb::InvocationResult LoadedModule::run_instance(HostCalls& host) {
  // The zygote loads modules but must run none of their code.
  if (!std::exchange(has_run_constructors_, true)) constructor_fault_ = run_constructors();
  pb::InvocationResult result;
  if (constructor_fault_) {
    set_fault(result, *constructor_fault_, host);
    return result;
  }

  const Execution execution =
      engine_->invoke_module(host, static_cast<int64_t>(host.get_fuel_limit()), host.get_input_size());
  result.set_fuel_limit(host.get_fuel_limit() + host.get_withheld_fuel());
  result.set_is_priority(host.is_priority());
  if (std::string text = host.take_output(Channel::kPreconditions); !text.empty())
    result.set_preconditions(std::move(text));
  take_traits(host, result);
  result.set_fuel_used(host.get_fuel_limit() - std::max<int64_t>(execution.fuel, 0));
  const auto kind = classify_execution(execution, host);
  if (kind == FaultKind::kFuelExhausted && host.get_withheld_fuel() > 0) {
    result.set_verdict(pb::InvocationResult::FAULT);
    result.mutable_error()->set_code(get_name(ErrorCode::kFuelUnderestimated));
    result.mutable_error()->set_message("the command affects more records than in its dry run");
  } else if (kind) {
    set_fault(result, describe_fault(*kind, execution, host), host);
    take_batch_index(host, *result.mutable_error());
  } else if (execution.return_value == pb::InvocationResult::OK) {
    if (std::string response = host.take_output(Channel::kResponse); !response.empty()) {
      result.set_response(std::move(response));
    }
  } else {
    result.set_verdict(static_cast<pb::InvocationResult::Verdict>(execution.return_value));
    *result.mutable_error() = take_module_error(host);
  }
  return result;
}

std::optional<pb::Fault> LoadedModule::run_constructors() {
  const SpeculativeRecords no_records;
  HostCalls host(get_interface(), no_records, pb::Invocation::default_instance(), abi::Operation::kQuery, {});
  const Execution execution = engine_->run_constructors(host, kConstructorFuel);
  const auto kind = classify_execution(execution, host);
  return kind ? std::optional(describe_fault(*kind, execution, host)) : std::nullopt;
}

pb::Fault LoadedModule::describe_fault(FaultKind kind, const Execution& execution, HostCalls& host) const {
  pb::Fault fault;
  fault.set_kind(kFaultKindNames[static_cast<size_t>(kind)]);
  fault.set_module_hash(hash_);
  const auto& names = description_.function_names;
  if (const auto name = names.find(execution.function_index); name != names.end()) {
    fault.set_function(name->second);
  }
  fault.set_detail(host.take_output(Channel::kFaultDetail));
  if (fault.detail().empty()) fault.set_detail(host.take_output(Channel::kErrorMessage));
  return fault;
}

}  // namespace clustermap::sandbox
