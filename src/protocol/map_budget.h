#pragma once

#include "protocol/module_state.pb.h"
#include "records/map_size.h"

// The replicated limit on the size of the map. See docs/limits.md.
namespace clustermap {

// The values are part of the host interface, because they decide results.
inline constexpr MapSize kDefaultMapBudget{.record_count = 3'500'000, .byte_count = 320 << 20};
// Each reserve is the budget divided by this.
inline constexpr int64_t kReserveDivisor = 16;
// Health has a warning from this share of either limit on.
inline constexpr int64_t kBudgetWarningPercent = 80;

// Returns the default if `value`, the record kMapBudgetKey, is absent.
pb::MapBudget decode_map_budget(std::optional<std::string_view> value);
// Returns the size up to which a write set that may use `reserve_count` reserves can grow the map.
MapSize get_size_limit(const pb::MapBudget& budget, int reserve_count);

}  // namespace clustermap
