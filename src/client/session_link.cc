#include "client/session_link.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <boost/endian/conversion.hpp>
#include <system_error>

#include "protocol/framing.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::client {
namespace {

constexpr size_t kMaxUnsentBytes = 1 << 20;

Error make_socket_error(std::string_view call) {
  return {ErrorCode::kConnectionFailed, fmt::format("{}: {}", call, std::system_category().message(errno))};
}

Status connect_socket(int descriptor, const SocketAddress& source, const SocketAddress& target, int epoll_descriptor) {
  const int enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  // A client writes nothing after its hello, so only keepalive ends a connection to a host that has lost power.
  setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &enabled, sizeof enabled);
  for (const auto& [option, value] : {std::pair{TCP_KEEPIDLE, 5}, {TCP_KEEPINTVL, 1}, {TCP_KEEPCNT, 10}}) {
    setsockopt(descriptor, IPPROTO_TCP, option, &value, sizeof value);
  }
  if (source.size != 0) {
    // The port is then chosen by connect(), and needs to be unique only per target.
    setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof enabled);
    if (bind(descriptor, source.get_pointer(), source.size) != 0) return make_socket_error("bind");
  }
  if (connect(descriptor, target.get_pointer(), target.size) != 0 && errno != EINPROGRESS) {
    return make_socket_error("connect");
  }
  epoll_event event{EPOLLIN | EPOLLOUT, {.fd = descriptor}};
  if (epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event) != 0) return make_socket_error("epoll_ctl");
  return {};
}

}  // namespace

Result<std::unique_ptr<RelayLink>> RelayLink::open_link(SessionGroup::State& group, LinkOwner& owner,
                                                        const net::Endpoint& endpoint, const SocketAddress& source) {
  const Result<SocketAddress> target = group.relays.get_address(endpoint, group.now);
  if (!target) return target.error();
  const int descriptor = socket(target->storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return make_socket_error("socket");
  if (const Status status = connect_socket(descriptor, source, *target, group.expensive_epoll_descriptor); !status) {
    close(descriptor);
    return status.error();
  }
  return std::make_unique<RelayLink>(group, owner, endpoint, descriptor);
}

RelayLink::RelayLink(SessionGroup::State& group, LinkOwner& owner, const net::Endpoint& endpoint, int descriptor)
    : group_(group),
      owner_(owner),
      last_input_time_(group.now),
      socket_(group.tls_context.get_current(), descriptor, endpoint.host, owner.is_daemon() ? kDaemonAlpnList : ""),
      endpoint_(endpoint) {
  group_.links.resize(std::max(group_.links.size(), static_cast<size_t>(descriptor) + 1));
  group_.links[descriptor] = this;
  set_expensive(!owner.is_daemon());
}

RelayLink::~RelayLink() {
  // close() alone leaves the registration in place while a forked child holds the descriptor.
  control_epoll(EPOLL_CTL_DEL);
  group_.links[socket_.get_descriptor()] = nullptr;
}

void RelayLink::set_expensive(bool is_expensive) {
  if (is_expensive_ == is_expensive) return;
  control_epoll(EPOLL_CTL_DEL);
  is_expensive_ = is_expensive;
  control_epoll(EPOLL_CTL_ADD);
}

void RelayLink::send_request(const pb::SubscriberRequest& request) {
  if (send_error_) return;
  std::string frame;
  append_frame(frame, request);
  Status status = socket_.write_bytes(frame);
  if (socket_.get_unsent_bytes() > kMaxUnsentBytes) {
    status = Error{ErrorCode::kTimeout, fmt::format("the relay has left over {} bytes unread", kMaxUnsentBytes)};
  }
  if (!status) {
    send_error_ = std::make_unique<Error>(status.error());
    shutdown(socket_.get_descriptor(), SHUT_RDWR);  // Raises EPOLLHUP.
  }
  update_registration();
}

void RelayLink::handle_events(uint32_t events) {
  if (const Status status = transfer_data(events)) {
    update_registration();
  } else {
    owner_.handle_close(*this, status.error());
  }
}

Status RelayLink::transfer_data(uint32_t events) {
  if (send_error_) return *send_error_;
  if ((events & EPOLLOUT) != 0) {
    if (Status status = socket_.flush_output(); !status) return status;
  }
  return events == EPOLLOUT ? Status() : read_frames();
}

Status RelayLink::read_frames() {
  // Complete frames stay in the group's buffer, so an idle link holds none.
  group_.input_buffer.clear();
  if (Status status = socket_.read_available(group_.input_buffer); !status) return status;
  last_input_time_ = group_.now;

  std::string_view input = group_.input_buffer;
  while (!input.empty()) {
    std::string assembled_frame;
    const auto payload = take_next_frame(input, assembled_frame);
    if (!payload) return payload.error();
    if (!*payload) continue;
    if (Status status = owner_.handle_frame(*this, **payload); !status) return status;
  }
  return {};
}

Result<std::optional<std::string_view>> RelayLink::take_next_frame(std::string_view& input, std::string& storage) {
  if (partial_frame_.empty()) {
    if (auto payload = take_frame(input); !payload || *payload) return payload;
  }
  size_t expected_size = kFrameHeaderBytes;
  if (partial_frame_.size() >= kFrameHeaderBytes) {
    expected_size += boost::endian::load_little_u32(reinterpret_cast<const uint8_t*>(partial_frame_.data()));
  }
  const std::string_view part = input.substr(0, expected_size - partial_frame_.size());
  input.remove_prefix(part.size());
  partial_frame_.reserve(expected_size);
  std::string_view frame = partial_frame_.append(part);
  if (auto payload = take_frame(frame); !payload || !*payload) return payload;
  storage.swap(partial_frame_);
  return std::optional(std::string_view(storage).substr(kFrameHeaderBytes));
}

void RelayLink::update_registration() {
  if (awaits_writable_ == socket_.needs_flush()) return;
  awaits_writable_ = socket_.needs_flush();
  control_epoll(EPOLL_CTL_MOD);
}

void RelayLink::control_epoll(int operation) const {
  epoll_event event{EPOLLIN | (awaits_writable_ ? EPOLLOUT : 0U), {.fd = socket_.get_descriptor()}};
  epoll_ctl(is_expensive_ ? group_.expensive_epoll_descriptor : group_.epoll_descriptor, operation,
            socket_.get_descriptor(), &event);
}

}  // namespace clustermap::client
