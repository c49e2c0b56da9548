#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>

#include "net/stream_connection.h"

namespace clustermap::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using SslStream = asio::ssl::stream<tcp::socket>;

constexpr std::chrono::seconds kOpenTimeout{2};
constexpr int kUnacknowledgedTimeoutMs = 3000;
constexpr int kKeepaliveIntervalSeconds = 5;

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
      : FrameStream(std::move(socket)),
        server_(std::move(server)),
        resolver_(loop.get_io_context()),
        open_timer_(loop) {}

 private:
  void open_socket() override {
    open_timer_.start_once(kOpenTimeout, [this] {
      const auto self = shared_from_this();
      fail_stream("timeout while connecting");
    });
    if (!server_) return start_handshake(SslStream::server);
    require_peer_host(get_socket().native_handle(), server_->host);
    resolver_.async_resolve(
        server_->host, std::to_string(server_->port),
        make_handler([this](const tcp::resolver::results_type& addresses) { connect_socket(addresses); }));
  }

  void connect_socket(const tcp::resolver::results_type& addresses) {
    asio::async_connect(get_socket().next_layer(), addresses,
                        make_handler([this](const tcp::endpoint&) { start_handshake(SslStream::client); }));
  }

  void start_handshake(SslStream::handshake_type side) {
    set_tcp_options(get_socket().next_layer().native_handle());
    get_socket().async_handshake(side, make_handler([this] {
                                   open_timer_.cancel();
                                   finish_opening(get_peer_common_name(get_socket().native_handle()));
                                 }));
  }

  std::optional<Endpoint> server_;
  tcp::resolver resolver_;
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
        // Asio uses the address family only to open a socket, so v4() also serves for an accepted IPv6 socket.
        handler(
            make_connection(loop, context, tcp::socket(loop.get_io_context(), tcp::v4(), descriptor), std::nullopt));
      });
}

}  // namespace clustermap::net
