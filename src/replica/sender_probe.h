#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "paxos/types.h"

namespace clustermap::replica {

// Tests whether another peer's link is much faster than that of a snapshot's sender. The slow link may be the
// receiver's own, and a new sender starts the map again, so a low rate alone is no reason to change the sender.
class SenderProbe {
 public:
  using Duration = paxos::Duration;

  static constexpr uint32_t kMaxProbeBytes = 2 << 20;

  void record_partial_message(Duration now) {
    // Only transmission counts, and neither the latency, nor the sender's disk, nor an outage.
    if (arrival_time_ && now - *arrival_time_ <= kMaxArrivalGap) transmission_time_ += now - *arrival_time_;
    arrival_time_ = now;
  }

  void record_chunk(Duration now, size_t byte_count) {
    record_partial_message(now);
    arrival_time_.reset();
    byte_count_ += byte_count;
    if (transmission_time_ >= 2 * kMinSampleTime) restart_sample();
  }

  // Returns the size of the due probe: at least what the sender transmits in a second. `chunk_bytes` is the requested
  // size of a chunk.
  std::optional<uint32_t> find_probe_bytes(uint32_t chunk_bytes) const {
    if (transmission_time_ < kMinSampleTime) return std::nullopt;
    // The chunk in transit may have twice the requested size.
    const uint64_t max_byte_count = byte_count_ + 2 * uint64_t{chunk_bytes};
    const uint64_t bytes_per_second = max_byte_count * 1000 / (transmission_time_ / std::chrono::milliseconds(1));
    if (bytes_per_second > kMaxProbeBytes) return std::nullopt;
    return std::max<uint32_t>(bytes_per_second, kMinProbeBytes);
  }

  bool has_probed(MemberId peer_id) const { return probed_ids_.contains(peer_id); }

  void record_probe(MemberId peer_id, Duration now) {
    probed_ids_.insert(peer_id);
    last_probed_id_ = peer_id;
    probe_time_ = now;
    restart_sample();
  }

  // Whether a reply that arrives `now` shows at least four times the sender's rate.
  bool is_faster(MemberId peer_id, Duration now) const {
    return peer_id == last_probed_id_ && now - probe_time_ <= kProbeTimeout;
  }

 private:
  static constexpr Duration kMinSampleTime = std::chrono::seconds(4);
  static constexpr Duration kMaxArrivalGap = std::chrono::seconds(1);
  static constexpr Duration kProbeTimeout = std::chrono::milliseconds(250);
  static constexpr uint32_t kMinProbeBytes = 32 << 10;

  void restart_sample() {
    transmission_time_ = {};
    byte_count_ = 0;
  }

  std::optional<Duration> arrival_time_;  // Of the last bytes of the chunk in transit.
  Duration transmission_time_{};
  uint64_t byte_count_ = 0;  // Of the chunks that were completed in `transmission_time_`.
  std::set<MemberId> probed_ids_;
  MemberId last_probed_id_ = 0;
  Duration probe_time_{};
};

}  // namespace clustermap::replica
