#pragma once

#include "protocol/epoch_codec.h"
#include "protocol/map_budget.h"
#include "sandbox/record_view.h"

namespace clustermap::sandbox {

// Returns `limit_exceeded` if a count of `size` is greater than those of both `previous_size` and `limit`.
Status check_growth(MapSize previous_size, MapSize size, MapSize limit);
// As check_growth, for `writes`, which name each key once, and the budget of `records` with `reserve_count` reserves.
Status check_budget(const RecordView& records, const Writes& writes, int reserve_count);
// Returns the value of kMapBudgetKey for a map that now has `size`.
std::string encode_map_budget(pb::MapBudget budget, MapSize size);

}  // namespace clustermap::sandbox
