#include "gateway/http/http_server.h"

#include <absl/strings/match.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <boost/asio/bind_executor.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffer_ref.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "base/encoding.h"
#include "gateway/http/buffer_budget.h"
#include "gateway/responses.h"
#include "net/connection.h"

namespace clustermap::gateway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace std::chrono_literals;
using boost::system::error_code;
using net::Clock;
using Socket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;
using Acceptor = asio::basic_socket_acceptor<asio::ip::tcp, asio::io_context::executor_type>;

constexpr size_t kMaxHeaderBytes = 16 << 10;
constexpr size_t kMaxBodyBytes = 1 << 20;
constexpr size_t kMaxUnbudgetedBytes = 16 << 10;
// Connections above max_connections that are still being told why they are closed.
constexpr size_t kMaxExcessConnections = 256;
constexpr size_t kHandshakeThreadCount = 2;
constexpr auto kLingerTimeout = 2s;
constexpr auto kTimeoutCheckInterval = 250ms;
constexpr char kTlsHandshakeRecordType = 0x16;
constexpr std::string_view kContinueResponse = "HTTP/1.1 100 Continue\r\n\r\n";

class HttpConnection;

}  // namespace

struct HttpServer::State {
  net::TlsContext& tls;
  Settings settings;
  Handlers handlers;
  Acceptor acceptor;
  std::unique_ptr<net::Timer> timer;
  std::list<HttpConnection*> connections{};      // Ordered by the time of the latest request.
  std::list<HttpConnection*> new_connections{};  // Without a complete request so far; oldest first.
  asio::thread_pool handshake_threads{kHandshakeThreadCount};
  BufferBudget budget{};
  std::array<char, 64 << 10> discarded_input{};
  bool is_accepting = false;

  size_t get_connection_count() const { return connections.size() + new_connections.size(); }
};

namespace {

// Returns the value of the Date header, which is formatted once a second.
const std::string& get_http_date() {
  thread_local std::time_t formatted_time = 0;
  thread_local std::string date;
  if (const std::time_t now = std::time(nullptr); std::exchange(formatted_time, now) != now)
    date = absl::FormatTime("%a, %d %b %Y %H:%M:%S GMT", absl::FromTimeT(now), absl::UTCTimeZone());
  return date;
}

// An empty `part` gives the chunk that ends a body.
std::string encode_chunk(std::string_view part) { return fmt::format("{:x}\r\n{}\r\n", part.size(), part); }

// One buffer, so that a small response is one TLS record and one system call. A streamed body that is not chunked ends
// with the connection.
std::string serialize_response(const Response& response, std::string_view common_headers, bool keep_alive,
                               std::string_view body, bool is_chunked = false) {
  const auto reason = http::obsolete_reason(http::int_to_status(response.status));
  std::string length_header = is_chunked ? "Transfer-Encoding: chunked\r\n" : "";
  if (!response.read_body_part) length_header = fmt::format("Content-Length: {}\r\n", response.body.size());
  return fmt::format(
      "HTTP/1.1 {} {}\r\nDate: {}\r\nContent-Type: {}\r\n{}Connection: {}\r\nCache-Control: no-store\r\n"
      "X-Content-Type-Options: nosniff\r\n{}{}\r\n{}",
      response.status, std::string_view(reason), get_http_date(), response.content_type, length_header,
      keep_alive ? "keep-alive" : "close", common_headers, response.extra_headers,
      is_chunked && !body.empty() ? encode_chunk(body) : body);
}

// Removes the scheme and the authority of an absolute target, which a server must accept (RFC 9112, section 3.2.2).
std::string_view remove_authority(std::string_view target) {
  if (!absl::StartsWithIgnoreCase({target.data(), target.size()}, "https://") &&
      !absl::StartsWithIgnoreCase({target.data(), target.size()}, "http://"))
    return target;
  return target.substr(std::min(target.find_first_of("/?", target.find("//") + 2), target.size()));
}

Error make_buffer_error() {
  return {
      ErrorCode::kOverloaded,
      fmt::format("large requests and responses in progress exceed {} bytes for this principal or {} bytes in total",
                  BufferBudget::kMaxPrincipalBytes, BufferBudget::kMaxTotalBytes)};
}

// Beast takes a request with another coding than chunked as having no body, which would then run as the next request.
bool has_unambiguous_length(const http::request<http::string_body>& request) {
  const size_t field_count = request.count(http::field::transfer_encoding);
  return field_count == 0 ||
         (field_count == 1 && boost::beast::iequals(request[http::field::transfer_encoding], "chunked") &&
          request.version() >= 11 && request.count(http::field::content_length) == 0);
}

// A client compares the value with that of its own connection. They differ if a proxy terminates TLS, and such a proxy
// may have sent the request more than once. The value is the Finished message that Python's `ssl` gives as
// `tls-unique`.
std::string make_channel_binding_header(const SSL* connection) {
  std::array<char, EVP_MAX_MD_SIZE> finished{};
  const auto get_finished = SSL_session_reused(connection) != 0 ? SSL_get_finished : SSL_get_peer_finished;
  const size_t size = std::min(get_finished(connection, finished.data(), finished.size()), finished.size());
  return fmt::format("Clustermap-Channel-Binding: {}\r\n", encode_hex(std::string_view(finished.data(), size)));
}

// One connection. Its pending operation or its unanswered request owns it.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(std::shared_ptr<HttpServer::State> server, Socket socket)
      : server_(std::move(server)),
        stream_(std::move(socket), SSL_new(server_->tls.get_current())),
        list_(&server_->new_connections),
        list_entry_(list_->insert(list_->end(), this)) {}
  HttpConnection(const HttpConnection&) = delete;
  ~HttpConnection() { list_->erase(list_entry_); }

