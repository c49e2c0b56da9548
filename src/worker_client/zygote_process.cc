#include "worker_client/zygote_process.h"

#include <spdlog/spdlog.h>

#include "protocol/worker.pb.h"

namespace clustermap {

ZygoteProcess::ZygoteProcess(net::EventLoop& loop, const std::filesystem::path& module_directory,
                             std::string_view active_module, net::Clock::duration start_delay, net::Callback on_exit)
    : loop_(loop) {
  connection_->start({.on_frame = [](std::string_view) {}, .on_close = [](const std::string&) {}});
  start_timer_.start_once(start_delay, [this, module_directory, on_exit = std::move(on_exit)] {
    try {
      const UniqueDescriptor inherited_socket = std::move(sockets_.remote);
      process_.emplace(loop_, std::vector<std::string>{"worker", "--module-directory", module_directory},
                       inherited_socket.get(), [on_exit](int /*wait_status*/) { on_exit(); });
    } catch (const std::system_error& error) {
      spdlog::error("worker_start_failed error={}", error.what());
      on_exit();
    }
  });
  pb::WorkerRequest request;
  request.set_active_module(std::string(active_module));
  connection_->send_message(request);
}

net::ConnectionPtr ZygoteProcess::start_executor() {
  SocketPair sockets = create_socket_pair();
  connection_->send_descriptors(std::array{sockets.remote.get()});
  pb::WorkerRequest request;
  request.set_start_executor(true);
  connection_->send_message(request);
  return net::adopt_unix_socket(loop_, sockets.local.release());
}

}  // namespace clustermap
