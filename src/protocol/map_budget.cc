#include "protocol/map_budget.h"

#include "protocol/framing.h"

namespace clustermap {

pb::MapBudget decode_map_budget(std::optional<std::string_view> value) {
  pb::MapBudget budget;
  if (value && parse_message(*value, budget)) return budget;
  budget.set_max_records(kDefaultMapBudget.record_count);
  budget.set_max_bytes(kDefaultMapBudget.byte_count);
  return budget;
}

MapSize get_size_limit(const pb::MapBudget& budget, int reserve_count) {
  const auto add_reserves = [reserve_count](int64_t maximum, int64_t initial_size) {
    return reserve_count == 0 ? maximum : std::max(maximum, initial_size) + reserve_count * (maximum / kReserveDivisor);
  };
  return {add_reserves(budget.max_records(), budget.initial_records()),
          add_reserves(budget.max_bytes(), budget.initial_bytes())};
}

}  // namespace clustermap
