#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "net/event_loop.h"

namespace clustermap::net {

// Another process, by default of the running executable, even if its file has been replaced. The child is killed when
// this object is destroyed or this process ends. The destructor waits for a live child; to avoid that, send SIGKILL and
// wait for `on_exit`.
class ChildProcess {
 public:
  static constexpr int kInheritedDescriptor = 3;
  using ExitHandler = std::function<void(int wait_status)>;

  struct Options {
    std::filesystem::path program{};  // Empty for the running executable.
    int error_descriptor = -1;        // Unless -1, the child's standard error.
  };

  // `arguments` follow the program name. `descriptor`, unless -1, becomes the child's kInheritedDescriptor and stays
  // open in this process.
  ChildProcess(EventLoop& loop, const std::vector<std::string>& arguments, int descriptor, ExitHandler on_exit,
               const Options& options);
  ChildProcess(EventLoop& loop, const std::vector<std::string>& arguments, int descriptor, ExitHandler on_exit)
      : ChildProcess(loop, arguments, descriptor, std::move(on_exit), Options()) {}
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  // -1 after the child has exited.
  pid_t get_process_id() const { return process_id_; }
  void send_signal(int signal_number) const;

 private:
  pid_t process_id_ = -1;
  int process_descriptor_ = -1;
  std::optional<ReadWatcher> exit_watcher_;
};

}  // namespace clustermap::net
