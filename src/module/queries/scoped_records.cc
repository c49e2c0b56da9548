#include "module/queries/scoped_records.h"

#include "map/keys.h"
#include "module/host_summary.h"
#include "module/indexes.h"

namespace clustermap::module {

std::optional<std::string_view> ScopedRecords::find_record(std::string_view key) const {
  if (key == kTotalsKey || key.starts_with(kHostSummaryPrefix)) return HostRecords::find_record(key);
  if (is_index_key(key)) {
    const auto record_key = HostRecords::find_record(key);
    return record_key && find_record(*record_key) ? record_key : std::nullopt;
  }
  if (!scope_.may_contain_key(key)) return std::nullopt;
  if (!scope_.depends_on_value(key)) return HostRecords::find_record(key);
  const ReadScope read_scope(all_records_);
  const auto value = all_records_.find_record(key);
  const auto visible_value = value ? scope_.filter_value(all_records_, key, *value) : std::nullopt;
  if (!visible_value) return std::nullopt;
  char* copy = allocate_value(visible_value->size());
  return std::string_view(copy, visible_value->copy(copy, visible_value->size()));
}

void ScopedRecords::scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const {
  // A list of clients then costs nothing for those of other tenants.
  const std::string client_prefix = map::make_client_key(scope_.get_client_prefix());
  const bool is_narrowed = prefix.starts_with(map::kClientPrefix) && client_prefix.starts_with(prefix);
  HostRecords::scan_records(is_narrowed ? client_prefix : prefix, first_key, visitor);
}

}  // namespace clustermap::module
