#include "net/poller.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include "os/system_call.h"

namespace clustermap::net {
namespace {

constexpr int kMaxEventsPerCall = 32;

}  // namespace

void Poller::Timer::start_at(Clock::time_point time, Callback callback) {
  cancel();
  position_ = poller_.schedule_.emplace(time, [this, callback = std::move(callback)] {
    position_.reset();
    callback();
  });
  if (*position_ == poller_.schedule_.begin()) poller_.arm_timer_descriptor();
}

void Poller::Timer::cancel() {
  if (position_) poller_.schedule_.erase(*position_);
  position_.reset();
}

Poller::Poller()
    : process_id_(getpid()),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_descriptor_(check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")) {
  watch_descriptor(timer_descriptor_.get(), EPOLLIN, [this] { run_first_timer(); });
}

// One event at a time, because a callback may close a descriptor and open another with the same number.
void Poller::process_events() {
  epoll_event event{};
  for (int count = 0; count < kMaxEventsPerCall && epoll_wait(epoll_.get(), &event, 1, 0) == 1; ++count) {
    Callback{callbacks_.at(event.data.fd)}();
  }
}

void Poller::watch_descriptor(int descriptor, uint32_t events, Callback callback) {
  const bool is_new = callbacks_.insert_or_assign(descriptor, std::move(callback)).second;
  epoll_event event{events, {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, descriptor, &event), "epoll_ctl");
}

void Poller::unwatch_descriptor(int descriptor) {
  callbacks_.erase(descriptor);
  if (getpid() == process_id_) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void Poller::start_recovery_timer(Clock::time_point time, Callback callback) {
  recovery_time_ = time;
  recovery_callback_ = std::move(callback);
  arm_timer_descriptor();
}

void Poller::run_first_timer() {
  Callback callback = [] {};
  if (recovery_callback_ && recovery_time_ <= Clock::now()) {
    recovery_time_ = Clock::time_point::max();
    callback = std::exchange(recovery_callback_, nullptr);
  } else if (!schedule_.empty() && schedule_.begin()->first <= Clock::now()) {
    callback = std::move(schedule_.extract(schedule_.begin()).mapped());
  }
  arm_timer_descriptor();
  callback();
}

// Setting the timer also clears its readiness.
void Poller::arm_timer_descriptor() {
  itimerspec setting{};
  const auto first_time = schedule_.empty() ? recovery_time_ : std::min(recovery_time_, schedule_.begin()->first);
  if (first_time != Clock::time_point::max()) {
    // A value of zero would disarm the timer.
    const auto time = std::max(first_time.time_since_epoch(), Clock::duration(1));
    setting.it_value = {time / std::chrono::seconds(1), (time % std::chrono::seconds(1)).count()};
  }
  timerfd_settime(timer_descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace clustermap::net
