// Runs a module's WebAssembly in the wabt interpreter.
#include <wabt/binary-reader-nop.h>
#include <wabt/binary-reader.h>
#include <wabt/cast.h>
#include <wabt/interp/binary-reader-interp.h>
#include <wabt/interp/interp.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <stdexcept>

#include "module/abi.h"
#include "sandbox/engine.h"

namespace clustermap::sandbox {
namespace {

namespace interp = wabt::interp;

struct UnsupportedModule : std::runtime_error {
  using runtime_error::runtime_error;
};

// One letter per parameter, a colon, and one letter per result: `i` for i32 and `l` for i64.
std::string format_signature(const interp::FuncType& type) {
  const auto format_types = [](const interp::ValueTypes& types) {
    std::string letters;
    for (const wabt::Type value : types)
      letters += value == wabt::Type::I32 ? 'i' : value == wabt::Type::I64 ? 'l' : '?';
    return letters;
  };
  return format_types(type.params) + ":" + format_types(type.results);
}

// All imports must name `interface_name`.
HostCall find_host_call(const interp::ImportType& import, const std::string& interface_name) {
  static const std::unordered_map<std::string_view, HostCall> kHostCalls = {
      {"read_input i:", kReadInputCall},
      {"get_record iiii:i", kGetRecordCall},
      {"seek_key iiii:i", kSeekKeyCall},
      {"put_record iiii:", kPutRecordCall},
      {"delete_record ii:", kDeleteRecordCall},
      {"write_output iii:", kWriteOutputCall},
      {"enter_stage i:", kEnterStageCall},
      {"add_fuel l:", kAddFuelCall},
      {"raise_fault i:", kRaiseFaultCall},
      {"crash_worker :", kCrashWorkerCall},
      {"get_process_random :l", kGetProcessRandomCall},
      {"get_used_fuel :l", kGetUsedFuelCall},
      {"declare_priority :", kDeclarePriorityCall},
  };
  const HostInterface* interface = find_host_interface(import.module);
  if (interface == nullptr || import.module != interface_name) {
    throw UnsupportedModule("the module needs the host interface " + import.module + ", and this binary provides " +
                            abi::kImportModule);
  }
  const auto* type = wabt::dyn_cast<interp::FuncType>(import.type.get());
  const auto call = type == nullptr ? kHostCalls.end() : kHostCalls.find(import.name + " " + format_signature(*type));
  if (call == kHostCalls.end()) {
    throw UnsupportedModule("the module imports the unknown host call " + import.name);
  }
  return call->second;
}

Trap classify_trap(const std::string& message) {
  if (message.rfind("out of bounds memory access", 0) == 0) return kMemoryAccessTrap;
  return message == "integer divide by zero" ? kDivisionByZeroTrap : kOtherTrap;
}

class Interpreter final : public Engine {
 public:
  explicit Interpreter(interp::ModuleDesc description) : module_(interp::Module::New(store_, std::move(description))) {
    if (!module_->desc().starts.empty()) throw UnsupportedModule("the module has a start function");
    for (const interp::ImportType& import : module_->import_types()) {
      const HostCall call = find_host_call(import, module_->import_types().front().module);
      imports_.push_back(interp::HostFunc::New(
          store_, *wabt::cast<interp::FuncType>(import.type.get()),
          [this, call](interp::Thread&, const interp::Values& parameters, interp::Values& results,
                       interp::Trap::Ptr* trap) { return call_host(call, parameters, results, *trap); }));
    }
    create_instance();
  }

  Execution run_constructors(HostCallHandler& host, int64_t fuel) override {
    const Execution execution = execute_guest_code(host, fuel, *constructors_, {});
    call_depth_->UnsafeSet(interp::Value::Make(0U));
    memory_snapshot_.assign(memory_->UnsafeData(), memory_->UnsafeData() + memory_->ByteSize());
    for (const interp::Ref global : instance_->globals()) {
      globals_snapshot_.push_back(store_.UnsafeGet<interp::Global>(global)->Get());
    }
    return execution;
  }

  Execution invoke_module(HostCallHandler& host, int64_t fuel, uint32_t input_size) override {
    restore_snapshot();
    return execute_guest_code(host, fuel, *entry_point_, {interp::Value::Make(input_size)});
  }

 private:
  void create_instance() {
    interp::RefVec imports;
    for (const auto& import : imports_) imports.push_back(import.ref());
    interp::Trap::Ptr trap;
    instance_.reset();  // Assignment alone would leak the garbage collector's root.
    instance_ = interp::Instance::Instantiate(store_, module_.ref(), imports, &trap);
    if (!instance_) throw UnsupportedModule("cannot instantiate the module: " + trap->message());
    memory_ = get_export<interp::Memory>("memory");
    fuel_ = get_export<interp::Global>("fuel");
    call_depth_ = get_export<interp::Global>("call_depth");
    function_index_ = get_export<interp::Global>("function_index");
    stack_pointer_ = get_export<interp::Global>("stack_pointer");
    constructors_ = get_export<interp::Func>("_initialize");
    entry_point_ = get_export<interp::Func>("invoke");
    if (format_signature(constructors_->type()) != ":" || format_signature(entry_point_->type()) != "i:i") {
      throw UnsupportedModule("an exported function of the module has the wrong signature");
    }
    store_.Collect();
  }

