#include "relay/connection_table.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <system_error>

#include "map/racks.h"
#include "net/connection.h"
#include "net/local_peer.h"
#include "net/retransmission_timeout.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::relay {
namespace {

using namespace std::chrono_literals;
using Stage = Connection::Stage;

constexpr int kMaxKernelUnsentBytes = 32 << 10;
constexpr size_t kAcceptsPerEvent = 512;
constexpr auto kPollBudget = 500us;
constexpr auto kTimeoutCheckInterval = 100ms;
constexpr auto kClosingTimeout = 2s;
constexpr auto kThrottleInterval = 2ms;
// While other connections wait, the handshake timeout is this many times shorter.
constexpr int kCongestedTimeoutDivisor = 2;
// Connections wait here instead of in the kernel, so that daemons can pass and abandoned ones cost no handshake.
constexpr size_t kConnectionsPerHandshake = 32;

void set_tcp_option(int descriptor, int option, int value) {
  if (::setsockopt(descriptor, IPPROTO_TCP, option, &value, sizeof(value)) != 0) {
    throw std::system_error(errno, std::system_category(), fmt::format("cannot set TCP option {}", option));
  }
}

// Accepted sockets inherit the options.
int open_listener(const NodeConfig& config, const Settings& settings) {
  const net::Endpoint endpoint = config.member_id == 0 ? config.listen : net::get_subscriber_endpoint(config.listen);
  const int descriptor = net::open_tcp_listener(endpoint, /*share_port=*/true);
  set_tcp_option(descriptor, TCP_NOTSENT_LOWAT, kMaxKernelUnsentBytes);
  set_tcp_option(descriptor, TCP_USER_TIMEOUT, static_cast<int>(settings.stall_timeout.count()));
  // Without exponential backoff, a subscriber that loses a packet repeatedly is late by a second instead of a minute.
  set_tcp_option(descriptor, TCP_THIN_LINEAR_TIMEOUTS, 1);
  net::limit_retransmission_timeout(descriptor);
  return descriptor;
}

map::SocketAddress to_socket_address(const sockaddr_storage& storage) {
  map::SocketAddress address;
  if (storage.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(storage);
    std::memcpy(address.ip.bytes.data(), &ipv4.sin_addr, sizeof(ipv4.sin_addr));
    address.port = ntohs(ipv4.sin_port);
    return address;
  }
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(storage);
  address.ip.is_ipv6 = !IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr);
  const size_t size = address.ip.get_bit_count() / 8;
  std::memcpy(address.ip.bytes.data(), std::end(ipv6.sin6_addr.s6_addr) - size, size);
  address.port = ntohs(ipv6.sin6_port);
  return address;
}

std::string peek_client_hello(int descriptor) {
  std::array<char, 4096> buffer;
  const ssize_t size = ::recv(descriptor, buffer.data(), buffer.size(), MSG_PEEK);
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

template <typename Queue>
void start_timeout(Queue& queue, Connection& connection) {
  connection.timeout_start_time = net::Clock::now();
  queue.push_back(connection);
}

}  // namespace

ConnectionTable::ConnectionTable(net::EventLoop& loop, const NodeConfig& config, const Settings& settings,
                                 net::TlsContext& tls_context, feed::Publisher& publisher)
    : settings_(settings),
      tls_context_(tls_context),
      publisher_(publisher),
      listener_descriptor_(open_listener(config, settings)),
      epoll_descriptor_(::epoll_create1(EPOLL_CLOEXEC)),
      timeout_timer_(loop),
      deletion_timer_(loop),
      throttle_timer_(loop) {
  watch_descriptor(EPOLL_CTL_ADD, listener_descriptor_, 0, nullptr);
  epoll_watcher_.emplace(loop, epoll_descriptor_, [this] { poll_sockets(); });
  timeout_timer_.start_periodic(kTimeoutCheckInterval, [this] { enforce_timeouts(); });
}

ConnectionTable::~ConnectionTable() {
  epoll_watcher_.reset();
  ::close(listener_descriptor_);
  ::close(epoll_descriptor_);
}

void ConnectionTable::start_accepting() {
  is_started_ = true;
  update_listener();
}

void ConnectionTable::follow_phase(Connection& connection) {
  const bool is_admitted = connection.phase == Connection::Phase::kAdmitted;
  set_stage(connection, is_admitted ? Stage::kAdmitted : Stage::kClosing);
  if (!is_admitted) return start_timeout(closing_, connection);
  const feed::Identity& identity = connection.identity;
  if (identity.kind == feed::Identity::Kind::kRelay &&
      !map::find_relay_rack(publisher_.get_records(), identity.name).empty()) {
    connection.shared_request_bucket =
        &rack_relay_buckets_.try_emplace(identity.name, connection.request_bucket).first->second;
  }
}

void ConnectionTable::write_bytes(Connection& connection, std::string_view bytes) {
  if (!connection.socket.write_bytes(bytes)) return close_connection(connection);
  update_blocked_state(connection);
}

