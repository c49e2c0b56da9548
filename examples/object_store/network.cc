#include "network.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <system_error>
#include <thread>

namespace object_store {
namespace {

constexpr size_t kMaxLineBytes = 64 << 20;

template <typename Result>
Result check_call(Result result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

sockaddr_in parse_address(const std::string& text) {
  const size_t colon = text.find(':');
  sockaddr_in address{.sin_family = AF_INET};
  if (colon == std::string::npos || inet_pton(AF_INET, text.substr(0, colon).c_str(), &address.sin_addr) != 1) {
    throw std::invalid_argument("address '" + text + "' is not IPv4:PORT");
  }
  address.sin_port = htons(std::stoi(text.substr(colon + 1)));
  return address;
}

class Socket {
 public:
  explicit Socket(int descriptor = socket(AF_INET, SOCK_STREAM, 0)) : descriptor_(check_call(descriptor, "socket")) {
    set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  }
  Socket(const Socket&) = delete;
  ~Socket() { close(descriptor_); }

  int get_descriptor() const { return descriptor_; }
  void set_option(int level, int name, const auto& value) {
    setsockopt(descriptor_, level, name, &value, sizeof value);
  }

  void send_message(const Json& message) const {
    const std::string line = message.dump() + '\n';
    for (size_t offset = 0; offset < line.size();) {
      offset += check_call(send(descriptor_, line.data() + offset, line.size() - offset, MSG_NOSIGNAL), "send");
    }
  }

  // At most one message is in flight, so its newline is the last byte of a read.
  Json receive_message() const {
    std::string line;
    while (!line.ends_with('\n')) {
      char buffer[16 << 10];
      const size_t size = check_call(recv(descriptor_, buffer, sizeof buffer, 0), "recv");
      if (size == 0 || line.size() > kMaxLineBytes) throw std::runtime_error("the message is incomplete or too long");
      line.append(buffer, size);
    }
    return Json::parse(line);
  }

 private:
  int descriptor_;
};

std::mutex idle_socket_mutex;
std::multimap<std::string, std::unique_ptr<Socket>> idle_sockets;

std::unique_ptr<Socket> take_idle_socket(const std::string& address) {
  const std::lock_guard lock(idle_socket_mutex);
  auto entry = idle_sockets.extract(address);
  return entry ? std::move(entry.mapped()) : nullptr;
}

void serve_connection(int descriptor, const std::string& peer_ip, const auto& handler) try {
  for (const Socket socket(descriptor);;) {
    const Json request = socket.receive_message();
    try {
      socket.send_message({{"result", handler(request, peer_ip)}});
    } catch (const std::exception& error) {
      socket.send_message({{"error", error.what()}});
    }
  }
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the connection has ended.
}

}  // namespace

Json call_address(const std::string& address, const Json& request, Duration timeout) {
  std::unique_ptr<Socket> socket = take_idle_socket(address);
  const bool is_new = socket == nullptr;
  if (is_new) socket = std::make_unique<Socket>();
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    socket->set_option(SOL_SOCKET, option, timeval{timeout.count() / 1000, timeout.count() % 1000 * 1000});
  }
  if (const sockaddr_in peer = parse_address(address); is_new) {
    check_call(connect(socket->get_descriptor(), reinterpret_cast<const sockaddr*>(&peer), sizeof peer), "connect");
  }
  Json response;
  try {
    socket->send_message(request);
    response = socket->receive_message();
  } catch (const std::exception&) {
    // The other connections to that process have probably failed too.
    const std::lock_guard lock(idle_socket_mutex);
    idle_sockets.erase(address);
    throw;
  }
  const std::lock_guard lock(idle_socket_mutex);
  idle_sockets.emplace(address, std::move(socket));
  if (response.contains("error")) throw std::runtime_error(response["error"].get<std::string>());
  return std::move(response.at("result"));
}

void start_server(const std::string& address, std::function<Json(const Json&, const std::string&)> handler) {
  auto listener = std::make_unique<Socket>();
  listener->set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in local = parse_address(address);
  check_call(bind(listener->get_descriptor(), reinterpret_cast<const sockaddr*>(&local), sizeof local), "bind");
  check_call(listen(listener->get_descriptor(), SOMAXCONN), "listen");
  std::thread([listener = std::move(listener), handler = std::move(handler)] {
    while (true) {
      sockaddr_in peer{};
      socklen_t size = sizeof peer;
      const int descriptor = accept(listener->get_descriptor(), reinterpret_cast<sockaddr*>(&peer), &size);
      if (descriptor < 0) continue;
      std::thread([&handler, descriptor, peer_ip = std::string(inet_ntoa(peer.sin_addr))] {
        serve_connection(descriptor, peer_ip, handler);
      }).detach();
    }
  }).detach();
}

}  // namespace object_store
