#include "feed/delay_histogram.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace clustermap::feed {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr auto kUpperBounds = [] {
  constexpr std::array<int64_t, 10> kFirstDecadeUs{100, 125, 150, 200, 250, 300, 400, 500, 600, 800};
  std::array<Duration, DelayHistogram::kBucketCount> bounds{};
  for (size_t index = 0; index < bounds.size(); ++index) {
    bounds[index] = index < kFirstDecadeUs.size() ? std::chrono::microseconds(kFirstDecadeUs[index])
                                                  : 10 * bounds[index - kFirstDecadeUs.size()];
  }
  return bounds;
}();

size_t find_bucket_index(Duration delay) {
  return std::lower_bound(kUpperBounds.begin(), kUpperBounds.end() - 1, delay) - kUpperBounds.begin();
}

Duration interpolate_delay(size_t bucket_index, double fraction) {
  const Duration lower_bound = bucket_index == 0 ? Duration() : kUpperBounds[bucket_index - 1];
  return lower_bound + std::chrono::duration_cast<Duration>((kUpperBounds[bucket_index] - lower_bound) * fraction);
}

}  // namespace

DelayHistogram::DelayHistogram(const pb::DeliveryStatus& status)
    : sum_seconds_(std::isfinite(status.delay_sum_seconds()) ? status.delay_sum_seconds() : 0) {
  std::copy_n(status.bucket_counts().begin(), std::min<size_t>(status.bucket_counts_size(), kBucketCount),
              counts_.begin());
}

Duration DelayHistogram::get_upper_bound(size_t bucket_index) { return kUpperBounds[bucket_index]; }

void DelayHistogram::add_delay(Duration delay, uint64_t weight) {
  counts_[find_bucket_index(delay)] += weight;
  sum_seconds_ += Seconds(delay).count() * static_cast<double>(weight);
}

void DelayHistogram::add_histogram(const DelayHistogram& other, Duration offset) {
  for (size_t index = 0; index < kBucketCount; ++index) {
    counts_[find_bucket_index(interpolate_delay(index, 0.5) + offset)] += other.counts_[index];
  }
  sum_seconds_ += other.sum_seconds_ + Seconds(offset).count() * static_cast<double>(other.count_delays());
}

DelayHistogram DelayHistogram::subtract_histogram(const DelayHistogram& earlier) const {
  DelayHistogram difference;
  for (size_t index = 0; index < kBucketCount; ++index) {
    difference.counts_[index] = counts_[index] - std::min(counts_[index], earlier.counts_[index]);
  }
  difference.sum_seconds_ = std::max(0.0, sum_seconds_ - earlier.sum_seconds_);
  return difference;
}

void DelayHistogram::encode_buckets(pb::DeliveryStatus& status) const {
  status.mutable_bucket_counts()->Assign(counts_.begin(), counts_.end());
  status.set_delay_sum_seconds(sum_seconds_);
}

uint64_t DelayHistogram::count_delays() const { return std::reduce(counts_.begin(), counts_.end()); }

Duration DelayHistogram::estimate_quantile(double fraction) const {
  double rank = fraction * static_cast<double>(count_delays());
  for (size_t index = 0; index < kBucketCount; ++index) {
    const auto count = static_cast<double>(counts_[index]);
    if (count > 0 && rank <= count) return interpolate_delay(index, rank / count);
    rank -= count;
  }
  return {};
}

}  // namespace clustermap::feed
