#include "gateway/commands/fault_list.h"

#include <algorithm>

namespace clustermap::gateway {

size_t FaultList::get_charged_bytes(const pb::FaultReport& report) {
  return std::max(report.ByteSizeLong(), kMaxBytes / kMaxReportCount);
}

void FaultList::add_report(pb::FaultReport report) {
  const size_t added_bytes = get_charged_bytes(report);
  total_bytes_ += added_bytes;
  principal_bytes_[report.result().principal()] += added_bytes;
  reports_.push_back(std::make_shared<pb::FaultReport>(std::move(report)));
  while (total_bytes_ > kMaxBytes) {
    const auto largest = std::ranges::max_element(principal_bytes_, {}, [](const auto& entry) { return entry.second; });
    const auto oldest = std::ranges::find_if(
        reports_, [&](const auto& other) { return other->result().principal() == largest->first; });
    const size_t removed_bytes = get_charged_bytes(**oldest);
    reports_.erase(oldest);
    total_bytes_ -= removed_bytes;
    largest->second -= removed_bytes;
    if (largest->second == 0) principal_bytes_.erase(largest);
  }
}

}  // namespace clustermap::gateway
