#pragma once

#include "base/token_bucket.h"
#include "feed/publisher/downstream.h"
#include "net/event_loop.h"
#include "net/tls_socket.h"
#include "protocol/frame_decoder.h"

namespace clustermap::relay {

// The socket of a downstream. The publisher knows it from the end of its TLS handshake.
struct Connection : feed::Downstream {
  enum class Stage : uint8_t { kAccepted, kQueued, kHandshaking, kEstablished, kAdmitted, kClosing, kClosed };

  Connection(SSL_CTX* context, int descriptor) : socket(context, descriptor) {}

  // See feed::PublisherHost.
  feed::Duration get_min_round_trip_time() const;
  void end_output() const;

  net::TlsSocket socket;
  Stage stage = Stage::kAccepted;
  FrameDecoder decoder{0};  // The limit is set before each frame.
  TokenBucket request_bucket{10'000, 20'000};
  TokenBucket* shared_request_bucket = nullptr;  // Of all connections of a rack's relay.
  std::string deferred_input;                    // Waits for that bucket. The socket is not polled for input meanwhile.
  feed::QueueHook timeout_hook;
  net::Clock::time_point timeout_start_time;
};

}  // namespace clustermap::relay
