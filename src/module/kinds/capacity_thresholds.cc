#include "map/capacity_thresholds.h"

#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords&, std::string_view key, const fb::CapacityThresholds& thresholds,
                    const fb::CapacityThresholds*) {
  REQUIRE(key == map::kCapacityThresholdsKey && thresholds.full_percent() <= 100);
  for (const uint32_t percent : {thresholds.nearly_full_percent(), thresholds.move_limit_percent()})
    REQUIRE(percent >= map::kMinThresholdPercent && percent <= thresholds.full_percent());
  return {};
}

constexpr Route kThresholdRoutes[] = {{"/v1/capacity-thresholds",
                                       "List the capacity thresholds, as one item if any has been set", kPageParameters,
                                       list_all_records<map::kCapacityThresholdsPrefix>}};
constexpr RecordRules<fb::CapacityThresholds> kThresholdRules{
    .prefix = map::kCapacityThresholdsPrefix, .check_record = check_record, .routes = kThresholdRoutes};

}  // namespace

const RecordKind kCapacityThresholdsKind = make_record_kind<fb::CapacityThresholds, kThresholdRules>();

}  // namespace clustermap::module
