#pragma once

#include <optional>

#include "net/child_process.h"
#include "net/connection.h"
#include "os/descriptors.h"

namespace clustermap {

// The owner's end of a worker's zygote (see protocol/worker.proto). Destroying it kills the zygote and its executor.
class ZygoteProcess {
 public:
  // Starts the process after `start_delay`. Calls may precede that. `active_module` is a hash, or empty.
  ZygoteProcess(net::EventLoop& loop, const std::filesystem::path& module_directory, std::string_view active_module,
                net::Clock::duration start_delay, net::Callback on_exit);

  // Returns the connection, not yet started, to a new executor that has no records.
  net::ConnectionPtr start_executor();
  // 0 before the start.
  pid_t get_process_id() const { return process_ ? process_->get_process_id() : 0; }

 private:
  net::EventLoop& loop_;
  SocketPair sockets_ = create_socket_pair();
  net::ConnectionPtr connection_ = net::adopt_unix_socket(loop_, sockets_.local.release());
  net::Timer start_timer_{loop_};
  std::optional<net::ChildProcess> process_;
};

}  // namespace clustermap
