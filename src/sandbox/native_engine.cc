// Runs the shared object that wasm2c compiled from a module.
#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csetjmp>
#include <csignal>
#include <cstring>
#include <vector>

#include "os/descriptors.h"
#include "os/system_call.h"
#include "sandbox/engine.h"
#include "sandbox/linear_memory.h"

namespace clustermap::sandbox {
namespace {

// A shared object loaded from memory.
class SharedObject {
 public:
  // dlopen identifies an object by its path, so the descriptor stays open to keep the path unique.
  explicit SharedObject(std::string_view contents)
      : file_(check_system_call(memfd_create("module.so", MFD_CLOEXEC), "memfd_create")) {
    write_all(file_.get(), contents);
    handle_.reset(dlopen(("/proc/self/fd/" + std::to_string(file_.get())).c_str(), RTLD_NOW | RTLD_LOCAL));
  }

  // Returns nullptr and sets dlerror() if loading failed or the symbol is absent.
  const void* find_symbol(const char* name) const { return handle_ ? dlsym(handle_.get(), name) : nullptr; }

 private:
  UniqueDescriptor file_;
  std::unique_ptr<void, decltype(&dlclose)> handle_{nullptr, &dlclose};
};

class NativeEngine final : public Engine {
 public:
  NativeEngine(SharedObject shared_object, const NativeModule& module)
      : shared_object_(std::move(shared_object)), module_(module), instance_(module.instance_size) {}

  Execution run_constructors(HostCallHandler& host, int64_t fuel) override {
    static constexpr NativeHost kHost{call_host, grow_memory, raise_trap};
    install_signal_handler();
    const Execution execution = execute_guest_code(host, [&] {
      module_.create_instance(instance_.data(), &kHost);
      get_global<int64_t>(module_.fuel_offset) = fuel;
      module_.run_constructors(instance_.data());
      return 0U;
    });
    get_global<uint32_t>(module_.call_depth_offset) = 0;
    instance_snapshot_ = instance_;
    memory_.take_snapshot();
    return execution;
  }

  Execution invoke_module(HostCallHandler& host, int64_t fuel, uint32_t input_size) override {
    memory_.restore_snapshot();
    std::memcpy(instance_.data(), instance_snapshot_.data(), instance_.size());
    get_global<int64_t>(module_.fuel_offset) = fuel;
    return execute_guest_code(host, [&] { return module_.invoke_module(instance_.data(), input_size); });
  }

 private:
  template <typename Integer>
  Integer& get_global(size_t offset) {
    return *reinterpret_cast<Integer*>(instance_.data() + offset);
  }

  template <typename Function>
  Execution execute_guest_code(HostCallHandler& host, const Function& function) {
    host_ = &host;
    trap_ = kNoTrap;
    volatile uint32_t return_value = 0;
    running_engine = this;
    if (sigsetjmp(trap_target_, 0) == 0) return_value = function();
    running_engine = nullptr;
    return {.trap = trap_,
            .return_value = return_value,
            .fuel = get_global<int64_t>(module_.fuel_offset),
            .call_depth = get_global<uint32_t>(module_.call_depth_offset),
            .function_index = get_global<uint32_t>(module_.function_index_offset),
            .stack_pointer = get_global<int32_t>(module_.stack_pointer_offset)};
  }

  static uint64_t call_host(HostCall call, const HostCallArguments* arguments) {
    NativeEngine& engine = *running_engine;
    const auto result =
        engine.host_->handle_call(call, *arguments, engine.memory_.get_data(), engine.memory_.get_size(),
                                  engine.get_global<int64_t>(engine.module_.fuel_offset));
    if (!result) raise_trap(kOtherTrap);
    return *result;
  }

  static char* grow_memory(uint32_t size) {
    running_engine->memory_.grow_memory(size);
    return running_engine->memory_.get_data();
  }

  [[noreturn]] static void raise_trap(Trap trap) {
    running_engine->trap_ = trap;
    siglongjmp(running_engine->trap_target_, 1);
  }

  // SA_NODEFER leaves the signal unblocked, so a jump out of the handler need not restore the signal mask.
  static void install_signal_handler() {
    struct sigaction action = {};
    action.sa_sigaction = handle_segmentation_fault;
    action.sa_flags = SA_SIGINFO | SA_NODEFER | SA_ONSTACK;
    struct sigaction replaced_action = {};
    check_system_call(sigaction(SIGSEGV, &action, &replaced_action), "sigaction");
    if (replaced_action.sa_sigaction != handle_segmentation_fault) previous_action = replaced_action;
  }

  static void handle_segmentation_fault(int signal_number, siginfo_t* info, void* /*context*/) {
    const bool is_from_kernel = info->si_code > 0;
    if (running_engine != nullptr && is_from_kernel) {
      if (running_engine->memory_.handle_write_fault(info->si_addr)) return;
      if (running_engine->memory_.is_guard_address(info->si_addr)) raise_trap(kMemoryAccessTrap);
    }
    if (!is_from_kernel) _exit(128 + signal_number);
    // A fault of the host itself. The instruction faults again, under the previous handler.
    sigaction(SIGSEGV, &previous_action, nullptr);
  }

  // The executor's other thread runs no module.
  static inline thread_local NativeEngine* running_engine = nullptr;
  static inline struct sigaction previous_action = {};

  SharedObject shared_object_;
  const NativeModule& module_;
  std::vector<char> instance_;
  std::vector<char> instance_snapshot_;
  LinearMemory memory_;
  HostCallHandler* host_ = nullptr;
  Trap trap_ = kNoTrap;
  sigjmp_buf trap_target_ = {};
};

}  // namespace

Result<std::unique_ptr<Engine>> load_native_engine(std::string_view contents) try {
  SharedObject shared_object(contents);
  const auto* module = static_cast<const NativeModule*>(shared_object.find_symbol(CLUSTERMAP_NATIVE_MODULE_SYMBOL));
  if (module == nullptr)
    return Error{ErrorCode::kUnsupportedModule, std::string("cannot load the shared object: ") + dlerror()};
  return {std::make_unique<NativeEngine>(std::move(shared_object), *module)};
} catch (const std::system_error& error) {
  return Error{ErrorCode::kUnsupportedModule, error.what()};
}

}  // namespace clustermap::sandbox
