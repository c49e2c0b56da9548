#pragma once

#include <chrono>
#include <functional>
#include <memory>

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming): Boost's name.
}

// A single-threaded event loop on Boost.Asio, whose headers are slow to compile and stay out of this interface.
// Destroying an object of this namespace cancels its callbacks, and is permitted inside one of them.
namespace clustermap::net {

using Callback = std::function<void()>;
using Clock = std::chrono::steady_clock;

int64_t get_unix_time_ms();

class Connector;

class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Runs callbacks until stop().
  void run();
  // stop() and post() are thread-safe. A posted callback runs after those that are already due.
  void stop();
  void post(Callback callback);
  // Starts now the writes that each Connection would start after the current callback, in the order of their first
  // frames. Calls no handler.
  void flush_connections();
  void handle_signal(int signal_number, Callback callback);
  boost::asio::io_context& get_io_context();
  // A connector that this loop drives.
  Connector& get_connector();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

class Timer {
 public:
  explicit Timer(EventLoop& loop);
  Timer(const Timer&) = delete;
  ~Timer();

  // Each of these replaces the previous schedule.
  void start_once(Clock::duration delay, Callback callback);
  void start_periodic(Clock::duration interval, Callback callback);
  void cancel();
  bool is_pending() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Calls `on_readable` once per loop iteration for as long as `descriptor` is readable. Does not own `descriptor`.
class ReadWatcher {
 public:
  ReadWatcher(EventLoop& loop, int descriptor, Callback on_readable);
  ReadWatcher(const ReadWatcher&) = delete;
  ~ReadWatcher();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace clustermap::net
