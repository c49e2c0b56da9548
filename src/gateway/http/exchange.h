#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "map/read_scope.h"

namespace clustermap::gateway {

inline constexpr std::string_view kJsonContentType = "application/json";

// Receives the next part of a body, which is empty at its end. An error closes the connection.
using BodyPartHandler = std::function<void(Result<std::string>)>;

struct Response {
  int status = 200;
  std::string body;
  std::string_view content_type = kJsonContentType;  // Has static storage duration.
  std::string extra_headers{};                       // Complete header lines, without any text from a request.
  bool is_outcome = false;                           // Of a command that is, or may be, in the log.
  // If set, `body` is only the first part. Called whenever the previous part is sent; answers on the event loop.
  std::function<void(BodyPartHandler)> read_body_part{};
};

struct Caller {
  std::string principal;
  std::string credential;     // SHA-256 of the token.
  int64_t expires_at_ms = 0;  // 0 means no expiry.
  bool is_admin = false;
  bool is_reader = false;  // Also for the role backup.
  bool may_back_up = false;
  std::optional<map::ReadScope> read_scope{};  // Of a token with `scoped_reads`.

  bool operator==(const Caller&) const = default;
};

// One HTTP request and the callback for its response.
struct Exchange {
  std::string method;  // HEAD is reported as GET.
  std::string target;
  std::string authorization;
  std::function<std::string()> get_peer_address;  // Valid until the response is sent.
  std::string cluster_id;                         // The Clustermap-Cluster-Id header, which is optional.
  std::string request_id;                         // The Idempotency-Key header, or a generated id. Empty for a read.
  bool has_idempotency_key = false;
  bool is_request_id_generated = false;  // Set by the router: neither a header nor the path has named `request_id`.
  std::string body;
  std::function<void(Response)> send_response;  // Called exactly once, on the event loop.

  // Set by the router.
  std::string_view route_name = "none";  // Such as "GET /v1/pools/{name}".
  std::string path_argument;             // The decoded path segment that matches the route's placeholder.
  std::map<std::string, std::string, std::less<>> parameters;
  Caller caller;
  bool is_priority = false;
  bool needs_quorum = true;  // If it is a write.
  bool is_stale = true;      // False once a read barrier has passed since the request arrived.

  bool is_write() const { return method == "POST" || method == "DELETE"; }
};

using ExchangePtr = std::shared_ptr<Exchange>;

}  // namespace clustermap::gateway
