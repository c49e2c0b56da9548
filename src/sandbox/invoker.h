#pragma once

#include <map>

#include "sandbox/embedded_module.h"
#include "sandbox/loaded_module.h"

namespace clustermap::sandbox {

// Computes the result of an invocation of any kind, with the module that the records name. Does no I/O.
class Invoker {
 public:
  // Makes `module` run natively. Every other module runs in the interpreter.
  Status add_native_module(const EmbeddedModule& module);
  // Adds the writes of an APPLY to `records` as speculative writes.
  pb::InvocationResult run_invocation(SpeculativeRecords& records, const pb::Invocation& invocation);
  // True if the latest module to run ran in the interpreter.
  bool is_interpreting() const { return is_interpreting_; }

 private:
  pb::InvocationResult run_active_module(const SpeculativeRecords& records, const pb::Invocation& invocation);
  pb::InvocationResult activate_module(const SpeculativeRecords& records, const pb::Invocation& invocation);
  // Calls `get_wasm` only if the module is not loaded.
  Result<LoadedModule*> load_module(std::string_view hash, const std::function<std::string_view()>& get_wasm);

  std::map<std::string, LoadedModule, std::less<>> native_modules_;
  // The module that the interpreter ran last.
  std::string interpreted_hash_;
  std::optional<LoadedModule> interpreted_module_;
  bool is_interpreting_ = false;
};

}  // namespace clustermap::sandbox