  template <typename Object>
  Object* get_export(const std::string& name) {
    for (size_t index = 0; index < instance_->exports().size(); ++index) {
      const interp::Ref object = instance_->exports()[index];
      if (module_->export_types()[index].name == name && store_.Is<Object>(object)) {
        return store_.UnsafeGet<Object>(object).get();
      }
    }
    throw UnsupportedModule("the module does not export " + name);
  }

  void restore_snapshot() {
    if (memory_->ByteSize() != memory_snapshot_.size()) {
      // A memory cannot shrink.
      create_instance();
      memory_->Grow((memory_snapshot_.size() - memory_->ByteSize()) / WABT_PAGE_SIZE);
    }
    std::copy(memory_snapshot_.begin(), memory_snapshot_.end(), memory_->UnsafeData());
    for (size_t index = 0; index < globals_snapshot_.size(); ++index) {
      store_.UnsafeGet<interp::Global>(instance_->globals()[index])->UnsafeSet(globals_snapshot_[index]);
    }
  }

  Execution execute_guest_code(HostCallHandler& host, int64_t fuel, interp::Func& function,
                               const interp::Values& parameters) {
    host_ = &host;
    fuel_->UnsafeSet(interp::Value::Make(fuel));
    interp::Values results;
    interp::Trap::Ptr trap;
    Execution execution;
    if (Failed(function.Call(store_, parameters, results, &trap))) {
      execution.trap = classify_trap(trap->message());
      trap.reset();
      store_.Collect();
    } else if (!results.empty()) {
      execution.return_value = results[0].Get<uint32_t>();
    }
    execution.fuel = fuel_->UnsafeGet<int64_t>();
    execution.call_depth = call_depth_->UnsafeGet<uint32_t>();
    execution.function_index = function_index_->UnsafeGet<uint32_t>();
    execution.stack_pointer = stack_pointer_->UnsafeGet<int32_t>();
    return execution;
  }

  wabt::Result call_host(HostCall call, const interp::Values& parameters, interp::Values& results,
                         interp::Trap::Ptr& trap) {
    HostCallArguments arguments = {};
    std::transform(parameters.begin(), parameters.end(), arguments.values, [call](const interp::Value& value) {
      return call == kAddFuelCall ? value.Get<uint64_t>() : value.Get<uint32_t>();
    });
    auto fuel = fuel_->UnsafeGet<int64_t>();
    const auto result =
        host_->handle_call(call, arguments, reinterpret_cast<char*>(memory_->UnsafeData()), memory_->ByteSize(), fuel);
    fuel_->UnsafeSet(interp::Value::Make(fuel));
    if (!result) {
      trap = interp::Trap::New(store_, "host call");
      return wabt::Result::Error;
    }
    if (call == kGetProcessRandomCall || call == kGetUsedFuelCall) {
      results[0].Set(*result);
    } else if (!results.empty()) {
      results[0].Set(static_cast<uint32_t>(*result));
    }
    return wabt::Result::Ok;
  }

  interp::Store store_;
  interp::Module::Ptr module_;
  std::vector<interp::HostFunc::Ptr> imports_;
  interp::Instance::Ptr instance_;
  // The exports of `instance_`.
  interp::Memory* memory_ = nullptr;
  interp::Global* fuel_ = nullptr;
  interp::Global* call_depth_ = nullptr;
  interp::Global* function_index_ = nullptr;
  interp::Global* stack_pointer_ = nullptr;
  interp::Func* constructors_ = nullptr;
  interp::Func* entry_point_ = nullptr;

  std::vector<uint8_t> memory_snapshot_;
  interp::Values globals_snapshot_;
  HostCallHandler* host_ = nullptr;
};

struct DescriptionReader final : wabt::BinaryReaderNop {
  wabt::Result OnImport(wabt::Index, wabt::ExternalKind, std::string_view module_name, std::string_view) override {
    const HostInterface* interface = find_host_interface(module_name);
    if (interface != nullptr) description.interface = interface;
    description.has_unknown_interface |= interface == nullptr;
    return wabt::Result::Ok;
  }

  wabt::Result OnExport(wabt::Index, wabt::ExternalKind, wabt::Index, std::string_view name) override {
    const std::string_view prefix = abi::kRecordFormatExportPrefix;
    if (name.substr(0, prefix.size()) == prefix) {
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), description.record_format);
    }
    return wabt::Result::Ok;
  }

  wabt::Result OnFunctionName(wabt::Index index, std::string_view name) override {
    description.function_names.emplace(index, name);
    return wabt::Result::Ok;
  }

  ModuleDescription description;
};

}  // namespace

Result<std::unique_ptr<Engine>> load_interpreter(std::string_view wasm) try {
  interp::ModuleDesc description;
  wabt::Errors errors;
  if (Failed(interp::ReadBinaryInterp("module", wasm.data(), wasm.size(), {}, &errors, &description))) {
    throw UnsupportedModule("the module is not valid WebAssembly");
  }
  return {std::make_unique<Interpreter>(std::move(description))};
} catch (const UnsupportedModule& error) {
  return Error{ErrorCode::kUnsupportedModule, error.what()};
}

ModuleDescription read_module_description(std::string_view wasm) {
  wabt::ReadBinaryOptions options;
  options.read_debug_names = true;
  options.skip_function_bodies = true;
  DescriptionReader reader;
  wabt::ReadBinary(wasm.data(), wasm.size(), &reader, options);
  return std::move(reader.description);
}

}  // namespace clustermap::sandbox