  void start() {
    enter_phase(Phase::kHandshake, server_->settings.request_timeout);
    stream_.next_layer().async_receive(asio::buffer(&first_byte_, 1), Socket::message_peek,
                                       continue_with(&HttpConnection::check_protocol));
  }

  void check_timeout(Clock::time_point now) {
    const auto timeout = server_->settings.request_timeout;
    if (phase_ == Phase::kIdle && (input_.size() > 0 || parser_->got_some())) enter_phase(Phase::kReading, timeout);
    if (phase_ == Phase::kHandling || now < deadline_) return;
    if (phase_ == Phase::kIdle) return cancel_read(Phase::kLingering);
    if (phase_ != Phase::kReading) return shut_down_socket();
    interrupt_request(
        {ErrorCode::kRequestTimeout, fmt::format("the request was incomplete after {} ms", timeout.count())});
  }

  // Answers with `error` in place of reading a request. Returns false if the connection is past that point.
  bool interrupt_request(const Error& error) {
    if (interruption_ || phase_ > Phase::kReading) return false;
    interruption_ = error;
    cancel_read(phase_);
    return true;
  }

  bool is_interrupted() const { return interruption_ && !is_shut_down_; }
  bool has_unanswered_write() const {
    return (phase_ == Phase::kHandling || phase_ == Phase::kWriting) && exchange_ && exchange_->is_write();
  }

  // Makes every operation fail, which ends the connection. Unlike close(), this is safe during the handshake.
  void shut_down_socket() {
    is_shut_down_ = true;
    ::shutdown(stream_.next_layer().native_handle(), SHUT_RDWR);
  }

  // Ends the connection without a response to its request.
  void abandon_request() { const auto self = std::move(self_); }

 private:
  enum class Phase { kHandshake, kIdle, kReading, kHandling, kWriting, kLingering };

  // A completion handler that runs `step` on success and otherwise ends the connection.
  struct Continuation {
    std::shared_ptr<HttpConnection> connection;
    void (HttpConnection::*step)();
    void operator()(error_code error, size_t /*byte_count*/ = 0) const {
      if (!error && !connection->is_shut_down_) (*connection.*step)();
    }
  };

  Continuation continue_with(void (HttpConnection::*step)()) { return {shared_from_this(), step}; }

  void enter_phase(Phase phase, Clock::duration timeout) {
    phase_ = phase;
    deadline_ = Clock::now() + timeout;
  }

  void cancel_read(Phase next_phase) {
    error_code ignored;
    if (phase_ != Phase::kHandshake) std::ignore = stream_.next_layer().cancel(ignored);
    enter_phase(next_phase, kLingerTimeout);
  }

