#include "network.h"

#include <arpa/inet.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>
#include <utility>

namespace object_store {
namespace {

constexpr size_t kMaxLineBytes = 64 << 20;
// An overdue response is awaited for this long, because its host may have failed after it acknowledged the request.
constexpr Duration kMaxOverdueDuration{10'000};

template <typename Result>
Result check_call(Result result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

struct TimeoutError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Repeats `transfer` after each socket timeout at which `should_wait` returns true. Returns its byte count.
size_t transfer_bytes(const auto& transfer, const char* name, const std::function<bool()>& should_wait) {
  while (true) {
    const ssize_t size = transfer();
    if (size >= 0 || errno != EAGAIN) return check_call(size, name);
    if (!should_wait || !should_wait()) throw TimeoutError(std::string(name) + " timed out");
  }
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

  void send_message(const Json& message, const std::function<bool()>& should_wait = {}) const {
    const std::string line = message.dump() + '\n';
    for (size_t offset = 0; offset < line.size();) {
      const auto send_bytes = [&] {
        return send(descriptor_, line.data() + offset, line.size() - offset, MSG_NOSIGNAL);
      };
      offset += transfer_bytes(send_bytes, "send", should_wait);
    }
  }

  // At most one message is in flight, so its newline is the last byte of a read. It can continue after a timeout.
  Json receive_message(const std::function<bool()>& should_wait = {}) {
    while (!line_.ends_with('\n')) {
      char buffer[16 << 10];
      const size_t size =
          transfer_bytes([&] { return recv(descriptor_, buffer, sizeof buffer, 0); }, "recv", should_wait);
      if (size == 0 || line_.size() > kMaxLineBytes) throw std::runtime_error("the message is incomplete or too long");
      line_.append(buffer, size);
    }
    return Json::parse(std::exchange(line_, {}));
  }

  // First discards the response to an earlier call that timed out.
  Json call_peer(const Json& request, const std::function<bool()>& should_wait) {
    if (request_time_) receive_message(should_wait);
    request_time_.reset();
    send_message(request, should_wait);
    request_time_ = std::chrono::steady_clock::now();
    Json response = receive_message(should_wait);
    request_time_.reset();
    return response;
  }

  // Whether the peer's host has acknowledged the whole request, so that its process is slow, and not the network.
  bool is_response_overdue() const {
    int unacknowledged_byte_count = 0;
    return request_time_ && std::chrono::steady_clock::now() < *request_time_ + kMaxOverdueDuration &&
           ioctl(descriptor_, SIOCOUTQ, &unacknowledged_byte_count) == 0 && unacknowledged_byte_count == 0;
  }

 private:
  int descriptor_;
  std::string line_;                                                   // The received part of the next message.
  std::optional<std::chrono::steady_clock::time_point> request_time_;  // Set until the response has arrived.
};

std::mutex socket_mutex;  // Guards the next two variables.
std::multimap<std::string, std::unique_ptr<Socket>> idle_sockets;
// By address and request type. The next such call continues on that socket. A new connection for each timeout would
// raise the load of a slow peer several times, which could then never catch up.
std::multimap<std::pair<std::string, std::string>, std::unique_ptr<Socket>> overdue_sockets;

std::unique_ptr<Socket> take_socket(const std::string& address, const std::string& type) {
  const std::lock_guard lock(socket_mutex);
  while (auto entry = overdue_sockets.extract({address, type})) {
    if (entry.mapped()->is_response_overdue()) return std::move(entry.mapped());
  }
  auto entry = idle_sockets.extract(address);
  return entry ? std::move(entry.mapped()) : nullptr;
}

void serve_connection(int descriptor, const std::string& peer_ip, const auto& handler) try {
  for (Socket socket(descriptor);;) {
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

Json call_address(const std::string& address, const Json& request, Duration timeout,
                  const std::function<bool()>& should_wait) {
  const std::string type = request.at("type");
  std::unique_ptr<Socket> socket = take_socket(address, type);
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
    response = socket->call_peer(request, should_wait);
  } catch (const std::exception& error) {
    const std::lock_guard lock(socket_mutex);
    if (dynamic_cast<const TimeoutError*>(&error) != nullptr && socket->is_response_overdue()) {
      overdue_sockets.emplace(std::pair(address, type), std::move(socket));
    } else {
      idle_sockets.erase(address);  // The other connections to that process have probably failed too.
    }
    throw;
  }
  const std::lock_guard lock(socket_mutex);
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
