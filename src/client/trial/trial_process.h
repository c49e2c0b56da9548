#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>

#include "os/descriptors.h"
#include "protocol/trial.pb.h"

// A trial runs the library's code on a map in a helper process, before the application's process does. A signal handler
// could not replace that, because the application owns the signals, and a crash may follow a stray write.
namespace clustermap::client {

// Opens $CLUSTERMAP_TRIAL_PROGRAM, or else the helper that is installed beside this library. The descriptor keeps the
// program of this release available after an upgrade of the package. It is negative if there is no such file.
UniqueDescriptor open_trial_program();

enum class TrialResult : uint8_t {
  kPassed,       // Also after an exception, which the caller can handle itself.
  kFailed,       // The helper crashed or looped.
  kInterrupted,  // The helper lacked resources, was killed or exited, so another trial may have a result.
  kUnsupported,  // The program is missing, has other code than this library, or may not be started.
};

// One helper. It is started by posix_spawn(), which neither copies the application's page tables nor runs its
// pthread_atfork() handlers. Only wait_for_result() and the destructor block. Not thread-safe.
class TrialProcess {
 public:
  // A failure to start is the result of the first request.
  explicit TrialProcess(int program_descriptor);
  TrialProcess(const TrialProcess&) = delete;
  ~TrialProcess();

  // Whether the helper has started, and has not been seen to end.
  bool is_running() const { return !end_result_; }
  // Empty unless the helper could not be started.
  const std::string& get_start_error() const { return start_error_; }
  // The previous request must have passed.
  void send_request(const pb::TrialRequest& request);
  // Returns nullopt until the request has a result. Without a request, it only checks whether the helper has ended.
  std::optional<TrialResult> poll_result();
  // Returns kInterrupted after `timeout`.
  TrialResult wait_for_result(std::chrono::milliseconds timeout);

  // While is_running(), call poll_result() when this descriptor has one of these events of poll() or epoll.
  int get_descriptor() const { return socket_->get(); }
  uint16_t get_events() const;

 private:
  void start_helper(int program_descriptor);
  TrialResult reap_helper();

  pid_t process_id_ = 0;  // 0 unless the helper has yet to be reaped.
  std::optional<UniqueDescriptor> socket_;
  std::string expected_greeting_;  // The part of the helper's greeting that has yet to arrive.
  std::string output_;
  size_t sent_bytes_ = 0;
  std::optional<TrialResult> end_result_;
  std::string start_error_;
};

}  // namespace clustermap::client
