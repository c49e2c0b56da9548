#include "client/trial/trial_process.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "client/trial/trial_helper.h"
#include "os/resource_error.h"
#include "protocol/framing.h"

namespace clustermap::client {
namespace {

// The descriptor of the program in the child, and its path.
constexpr int kProgramDescriptor = 3;
constexpr char kProgramPath[] = "/proc/self/fd/3";

// The posix_spawn functions return an error number.
void check_spawn_call(int error_number) {
  if (error_number != 0) throw std::system_error(error_number, std::generic_category(), "posix_spawn failed");
}

// The child has no other descriptor of the application, and does not get the signals of its terminal.
pid_t spawn_helper(int program_descriptor, int socket) {
  posix_spawn_file_actions_t actions;
  check_spawn_call(posix_spawn_file_actions_init(&actions));
  const std::unique_ptr<posix_spawn_file_actions_t, int (*)(posix_spawn_file_actions_t*)> actions_owner(
      &actions, posix_spawn_file_actions_destroy);
  check_spawn_call(posix_spawn_file_actions_adddup2(&actions, socket, STDIN_FILENO));
  check_spawn_call(posix_spawn_file_actions_adddup2(&actions, program_descriptor, kProgramDescriptor));
  check_spawn_call(posix_spawn_file_actions_addclose(&actions, STDOUT_FILENO));
  check_spawn_call(posix_spawn_file_actions_addclose(&actions, STDERR_FILENO));
  check_spawn_call(posix_spawn_file_actions_addclosefrom_np(&actions, kProgramDescriptor + 1));

  posix_spawnattr_t attributes;
  check_spawn_call(posix_spawnattr_init(&attributes));
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSID);

  char* const arguments[] = {const_cast<char*>(kTrialProgramName), nullptr};
  pid_t process_id = 0;
  const int error_number = posix_spawn(&process_id, kProgramPath, &actions, &attributes, arguments, environ);
  posix_spawnattr_destroy(&attributes);
  check_spawn_call(error_number);
  return process_id;
}

std::filesystem::path find_trial_program() {
  if (const char* path = secure_getenv("CLUSTERMAP_TRIAL_PROGRAM")) return path;
  Dl_info library{};
  if (dladdr(kProgramPath, &library) == 0) return {};
  std::error_code error;
  const std::filesystem::path file = std::filesystem::canonical(library.dli_fname, error);
  return error ? std::filesystem::path() : file.parent_path() / "clustermap" / kTrialProgramName;
}

}  // namespace

UniqueDescriptor open_trial_program() {
  return UniqueDescriptor(open(find_trial_program().c_str(), O_PATH | O_CLOEXEC));
}

TrialProcess::TrialProcess(int program_descriptor) : expected_greeting_(make_trial_greeting()) {
  if (program_descriptor < 0) {
    end_result_ = TrialResult::kUnsupported;
  } else {
    start_helper(program_descriptor);
  }
}

TrialProcess::~TrialProcess() {
  // If the application has reaped the helper, its id may belong to another process.
  if (process_id_ == 0 || waitpid(process_id_, nullptr, WNOHANG) != 0) return;
  kill(process_id_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
}

void TrialProcess::start_helper(int program_descriptor) try {
  SocketPair sockets = create_socket_pair();
  socket_.emplace(std::move(sockets.local));
  process_id_ = spawn_helper(program_descriptor, sockets.remote.get());
} catch (const std::system_error& error) {
  end_result_ = os::is_resource_error(error) ? TrialResult::kInterrupted : TrialResult::kUnsupported;
  start_error_ = error.what();
}

void TrialProcess::send_request(const pb::TrialRequest& request) { append_frame(output_, request); }

uint16_t TrialProcess::get_events() const { return output_.empty() ? POLLIN : POLLIN | POLLOUT; }

std::optional<TrialResult> TrialProcess::poll_result() {
  if (end_result_) return end_result_;
  if (!output_.empty()) {
    // An error shows as the end of the input.
    sent_bytes_ +=
        std::max<ssize_t>(send_bytes(get_descriptor(), std::string_view(output_).substr(sent_bytes_), {}), 0);
    if (sent_bytes_ == output_.size()) {
      std::string().swap(output_);
      sent_bytes_ = 0;
    }
  }
  char buffer[128];
  const ssize_t byte_count = recv(get_descriptor(), buffer, sizeof buffer, MSG_DONTWAIT);
  if (byte_count < 0 && (errno == EAGAIN || errno == EINTR)) return std::nullopt;
  if (byte_count <= 0) return end_result_ = reap_helper();
  const std::string_view input(buffer, byte_count);
  const std::string_view greeting = input.substr(0, expected_greeting_.size());
  if (!expected_greeting_.starts_with(greeting)) return end_result_ = TrialResult::kUnsupported;
  expected_greeting_.erase(0, greeting.size());
  const std::string_view reply = input.substr(greeting.size());
  if (reply.empty()) return std::nullopt;
  return reply == "\n" ? TrialResult::kPassed : end_result_ = TrialResult::kUnsupported;
}

TrialResult TrialProcess::wait_for_result(std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    if (const std::optional<TrialResult> result = poll_result()) return *result;
    const auto remaining_time =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    if (remaining_time.count() <= 0) return *(end_result_ = TrialResult::kInterrupted);
    pollfd descriptor{get_descriptor(), static_cast<int16_t>(get_events()), 0};
    poll(&descriptor, 1, static_cast<int>(remaining_time.count()));
  }
}

// The exit status is unknown if the application reaps its children or ignores SIGCHLD, and then counts as a crash.
TrialResult TrialProcess::reap_helper() {
  int status = 0;
  const bool is_status_known = TEMP_FAILURE_RETRY(waitpid(process_id_, &status, 0)) > 0;
  process_id_ = 0;
  if (is_status_known && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) return TrialResult::kInterrupted;
  if (!expected_greeting_.empty()) return TrialResult::kUnsupported;
  // The helper exits with 0 if it cannot read a request, which says nothing about the map.
  const bool is_interrupted = is_status_known && WIFEXITED(status) &&
                              (WEXITSTATUS(status) == 0 || WEXITSTATUS(status) == kTrialResourceErrorStatus);
  return is_interrupted ? TrialResult::kInterrupted : TrialResult::kFailed;
}

}  // namespace clustermap::client
