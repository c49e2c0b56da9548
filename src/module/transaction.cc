#include "module/transaction.h"

#include "module/errors.h"
#include "module/host_summary.h"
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
  replaced_bytes_ += change.previous_value ? change.previous_value->size() : 0;
  send_write(key, change.value);

  const DerivedChange derived = derive_change(key, change.previous_value, change.value);
  for (const std::string& index_key : derived.removed_keys) send_write(index_key, std::nullopt);
  for (const std::string& index_key : derived.added_keys) send_write(index_key, key);
  add_to_totals(derived);
  if (key.starts_with(map::kDaemonPrefix)) {
    const auto decode_daemon = [](OptionalValue bytes) {
      return bytes ? map::decode_record<fb::Daemon>(*bytes) : nullptr;
    };
    update_host_summaries(*this, decode_daemon(change.previous_value), decode_daemon(change.value));
  }
  return check_work_limits();
}

void Transaction::add_to_totals(const DerivedChange& derived) {
  if (!derived.changes_totals()) return;
  fb::TotalsT totals = read_totals(*this);
  derived.update_totals(totals);
  send_write(kTotalsKey, map::encode_record(totals));
}

Status Transaction::check_work_limits() const {
  if (written_bytes_ <= kMaxWrittenBytes && replaced_bytes_ <= kMaxReplacedBytes && get_read_count() <= kMaxReadCount &&
      host_get_used_fuel() <= kMaxUsedFuel)
    return {};
  return make_work_limit_error();
}

Error make_work_limit_error() {
  return make_error(kLimitExceeded, "", "the request would write more than ", kMaxWrittenBytes,
                    " bytes, replace more than ", kMaxReplacedBytes, " bytes, read more than ", kMaxReadCount,
                    " records or use more than ", kMaxUsedFuel,
                    " units of fuel; split the batch, or first remove dependent records with override.remove or "
                    "pool.revoke_grants");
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
