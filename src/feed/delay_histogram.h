#pragma once

#include <array>

#include "feed/freshness.h"
#include "protocol/delivery.pb.h"

namespace clustermap::feed {

// Weighted delays in buckets that are at most a third wide, from 0.1 ms to 100 s. The bounds are part of the protocol.
class DelayHistogram {
 public:
  static constexpr size_t kBucketCount = 61;

  DelayHistogram() = default;
  explicit DelayHistogram(const pb::DeliveryStatus& status);

  // The last bucket also counts every longer delay.
  static Duration get_upper_bound(size_t bucket_index);

  void add_delay(Duration delay, uint64_t weight);
  // Adds the delays of `other`, each increased by `offset`.
  void add_histogram(const DelayHistogram& other, Duration offset = {});
  // Returns the delays that were added since this histogram equalled `earlier`.
  DelayHistogram subtract_histogram(const DelayHistogram& earlier) const;
  void encode_buckets(pb::DeliveryStatus& status) const;

  uint64_t get_bucket_count(size_t bucket_index) const { return counts_[bucket_index]; }
  uint64_t count_delays() const;
  double get_sum_seconds() const { return sum_seconds_; }
  // `fraction` is in (0, 1]. Returns 0 for an empty histogram.
  Duration estimate_quantile(double fraction) const;

 private:
  std::array<uint64_t, kBucketCount> counts_{};
  double sum_seconds_ = 0;
};

}  // namespace clustermap::feed
