// Usage: delay_link INTERFACE INTERFACE DELAY_MS
// Forwards Ethernet frames between two interfaces. After SIGUSR1, each frame waits for DELAY_MS. Unlike netem, it needs
// no kernel module.
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <string>

namespace {

using Clock = std::chrono::steady_clock;

struct Frame {
  Clock::time_point due_time;
  int destination;
  std::string bytes;
};

volatile std::sig_atomic_t is_delaying = 0;

// Returns -1 on failure.
int open_interface(const char* name) {
  const int descriptor = socket(AF_PACKET, SOCK_RAW, 0);
  const int enabled = 1;
  const int buffer_bytes = 64 << 20;
  sockaddr_ll address{};
  address.sll_family = AF_PACKET;
  address.sll_protocol = htons(ETH_P_ALL);
  address.sll_ifindex = static_cast<int>(if_nametoindex(name));
  // The header of each frame keeps its segmentation and checksum offloads.
  const bool is_open = descriptor >= 0 && address.sll_ifindex != 0 &&
                       setsockopt(descriptor, SOL_PACKET, PACKET_VNET_HDR, &enabled, sizeof(enabled)) == 0 &&
                       setsockopt(descriptor, SOL_PACKET, PACKET_IGNORE_OUTGOING, &enabled, sizeof(enabled)) == 0 &&
                       setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof(buffer_bytes)) == 0 &&
                       bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  return is_open ? descriptor : -1;
}

[[noreturn]] void forward_frames(std::array<pollfd, 2> sockets, Clock::duration delay) {
  static std::array<char, 128 << 10> buffer;
  std::deque<Frame> frames;
  while (true) {
    for (size_t side = 0; side < sockets.size(); ++side) {
      for (ssize_t size = 0; (size = recv(sockets[side].fd, buffer.data(), buffer.size(), MSG_DONTWAIT)) > 0;)
        frames.push_back({Clock::now() + is_delaying * delay, sockets[1 - side].fd, std::string(buffer.data(), size)});
    }
    for (; !frames.empty() && frames.front().due_time <= Clock::now(); frames.pop_front())
      send(frames.front().destination, frames.front().bytes.data(), frames.front().bytes.size(), 0);
    const Clock::duration wait = frames.empty() ? std::chrono::seconds(1) : frames.front().due_time - Clock::now();
    const auto wait_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(wait).count());
    poll(sockets.data(), sockets.size(), std::max(wait_ms, 0));
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    std::fputs("usage: delay_link INTERFACE INTERFACE DELAY_MS\n", stderr);
    return 2;
  }
  std::signal(SIGUSR1, [](int) { is_delaying = 1; });
  const std::array<pollfd, 2> sockets{
      {{open_interface(arguments[1]), POLLIN, 0}, {open_interface(arguments[2]), POLLIN, 0}}};
  if (sockets[0].fd < 0 || sockets[1].fd < 0) {
    std::perror("delay_link: cannot open a packet socket");
    return 1;
  }
  forward_frames(sockets, std::chrono::milliseconds(std::strtol(arguments[3], nullptr, 10)));
}
