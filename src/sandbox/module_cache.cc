#include "sandbox/module_cache.h"

#include "sandbox/module_directory.h"

namespace clustermap::sandbox {

Status ModuleCache::add_native_module(const EmbeddedModule& module) {
  auto engine = load_native_engine(module.shared_object);
  if (!engine) return engine.error();
  const std::string hash = compute_module_hash(module.wasm);
  native_modules_.try_emplace(hash, std::make_shared<LoadedModule>(hash, module.wasm, *std::move(engine)));
  return {};
}

Result<std::shared_ptr<LoadedModule>> ModuleCache::load_module(std::string_view hash,
                                                               const std::function<std::string_view()>& get_wasm) {
  const auto native = native_modules_.find(hash);
  is_interpreting_ = native == native_modules_.end();
  if (!is_interpreting_) return native->second;
  if (interpreted_module_ && hash == interpreted_module_->get_hash()) return interpreted_module_;
  const std::string_view wasm = get_wasm();
  auto engine = load_interpreter(wasm);
  if (!engine) return engine.error();
  return interpreted_module_ = std::make_shared<LoadedModule>(std::string(hash), wasm, *std::move(engine));
}

Result<std::shared_ptr<LoadedModule>> ModuleCache::load_module(std::string_view wasm) {
  return load_module(compute_module_hash(wasm), [wasm] { return wasm; });
}

Result<std::shared_ptr<LoadedModule>> ModuleCache::load_active_module(const RecordView& records) {
  const auto hash = records.find_record(kModuleHashKey);
  if (!hash) return Error{ErrorCode::kNoModule, "the cluster has no active module yet"};
  const auto get_wasm = [&] { return records.find_record(kModuleCodeKey).value_or(""); };
  auto module = load_module(*hash, get_wasm);
  if (module ? !(*module)->is_retired() : !read_module_description(get_wasm()).is_retired()) return module;
  return Error{ErrorCode::kUnsupportedModule,
               "the active module is that of release 0.5 or earlier; the members convert its records as soon as all of "
               "them and all relays run this release, or else finalize release 0.6 with its own programs"};
}

}  // namespace clustermap::sandbox
