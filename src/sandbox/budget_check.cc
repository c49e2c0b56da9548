#include "sandbox/budget_check.h"

#include <fmt/core.h>

#include <limits>

#include "module/abi.h"

namespace clustermap::sandbox {
namespace {

// Exact, so that a faulty module cannot grow the map with that prefix.
bool is_removal_mark(const pb::Write& write) {
  constexpr size_t kMaxDigitCount = std::numeric_limits<uint64_t>::digits10 + 1;
  if (!write.key().starts_with(abi::kRemovalMarkPrefix) || write.value().size() > kMaxDigitCount) return false;
  for (uint64_t index = 0; index < abi::kRemovalMarkCount; ++index) {
    if (write.key() == fmt::format("{}{}", abi::kRemovalMarkPrefix, index)) return true;
  }
  return false;
}

}  // namespace

Status check_growth(MapSize previous_size, MapSize size, MapSize limit) {
  for (const auto& [count, unit] :
       {std::pair(&MapSize::record_count, "records"), std::pair(&MapSize::byte_count, "bytes")}) {
    if (size.*count <= std::max(previous_size.*count, limit.*count)) continue;
    return Error{ErrorCode::kLimitExceeded,
                 fmt::format("the map would have {} {}, indexes included, and its budget admits {}; remove records, or "
                             "raise the budget with `clustermapctl budget set`",
                             size.*count, unit, limit.*count)};
  }
  return {};
}

Status check_budget(const RecordView& records, const Writes& writes, int reserve_count) {
  MapSize size = records.get_size();
  for (const pb::Write& write : writes) {
    if (is_removal_mark(write)) continue;
    size.replace_record(write.key(), records.find_record(write.key()), get_written_value(write));
  }
  return check_growth(records.get_size(), size,
                      get_size_limit(decode_map_budget(records.find_record(kMapBudgetKey)), reserve_count));
}

std::string encode_map_budget(pb::MapBudget budget, MapSize size) {
  budget.set_initial_records(size.record_count);
  budget.set_initial_bytes(size.byte_count);
  return budget.SerializeAsString();
}

}  // namespace clustermap::sandbox
