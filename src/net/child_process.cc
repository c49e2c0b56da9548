#include "net/child_process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <system_error>

namespace clustermap::net {
namespace {

struct ChildSetup {
  pid_t parent_id;
  int descriptor;
  int error_descriptor;
  const char* program;
  char* const* arguments;
};

// Runs in the parent's address space, so it may only make system calls. posix_spawn cannot set PR_SET_PDEATHSIG.
int execute_child(void* setup_pointer) {
  const ChildSetup& setup = *static_cast<ChildSetup*>(setup_pointer);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != setup.parent_id) return 1;
  if (setup.error_descriptor >= 0) dup2(setup.error_descriptor, STDERR_FILENO);
  int first_closed_descriptor = ChildProcess::kInheritedDescriptor;
  if (setup.descriptor >= 0) {
    fcntl(dup2(setup.descriptor, ChildProcess::kInheritedDescriptor), F_SETFD, 0);
    ++first_closed_descriptor;
  }
  closefrom(first_closed_descriptor);
  execv(setup.program, setup.arguments);
  return 127;
}

}  // namespace

ChildProcess::ChildProcess(EventLoop& loop, const std::vector<std::string>& arguments, int descriptor,
                           ExitHandler on_exit, const Options& options) {
  const bool is_own_program = options.program.empty();
  std::vector<char*> argument_pointers{is_own_program ? program_invocation_name
                                                      : const_cast<char*>(options.program.c_str())};
  for (const std::string& argument : arguments) argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  argument_pointers.push_back(nullptr);
  ChildSetup setup{getpid(), descriptor, options.error_descriptor,
                   is_own_program ? "/proc/self/exe" : options.program.c_str(), argument_pointers.data()};
  std::vector<char> stack(64 << 10);
  process_id_ = clone(execute_child, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | CLONE_PIDFD | SIGCHLD,
                      &setup, &process_descriptor_);
  if (process_id_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start a child process");

  exit_watcher_.emplace(loop, process_descriptor_, [this, on_exit = std::move(on_exit)] {
    int wait_status = 0;
    if (waitpid(process_id_, &wait_status, WNOHANG) == 0) return;
    process_id_ = -1;
    exit_watcher_.reset();
    on_exit(wait_status);
  });
}

ChildProcess::~ChildProcess() {
  exit_watcher_.reset();
  send_signal(SIGKILL);
  if (process_id_ > 0) TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
  close(process_descriptor_);
}

void ChildProcess::send_signal(int signal_number) const {
  if (process_id_ > 0) kill(process_id_, signal_number);
}

}  // namespace clustermap::net
