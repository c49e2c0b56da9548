#pragma once

#include <deque>
#include <map>
#include <memory>

#include "protocol/gateway.pb.h"

namespace clustermap::gateway {

// Equal for the faults of one bug.
std::string make_cause_key(const pb::CommandResult& result);

// The latest faults before commit, oldest first. At a limit, the principal with the largest share loses the oldest
// fault of its most frequent cause.
class FaultList {
 public:
  static constexpr size_t kMaxReportCount = 256;
  static constexpr size_t kMaxBytes = 16 << 20;

  using Reports = std::deque<std::shared_ptr<const pb::FaultReport>>;

  void add_report(pb::FaultReport report);
  const Reports& get_reports() const { return reports_; }

  // The size that `report` counts as, so that one limit bounds both count and bytes.
  static size_t get_charged_bytes(const pb::FaultReport& report);

 private:
  Reports::iterator find_report_to_remove(const std::string& principal);

  Reports reports_;
  std::map<std::string, size_t> principal_bytes_;
  size_t total_bytes_ = 0;
};

}  // namespace clustermap::gateway
