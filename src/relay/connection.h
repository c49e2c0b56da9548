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
  std::optional<bool> sample_loss(feed::Duration time_since_write);
  bool has_unacknowledged_bytes() const;
  feed::Duration measure_queueing_delay() const;
  void end_output() const;

  net::TlsSocket socket;
  Stage stage = Stage::kAccepted;
  std::optional<int64_t> loss_count;  // Lost packets as of the previous sample.
  FrameDecoder decoder{0};            // The limit is set before each frame.
  TokenBucket request_bucket{10'000, 20'000};
  feed::QueueHook timeout_hook;
  net::Clock::time_point timeout_start_time;
};

}  // namespace clustermap::relay
