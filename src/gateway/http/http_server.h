#pragma once

#include "gateway/http/exchange.h"
#include "gateway/settings.h"

namespace clustermap::gateway {

// HTTP/1.1 over TLS, with one request at a time on each connection. Bounds the count of connections and the size and
// duration of requests, and answers a violation itself.
class HttpServer {
 public:
  struct Handlers {
    std::function<void(const ExchangePtr&)> on_request;
    // Returns the principal that is charged for a large body; empty for an unauthenticated request.
    std::function<std::string(const Exchange&)> get_principal;
    // Returns complete header lines for every response.
    std::function<std::string()> get_common_headers;
    // `duration` starts when the request is complete, and is zero if it never was.
    std::function<void(const Exchange&, int status, net::Clock::duration duration)> on_response;
  };
  struct State;

  // Throws std::runtime_error if `endpoint` cannot be bound.
  HttpServer(net::EventLoop& loop, net::TlsContext& tls, const net::Endpoint& endpoint, const Settings& settings,
             Handlers handlers);
  ~HttpServer();

  size_t get_connection_count() const;
  // Stops accepting connections, and closes each open one after its next response.
  void start_draining();
  bool has_unanswered_writes() const;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace clustermap::gateway
