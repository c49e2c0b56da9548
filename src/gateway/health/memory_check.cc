#include "gateway/health/memory_check.h"

#include <fmt/format.h>

#include "os/memory_limits.h"
#include "protocol/map_budget.h"

namespace clustermap::gateway {
namespace {

constexpr double kDefaultBudgetMib = 2048;
constexpr double kSmallestBudgetMib = 512;
constexpr double kConnectionMib = 75.0 / 1024;
constexpr double kSandboxAddressSpaceMib = 9 << 10;
// The kernel reports less than a machine's nominal memory.
constexpr double kTolerance = 0.9;

void encode_limit(const os::MemoryLimit& limit, pb::MemoryLimits::Limit& message) {
  message.set_byte_count(limit.byte_count);
  message.set_source(limit.source);
}

}  // namespace

pb::MemoryLimits read_memory_limits() {
  pb::MemoryLimits limits;
  encode_limit(os::read_memory_limit(), *limits.mutable_memory());
  encode_limit(os::read_address_space_limit(), *limits.mutable_address_space());
  return limits;
}

std::optional<std::string> describe_memory_shortage(const pb::MemoryLimits& limits, const pb::MapBudget& budget,
                                                    size_t connection_count) {
  const double scale = std::max(static_cast<double>(budget.max_records()) / kDefaultMapBudget.record_count,
                                static_cast<double>(budget.max_bytes()) / kDefaultMapBudget.byte_count);
  const double memory_mib = std::max(scale * kDefaultBudgetMib, kSmallestBudgetMib);
  const double connections_mib = static_cast<double>(connection_count) * kConnectionMib;
  for (const auto& [limit, required_mib] :
       {std::pair(limits.memory(), memory_mib),
        std::pair(limits.address_space(), kSandboxAddressSpaceMib + 2 * memory_mib)}) {
    if (static_cast<double>(limit.byte_count() >> 20) >= kTolerance * required_mib + connections_mib) continue;
    std::string message = fmt::format("{} allows this member {} MiB, but a map at its budget needs {:.0f} MiB",
                                      limit.source(), limit.byte_count() >> 20, required_mib);
    if (connections_mib >= 1)
      message += fmt::format(", and {} HTTPS connections {:.0f} MiB more", connection_count, connections_mib);
    return message;
  }
  return std::nullopt;
}

}  // namespace clustermap::gateway
