#pragma once

#include "net/event_loop.h"
#include "os/descriptors.h"

// Lets a parent process detect that the main event loop of its child hangs.
namespace clustermap::net {

inline constexpr std::chrono::seconds kHeartbeatInterval{1};

// Makes each later EventLoop::run() of the calling thread send heartbeats on `socket`, which is from a
// HeartbeatMonitor.
void enable_heartbeats(int socket);
// The monitor counts no missed heartbeat until the next EventLoop::run(). Without this call, it also counts the time
// after a loop's end, in which a destructor may hang.
void suspend_heartbeats();

// Exists for the duration of EventLoop::run().
class HeartbeatSender {
 public:
  explicit HeartbeatSender(EventLoop& loop);

 private:
  Timer timer_;
};

class HeartbeatMonitor {
 public:
  int get_child_socket() const { return sockets_.remote.get(); }
  // Call once per kHeartbeatInterval. Counts calls, so that time in which both processes were suspended does not count.
  // Returns 0 before the child's first event loop and after suspend_heartbeats(): opening a store may take any time.
  int count_missed_heartbeats();

 private:
  SocketPair sockets_ = create_socket_pair();
  bool is_loop_running_ = false;
  int missed_count_ = 0;
};

}  // namespace clustermap::net
