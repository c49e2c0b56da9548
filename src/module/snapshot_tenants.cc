#include "module/snapshot_tenants.h"

#include <algorithm>
#include <charconv>

#include "map/snapshots.h"
#include "module/tenants.h"

namespace clustermap::module {
namespace {

// Both ids are inclusive. The key ends in `last_id`, and the value is `first_id`, a space and `tenant`.
struct TenantRange {
  uint64_t first_id = 0;
  uint64_t last_id = 0;
  std::string tenant{};
};

std::string make_tenant_range_key(PoolId pool_id, uint64_t last_id) {
  constexpr size_t kDigitCount = 16;  // Of map::kMaxSnapshotId.
  const std::string digits = concatenate_text(last_id);
  return make_snapshot_tenant_prefix(pool_id).append(kDigitCount - digits.size(), '0').append(digits);
}

// Returns the first range that ends at `id` or later.
std::optional<TenantRange> find_tenant_range(const HostRecords& records, PoolId pool_id, uint64_t id) {
  const std::string prefix = make_snapshot_tenant_prefix(pool_id);
  const auto key = HostRecords::seek_key(prefix, make_tenant_range_key(pool_id, id));
  if (!key) return std::nullopt;
  const HostRecords::ReadScope scope(records);
  const std::string_view value = records.find_record(*key).value_or("");
  TenantRange range{.tenant = std::string(value.substr(value.find(' ') + 1))};
  std::from_chars(value.data(), value.data() + value.size(), range.first_id);
  std::from_chars(key->data() + prefix.size(), key->data() + key->size(), range.last_id);
  return range;
}

void store_tenant_range(Transaction& transaction, PoolId pool_id, const TenantRange& range) {
  transaction.send_write(make_tenant_range_key(pool_id, range.last_id),
                         concatenate_text(range.first_id, " ", range.tenant));
}

}  // namespace

std::string make_snapshot_tenant_prefix(PoolId pool_id) {
  return concatenate_text("s/snapshot-tenant/", map::format_key_number(pool_id), "/");
}

void record_snapshot_tenant(Transaction& transaction, const Caller& caller, PoolId pool_id, uint64_t id) {
  TenantRange range{id, id, find_tenant(caller)};
  if (range.tenant.empty()) return;
  if (const auto previous = find_tenant_range(transaction, pool_id, id - 1);
      previous && previous->last_id == id - 1 && previous->tenant == range.tenant) {
    range.first_id = previous->first_id;
    transaction.send_write(make_tenant_range_key(pool_id, previous->last_id), std::nullopt);
  }
  store_tenant_range(transaction, pool_id, range);
}

Status release_snapshot_ids(Transaction& transaction, const Caller& caller, PoolId pool_id, uint64_t first_id,
                            uint64_t last_id) {
  const std::string tenant = find_tenant(caller);
  // The ids that `tenant` may remove. After a rollback, a removed id may still be in the range of a tenant.
  std::vector<std::pair<uint64_t, uint64_t>> permitted_ranges;
  for (uint64_t next_id = first_id; next_id <= last_id;) {
    const auto range = find_tenant_range(transaction, pool_id, next_id);
    if (!range || range->first_id > last_id) break;
    if (range->tenant == tenant) permitted_ranges.emplace_back(range->first_id, range->last_id);
    if (range->last_id > last_id) {
      store_tenant_range(transaction, pool_id, {last_id + 1, range->last_id, range->tenant});
    } else {
      transaction.send_write(make_tenant_range_key(pool_id, range->last_id), std::nullopt);
    }
    if (range->first_id < first_id)
      store_tenant_range(transaction, pool_id, {range->first_id, first_id - 1, range->tenant});
    RETURN_IF_ERROR(transaction.check_work_limits());
    next_id = range->last_id + 1;
  }
  if (tenant.empty()) return {};
  map::visit_removed_snapshots(transaction, pool_id, first_id, last_id, [&](const auto& range) {
    permitted_ranges.emplace_back(range.first_id(), range.last_id());
  });
  std::ranges::sort(permitted_ranges);
  uint64_t foreign_id = first_id;
  for (const auto& [range_first_id, range_last_id] : permitted_ranges) {
    if (range_first_id <= foreign_id) foreign_id = std::max(foreign_id, range_last_id + 1);
  }
  if (foreign_id > last_id || is_only_tenant(transaction, caller, pool_id)) return {};
  return make_error(kForbidden, "id", "token ", map::to_view(caller.token->name()),
                    " shares the pool, and snapshot id ", foreign_id,
                    " is not recorded as its own; use a token without a scope");
}

}  // namespace clustermap::module
