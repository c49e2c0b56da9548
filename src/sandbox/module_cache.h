#pragma once

#include <functional>
#include <map>

#include "sandbox/embedded_module.h"
#include "sandbox/loaded_module.h"

namespace clustermap::sandbox {

// The modules that a process has loaded.
class ModuleCache {
 public:
  // Makes `module` run natively. Every other module runs in the interpreter.
  Status add_native_module(const EmbeddedModule& module);
  // Calls `get_wasm` only if the module is not loaded.
  Result<std::shared_ptr<LoadedModule>> load_module(std::string_view hash,
                                                    const std::function<std::string_view()>& get_wasm);
  Result<std::shared_ptr<LoadedModule>> load_module(std::string_view wasm);
  Result<std::shared_ptr<LoadedModule>> load_active_module(const RecordView& records);
  // True if the latest module to be loaded runs in the interpreter.
  bool is_interpreting() const { return is_interpreting_; }

 private:
  std::map<std::string, std::shared_ptr<LoadedModule>, std::less<>> native_modules_;
  std::shared_ptr<LoadedModule> interpreted_module_;  // The latest.
  bool is_interpreting_ = false;
};

}  // namespace clustermap::sandbox