void ConnectionTable::poll_sockets() {
  const net::Clock::time_point deadline = net::Clock::now() + kPollBudget;
  epoll_event event{};
  while (::epoll_wait(epoll_descriptor_, &event, 1, 0) == 1) {
    handle_event(event);
    start_queued_handshakes();
    if (net::Clock::now() >= deadline) return;
  }
}

void ConnectionTable::handle_event(const epoll_event& event) {
  auto* connection = static_cast<Connection*>(event.data.ptr);
  if (connection == nullptr) return accept_connections();
  if (connection->stage == Stage::kAccepted) return queue_handshake(*connection);
  if (connection->stage == Stage::kQueued) return close_connection(*connection);
  if ((event.events & EPOLLOUT) != 0) {
    if (!connection->socket.flush_output()) return close_connection(*connection);
    update_blocked_state(*connection);
  }
  if (event.events == EPOLLOUT) return;
  // Only a hangup or an error raises another event for a throttled connection.
  if (!connection->deferred_input.empty()) return close_connection(*connection);
  read_requests(*connection);
}

// The listener gets one turn among all readable sockets, so it accepts several connections in each.
void ConnectionTable::accept_connections() {
  for (size_t count = 0; count < kAcceptsPerEvent && is_accepting_; ++count) {
    if (!accept_connection()) return;
  }
}

bool ConnectionTable::accept_connection() {
  sockaddr_storage address{};
  socklen_t address_size = sizeof(address);
  const int descriptor = ::accept4(listener_descriptor_, reinterpret_cast<sockaddr*>(&address), &address_size,
                                   SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor >= 0) {
    auto connection = std::make_unique<Connection>(tls_context_.get_current(), descriptor);
    connection->identity.address = to_socket_address(address);
    connection->is_local = net::has_local_peer(descriptor);
    watch_descriptor(EPOLL_CTL_ADD, descriptor, EPOLLIN, connection.get());
    start_timeout(handshaking_, *connection);
    ++unstarted_count_;
    const Connection* key = connection.get();
    connections_.emplace(key, std::move(connection));
  } else if (errno != EAGAIN && errno != ECONNABORTED) {
    spdlog::warn("accept_failed error={}", std::system_category().message(errno));
    has_accept_failed_ = true;
  }
  update_listener();
  return descriptor >= 0;
}

void ConnectionTable::queue_handshake(Connection& connection) {
  const std::string client_hello = peek_client_hello(connection.socket.get_descriptor());
  const auto probe = find_relay_probe(client_hello);
  if (probe && publisher_.declines_probe(*probe)) return close_connection(connection);
  connection.is_probe = probe.has_value();
  set_stage(connection, Stage::kQueued);
  queued_.insert(client_hello.find(kDaemonAlpnList) != std::string::npos ? queued_.begin() : queued_.end(), connection);
  watch_descriptor(EPOLL_CTL_MOD, connection.socket.get_descriptor(), EPOLLRDHUP, &connection);
}

void ConnectionTable::start_handshake(Connection& connection) {
  set_stage(connection, Stage::kHandshaking);
  start_timeout(handshaking_, connection);
  watch_descriptor(EPOLL_CTL_MOD, connection.socket.get_descriptor(), EPOLLIN, &connection);
}

void ConnectionTable::start_queued_handshakes() {
  while (!queued_.empty() && get_handshake_count() < settings_.max_handshakes) start_handshake(queued_.front());
}

void ConnectionTable::read_requests(Connection& connection) {
  input_buffer_.clear();
  if (const Status status = connection.socket.read_available(input_buffer_); !status) {
    spdlog::debug("subscriber_closed address={} reason={}", map::format_socket_address(connection.identity.address),
                  status.error().message);
    return close_connection(connection);
  }
  update_blocked_state(connection);
  if (connection.stage == Stage::kHandshaking && connection.socket.is_established()) {
    connection.stage = Stage::kEstablished;
    publisher_.add_downstream(connection);
  }
  if (const Status status = dispatch_requests(connection, input_buffer_); !status) {
    publisher_.disconnect_downstream(connection, status.error());
  }
}

Status ConnectionTable::dispatch_requests(Connection& connection, std::string_view input) {
  pb::SubscriberRequest request;
  while (connection.stage < Stage::kClosing) {
    // The processes of a rack's relay cannot know their total rate, so only a connection's own excess closes it.
    const net::Clock::time_point now = net::Clock::now();
    TokenBucket* shared_bucket = connection.shared_request_bucket;
    if (!input.empty() && shared_bucket != nullptr && shared_bucket->get_ready_time(1) > now &&
        connection.request_bucket.get_ready_time(1) <= now) {
      defer_input(connection, input);
      break;
    }
    const bool may_report = connection.phase >= Connection::Phase::kAnswering && connection.identity.is_forwarder();
    connection.decoder.set_max_payload_bytes(may_report ? kMaxDownstreamReportBytes : kMaxSubscriberRequestBytes);
    const auto payload = connection.decoder.take_frame(input);
    if (!payload) return Error{ErrorCode::kMalformed, payload.error().message};
    if (!*payload) break;
    if (!parse_message(**payload, request)) return Error{ErrorCode::kMalformed, "a frame is not a SubscriberRequest"};
    if (!connection.request_bucket.try_take_tokens(1, now)) {
      return Error{ErrorCode::kOverloaded, "the connection exceeds the request rate limit"};
    }
    if (shared_bucket != nullptr) shared_bucket->take_tokens(1, now);
    publisher_.handle_request(connection, request);
  }
  return {};
}

