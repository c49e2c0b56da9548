#include "net/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "net/connector.h"
#include "net/heartbeat.h"
#include "net/pending_writes.h"
#include "protocol/quarantine.h"

namespace clustermap::net {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

void wait_for_signal(asio::signal_set& signals, Callback callback) {
  signals.async_wait([&signals, callback = std::move(callback)](error_code error, int) {
    if (error) return;
    wait_for_signal(signals, callback);
    callback();
  });
}

}  // namespace

int64_t get_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

struct EventLoop::State {
  asio::io_context io_context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{io_context.get_executor()};
  PendingWrites& pending_writes = asio::use_service<PendingWrites>(static_cast<asio::execution_context&>(io_context));
  std::list<asio::signal_set> signal_sets;
  std::optional<Connector> connector;
  std::optional<ReadWatcher> connector_watcher;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

EventLoop::~EventLoop() = default;

void EventLoop::run() {
  const HeartbeatSender heartbeat_sender(*this);
  while (state_->io_context.run_one() > 0) finish_decoding();
  state_->io_context.restart();
}

void EventLoop::stop() { state_->io_context.stop(); }

void EventLoop::post(Callback callback) { asio::post(state_->io_context, std::move(callback)); }

void EventLoop::flush_connections() { state_->pending_writes.start_writes(); }

void EventLoop::handle_signal(int signal_number, Callback callback) {
  wait_for_signal(state_->signal_sets.emplace_back(state_->io_context, signal_number), std::move(callback));
}

asio::io_context& EventLoop::get_io_context() { return state_->io_context; }

Connector& EventLoop::get_connector() {
  if (!state_->connector) {
    Connector& connector = state_->connector.emplace();
    state_->connector_watcher.emplace(*this, connector.get_descriptor(), [&connector] { connector.process_events(); });
  }
  return *state_->connector;
}

struct Timer::State : std::enable_shared_from_this<State> {
  explicit State(asio::io_context& io_context) : timer(io_context) {}

  void schedule_callback(Clock::duration delay, bool is_periodic, Callback callback) {
    is_pending = true;
    timer.expires_after(delay);
    timer.async_wait([self = shared_from_this(), scheduled_generation = ++generation, delay, is_periodic,
                      callback = std::move(callback)](error_code) mutable {
      if (self->generation != scheduled_generation) return;
      self->is_pending = is_periodic;
      callback();
      if (is_periodic && self->generation == scheduled_generation)
        self->schedule_callback(delay, true, std::move(callback));
    });
  }

  asio::steady_timer timer;
  // Asio cannot cancel a handler that is already queued, so each handler checks that it is the latest.
  uint64_t generation = 0;
  bool is_pending = false;
};

Timer::Timer(EventLoop& loop) : state_(std::make_shared<State>(loop.get_io_context())) {}

Timer::~Timer() { cancel(); }  // NOLINT(bugprone-exception-escape): cancelling an Asio timer cannot fail.

void Timer::start_once(Clock::duration delay, Callback callback) {
  state_->schedule_callback(delay, false, std::move(callback));
}

void Timer::start_periodic(Clock::duration interval, Callback callback) {
  state_->schedule_callback(interval, true, std::move(callback));
}

void Timer::cancel() {
  ++state_->generation;
  state_->is_pending = false;
  state_->timer.cancel();
}

bool Timer::is_pending() const { return state_->is_pending; }

struct ReadWatcher::State : std::enable_shared_from_this<State> {
  State(asio::io_context& io_context, int native_descriptor, Callback callback)
      : descriptor(io_context, native_descriptor), on_readable(std::move(callback)) {}

  // Each async_wait re-arms the edge-triggered epoll registration, which makes the watcher level-triggered.
  void wait_until_readable() {
    descriptor.async_wait(asio::posix::descriptor_base::wait_read, [self = shared_from_this()](error_code) {
      if (self->descriptor.is_open()) self->on_readable();
      if (self->descriptor.is_open()) self->wait_until_readable();
    });
  }

  asio::posix::stream_descriptor descriptor;
  Callback on_readable;
};

ReadWatcher::ReadWatcher(EventLoop& loop, int descriptor, Callback on_readable)
    : state_(std::make_shared<State>(loop.get_io_context(), descriptor, std::move(on_readable))) {
  state_->wait_until_readable();
}

ReadWatcher::~ReadWatcher() { state_->descriptor.release(); }

}  // namespace clustermap::net
