#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

#include "base/result.h"
#include "sandbox/host_interface.h"
#include "sandbox/native_interface.h"

// The two engines that run a module. They execute the same instrumented WebAssembly, so they return the same Execution.
// This header also compiles as C++17, which wabt's interpreter headers need.
namespace clustermap::sandbox {

class HostCallHandler {
 public:
  // Subtracts the call's charge from `fuel`. Returns nullopt to trap.
  virtual std::optional<uint64_t> handle_call(HostCall call, const HostCallArguments& arguments, char* memory,
                                              size_t memory_size, int64_t& fuel) = 0;

 protected:
  ~HostCallHandler() = default;
};

// How a call into the module ended, with the final values of the globals that toolchain/instrument.cc describes.
struct Execution {
  Trap trap = kNoTrap;
  uint32_t return_value = 0;
  int64_t fuel = 0;
  uint32_t call_depth = 0;
  uint32_t function_index = 0;
  int32_t stack_pointer = 0;
};

// Only one thread of a process may use engines.
class Engine {
 public:
  virtual ~Engine() = default;
  // Runs the static constructors and snapshots the instance. Call it once, first.
  virtual Execution run_constructors(HostCallHandler& host, int64_t fuel) = 0;
  // Restores the snapshot and calls module_invoke.
  virtual Execution invoke_module(HostCallHandler& host, int64_t fuel, uint32_t input_size) = 0;
};

// Both return the error `unsupported_module`. Loading a shared object needs system calls that a confined process lacks.
Result<std::unique_ptr<Engine>> load_native_engine(std::string_view shared_object);
Result<std::unique_ptr<Engine>> load_interpreter(std::string_view wasm);

struct ModuleDescription {
  const HostInterface* interface = kHostInterfaces.data();
  bool has_unknown_interface = false;
  uint32_t record_format = abi::kFirstRecordFormat;
  std::unordered_map<uint32_t, std::string> function_names;  // By function index.

  // True for the module of release 0.5 or earlier, which this release does not run. An activation still converts its
  // records, because that runs only the incoming module.
  bool is_retired() const { return has_unknown_interface && record_format < abi::kOldestRollbackFormat; }
};

ModuleDescription read_module_description(std::string_view wasm);

}  // namespace clustermap::sandbox