  void check_protocol() {
    if (first_byte_ == kTlsHandshakeRecordType) return start_handshake();
    const Error error{ErrorCode::kTlsRequired, "this port serves HTTPS; use an https:// URL"};
    const Response response = make_error_response({}, error);
    output_ = serialize_response(response, server_->handlers.get_common_headers(), false, response.body);
    asio::async_write(stream_.next_layer(), asio::buffer(output_), continue_with(&HttpConnection::start_lingering));
  }

  // A handshake costs as much CPU time as dozens of commands. Other threads own `stream_` until it ends.
  void start_handshake() {
    const auto executor = server_->handshake_threads.get_executor();
    auto on_done = [self = shared_from_this()](error_code error) mutable {
      const auto main_executor = self->stream_.get_executor();
      asio::post(main_executor, std::bind_front(Continuation{std::move(self), &HttpConnection::read_header}, error));
    };
    asio::post(executor, [this, handler = asio::bind_executor(executor, std::move(on_done))]() mutable {
      stream_.async_handshake(asio::ssl::stream_base::server, std::move(handler));
    });
  }

  void read_header() {
    enter_phase(Phase::kIdle, server_->settings.idle_timeout);
    exchange_ = std::make_shared<Exchange>();
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(kMaxBodyBytes);
    if (interruption_) return refuse_request(*interruption_);
    // The parser's header_limit applies to each put() separately, so it receives the whole header at once.
    asio::async_read_until(stream_, boost::beast::ref(input_), "\r\n\r\n",
                           [self = shared_from_this()](error_code error, size_t) { self->handle_header(error); });
  }

  error_code parse_input() {
    error_code error;
    input_.consume(parser_->put(input_.data(), error));
    return error == http::error::need_more ? error_code() : error;
  }

  void handle_header(error_code read_error) {
    error_code error = parse_input();
    if (!error) error = read_error;
    const auto& request = parser_->get();
    if (!error && !has_unambiguous_length(request)) error = http::error::bad_transfer_encoding;
    exchange_->method = request.method() == http::verb::head ? "GET" : request.method_string();
    exchange_->target = remove_authority(request.target());
    exchange_->authorization = request[http::field::authorization];
    exchange_->get_peer_address = [this] {
      error_code error;
      return stream_.next_layer().remote_endpoint(error).address().to_string();
    };
    exchange_->cluster_id = request["Clustermap-Cluster-Id"];
    if (exchange_->is_write()) {
      const auto key = request.find("Idempotency-Key");
      exchange_->has_idempotency_key = key != request.end();
      exchange_->request_id = key != request.end() ? std::string(key->value()) : generate_id();
    }
    if (!error && !parser_->is_done() && boost::beast::iequals(request[http::field::expect], "100-continue")) {
      return asio::async_write(stream_, asio::buffer(kContinueResponse), continue_with(&HttpConnection::read_body));
    }
    // A small body arrives with its header, so parsing it here saves an event loop iteration.
    if (!error && !parser_->is_done() && !parser_->chunked()) error = parse_input();
    handle_input(error);
  }

  void handle_input(error_code error) {
    if (!error || interruption_) return read_body();
    if (error == http::error::body_limit) {
      refuse_request({ErrorCode::kBodyTooLarge, fmt::format("the request body exceeds {} bytes", kMaxBodyBytes)});
    } else if (error == http::error::header_limit) {
      refuse_request({ErrorCode::kHeaderTooLarge, fmt::format("the request header exceeds {} bytes", kMaxHeaderBytes)});
    } else if (parser_->got_some()) {
      refuse_request({ErrorCode::kMalformedRequest, "the request is not valid HTTP/1.1: " + error.message()});
    } else if (error == asio::error::operation_aborted) {
      send_close_notify();  // After the idle timeout.
    }
  }

  void read_body() {
    if (interruption_) return refuse_request(*interruption_);
    if (!reserve_buffer(parser_->get().body().size())) return refuse_request(make_buffer_error());
    if (parser_->is_done()) return dispatch_request();
    input_.reserve(kMaxHeaderBytes);  // Beast reads at most the free capacity at once.
    http::async_read_some(stream_, input_, *parser_,
                          [self = shared_from_this()](error_code error, size_t) { self->handle_input(error); });
  }

