#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>

// Blocking calls over TCP. A request and its response are one line of JSON each. Addresses are IPv4:PORT.
namespace object_store {

using Json = nlohmann::json;
using Duration = std::chrono::milliseconds;

// Throws std::runtime_error if the peer is unreachable or its handler throws. The request may still take effect.
// Each time that sending or receiving makes no progress for `timeout`, the call fails unless `should_wait` returns
// true.
Json call_address(const std::string& address, const Json& request, Duration timeout,
                  const std::function<bool()>& should_wait = {});

// Returns once `address` accepts connections. Each connection has a thread, which calls `handler` with the peer's IP.
void start_server(const std::string& address, std::function<Json(const Json&, const std::string&)> handler);

}  // namespace object_store
