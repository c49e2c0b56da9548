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
  return load_module(*hash, [&] { return records.find_record(kModuleCodeKey).value_or(""); });
}

}  // namespace clustermap::sandbox
