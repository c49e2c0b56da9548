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

 private:
  pb::InvocationResult run_active_module(const SpeculativeRecords& records, const pb::Invocation& invocation);
  pb::InvocationResult activate_module(const SpeculativeRecords& records, const pb::Invocation& invocation);
  LoadedModule* find_module(std::string_view hash);
  Result<LoadedModule*> load_module(std::string_view hash, std::string_view wasm);

  std::map<std::string, LoadedModule, std::less<>> native_modules_;
  // The module that the interpreter ran last.
  std::string interpreted_hash_;
  std::optional<LoadedModule> interpreted_module_;
};

}  // namespace clustermap::sandbox