void ConnectionTable::defer_input(Connection& connection, std::string_view input) {
  connection.deferred_input = input;
  throttled_connections_.push_back(&connection);
  update_watched_events(connection);
  if (!throttle_timer_.is_pending()) {
    throttle_timer_.start_periodic(kThrottleInterval, [this] { dispatch_deferred_input(); });
  }
}

// A connection that gets no token keeps its position before those that got some.
void ConnectionTable::dispatch_deferred_input() {
  for (Connection* connection : std::deque(throttled_connections_)) {
    if (connection->deferred_input.empty()) continue;  // An earlier iteration has closed it.
    if (connection->shared_request_bucket->get_ready_time(1) > net::Clock::now()) continue;
    std::erase(throttled_connections_, connection);
    const std::string input = std::exchange(connection->deferred_input, {});
    update_watched_events(*connection);
    if (const Status status = dispatch_requests(*connection, input); !status) {
      publisher_.disconnect_downstream(*connection, status.error());
    }
  }
  if (throttled_connections_.empty()) throttle_timer_.cancel();
}

void ConnectionTable::update_watched_events(Connection& connection) const {
  uint32_t events = connection.is_blocked ? uint32_t{EPOLLOUT} : 0;
  if (connection.deferred_input.empty()) events |= EPOLLIN;
  watch_descriptor(EPOLL_CTL_MOD, connection.socket.get_descriptor(), events, &connection);
}

void ConnectionTable::update_blocked_state(Connection& connection) {
  if (connection.is_blocked == connection.socket.needs_flush()) return;
  connection.is_blocked = !connection.is_blocked;
  update_watched_events(connection);
  if (connection.stage == Stage::kAdmitted) {
    connection.timeout_hook.unlink();
    if (connection.is_blocked) start_timeout(blocked_, connection);
  }
  if (!connection.is_blocked && connection.stage >= Stage::kEstablished) publisher_.resume_feed(connection);
}

void ConnectionTable::update_listener() {
  const bool should_accept = is_started_ && !has_accept_failed_ &&
                             connections_.size() < settings_.publisher.max_subscribers + settings_.max_handshakes &&
                             unstarted_count_ < kConnectionsPerHandshake * settings_.max_handshakes;
  if (std::exchange(is_accepting_, should_accept) == should_accept) return;
  watch_descriptor(EPOLL_CTL_MOD, listener_descriptor_, should_accept ? uint32_t{EPOLLIN} : 0, nullptr);
}

void ConnectionTable::watch_descriptor(int operation, int descriptor, uint32_t events, Connection* connection) const {
  epoll_event event{.events = events, .data = {.ptr = connection}};
  if (::epoll_ctl(epoll_descriptor_, operation, descriptor, &event) != 0) {
    throw std::system_error(errno, std::system_category(), "epoll_ctl failed");
  }
}

void ConnectionTable::enforce_timeouts() {
  close_expired(handshaking_,
                settings_.handshake_timeout / (is_accepting_ && queued_.empty() ? 1 : kCongestedTimeoutDivisor));
  close_expired(blocked_, settings_.stall_timeout);
  close_expired(closing_, kClosingTimeout);
  start_queued_handshakes();
  has_accept_failed_ = false;
  update_listener();
}

void ConnectionTable::close_expired(TimeoutQueue& queue, net::Clock::duration timeout) {
  const net::Clock::time_point now = net::Clock::now();
  while (!queue.empty() && queue.front().timeout_start_time + timeout <= now) {
    ++publisher_.get_counters().timeout_count;
    close_connection(queue.front());
  }
}

void ConnectionTable::close_connection(Connection& connection) {
  closed_connections_.push_back(std::move(connections_.extract(&connection).mapped()));
  if (connection.stage >= Stage::kEstablished) publisher_.remove_downstream(connection);
  set_stage(connection, Stage::kClosed);
  if (!std::exchange(connection.deferred_input, {}).empty()) std::erase(throttled_connections_, &connection);
  watch_descriptor(EPOLL_CTL_DEL, connection.socket.get_descriptor(), 0, nullptr);
  if (closed_connections_.size() == 1) deletion_timer_.start_once(0s, [this] { closed_connections_.clear(); });
}

void ConnectionTable::set_stage(Connection& connection, Stage stage) {
  if (connection.stage < Stage::kHandshaking && stage >= Stage::kHandshaking) --unstarted_count_;
  if (std::exchange(connection.stage, stage) == Stage::kAdmitted) --admitted_count_;
  if (stage == Stage::kAdmitted) ++admitted_count_;
  connection.timeout_hook.unlink();
  update_listener();
}

// Closing connections count too.
size_t ConnectionTable::get_handshake_count() const { return connections_.size() - admitted_count_ - unstarted_count_; }

}  // namespace clustermap::relay
