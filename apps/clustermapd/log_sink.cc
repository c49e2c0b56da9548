#include "log_sink.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

namespace clustermap::server {
namespace {

// Well below the election timeout.
constexpr std::chrono::milliseconds kWriteTimeout{50};
constexpr size_t kMaxQueuedBytes = 1 << 20;

// A null `timeout` is infinite. The worker's seccomp filter does not allow poll().
bool wait_until_writable(const timespec* timeout) {
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0};
  return ppoll(&request, 1, timeout, nullptr) > 0;
}

// Drops the rest of `line` after an error.
void write_line(std::string_view line) {
  while (!line.empty()) {
    const ssize_t written_bytes = write(STDERR_FILENO, line.data(), line.size());
    if (written_bytes >= 0) {
      line.remove_prefix(written_bytes);
    } else if (errno == EAGAIN) {
      wait_until_writable(nullptr);
    } else if (errno != EINTR) {
      return;
    }
  }
}

// Shared with the thread, which may still be blocked when the process exits.
struct LineQueue {
  [[noreturn]] void run_writer() {
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait(lock, [this] { return !lines.empty(); });
      const std::string& line = lines.front();
      lock.unlock();
      write_line(line);
      lock.lock();
      queued_bytes -= line.size();
      lines.pop_front();
      condition.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable condition;
  std::deque<std::string> lines;  // Includes the one that is being written.
  size_t queued_bytes = 0;
};

class LogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit LogSink(bool may_start_thread) : may_start_thread_(may_start_thread) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::string line = format_line(message);
    // A child of fork() has no writer thread.
    if (!may_start_thread_ || getpid() != process_id_) {
      constexpr timespec kZeroTimeout{};
      if (wait_until_writable(&kZeroTimeout)) write_line(line);
      return;
    }
    if (!queue_) start_writer();
    std::unique_lock lock(queue_->mutex);
    if (queue_->queued_bytes >= kMaxQueuedBytes) {
      ++dropped_count_;
      return;
    }
    const bool is_blocked = !queue_->lines.empty();
    if (dropped_count_ > 0) {
      const std::string text = fmt::format("log_messages_dropped count={}", std::exchange(dropped_count_, 0));
      line.insert(0, format_line({message.logger_name, spdlog::level::warn, text}));
    }
    queue_->queued_bytes += line.size();
    queue_->lines.push_back(std::move(line));
    queue_->condition.notify_all();
    if (!is_blocked) queue_->condition.wait_for(lock, kWriteTimeout, [this] { return queue_->lines.empty(); });
  }

  void flush_() override {}

  std::string format_line(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    return {line.data(), line.size()};
  }

  void start_writer() {
    auto queue = std::make_shared<LineQueue>();
    // The thread inherits the mask, and must not receive the signals that the event loop waits for.
    sigset_t all_signals;
    sigset_t previous_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    const auto restore_mask = [](const sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
    const std::unique_ptr<const sigset_t, decltype(restore_mask)> mask_guard(&previous_mask, restore_mask);
    std::thread([queue] { queue->run_writer(); }).detach();
    queue_ = std::move(queue);
  }

  const bool may_start_thread_;
  const pid_t process_id_ = getpid();
  std::shared_ptr<LineQueue> queue_;  // Null until the first message.
  uint64_t dropped_count_ = 0;
};

}  // namespace

std::shared_ptr<spdlog::sinks::sink> create_log_sink(bool may_start_thread) {
  return std::make_shared<LogSink>(may_start_thread);
}

}  // namespace clustermap::server
