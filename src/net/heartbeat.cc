#include "net/heartbeat.h"

#include <sys/socket.h>

namespace clustermap::net {
namespace {

constexpr char kLoopRunning = 'r';
constexpr char kLoopStopped = 's';

thread_local int heartbeat_socket = -1;

void send_loop_state(char state) {
  if (heartbeat_socket >= 0) send(heartbeat_socket, &state, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

void enable_heartbeats(int socket) { heartbeat_socket = socket; }

void suspend_heartbeats() { send_loop_state(kLoopStopped); }

HeartbeatSender::HeartbeatSender(EventLoop& loop) : timer_(loop) {
  if (heartbeat_socket < 0) return;
  send_loop_state(kLoopRunning);
  timer_.start_periodic(kHeartbeatInterval, [] { send_loop_state(kLoopRunning); });
}

int HeartbeatMonitor::count_missed_heartbeats() {
  if (is_loop_running_) ++missed_count_;
  for (char state = 0; recv(sockets_.local.get(), &state, 1, MSG_DONTWAIT) == 1;) {
    is_loop_running_ = state == kLoopRunning;
    missed_count_ = 0;
  }
  return missed_count_;
}

}  // namespace clustermap::net
