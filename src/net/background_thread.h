#pragma once

#include <thread>

#include "net/event_loop.h"

namespace clustermap::net {

// Runs work that would delay the main event loop.
class BackgroundThread {
 public:
  explicit BackgroundThread(EventLoop& main_loop) : main_loop_(main_loop), thread_([this] { loop_.run(); }) {}
  ~BackgroundThread() { loop_.stop(); }

  // `compute` must use only what it owns. `on_done` receives its result on the main loop.
  template <typename Compute, typename Handler>
  void run_task(Compute compute, Handler on_done) {
    loop_.post([this, compute = std::move(compute), on_done = std::move(on_done)]() mutable {
      main_loop_.post([on_done = std::move(on_done), result = compute()]() mutable { on_done(std::move(result)); });
    });
  }

 private:
  EventLoop& main_loop_;
  EventLoop loop_;
  std::jthread thread_;
};

}  // namespace clustermap::net
