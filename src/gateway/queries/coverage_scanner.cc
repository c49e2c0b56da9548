#include "gateway/queries/coverage_scanner.h"

namespace clustermap::gateway {
namespace {

constexpr size_t kMaxMisplacedCount = 4096;

}  // namespace

void CoverageScanner::request_coverage(std::string scope, ResultHandler on_result) {
  requests_.emplace_back(std::move(scope), std::move(on_result));
  start_scan();
}

void CoverageScanner::record_instances(const pb::InstanceBatch& batch) {
  for (const pb::InstanceBatch::Instance& instance : batch.instances()) {
    if (instance.misplaced_host().empty()) continue;
    const auto [entry, is_new] =
        misplaced_instances_.insert({instance.client_name(), instance.instance_id(), instance.misplaced_host()});
    if (is_new) misplaced_order_.push_back(entry);
    if (misplaced_order_.size() <= kMaxMisplacedCount) continue;
    misplaced_instances_.erase(misplaced_order_.front());
    misplaced_order_.pop_front();
  }
}

void CoverageScanner::start_scan() {
  if (requests_.empty() || std::exchange(is_scanning_, true)) return;
  std::set<std::string> scopes;
  for (const auto& [scope, on_result] : requests_) scopes.insert(scope);
  thread_.run_task(
      [records = state_.records, scopes = std::move(scopes), misplaced_instances = misplaced_instances_] {
        return compute_fence_coverages(records, scopes, misplaced_instances);
      },
      [this, state = state_, requests = std::exchange(requests_, {})](const FenceCoverages& coverages) {
        is_scanning_ = false;
        start_scan();
        for (const auto& [scope, on_result] : requests) {
          const auto entry = coverages.find(scope);
          on_result(state, entry == coverages.end() ? nullptr : &entry->second);
        }
      });
}

}  // namespace clustermap::gateway
