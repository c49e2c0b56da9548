#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>

#include "net/connector.h"
#include "net/stream_connection.h"
#include "net/tls_stream_socket.h"

namespace clustermap::net {
namespace {

constexpr std::chrono::seconds kOpenTimeout{2};
constexpr int kUnacknowledgedTimeoutMs = 3000;
constexpr int kKeepaliveIntervalSeconds = 5;

// Without these options, a partitioned connection would retransmit with growing delays for many minutes.
void set_tcp_options(int descriptor) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
}

class TlsStream final : public FrameStream<TlsStreamSocket> {
 public:
  // Without `server`, `accepted_socket` is the connection.
  TlsStream(EventLoop& loop, TlsContext& context, std::unique_ptr<TlsSocket> accepted_socket,
            std::optional<Endpoint> server)
      : FrameStream(TlsStreamSocket(loop.get_io_context())),
        accepted_socket_(std::move(accepted_socket)),
        server_(std::move(server)),
        loop_(loop),
        context_(context),
        open_timer_(loop) {}

 private:
  void open_socket() override {
    open_timer_.start_once(kOpenTimeout, [this] {
      const auto self = shared_from_this();
      fail_stream(attempt_ && attempt_->is_resolving() ? "timeout while resolving " + server_->host
                                                       : "timeout while connecting");
    });
    if (!server_) return start_handshake(std::move(accepted_socket_));
    attempt_ = loop_.get_connector().connect_to(*server_, [this](Result<int> descriptor) {
      const auto self = shared_from_this();
      if (!descriptor) return fail_stream(descriptor.error().message);
      start_handshake(std::make_unique<TlsSocket>(context_.get_current(), *descriptor, server_->host));
    });
  }

  void cancel_opening() noexcept override {
    attempt_.reset();
    accepted_socket_.reset();
  }

  void start_handshake(std::unique_ptr<TlsSocket> socket) {
    set_tcp_options(socket->get_descriptor());
    get_socket().async_handshake(
        std::move(socket), [this](const std::string& reason) { fail_stream(reason); }, make_handler([this] {
          open_timer_.cancel();
          finish_opening(get_socket().get_peer());
        }));
  }

  std::unique_ptr<TlsSocket> accepted_socket_;
  std::optional<Endpoint> server_;
  EventLoop& loop_;
  TlsContext& context_;
  std::unique_ptr<Connector::Attempt> attempt_;
  Timer open_timer_;
};

}  // namespace

ConnectionPtr connect_tls(EventLoop& loop, TlsContext& context, const Endpoint& endpoint) {
  return std::make_unique<StreamConnection<TlsStream>>(std::in_place, loop, context, nullptr, endpoint);
}

std::unique_ptr<Listener> listen_tls(EventLoop& loop, TlsContext& context, const Endpoint& endpoint,
                                     AcceptHandler handler) {
  return make_listener(loop, open_tcp_listener(endpoint, false),
                       [&loop, &context, handler = std::move(handler)](int descriptor) {
                         handler(std::make_unique<StreamConnection<TlsStream>>(
                             std::in_place, loop, context,
                             std::make_unique<TlsSocket>(context.get_current(), descriptor), std::nullopt));
                       });
}

}  // namespace clustermap::net
