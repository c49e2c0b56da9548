#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/record_reader.h"

namespace clustermap::gateway {

// Whether the fence of a host or a site denies every instance that ran there. Agents and relays admit an instance only
// on the host of its assignment, so a map that locates every writer proves that. No list of sessions does, because an
// instance may write without one.
struct FenceCoverage {
  struct Instance {
    std::string client;
    std::string instance_id;
    std::string host;

    auto operator<=>(const Instance&) const = default;
  };

  static constexpr size_t kMaxListedCount = 100;

  bool is_covered() const { return is_scope_known && unfenced_count == 0 && unlocated_count == 0; }

  bool is_scope_known = false;  // A daemon, an agent or an assignment names it, so it is no typing error.
  size_t fenced_count = 0;      // The instances that the map assigns to the scope, and that the fence denies.
  // The instances that are in the scope, may have run there before the fence, and are admitted.
  size_t unfenced_count = 0;
  std::vector<Instance> unfenced_instances{};  // The first kMaxListedCount.
  // The clients that may write through an instance without a host or, for a site, on a host that is in no site now.
  size_t unlocated_count = 0;
  std::vector<std::string> unlocated_clients{};  // The first kMaxListedCount.
};

using FenceCoverages = std::map<std::string, FenceCoverage, std::less<>>;  // By "host:NAME" or "site:NAME".

// Scans the clients once for all `scopes`, and omits those without a fence. Each of `misplaced_instances` has been
// attached to the agent of its `host`, which is not that of its assignment.
FenceCoverages compute_fence_coverages(const RecordReader& records, const std::set<std::string>& scopes,
                                       const std::set<FenceCoverage::Instance>& misplaced_instances);

}  // namespace clustermap::gateway
