#include "module/dependent_records.h"

#include <algorithm>

#include "map/acting_sets.h"
#include "module/attributes.h"
#include "module/errors.h"
#include "module/indexes.h"

namespace clustermap::module {
namespace {

Status delete_orphaned_flags(Transaction& transaction, std::string_view scope) {
  if (has_flag_scope(scope)) return {};
  for (const std::string_view flag : map::kFlagNames) {
    const std::string key = map::make_flag_key(flag, scope);
    if (transaction.find_record(key)) RETURN_IF_ERROR(transaction.delete_record(key));
  }
  return {};
}

// An erasure pool keeps the index of each shard. A set without any daemon becomes empty, which removes it.
void remove_acting_daemons(map::DaemonList& daemons, bool is_erasure_pool, const auto& is_deleted) {
  std::ranges::replace_if(daemons, is_deleted, std::optional<DaemonId>());
  const auto is_gap = [](const std::optional<DaemonId>& id) { return !id; };
  if (!is_erasure_pool || std::ranges::all_of(daemons, is_gap)) std::erase_if(daemons, is_gap);
}

}  // namespace

bool has_flag_scope(std::string_view scope) {
  return scope.find(':') == std::string_view::npos || HostRecords::seek_key(make_scope_index_prefix(scope));
}

Status delete_vacated_scopes(Transaction& transaction, const fb::DaemonT& previous) {
  using enum map::AttributeScope::Kind;
  const map::AttributeScope scopes[] = {
      {kHost, previous.host}, {kRack, previous.rack}, {kSite, previous.site}, {kDeviceClass, previous.device_class}};
  for (const map::AttributeScope& scope : scopes) RETURN_IF_ERROR(delete_orphaned_attributes(transaction, scope));
  if (!HostRecords::seek_key(map::kFlagPrefix)) return {};
  RETURN_IF_ERROR(delete_orphaned_flags(transaction, concatenate_text("host:", previous.host)));
  RETURN_IF_ERROR(delete_orphaned_flags(transaction, concatenate_text("rack:", previous.rack)));
  return previous.site.empty() ? Status()
                               : delete_orphaned_flags(transaction, concatenate_text("site:", previous.site));
}

void estimate_flag_fuel(FuelEstimate& estimate) { estimate.add_references(map::kFlagNames.size()); }

Status remove_deleted_acting_daemons(Transaction& transaction) {
  std::vector<DaemonId> ids;
  for (const Transaction::Change& change : transaction.get_changes()) {
    if (!change.value && change.key.starts_with(map::kDaemonPrefix))
      ids.emplace_back(map::parse_key_number(change.key));
  }
  if (ids.empty()) return {};
  std::ranges::sort(ids);
  const auto is_deleted = [&](std::optional<DaemonId> id) { return id && std::ranges::binary_search(ids, *id); };
  const auto update_group = [&](std::string_view key, const fb::ActingGroup& group) -> Status {
    if (group.daemons() == nullptr || std::none_of(group.daemons()->begin(), group.daemons()->end(), is_deleted)) {
      return transaction.check_work_limits();
    }
    const auto* pool = map::find_decoded<fb::Pool>(transaction, map::make_pool_key(group.pool_id()));
    std::vector<map::ActingSet> sets = map::list_acting_sets(group);
    std::erase_if(sets, [&](const map::ActingSet& set) { return std::ranges::none_of(set.daemons, is_deleted); });
    if (pool == nullptr || sets.empty()) return {};
    for (map::ActingSet& set : sets) remove_acting_daemons(set.daemons, pool->erasure_k() > 0, is_deleted);
    fb::ActingGroupT updated_group = *map::apply_acting_changes(&group, group.pool_id(), sets);
    return transaction.put_record(key, updated_group);
  };
  return visit_decoded<fb::ActingGroup>(transaction, map::kActingGroupPrefix, update_group);
}

}  // namespace clustermap::module