  bool reserve_buffer(size_t size, bool is_outcome = false) {
    if (size <= kMaxUnbudgetedBytes) return true;
    if (!reservation_) reservation_.emplace(server_->budget, server_->handlers.get_principal(*exchange_));
    return reservation_->try_resize(size, is_outcome);
  }

  void dispatch_request() {
    phase_ = Phase::kHandling;
    server_->connections.splice(server_->connections.end(), *list_, list_entry_);
    list_ = &server_->connections;
    self_ = shared_from_this();
    exchange_->body = std::move(parser_->get().body());
    exchange_->send_response = [this, start_time = Clock::now()](Response response) {
      const auto self = std::move(self_);
      if (!reserve_buffer(response.body.size(), response.is_outcome)) {
        // A command that may be in the log is `unknown`, never `refused`.
        response = make_error_response(*exchange_, response.is_outcome ? 504 : 429, encode_error(make_buffer_error()));
      }
      write_response(response, parser_->keep_alive() && server_->acceptor.is_open(), Clock::now() - start_time);
    };
    server_->handlers.on_request(exchange_);
  }

  void refuse_request(const Error& error) { write_response(make_error_response(*exchange_, error), false, {}); }

  void write_response(const Response& response, bool keep_alive, Clock::duration duration) {
    const bool has_body = parser_->get().method() != http::verb::head;
    is_chunked_ = response.read_body_part && parser_->get().version() >= 11;
    keep_alive_ = keep_alive && (is_chunked_ || !response.read_body_part);
    if (has_body) read_body_part_ = response.read_body_part;
    std::string headers = server_->handlers.get_common_headers();
    if (response.status >= 400) headers += make_channel_binding_header(stream_.native_handle());
    write_output(
        serialize_response(response, headers, keep_alive_, has_body ? response.body : std::string_view(), is_chunked_));
    server_->handlers.on_response(*exchange_, response.status, duration);
  }

  void write_output(std::string bytes) {
    output_ = std::move(bytes);
    enter_phase(Phase::kWriting, server_->settings.request_timeout * (1 + output_.size() / kMaxBodyBytes));
    asio::async_write(stream_, asio::buffer(output_), continue_with(&HttpConnection::continue_response));
  }

  // A failure sends neither the last chunk nor close_notify, so the client sees that the body is incomplete.
  void continue_response() {
    if (!read_body_part_) return finish_response();
    phase_ = Phase::kHandling;
    read_body_part_([this, self = shared_from_this()](Result<std::string> part) {
      if (!part || is_shut_down_) return;
      if (part->empty()) read_body_part_ = nullptr;
      write_output(is_chunked_ ? encode_chunk(*part) : std::move(*part));
    });
  }

  void finish_response() {
    std::string().swap(output_);
    parser_.reset();
    exchange_.reset();
    reservation_.reset();
    keep_alive_ ? read_header() : send_close_notify();
  }

  void send_close_notify() {
    enter_phase(Phase::kLingering, kLingerTimeout);
    stream_.async_shutdown([self = shared_from_this()](error_code) { self->start_lingering(); });
  }

  // Closing a socket with unread input resets the connection, and the client may then lose the response.
  void start_lingering() {
    enter_phase(Phase::kLingering, kLingerTimeout);
    ::shutdown(stream_.next_layer().native_handle(), SHUT_WR);
    discard_input();
  }

  void discard_input() {
    stream_.next_layer().async_read_some(asio::buffer(server_->discarded_input),
                                         continue_with(&HttpConnection::discard_input));
  }

