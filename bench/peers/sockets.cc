#include "sockets.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <system_error>
#include <thread>

#include "net/endpoint.h"

namespace clustermap::bench {

ssize_t check_result(ssize_t result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::system_category(), call);
  return result;
}

int connect_to_port(uint16_t port, uint32_t source_index) {
  constexpr uint32_t kFirstSourceAddress = 0x7f010001;  // 127.1.0.1
  const sockaddr_in source{.sin_family = AF_INET, .sin_addr = {htonl(kFirstSourceAddress + source_index)}};
  const sockaddr_in target{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  check_result(descriptor, "socket");
  const int enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof enabled);
  check_result(bind(descriptor, reinterpret_cast<const sockaddr*>(&source), sizeof source), "bind");
  check_result(connect(descriptor, reinterpret_cast<const sockaddr*>(&target), sizeof target), "connect");
  return descriptor;
}

int connect_to_address(const std::string& address) {
  using boost::asio::ip::tcp;
  const Result<net::Endpoint> endpoint = net::parse_endpoint(address);
  if (!endpoint) throw std::invalid_argument(endpoint.error().message);
  boost::asio::io_context io_context;
  tcp::socket socket(io_context);
  boost::asio::connect(socket, tcp::resolver(io_context).resolve(endpoint->host, std::to_string(endpoint->port)));
  socket.set_option(tcp::no_delay(true));
  return socket.release();
}

void send_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    bytes.remove_prefix(check_result(send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL), "send"));
  }
}

void sleep_until(TimeNs time) { std::this_thread::sleep_for(std::chrono::nanoseconds(time - get_time_ns())); }

InputHandler::~InputHandler() { close(descriptor_); }

Poller::Poller() : descriptor_(epoll_create1(0)) { check_result(descriptor_, "epoll_create1"); }

Poller::~Poller() { close(descriptor_); }

void Poller::add_handler(InputHandler& handler) {
  epoll_event event{EPOLLIN, {.ptr = &handler}};
  check_result(epoll_ctl(descriptor_, EPOLL_CTL_ADD, handler.get_descriptor(), &event), "epoll_ctl");
  events_.emplace_back();
}

void Poller::dispatch_input(TimeNs timeout) {
  const timespec duration{timeout / 1'000'000'000, timeout % 1'000'000'000};
  const int count = epoll_pwait2(descriptor_, events_.data(), static_cast<int>(events_.size()), &duration, nullptr);
  check_result(count, "epoll_pwait2");
  std::array<char, 64 << 10> buffer;
  for (int index = 0; index < count; ++index) {
    auto& handler = *static_cast<InputHandler*>(events_[index].data.ptr);
    const size_t size = check_result(recv(handler.get_descriptor(), buffer.data(), buffer.size(), 0), "recv");
    if (size == 0) throw std::runtime_error("the server closed a connection");
    handler.handle_input({buffer.data(), size});
  }
}

}  // namespace clustermap::bench
