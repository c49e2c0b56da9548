#include "client/transport/session_link.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <system_error>

#include "base/prefetch.h"
#include "net/retransmission_timeout.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::client {
namespace {

// An agent or a relay reports all its subscribers at once on a new connection.
constexpr size_t kMaxUnsentBytes = 64 << 20;
constexpr size_t kOwnerPrefetchBytes = 256;

}  // namespace

RelayLink::RelayLink(SessionGroup::State& group, LinkOwner& owner, feed::LinkId id, const net::Endpoint& endpoint,
                     const std::optional<net::SocketAddress>& source, bool is_urgent, std::optional<RelayProbe> probe)
    : group_(group), owner_(owner), id_(id), is_expensive_(!is_urgent) {
  std::string alpn_list(is_urgent ? kDaemonAlpnList : "");
  if (probe) alpn_list += encode_relay_probe(*probe);
  attempt_ = group.connector.connect_to(
      endpoint,
      [this, host = endpoint.host, alpn_list](Result<int> descriptor) {
        handle_connect(std::move(descriptor), host, alpn_list);
      },
      source);
}

void RelayLink::handle_connect(Result<int> descriptor, const std::string& host, const std::string& alpn_list) {
  attempt_.reset();
  if (!descriptor) return owner_.handle_close(id_, descriptor.error());
  const int enabled = 1;
  setsockopt(*descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  net::limit_retransmission_timeout(*descriptor);
  UniqueDescriptor owned_descriptor(*descriptor);
  // close_link() uses this element once `socket_` is set.
  group_.links.resize(std::max(group_.links.size(), static_cast<size_t>(*descriptor) + 1));
  SSL_CTX* const context = group_.tls_context.get_current();
  socket_.emplace(context, owned_descriptor.release(), host, alpn_list);
  group_.links[*descriptor] = this;
  if (control_epoll(EPOLL_CTL_ADD) == 0) return owner_.handle_connect(id_);
  owner_.handle_close(id_, {ErrorCode::kConnectionFailed, "epoll_ctl: " + std::system_category().message(errno)});
}

void RelayLink::close_link() {
  attempt_.reset();
  if (!socket_) return;
  // close() alone leaves the registration in place while a forked child holds the descriptor.
  control_epoll(EPOLL_CTL_DEL);
  group_.links[socket_->get_descriptor()] = nullptr;
  socket_.reset();
}

Status RelayLink::check_relay() const {
  if (!socket_ || !socket_->is_established()) return {};
  if (Status status = group_.tls_context.check_deny_list(); !status) return status;
  Status status = group_.tls_context.check_peer(socket_->get_peer(), owner_.get_records());
  if (status) status = net::check_revocations(socket_->get_peer(), &owner_.get_withheld_revocations(), {});
  // The code `revoked` would mean that the subscriber is.
  return status ? owner_.check_certificate(id_, socket_->get_peer().name)
                : Error{ErrorCode::kTlsError, status.error().message};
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
  Status status = socket_->write_bytes(frame);
  if (socket_->get_unsent_bytes() > kMaxUnsentBytes) {
    status = Error{ErrorCode::kTimeout, fmt::format("the relay has left over {} bytes unread", kMaxUnsentBytes)};
  }
  if (!status) {
    send_error_ = std::make_unique<Error>(status.error());
    shutdown(socket_->get_descriptor(), SHUT_RDWR);  // Raises EPOLLHUP.
  }
  update_registration();
}

void RelayLink::handle_events(uint32_t events) {
  // Both have left the CPU caches since the last epoch, and the misses overlap with the system call.
  prefetch_bytes(this, sizeof(*this));
  prefetch_bytes(&owner_, kOwnerPrefetchBytes);
  const Status status = transfer_data(events);
  if (!socket_) return;
  if (!status) return owner_.handle_close(id_, status.error());
  update_registration();
}

Status RelayLink::transfer_data(uint32_t events) {
  // What the relay sent before it closed the connection, such as the reason, is read before a failed write is reported.
  if (send_error_) {
    const Status status = read_frames();
    return status && !group_.input_buffer.empty() ? status : *send_error_;
  }
  if ((events & EPOLLOUT) != 0) {
    if (Status status = socket_->flush_output(); !status) return status;
  }
  return events == EPOLLOUT ? Status() : read_frames();
}

Status RelayLink::read_frames() {
  // Complete frames stay in the group's buffer, so an idle link holds none.
  group_.input_buffer.clear();
  const bool was_established = socket_->is_established();
  if (Status status = socket_->read_available(group_.input_buffer); !status) return status;
  if (!was_established) {
    if (Status status = check_relay(); !status) return status;
  }
  std::string_view input = group_.input_buffer;
  if (input.empty() || decoder_.has_partial_frame()) owner_.handle_partial_frame(id_);
  while (socket_) {
    const auto payload = decoder_.take_frame(input);
    if (!payload) return payload.error();
    if (!*payload) break;
    owner_.handle_frame(id_, **payload);
  }
  return {};
}

void RelayLink::update_registration() {
  if (awaits_writable_ == socket_->needs_flush()) return;
  awaits_writable_ = socket_->needs_flush();
  control_epoll(EPOLL_CTL_MOD);
}

int RelayLink::control_epoll(int operation) const {
  epoll_event event{EPOLLIN | (awaits_writable_ ? EPOLLOUT : 0U), {.fd = socket_->get_descriptor()}};
  return epoll_ctl((is_expensive_ ? group_.expensive_epoll_descriptor : group_.epoll_descriptor).get(), operation,
                   socket_->get_descriptor(), &event);
}

}  // namespace clustermap::client
