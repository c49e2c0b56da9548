#include "module/commands/deleted_overrides.h"

#include <algorithm>

#include "map/keys.h"
#include "map/record_json.h"
#include "module/previous_records.h"

namespace clustermap::module {
namespace {

// About 2,000 overrides of size 3. The host drops a response of twice this size.
constexpr size_t kMaxListBytes = 128 << 10;

bool is_override_deletion(const Transaction::Change& change) {
  return !change.value && change.key.starts_with(map::kOverridePrefix);
}

}  // namespace

void write_deleted_overrides(map::JsonWriter& writer, const Transaction& transaction) {
  if (std::ranges::none_of(transaction.get_changes(), is_override_deletion)) return;
  const PreviousRecords previous_records(transaction);
  const size_t max_text_size = writer.get_text().size() + kMaxListBytes;
  size_t count = 0;
  for (const auto& [key, previous_value] : previous_records.get_changed_values()) {
    const HostRecords::ReadScope scope(transaction);
    if (!previous_value || !key.starts_with(map::kOverridePrefix) || transaction.find_record(key)) continue;
    if (count++ == 0) writer.write_key("deleted_overrides").begin_array();
    if (writer.get_text().size() < max_text_size) map::write_item(writer, previous_records, key, *previous_value);
  }
  if (count == 0) return;
  writer.end_array();
  writer.write_field("deleted_override_count", count);
}

}  // namespace clustermap::module