  std::shared_ptr<HttpServer::State> server_;
  std::shared_ptr<HttpConnection> self_;  // Set in Phase::kHandling.
  asio::ssl::stream<Socket> stream_;
  std::list<HttpConnection*>* list_;
  std::list<HttpConnection*>::iterator list_entry_;
  Phase phase_ = Phase::kHandshake;
  Clock::time_point deadline_;
  char first_byte_ = 0;
  bool keep_alive_ = false;
  bool is_chunked_ = false;
  bool is_shut_down_ = false;
  boost::beast::flat_buffer input_{2 * kMaxHeaderBytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  ExchangePtr exchange_;
  std::string output_;
  decltype(Response::read_body_part) read_body_part_;
  std::optional<BufferBudget::Reservation> reservation_;
  std::optional<Error> interruption_;
};

// Calls `visitor` until it returns true, first on the connections that have never completed a request. Returns
// whether it did. `visitor` may end the connection that it receives.
bool visit_connections(const HttpServer::State& server, const std::function<bool(HttpConnection&)>& visitor) {
  for (const auto* list : {&server.new_connections, &server.connections}) {
    for (auto entry = list->begin(); entry != list->end();) {
      if (visitor(**entry++)) return true;
    }
  }
  return false;
}

// At the limit, a new connection replaces one without a request in progress, so idle or slow clients exclude nobody.
void admit_connection(const std::shared_ptr<HttpServer::State>& server, Socket socket) {
  const size_t limit = server->settings.max_connections;
  const auto connection = std::make_shared<HttpConnection>(server, std::move(socket));
  connection->start();
  if (server->get_connection_count() <= limit) return;
  const Error error{ErrorCode::kTooManyConnections, fmt::format("this member has reached max_connections {}", limit)};
  if (!visit_connections(*server, [&](HttpConnection& other) {
        return &other != connection.get() && other.interrupt_request(error);
      })) {
    connection->interrupt_request(error);
  }
  if (server->get_connection_count() <= limit + kMaxExcessConnections) return;
  visit_connections(*server, [](HttpConnection& other) {
    if (!other.is_interrupted()) return false;
    other.shut_down_socket();
    return true;
  });
}

void accept_connections(const std::shared_ptr<HttpServer::State>& server) {
  // Connections can arrive faster than the handshake threads end them. The timer resumes accepting.
  server->is_accepting = server->get_connection_count() < server->settings.max_connections + 2 * kMaxExcessConnections;
  if (!server->is_accepting) return;
  server->acceptor.async_accept([server](error_code error, Socket socket) {
    if (!server->acceptor.is_open()) return;
    if (error) {
      spdlog::warn("https_accept_failed error={}", error.message());
      server->is_accepting = false;  // The timer retries.
      return;
    }
    admit_connection(server, std::move(socket));
    accept_connections(server);
  });
}

}  // namespace

HttpServer::HttpServer(net::EventLoop& loop, net::TlsContext& tls, const net::Endpoint& endpoint,
                       const Settings& settings, Handlers handlers)
    : state_(std::make_shared<State>(
          tls, settings, std::move(handlers),
          Acceptor(loop.get_io_context().get_executor(), asio::ip::tcp::v6(), net::open_tcp_listener(endpoint, false)),
          std::make_unique<net::Timer>(loop))) {
  accept_connections(state_);
  state_->timer->start_periodic(kTimeoutCheckInterval, [this] {
    if (!state_->is_accepting) accept_connections(state_);
    visit_connections(*state_, [now = Clock::now()](HttpConnection& connection) {
      connection.check_timeout(now);
      return false;
    });
  });
}

HttpServer::~HttpServer() {  // NOLINT(bugprone-exception-escape): an exception from any handler ends the process.
  state_->timer.reset();
  start_draining();
  visit_connections(*state_, [](HttpConnection& connection) {
    connection.shut_down_socket();
    return false;
  });
  // A handshake needs the event loop to end.
  asio::io_context& io_context = state_->acceptor.get_executor().context();
  for (; !state_->new_connections.empty(); io_context.restart()) io_context.run_one();
  state_->handshake_threads.join();
  visit_connections(*state_, [](HttpConnection& connection) {
    connection.abandon_request();
    return false;
  });
}

size_t HttpServer::get_connection_count() const { return state_->get_connection_count(); }

void HttpServer::start_draining() {
  error_code ignored;
  std::ignore = state_->acceptor.close(ignored);
}

bool HttpServer::has_unanswered_writes() const {
  return visit_connections(*state_, &HttpConnection::has_unanswered_write);
}

}  // namespace clustermap::gateway
