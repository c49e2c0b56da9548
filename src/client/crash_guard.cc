#include "client/crash_guard.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <tuple>

namespace clustermap::client {
namespace {

constexpr unsigned kChildTimeoutSeconds = 30;

// The application's crash handlers must not run in the child.
[[noreturn]] void run_child(const std::function<Status()>& step, int result_descriptor) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_DUMPABLE, 0);
  sigset_t blocked_signals;
  sigfillset(&blocked_signals);
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGALRM}) {
    std::signal(signal_number, SIG_DFL);
    sigdelset(&blocked_signals, signal_number);
  }
  pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
  alarm(kChildTimeoutSeconds);
  std::ignore = step();
  std::ignore = write(result_descriptor, "", 1);
  _exit(0);
}

// The result comes through a pipe, because the application may reap the child. If no child can be started, the step
// runs unguarded: the mark may be that of a kill.
bool fails_in_child(const std::function<Status()>& step) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  const UniqueDescriptor read_end(descriptors[0]);
  const UniqueDescriptor write_end(descriptors[1]);
  const pid_t process_id = fork();
  if (process_id < 0) return false;
  if (process_id == 0) run_child(step, write_end.get());
  TEMP_FAILURE_RETRY(waitpid(process_id, nullptr, 0));
  char result = 0;
  return read(read_end.get(), &result, 1) != 1;
}

}  // namespace

Status CrashGuard::run_step(EpochNumber first_epoch, EpochNumber newest_epoch, const std::function<Status()>& step) {
  if (path_.empty()) return step();
  if (!file_) load_marks();
  if (first_epoch <= last_suspect_epoch_ && fails_in_child(step)) {
    // The record may still be in the map.
    last_suspect_epoch_ = std::max<uint64_t>(last_suspect_epoch_, newest_epoch);
    store_marks(0);
    return Error{ErrorCode::kIndexFailed,
                 fmt::format("this library crashes or hangs on the map of epoch {} or a later one", first_epoch)};
  }
  store_marks(newest_epoch);
  const Status status = step();
  store_marks(0);
  return status;
}

void CrashGuard::load_marks() {
  file_.emplace(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  Marks marks;
  std::ignore = pread(file_->get(), &marks, sizeof marks, 0);
  last_suspect_epoch_ = std::max(marks.last_suspect_epoch, marks.running_step_epoch);
}

void CrashGuard::store_marks(uint64_t running_step_epoch) const {
  const Marks marks{last_suspect_epoch_, running_step_epoch};
  std::ignore = pwrite(file_->get(), &marks, sizeof marks, 0);
}

}  // namespace clustermap::client
