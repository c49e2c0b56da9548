#include "client/transport/read_scheduler.h"

#include <sys/epoll.h>

#include <utility>

namespace clustermap::client {
namespace {

// A read takes up to 64 KiB, so this permits 80 MiB/s.
constexpr size_t kMaxReadsPerInterval = 64;

}  // namespace

ReadScheduler::ReadScheduler(net::Poller& poller, int descriptor, std::function<bool()> read_input,
                             std::function<bool()> is_idle)
    : poller_(poller), descriptor_(descriptor), read_input_(std::move(read_input)), is_idle_(std::move(is_idle)) {
  start_watching();
}

void ReadScheduler::start_watching() {
  if (std::exchange(is_watching_, true)) return;
  idle_timer_.cancel();
  poller_.watch_descriptor(descriptor_, EPOLLIN, [this] {
    read_input_();
    if (is_idle_()) start_idle_interval();
  });
}

void ReadScheduler::stop_watching() {
  if (std::exchange(is_watching_, false)) poller_.unwatch_descriptor(descriptor_);
}

void ReadScheduler::start_idle_interval() {
  stop_watching();
  idle_timer_.start_at(net::Clock::now() + kIdleReadInterval, [this] {
    size_t read_count = 0;
    while (read_count < kMaxReadsPerInterval && read_input_()) ++read_count;
    // Without input the timer would only add wakeups.
    if (read_count > 0 && is_idle_()) return start_idle_interval();
    start_watching();
  });
}

}  // namespace clustermap::client
