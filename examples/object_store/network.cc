#include "network.h"

#include <arpa/inet.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <map>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>
#include <utility>

namespace object_store {
namespace {

constexpr size_t kMaxLineBytes = 64 << 20;
// These two limit a peer that has proved nothing yet.
constexpr size_t kMaxHelloBytes = 4 << 10;
constexpr Duration kHelloTimeout{30'000};
// An overdue response is awaited for this long, because its host may have failed after it acknowledged the request.
constexpr Duration kMaxOverdueDuration{10'000};

int check_call(int result, const char* name) {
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

// As an array of bytes.
Json encode_proof(const std::string& proof) { return std::vector<unsigned char>(proof.begin(), proof.end()); }
std::string decode_proof(const Json& message) {
  const auto bytes = message.at("proof").get<std::vector<unsigned char>>();
  return {bytes.begin(), bytes.end()};
}

Json take_result(Json response) {
  if (response.contains("error")) throw RefusalError(response["error"].get<std::string>());
  return std::move(response.at("result"));
}

// The caller's end of a connection.
class Connection {
 public:
  Connection(const std::string& address, Duration timeout)
      : socket_(check_call(socket(AF_INET, SOCK_STREAM, 0), "socket")) {
    socket_.set_timeout(timeout);
    const sockaddr_in peer = parse_address(address);
    check_call(connect(socket_.get_descriptor(), reinterpret_cast<const sockaddr*>(&peer), sizeof peer), "connect");
    request_time_ = std::chrono::steady_clock::now();
  }

  // First completes an earlier call that timed out, and discards its response. The handshake counts as such a call.
  Json call_peer(const clustermap::Client& client, const Receiver& receiver, const Json& request, Duration timeout,
                 const TlsSocket::Predicate& should_wait) {
    socket_.set_timeout(timeout);
    if (!peer_) {
      exchange_proofs(client, receiver, should_wait);
    } else if (request_time_) {
      socket_.receive_line(kMaxLineBytes, should_wait);
    }
    request_time_.reset();
    // The map may have changed since the hello.
    if (!receiver.may_have_unlisted_key &&
        clustermap::check_identity(client.get_map(), *peer_) != clustermap::AccessDecision::kAllowed) {
      throw RefusalError("the map does not admit the process at " + receiver.address + " as daemon " +
                         std::to_string(receiver.id));
    }
    socket_.send_line(request.dump(), should_wait);
    request_time_ = std::chrono::steady_clock::now();
    const std::string response = socket_.receive_line(kMaxLineBytes, should_wait);
    request_time_.reset();
    return Json::parse(response);
  }

  // Whether the peer's host has acknowledged the whole request, so that its process is slow, and not the network.
  bool is_response_overdue() const {
    int unacknowledged_byte_count = 0;
    return request_time_ && std::chrono::steady_clock::now() < *request_time_ + kMaxOverdueDuration &&
           ioctl(socket_.get_descriptor(), SIOCOUTQ, &unacknowledged_byte_count) == 0 && unacknowledged_byte_count == 0;
  }

 private:
  // It can continue after a timeout. The hello fits into the socket's buffer, so sending it cannot time out.
  void exchange_proofs(const clustermap::Client& client, const Receiver& receiver,
                       const TlsSocket::Predicate& should_wait) {
    if (binding_.empty()) {
      binding_ = socket_.run_handshake(/*is_server=*/false, should_wait);
      const std::string proof = client.prove_identity({.daemon_id = receiver.id}, binding_);
      socket_.send_line(Json{{"type", "hello"}, {"proof", encode_proof(proof)}}.dump());
      request_time_ = std::chrono::steady_clock::now();
    }
    const std::string proof = decode_proof(take_result(Json::parse(socket_.receive_line(kMaxHelloBytes, should_wait))));
    clustermap::PeerIdentity peer = receiver.may_have_unlisted_key
                                        ? client.verify_proof_signature(proof, binding_, receiver.address)
                                        : client.verify_identity(proof, binding_, receiver.address);
    if (peer.daemon_id != receiver.id)
      throw RefusalError("the process at " + receiver.address + " is not daemon " + std::to_string(receiver.id));
    peer_ = std::move(peer);
  }

  TlsSocket socket_;
  std::string binding_;
  std::optional<clustermap::PeerIdentity> peer_;
  std::optional<std::chrono::steady_clock::time_point> request_time_;  // Set until the response has arrived.
};

using ReceiverKey = std::pair<clustermap::DaemonId, std::string>;

std::mutex connection_mutex;  // Guards the next two variables.
std::multimap<ReceiverKey, std::unique_ptr<Connection>> idle_connections;
// By receiver and request type. The next such call continues on that connection. A new one for each timeout would
// raise the load of a slow peer several times, which could then never catch up.
std::multimap<std::pair<ReceiverKey, std::string>, std::unique_ptr<Connection>> overdue_connections;

std::unique_ptr<Connection> take_connection(const ReceiverKey& key, const std::string& type) {
  const std::lock_guard lock(connection_mutex);
  while (auto entry = overdue_connections.extract({key, type})) {
    if (entry.mapped()->is_response_overdue()) return std::move(entry.mapped());
  }
  auto entry = idle_connections.extract(key);
  return entry ? std::move(entry.mapped()) : nullptr;
}

// Answers the caller's hello. Throws after a refusal.
clustermap::PeerIdentity accept_hello(const clustermap::Client& client, TlsSocket& socket, const std::string& peer_ip) {
  socket.set_timeout(kHelloTimeout);
  const std::string binding = socket.run_handshake(/*is_server=*/true);
  const std::string line = socket.receive_line(kMaxHelloBytes);
  try {
    const Json hello = Json::parse(line);
    if (hello.at("type") != "hello") throw std::runtime_error("the first request of a connection must be hello");
    // The map is checked later, because the request names the epoch that the check must wait for.
    clustermap::PeerIdentity peer = client.verify_proof_signature(decode_proof(hello), binding, peer_ip);
    const std::string proof = client.prove_identity({peer.daemon_id, peer.name}, binding);
    socket.send_line(Json{{"result", {{"proof", encode_proof(proof)}}}}.dump());
    socket.set_timeout({});
    return peer;
  } catch (const std::exception& error) {
    socket.send_line(Json{{"error", error.what()}}.dump());
    throw;
  }
}

void serve_connection(const clustermap::Client& client, int descriptor, const std::string& peer_ip,
                      const RequestHandler& handler) try {
  TlsSocket socket(descriptor);
  for (const clustermap::PeerIdentity peer = accept_hello(client, socket, peer_ip);;) {
    const Json request = Json::parse(socket.receive_line(kMaxLineBytes));
    Json response;
    try {
      response = {{"result", handler(request, peer)}};
    } catch (const std::exception& error) {
      response = {{"error", error.what()}};
    }
    socket.send_line(response.dump());
  }
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the connection has ended.
}

}  // namespace

Json call_address(const clustermap::Client& client, const Receiver& receiver, const Json& request, Duration timeout,
                  const std::function<bool()>& should_wait) {
  const ReceiverKey key(receiver.id, receiver.address);
  const std::string type = request.at("type");
  std::unique_ptr<Connection> connection = take_connection(key, type);
  if (!connection) connection = std::make_unique<Connection>(receiver.address, timeout);
  Json response;
  try {
    response = connection->call_peer(client, receiver, request, timeout, should_wait);
  } catch (const std::exception& error) {
    const std::lock_guard lock(connection_mutex);
    if (dynamic_cast<const TimeoutError*>(&error) != nullptr && connection->is_response_overdue()) {
      overdue_connections.emplace(std::pair(key, type), std::move(connection));
    } else {
      idle_connections.erase(key);  // The other connections to that process have probably failed too.
    }
    throw;
  }
  const std::lock_guard lock(connection_mutex);
  idle_connections.emplace(key, std::move(connection));
  return take_result(std::move(response));
}

void start_server(const clustermap::Client& client, const std::string& address, RequestHandler handler) {
  const int listener = check_call(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const int is_enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  const sockaddr_in local = parse_address(address);
  check_call(bind(listener, reinterpret_cast<const sockaddr*>(&local), sizeof local), "bind");
  check_call(listen(listener, SOMAXCONN), "listen");
  std::thread([&client, listener, handler = std::move(handler)] {
    while (true) {
      sockaddr_in peer{};
      socklen_t size = sizeof peer;
      const int descriptor = accept(listener, reinterpret_cast<sockaddr*>(&peer), &size);
      if (descriptor < 0) continue;
      std::thread(serve_connection, std::cref(client), descriptor, std::string(inet_ntoa(peer.sin_addr)),
                  std::cref(handler))
          .detach();
    }
  }).detach();
}

}  // namespace object_store
