#include "gateway/commands/fault_list.h"

#include <fmt/format.h>

#include <algorithm>

namespace clustermap::gateway {

std::string make_cause_key(const pb::CommandResult& result) {
  const pb::Fault& fault = result.error().fault();
  return fmt::format("{} {} {} {}", fault.stage(), fault.kind(), fault.module_hash(), fault.function());
}

size_t FaultList::get_charged_bytes(const pb::FaultReport& report) {
  return std::max(report.ByteSizeLong(), kMaxBytes / kMaxReportCount);
}

FaultList::Reports::iterator FaultList::find_report_to_remove(const std::string& principal) {
  std::map<std::string, size_t> counts;
  size_t max_count = 0;
  auto selected = reports_.end();
  // Newest first, so that the oldest fault of a cause is the last to be counted.
  for (auto report = reports_.end(); report != reports_.begin();) {
    const pb::CommandResult& result = (*--report)->result();
    if (result.principal() != principal) continue;
    const size_t count = ++counts[make_cause_key(result)];
    if (count >= max_count) selected = report;
    max_count = std::max(max_count, count);
  }
  return selected;
}

void FaultList::add_report(pb::FaultReport report) {
  const size_t added_bytes = get_charged_bytes(report);
  total_bytes_ += added_bytes;
  principal_bytes_[report.result().principal()] += added_bytes;
  reports_.push_back(std::make_shared<pb::FaultReport>(std::move(report)));
  while (total_bytes_ > kMaxBytes) {
    const auto largest = std::ranges::max_element(principal_bytes_, {}, [](const auto& entry) { return entry.second; });
    const auto oldest = find_report_to_remove(largest->first);
    const size_t removed_bytes = get_charged_bytes(**oldest);
    reports_.erase(oldest);
    total_bytes_ -= removed_bytes;
    largest->second -= removed_bytes;
    if (largest->second == 0) principal_bytes_.erase(largest);
  }
}

}  // namespace clustermap::gateway
