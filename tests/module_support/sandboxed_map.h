#pragma once

#include "module_support/test_map.h"
#include "sandbox/invoker.h"
#include "sandbox/module_directory.h"

namespace clustermap::module_support {

// Runs the program's embedded module on `map`, in the real sandbox.
struct SandboxedMap {
  explicit SandboxedMap(TestMap initial_map) : map(std::move(initial_map)) {
    const sandbox::EmbeddedModule embedded_module = sandbox::get_embedded_module();
    if (const Status status = invoker.add_native_module(embedded_module); !status) {
      throw std::runtime_error(status.error().message);
    }
    map.records.put_record(kModuleCodeKey, embedded_module.wasm);
    map.records.put_record(kModuleHashKey, sandbox::compute_module_hash(embedded_module.wasm));
    records = sandbox::SpeculativeRecords(map.records);
  }

  // Leaves the records unchanged.
  pb::InvocationResult run_operation(pb::Invocation::Operation operation, const pb::Command& command) {
    records.discard_speculative_writes();
    return invoker.run_invocation(records, map.make_invocation(operation, command));
  }

  pb::InvocationResult apply_command(const pb::Command& command) {
    pb::InvocationResult result = run_operation(pb::Invocation::APPLY, command);
    apply_writes(map.records, result.writes());
    records.install_records(0, map.records);
    return result;
  }

  // Activates the module as the successor of another, and leaves the records unchanged.
  pb::InvocationResult check_map() {
    const auto install_hash = [this](std::string_view hash) {
      RecordSet committed = map.records;
      committed.put_record(kModuleHashKey, hash);
      records.discard_speculative_writes();
      records.install_records(0, committed);
    };
    pb::Command command = make_command(sandbox::get_embedded_module().wasm, kLocalPrincipal);
    command.set_kind(pb::Command::ACTIVATE_MODULE);
    install_hash("other");
    pb::InvocationResult result = run_operation(pb::Invocation::APPLY, command);
    install_hash(*map.records.find_record(kModuleHashKey));
    return result;
  }

  TestMap map;
  sandbox::SpeculativeRecords records;  // A copy of `map.records`.
  sandbox::Invoker invoker;
};

}  // namespace clustermap::module_support
