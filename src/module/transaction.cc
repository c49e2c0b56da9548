#include "module/transaction.h"

#include <algorithm>

#include "module/errors.h"
#include "module/indexes.h"
#include "module/map_limits.h"

namespace clustermap::module {

Status Transaction::delete_records(std::string_view prefix) {
  return visit_records(*this, prefix, [this](std::string_view key, std::string_view) { return delete_record(key); });
}

Status Transaction::write_record(std::string_view key, std::optional<std::string> value) {
  const ReadScope scope(*this);
  changes_.push_back({std::string(key), std::optional<std::string>(find_record(key)), std::move(value)});
  const Change& change = changes_.back();
  send_write(key, change.value);
  update_index(change);
  update_totals(change);
  if (written_bytes_ <= kMaxWrittenBytes) return {};
  return make_error(kLimitExceeded, "", "the request would write more than ", kMaxWrittenBytes,
                    " bytes; split the batch, or first remove dependent records with override.remove or "
                    "pool.revoke_grants");
}

void Transaction::update_index(const Change& change) {
  const auto make_keys = [&change](const std::optional<std::string>& value) {
    return value ? make_index_keys(change.key, *value) : std::vector<std::string>();
  };
  const auto previous_keys = make_keys(change.previous_value);
  const auto keys = make_keys(change.value);
  for (const std::string& key : previous_keys) {
    if (!std::ranges::binary_search(keys, key)) send_write(key, std::nullopt);
  }
  for (const std::string& key : keys) {
    if (!std::ranges::binary_search(previous_keys, key)) send_write(key, change.key);
  }
}

void Transaction::update_totals(const Change& change) {
  if (!change.key.starts_with(map::kDaemonPrefix) && !change.key.starts_with(map::kPoolPrefix)) return;
  fb::TotalsT totals = read_totals(*this);
  if (change.previous_value) add_to_totals(totals, change.key, *change.previous_value, -1);
  if (change.value) add_to_totals(totals, change.key, *change.value, 1);
  send_write(kTotalsKey, map::encode_record(totals));
}

void Transaction::send_write(std::string_view key, std::optional<std::string_view> value) {
  written_bytes_ += key.size() + value.value_or("").size();
  if (value) {
    host_put_record(key.data(), key.size(), value->data(), value->size());
  } else {
    host_delete_record(key.data(), key.size());
  }
}

}  // namespace clustermap::module
