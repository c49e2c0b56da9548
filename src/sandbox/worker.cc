#include "sandbox/worker.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "os/descriptors.h"
#include "os/system_call.h"
#include "protocol/framing.h"
#include "sandbox/confinement.h"
#include "sandbox/executor.h"
#include "sandbox/module_directory.h"
#include "sandbox/request_reader.h"

namespace clustermap::sandbox {
namespace {

// Returns at the next `start_executor` request.
void serve_installs(RequestReader& reader, SpeculativeRecords& records) {
  pb::WorkerRequest::Install install;
  while (true) {
    const pb::WorkerRequest& request = reader.read_request();
    if (request.has_start_executor()) return;
    if (!parse_message(request.encoded_installs(), install)) throw std::runtime_error("malformed encoded_installs");
    records.install_writes(install.command_index(), install.writes());
  }
}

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

pid_t fork_executor(const UniqueDescriptor& socket, Invoker& invoker, SpeculativeRecords& records) {
  const pid_t zygote_id = getpid();
  if (const pid_t executor_id = check_system_call(fork(), "fork")) return executor_id;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != zygote_id) _exit(0);
  run_executor(socket.get(), invoker, records);
}

[[noreturn]] void run_zygote(int control_socket, const std::filesystem::path& module_directory,
                             const EmbeddedModule& embedded_module) {
  const UniqueDescriptor socket = receive_descriptor(control_socket);
  RequestReader reader(socket.get());
  SpeculativeRecords records;
  serve_installs(reader, records);
  Invoker invoker = load_native_modules(module_directory, embedded_module, records.find_record(kModuleHashKey));
  confine_zygote();

  pid_t executor_id = fork_executor(receive_descriptor(control_socket), invoker, records);
  while (true) {
    serve_installs(reader, records);
    kill(executor_id, SIGKILL);
    // Waiting for the exit first would delay the replacement.
    waitpid(std::exchange(executor_id, fork_executor(receive_descriptor(control_socket), invoker, records)), nullptr,
            0);
  }
}

}  // namespace

int run_worker(int descriptor, const std::filesystem::path& module_directory, const EmbeddedModule& embedded_module) {
  try {
    run_zygote(descriptor, module_directory, embedded_module);
  } catch (const std::exception& error) {
    spdlog::error("worker_failed error={}", error.what());
    _exit(1);
  }
}

}  // namespace clustermap::sandbox
