#include "replica/commit_window.h"

#include <algorithm>

namespace clustermap::replica {
namespace {

using Seconds = std::chrono::duration<double>;

// Commands may queue for this long, or for half of the base latency if that is longer.
constexpr paxos::Duration kQueueingDelay = std::chrono::milliseconds(40);
constexpr double kMaxGrowthFactor = 2;

}  // namespace

bool CommitWindow::can_admit(uint64_t flow_bytes, uint64_t size_bytes) const {
  return flow_bytes == 0 ||
         flow_bytes + size_bytes <= std::max(window_bytes_, large_sizes_.empty() ? 0 : *large_sizes_.rbegin());
}

CommitWindow::Admission CommitWindow::add_command(uint64_t flow_bytes, uint64_t size_bytes, paxos::Duration now) {
  const Admission admission{now, size_bytes, flow_bytes + size_bytes, unresolved_bytes_ < kMinBytes};
  unresolved_bytes_ += size_bytes;
  if (size_bytes > kMinBytes) large_sizes_.insert(size_bytes);
  return admission;
}

void CommitWindow::remove_command(const Admission& admission, std::optional<paxos::Duration> result_time) {
  unresolved_bytes_ -= admission.size_bytes;
  if (admission.size_bytes > kMinBytes) large_sizes_.erase(large_sizes_.find(admission.size_bytes));
  if (result_time) record_latency(admission, std::max(*result_time - admission.time, paxos::Duration(1)));
}

void CommitWindow::record_latency(const Admission& admission, paxos::Duration latency) {
  if (admission.is_unqueued) base_latency_ = std::min(latency, (base_latency_.value_or(latency) + latency) / 2);
  // A flow that leaves most of the window unused says nothing about it.
  if (!base_latency_ || 2 * admission.flow_bytes < window_bytes_) return;
  const double ratio = Seconds(*base_latency_ + std::max(kQueueingDelay, *base_latency_ / 2)) / latency;
  const auto target_bytes =
      static_cast<uint64_t>(static_cast<double>(admission.flow_bytes) * std::min(ratio, kMaxGrowthFactor));
  window_bytes_ =
      ratio < 1 ? std::clamp(target_bytes, kMinBytes, window_bytes_) : std::max(target_bytes, window_bytes_);
}

}  // namespace clustermap::replica
