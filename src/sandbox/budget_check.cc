#include "sandbox/budget_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "base/revocation.h"
#include "map/keys.h"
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

// Returns by how many bytes `write` exceeds the record of a relay, if it revokes one that `writes` delete, or else 0.
// The result is capped, so that a faulty module cannot grow the map with such a record.
int64_t count_revocation_growth(const RecordView& records, const Writes& writes, const pb::Write& write) {
  constexpr int64_t kMaxGrowthBytes = 64;
  static const std::string kPrefix = make_revocation_key(kRelayNamePrefix);
  if (!write.key().starts_with(kPrefix) || !get_written_value(write) || records.find_record(write.key())) return 0;
  const std::string relay_key = map::make_relay_key(write.key().substr(kPrefix.size()));
  const auto deletes_relay = [&](const pb::Write& other) {
    return other.key() == relay_key && !get_written_value(other);
  };
  if (!records.find_record(relay_key) || std::ranges::none_of(writes, deletes_relay)) return 0;
  MapSize growth{};
  growth.replace_record(relay_key, records.find_record(relay_key), std::nullopt);
  growth.replace_record(write.key(), std::nullopt, write.value());
  return std::clamp<int64_t>(growth.byte_count, 0, kMaxGrowthBytes);
}

// The module writes these beside a command's own records; see module/bounded_records.h.
bool is_bounded_record(const pb::Write& write) {
  return write.key().starts_with("s/checkpoint") || write.key().starts_with("s/former-fence-owner");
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
  const auto count_write = [&](const pb::Write& write) {
    size.replace_record(write.key(), records.find_record(write.key()), get_written_value(write));
  };
  const bool has_removal_mark = std::ranges::any_of(writes, is_removal_mark);
  for (const pb::Write& write : writes) {
    if (has_removal_mark) {
      if (is_removal_mark(write)) continue;
      size.byte_count -= count_revocation_growth(records, writes, write);
    }
    if (!is_bounded_record(write)) count_write(write);
  }
  const pb::MapBudget budget = decode_map_budget(records.find_record(kMapBudgetKey));
  Status status = check_growth(records.get_size(), size, get_size_limit(budget, reserve_count));
  if (!status || std::ranges::none_of(writes, is_bounded_record)) return status;
  for (const pb::Write& write : writes) {
    if (is_bounded_record(write)) count_write(write);
  }
  // Bounded records may use half of the first reserve, so that they reject no command that fits without them.
  MapSize limit = get_size_limit(budget, std::max(reserve_count, 1));
  if (reserve_count == 0) {
    limit.record_count -= budget.max_records() / kReserveDivisor / 2;
    limit.byte_count -= budget.max_bytes() / kReserveDivisor / 2;
  }
  return check_growth(records.get_size(), size, limit);
}

std::string encode_map_budget(pb::MapBudget budget, MapSize size) {
  budget.set_initial_records(size.record_count);
  budget.set_initial_bytes(size.byte_count);
  return budget.SerializeAsString();
}

}  // namespace clustermap::sandbox
