#pragma once

#include <algorithm>
#include <optional>

#include "paxos/types.h"
#include "store/transfer.h"

namespace clustermap::replica {

// Decides when the receiver of a transfer repeats its one open request, and how large a chunk it requests.
class ChunkTimer {
 public:
  using Duration = paxos::Duration;

  bool is_waiting() const { return request_time_.has_value(); }
  bool is_silent(Duration now) const { return is_waiting() && now - activity_time_ >= timeout_; }
  // No request is open, or the open one has timed out.
  bool is_request_due(Duration now) const {
    return !is_waiting() || is_silent(now) || now - *request_time_ >= max_request_age_;
  }
  uint32_t get_chunk_bytes() const { return chunk_bytes_; }

  void record_request(Duration now) {
    if (is_waiting()) {
      timeout_ = std::min(2 * timeout_, kMaxTimeout);
    } else {
      first_request_time_ = now;
      latency_.reset();
    }
    request_time_ = activity_time_ = now;
  }

  // Part of a message from the sender has arrived. It may be the chunk, or precede it.
  void record_partial_message(Duration now) {
    activity_time_ = now;
    if (!latency_) latency_ = now - first_request_time_;
  }

  // Returns the time since the first request for the chunk.
  Duration record_chunk(Duration now, size_t byte_count) {
    const Duration elapsed_time = now - first_request_time_;
    // A smaller chunk does not shorten the latency, during which the link is idle.
    const Duration latency = std::min(latency_.value_or(elapsed_time), kMaxLatency);
    const Duration transmission_time = elapsed_time - latency;
    const Duration target_time = std::max(kTargetChunkTime, 2 * latency);
    if (transmission_time > target_time) chunk_bytes_ = std::max(chunk_bytes_ / 2, kMinChunkBytes);
    if (transmission_time < target_time / 2 && byte_count >= chunk_bytes_ / 2)
      chunk_bytes_ = std::min(chunk_bytes_ * 2, store::kMaxTransferChunkBytes);
    if (request_time_ == first_request_time_) timeout_ = std::max(timeout_ / 2, kMinTimeout);
    // Each repeated request would put another copy of the chunk on a slow link.
    timeout_ = std::max(timeout_, std::min(elapsed_time / 2, kMaxTimeout));
    max_request_age_ = std::clamp(4 * elapsed_time, kMaxRequestAge, 6 * kMaxRequestAge);
    request_time_.reset();
    return elapsed_time;
  }

  void cancel_request() { request_time_.reset(); }

 private:
  static constexpr Duration kMinTimeout = std::chrono::seconds(1);
  static constexpr Duration kMaxTimeout = std::chrono::seconds(5);
  // Other large messages must not hide the loss of a request for ever.
  static constexpr Duration kMaxRequestAge = std::chrono::seconds(20);
  // Log entries wait behind a chunk, and a broken connection loses it.
  static constexpr Duration kTargetChunkTime = std::chrono::milliseconds(500);
  // A longer silence indicates a lost message.
  static constexpr Duration kMaxLatency = std::chrono::seconds(2);
  static constexpr uint32_t kMinChunkBytes = 4 << 10;

  std::optional<Duration> request_time_;
  Duration first_request_time_{};    // For the awaited chunk.
  std::optional<Duration> latency_;  // From first_request_time_ to the first bytes after it.
  Duration activity_time_{};
  Duration timeout_ = kMinTimeout;
  Duration max_request_age_ = kMaxRequestAge;
  uint32_t chunk_bytes_ = 64 << 10;
};

}  // namespace clustermap::replica
