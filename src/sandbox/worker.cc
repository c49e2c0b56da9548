#include "sandbox/worker.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "os/descriptors.h"
#include "os/system_call.h"
#include "sandbox/confinement.h"
#include "sandbox/executor.h"
#include "sandbox/module_directory.h"
#include "sandbox/request_reader.h"

namespace clustermap::sandbox {
namespace {

// A confined process cannot load code, so every module that can become active is loaded in advance.
Invoker load_native_modules(const std::filesystem::path& directory, const EmbeddedModule& embedded_module,
                            std::optional<std::string_view> active_hash) {
  Invoker invoker;
  const auto load_module = [&](const EmbeddedModule& module) {
    if (const Status status = invoker.add_native_module(module); !status) {
      spdlog::warn("module_not_loaded module={} error={}", compute_module_hash(module.wasm), status.error().message);
    }
  };
  load_module(embedded_module);
  for (const std::string& hash : update_module_directory(directory, embedded_module, active_hash)) {
    if (const auto kept = read_kept_module(directory, hash)) load_module({kept->wasm(), kept->shared_object()});
  }
  return invoker;
}

pid_t fork_executor(const UniqueDescriptor& socket, Invoker& invoker, WriteCheckRunner& check_runner) {
  const pid_t zygote_id = getpid();
  if (const pid_t executor_id = check_system_call(fork(), "fork")) return executor_id;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != zygote_id) _exit(0);
  run_executor(socket.get(), invoker, check_runner);
}

[[noreturn]] void run_zygote(int socket, const std::filesystem::path& module_directory,
                             const EmbeddedModule& embedded_module, WriteCheck* write_check) {
  RequestReader reader(socket);
  const std::string active_hash = reader.read_request().active_module();
  Invoker invoker =
      load_native_modules(module_directory, embedded_module,
                          active_hash.empty() ? std::nullopt : std::optional<std::string_view>(active_hash));
  WriteCheckRunner check_runner(write_check);
  confine_zygote();

  for (pid_t executor_id = 0;;) {
    if (!reader.read_request().start_executor()) throw std::runtime_error("the request is not start_executor");
    const pid_t previous_id = executor_id;
    if (previous_id != 0) kill(previous_id, SIGKILL);
    executor_id = fork_executor(reader.take_descriptors(1).at(0), invoker, check_runner);
    // Waiting for the exit first would delay the replacement.
    if (previous_id != 0) waitpid(previous_id, nullptr, 0);
  }
}

}  // namespace

int run_worker(int descriptor, const std::filesystem::path& module_directory, const EmbeddedModule& embedded_module,
               WriteCheck* write_check) {
  try {
    run_zygote(descriptor, module_directory, embedded_module, write_check);
  } catch (const std::exception& error) {
    spdlog::error("worker_failed error={}", error.what());
    _exit(1);
  }
}

}  // namespace clustermap::sandbox
