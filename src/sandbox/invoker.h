#pragma once

#include "sandbox/module_cache.h"
#include "sandbox/speculative_records.h"
#include "sandbox/write_check_runner.h"

namespace clustermap::sandbox {

// Computes the result of an invocation of any kind, with the module that the records name. Does no I/O.
class Invoker {
 public:
  // Makes `module` run natively. Every other module runs in the interpreter.
  Status add_native_module(const EmbeddedModule& module) { return modules_.add_native_module(module); }
  // Adds the writes of an APPLY to `records` as speculative writes, after `check_runner` has seen them.
  pb::InvocationResult run_invocation(SpeculativeRecords& records, const pb::Invocation& invocation,
                                      WriteCheckRunner* check_runner = nullptr);
  // True if the latest module to run ran in the interpreter.
  bool is_interpreting() const { return modules_.is_interpreting(); }

 private:
  pb::InvocationResult run_active_module(const SpeculativeRecords& records, const pb::Invocation& invocation);

  ModuleCache modules_;
};

}  // namespace clustermap::sandbox
