#include "replica/outcome.h"

#include "store/database.h"

namespace clustermap::replica {

pb::CommandError make_error(ErrorCode code, std::string message) {
  pb::CommandError error;
  error.set_code(get_name(code));
  error.set_message(std::move(message));
  error.set_retryable(is_retryable(code));
  return error;
}

pb::CommandError make_fault(std::string_view kind, std::string message, std::string_view module_hash) {
  pb::CommandError error = make_error(ErrorCode::kFault, std::move(message));
  pb::Fault& fault = *error.mutable_fault();
  fault.set_stage("apply");
  fault.set_kind(std::string(kind));
  fault.set_module_hash(std::string(module_hash));
  return error;
}

pb::CommandError make_deferral() {
  return make_error(ErrorCode::kFuelUnderestimated,
                    "the command was not executed, because an earlier one made the workers fail; it may be repeated");
}

pb::Execution encode_execution(pb::Outcome outcome) {
  pb::Execution execution;
  if (outcome.error().has_fault()) {
    pb::Fault& fault = *outcome.mutable_error()->mutable_fault();
    execution.mutable_fault_function()->swap(*fault.mutable_function());
    execution.mutable_fault_detail()->swap(*fault.mutable_detail());
    execution.mutable_fault_reproducer()->swap(*fault.mutable_reproducer());
  }
  outcome.SerializeToString(execution.mutable_outcome());
  return execution;
}

pb::Execution encode_rejection(pb::CommandError error) {
  pb::Outcome outcome;
  *outcome.mutable_error() = std::move(error);
  return encode_execution(std::move(outcome));
}

void decode_outcome(const pb::Execution& execution, pb::Outcome& outcome) {
  if (!outcome.ParseFromString(execution.outcome())) {
    *outcome.mutable_error() = make_error(ErrorCode::kMalformedOutcome, "the committed outcome is not a valid message");
  }
  if (outcome.has_error()) outcome.clear_writes();
  if (outcome.error().has_fault()) {
    pb::Fault& fault = *outcome.mutable_error()->mutable_fault();
    fault.set_function(execution.fault_function());
    fault.set_detail(execution.fault_detail());
    fault.set_reproducer(execution.fault_reproducer());
  }
}

Digest extend_chain_hash(const Digest& parent_hash, uint64_t entry_hash, const pb::Execution& execution) {
  return compute_sha256({to_view(parent_hash), store::encode_number(entry_hash), execution.outcome()});
}

}  // namespace clustermap::replica
