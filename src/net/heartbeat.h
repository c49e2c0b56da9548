#pragma once

#include "net/event_loop.h"
#include "os/descriptors.h"

// Lets a parent process detect that the main event loop of its child hangs.
namespace clustermap::net {

inline constexpr std::chrono::seconds kHeartbeatInterval{1};

// Makes each later EventLoop::run() of the calling thread send heartbeats on `socket`, which is from a
// HeartbeatMonitor.
void enable_heartbeats(int socket);

// Exists for the duration of EventLoop::run().
class HeartbeatSender {
 public:
  explicit HeartbeatSender(EventLoop& loop);
  ~HeartbeatSender();

 private:
  Timer timer_;
};

class HeartbeatMonitor {
 public:
  int get_child_socket() const { return sockets_.remote.get(); }
  // Call once per kHeartbeatInterval. Counts calls, so that time in which both processes were suspended does not count.
  // Returns 0 while the child runs no event loop, because opening a store may take any time.
  int count_missed_heartbeats();

 private:
  SocketPair sockets_ = create_socket_pair();
  bool is_loop_running_ = false;
  int missed_count_ = 0;
};

}  // namespace clustermap::net
