#pragma once

#include <map>

#include "base/ids.h"
#include "net/event_loop.h"

namespace clustermap::gateway {

// Long polls for epochs that do not exist yet.
class EpochWaiters {
 public:
  explicit EpochWaiters(net::EventLoop& loop) : loop_(loop) {}

  // Calls `callback` once: when notify_waiters() reports `epoch` or a later one, or after `timeout`.
  void wait_for_epoch(EpochNumber epoch, net::Clock::duration timeout, net::Callback callback) {
    const auto entry = waiters_.emplace(epoch, Waiter{std::move(callback), std::make_unique<net::Timer>(loop_)});
    entry->second.timer->start_once(timeout, [this, entry] { waiters_.extract(entry).mapped().callback(); });
  }

  void notify_waiters(EpochNumber current_epoch) {
    while (!waiters_.empty() && waiters_.begin()->first <= current_epoch) {
      waiters_.extract(waiters_.begin()).mapped().callback();
    }
  }

 private:
  struct Waiter {
    net::Callback callback;
    std::unique_ptr<net::Timer> timer;
  };

  net::EventLoop& loop_;
  std::multimap<EpochNumber, Waiter> waiters_;
};

}  // namespace clustermap::gateway
