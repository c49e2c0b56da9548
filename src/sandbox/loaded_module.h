#pragma once

#include "sandbox/engine.h"
#include "sandbox/host_calls.h"

namespace clustermap::sandbox {

pb::InvocationResult make_error_result(pb::InvocationResult::Verdict verdict, const Error& error);

// A module in an engine. Its results depend only on the WebAssembly, the records and the invocation.
class LoadedModule {
 public:
  LoadedModule(std::string hash, std::string_view wasm, std::unique_ptr<Engine> engine);

  const std::string& get_hash() const { return hash_; }
  const HostInterface& get_interface() const { return *description_.interface; }
  bool is_retired() const { return description_.is_retired(); }
  uint32_t get_record_format() const { return description_.record_format; }

  // Runs a fresh instance. The caller takes any writes from `host`.
  pb::InvocationResult run_instance(HostCalls& host);

 private:
  // Returns the fault that every invocation then has, if the constructors trap.
  std::optional<pb::Fault> run_constructors();
  pb::Fault describe_fault(abi::FaultKind kind, const Execution& execution, HostCalls& host) const;

  std::string hash_;
  ModuleDescription description_;
  std::unique_ptr<Engine> engine_;
  bool has_run_constructors_ = false;
  std::optional<pb::Fault> constructor_fault_;
};

}  // namespace clustermap::sandbox
