#include "replica/placement_hold.h"

#include "base/error_code.h"
#include "base/evidence.h"

namespace clustermap::replica {

void PlacementHold::record_result(const std::string& request_key, const pb::CommandResult& result,
                                  paxos::Duration now) {
  const bool is_stale = result.has_error() && result.error().code() == ErrorCode::kStaleEvidence;
  if (is_stale && result.error().message() == abi::kStalePlacementMessage) {
    if (now >= end_time_ || requests_.empty()) {
      requests_.clear();
      // Placement may change for at least a third of the time, however many guarded commands wait.
      start_time_ = std::max(now, end_time_ + (end_time_ - start_time_) / 2);
      end_time_ = start_time_ + kMaxDuration;
    }
    requests_.insert(request_key);
  } else if (!is_stale && now < end_time_) {
    requests_.erase(request_key);
    if (requests_.empty()) end_time_ = std::max(now, start_time_);
  }
}

}  // namespace clustermap::replica
