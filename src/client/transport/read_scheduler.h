#pragma once

#include "net/poller.h"

namespace clustermap::client {

// Decides when a direct connection is read: at once, or every kIdleReadInterval while the application is idle. A wakeup
// costs several times as much as one more epoch in it. See journal/idle-clients.md.
class ReadScheduler {
 public:
  static constexpr std::chrono::milliseconds kIdleReadInterval{50};

  // `read_input` handles what makes `descriptor` readable, and returns false if there was nothing. `is_idle` is called
  // after each read. Neither may destroy this object.
  ReadScheduler(net::Poller& poller, int descriptor, std::function<bool()> read_input, std::function<bool()> is_idle);
  ReadScheduler(const ReadScheduler&) = delete;
  ~ReadScheduler() { stop_watching(); }

  // Ends the current idle interval, so that the next input is read at once.
  void start_watching();

 private:
  void stop_watching();
  void start_idle_interval();

  net::Poller& poller_;
  int descriptor_;
  std::function<bool()> read_input_;
  std::function<bool()> is_idle_;
  bool is_watching_ = false;
  net::Poller::Timer idle_timer_{poller_};
};

}  // namespace clustermap::client
