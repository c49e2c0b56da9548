#include "clustermap-sim/api_client.h"

#include <fmt/format.h>

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <nlohmann/json.hpp>

namespace clustermap::sim {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;

constexpr TimeNs kMillisecond = 1'000'000;
constexpr TimeNs kMinAttemptTimeout = 2000 * kMillisecond;
constexpr TimeNs kFailoverTimeout = 3000 * kMillisecond;
constexpr TimeNs kMinAvoidanceInterval = 200 * kMillisecond;
constexpr TimeNs kMaxRetryDelay = 500 * kMillisecond;
constexpr std::string_view kThrottledCode = "throttled";

Outcome parse_outcome(const http::response<http::string_body>& response) {
  const auto answer = nlohmann::json::parse(response.body());
  const auto* const name = std::ranges::find(kStatusNames, answer.at("status").get<std::string>());
  if (name == kStatusNames.end()) throw std::runtime_error("undefined status in " + response.body());
  Outcome outcome{.status = static_cast<CommandStatus>(name - kStatusNames.begin()),
                  .log_index = answer.value("log_index", CommandIndex{0}),
                  .epoch = answer.value("epoch", EpochNumber{0})};
  if (const auto error = answer.find("error"); error != answer.end()) {
    outcome.error_code = error->value("code", "");
    outcome.error_message = error->value("message", "");
  }
  if (response.result() == http::status::too_many_requests) outcome.error_code = kThrottledCode;
  outcome.is_unavailable =
      response.result_int() >= 503 || outcome.error_code == kThrottledCode || outcome.error_code == "timeout";
  return outcome;
}

}  // namespace

struct ApiClient::Connection {
  Connection(asio::io_context& io_context, SSL* session) : stream(io_context, session) {}

  asio::ssl::stream<boost::beast::tcp_stream> stream;
  boost::beast::flat_buffer input;
};

ApiClient::ApiClient(asio::io_context& io_context, const ClusterAccess& access, TimeNs resolution_timeout)
    : io_context_(io_context),
      tls_context_({.ca_file = access.config.ca_file}, net::TlsContext::Mode::kVerifyPeer),
      token_(access.token),
      resolution_timeout_(resolution_timeout) {
  for (const net::Endpoint& member : access.config.members) members_.push_back({net::get_https_endpoint(member), {}});
}

ApiClient::~ApiClient() = default;

asio::awaitable<void> ApiClient::open_idle_connection() {
  Member& member = choose_member();
  try {
    member.idle_connections.push_back(co_await open_connection(member, kMinAttemptTimeout));
  } catch (const boost::system::system_error&) {
    member.avoided_until = get_time_ns() + kMinAvoidanceInterval;
  }
}

asio::awaitable<Outcome> ApiClient::submit_command(const Command& command) {
  const TimeNs start_time = get_time_ns();
  bool may_be_in_log = false;
  uint32_t member_mask = 0;
  for (TimeNs elapsed_time = 0;;) {
    Member& member = choose_member();
    Outcome outcome = co_await send_attempt(member, command, kMinAttemptTimeout + elapsed_time);
    outcome.member_mask = member_mask |= 1U << (&member - members_.data()) % 32;
    if (!outcome.is_unavailable || outcome.status == CommandStatus::kRejected) co_return outcome;
    may_be_in_log = may_be_in_log || outcome.status == CommandStatus::kUnknown;
    elapsed_time = get_time_ns() - start_time;
    if (!may_be_in_log && (outcome.error_code == kThrottledCode || elapsed_time >= kFailoverTimeout)) co_return outcome;
    if (may_be_in_log && elapsed_time >= resolution_timeout_) {
      outcome.status = CommandStatus::kUnknown;
      co_return outcome;
    }
    const std::chrono::nanoseconds delay(std::clamp(elapsed_time / 4, kMillisecond, kMaxRetryDelay));
    co_await asio::steady_timer(io_context_, delay).async_wait(use_awaitable);
  }
}

ApiClient::Member& ApiClient::choose_member() {
  const TimeNs now = get_time_ns();
  for (size_t skipped_count = 0;; ++skipped_count) {
    Member& member = members_[next_member_index_++ % members_.size()];
    if (member.avoided_until <= now || skipped_count == members_.size()) return member;
  }
}

asio::awaitable<std::unique_ptr<ApiClient::Connection>> ApiClient::open_connection(const Member& member,
                                                                                   TimeNs timeout) {
  asio::ip::tcp::resolver resolver(io_context_);
  const auto addresses =
      co_await resolver.async_resolve(member.endpoint.host, std::to_string(member.endpoint.port), use_awaitable);
  auto connection = std::make_unique<Connection>(io_context_, SSL_new(tls_context_.get_current()));
  net::require_peer_host(connection->stream.native_handle(), member.endpoint.host);
  auto& transport = connection->stream.next_layer();
  transport.expires_after(std::chrono::nanoseconds(timeout));
  co_await transport.async_connect(addresses, use_awaitable);
  transport.socket().set_option(asio::ip::tcp::no_delay(true));
  co_await connection->stream.async_handshake(asio::ssl::stream_base::client, use_awaitable);
  co_return connection;
}

asio::awaitable<Outcome> ApiClient::send_attempt(Member& member, const Command& command, TimeNs timeout) {
  const TimeNs start_time = get_time_ns();
  Outcome outcome{.status = CommandStatus::kRefused, .is_unavailable = true, .error_code = "unreachable"};
  try {
    std::unique_ptr<Connection> connection;
    if (member.idle_connections.empty()) {
      connection = co_await open_connection(member, timeout);
    } else {
      connection = std::move(member.idle_connections.back());
      member.idle_connections.pop_back();
    }
    // One buffer, so that the request is one TLS record and one system call.
    const std::string request = fmt::format(
        "POST /v1/commands HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\nIdempotency-Key: {}\r\n"
        "Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{}",
        net::format_endpoint(member.endpoint), token_, command.request_id, command.body.size(), command.body);
    outcome.status = CommandStatus::kUnknown;
    connection->stream.next_layer().expires_after(std::chrono::nanoseconds(timeout));
    co_await asio::async_write(connection->stream, asio::buffer(request), use_awaitable);
    http::response<http::string_body> response;
    co_await http::async_read(connection->stream, connection->input, response, use_awaitable);
    outcome = parse_outcome(response);
    if (response.keep_alive()) member.idle_connections.push_back(std::move(connection));
  } catch (const boost::system::system_error& error) {
    outcome.error_message = fmt::format("{}: {}", net::format_endpoint(member.endpoint), error.code().message());
    member.idle_connections.clear();
  }
  if (outcome.is_unavailable && outcome.error_code != kThrottledCode) {
    const TimeNs now = get_time_ns();
    member.avoided_until = now + std::max(kMinAvoidanceInterval, 2 * (now - start_time));
  }
  co_return outcome;
}

}  // namespace clustermap::sim
