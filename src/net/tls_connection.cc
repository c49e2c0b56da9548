#include <netinet/tcp.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>

#include "net/connector.h"
#include "net/stream_connection.h"

namespace clustermap::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using SslStream = asio::ssl::stream<tcp::socket>;

constexpr std::chrono::seconds kOpenTimeout{2};
constexpr int kUnacknowledgedTimeoutMs = 3000;
constexpr int kKeepaliveIntervalSeconds = 5;
// Asio uses the address family only to open a socket, so this also serves for an adopted IPv6 socket.
const tcp kAnyProtocol = tcp::v4();

SslStream wrap_socket(tcp::socket socket, TlsContext& context) {
  SSL_CTX* handle = context.get_current();
  SSL_CTX_up_ref(handle);
  asio::ssl::context owner(handle);
  return {std::move(socket), owner};
}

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

class TlsStream final : public FrameStream<SslStream> {
 public:
  // Without `server`, `socket` is an accepted connection.
  TlsStream(EventLoop& loop, SslStream socket, std::optional<Endpoint> server)
      : FrameStream(std::move(socket)), server_(std::move(server)), loop_(loop), open_timer_(loop) {}

 private:
  void open_socket() override {
    open_timer_.start_once(kOpenTimeout, [this] {
      const auto self = shared_from_this();
      fail_stream(attempt_ && attempt_->is_resolving() ? "timeout while resolving " + server_->host
                                                       : "timeout while connecting");
    });
    if (!server_) return start_handshake(SslStream::server);
    require_peer_host(get_socket().native_handle(), server_->host);
    attempt_ = loop_.get_connector().connect_to(*server_, [this](Result<int> descriptor) {
      const auto self = shared_from_this();
      if (!descriptor) return fail_stream(descriptor.error().message);
      get_socket().next_layer().assign(kAnyProtocol, *descriptor);
      start_handshake(SslStream::client);
    });
  }

  void cancel_opening() noexcept override { attempt_.reset(); }

  void start_handshake(SslStream::handshake_type side) {
    set_tcp_options(get_socket().next_layer().native_handle());
    get_socket().async_handshake(
        side, make_handler([this] {
          open_timer_.cancel();
          finish_opening(get_identity(SSL_get0_peer_certificate(get_socket().native_handle())));
        }));
  }

  std::optional<Endpoint> server_;
  EventLoop& loop_;
  std::unique_ptr<Connector::Attempt> attempt_;
  Timer open_timer_;
};

ConnectionPtr make_connection(EventLoop& loop, TlsContext& context, tcp::socket socket,
                              std::optional<Endpoint> server) {
  return std::make_unique<StreamConnection<TlsStream>>(std::in_place, loop, wrap_socket(std::move(socket), context),
                                                       std::move(server));
}

}  // namespace

ConnectionPtr connect_tls(EventLoop& loop, TlsContext& context, const Endpoint& endpoint) {
  return make_connection(loop, context, tcp::socket(loop.get_io_context()), endpoint);
}

std::unique_ptr<Listener> listen_tls(EventLoop& loop, TlsContext& context, const Endpoint& endpoint,
                                     AcceptHandler handler) {
  return make_listener(
      loop, open_tcp_listener(endpoint, false), [&loop, &context, handler = std::move(handler)](int descriptor) {
        handler(
            make_connection(loop, context, tcp::socket(loop.get_io_context(), kAnyProtocol, descriptor), std::nullopt));
      });
}

}  // namespace clustermap::net
