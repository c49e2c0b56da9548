// The evidence of the largest guarded commands stays within the sandbox's limits.
#include "base/evidence.h"
#include "module/abi.h"
#include "module/map_limits.h"
#include "module_support/sandboxed_map.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

// Returns the fuel of `body` if it counts on the daemons from `first_id` to the last of the reference map.
uint64_t measure_fuel(SandboxedMap& map, const json& body, DaemonId first_id) {
  pb::Invocation invocation = map.map.make_invocation(pb::Invocation::APPLY, make_command(body.dump()));
  abi::Claims claims;
  claims.add_claim(abi::ClaimKind::kEpoch, map.map.epoch);
  for (DaemonId id = first_id; id < 4000; ++id) claims.add_claim(abi::ClaimKind::kActiveCopy, id);
  invocation.mutable_command()->mutable_evidence()->append(claims.encode());
  const pb::InvocationResult result = map.apply_command(invocation.command());
  EXPECT_EQ(describe_result(result), "applied");
  EXPECT_LE(result.fuel_used(), result.fuel_limit() / 10) << body;
  return result.fuel_used();
}

TEST(EvidenceFuelTest, CoversAMaintenanceInTenTimesTheReferenceMap) {
  SandboxedMap map{make_reference_map(1)};
  measure_fuel(map, {{"type", "daemon.mark_down"}, {"id", 0}}, 3800);
  const uint64_t fuel = measure_fuel(map, {{"type", "maintenance.enter"}, {"scope", "rack:rack-0"}}, 200);
  EXPECT_LE(10 * fuel, module::kMaxUsedFuel);
}

}  // namespace
}  // namespace clustermap::module_support
