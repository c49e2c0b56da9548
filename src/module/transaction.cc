#include "module/transaction.h"

#include <map>

#include "module/errors.h"
#include "module/host_summary.h"
#include "module/indexes.h"
#include "module/map_limits.h"

namespace clustermap::module {
namespace {

// `value` is well formed. Every table that a command writes has `version` as its first field.
bool has_same_content(OptionalValue previous_value, OptionalValue value) {
  if (!previous_value || !value || previous_value->size() != value->size()) return false;
  const uint8_t* version = flatbuffers::GetRoot<flatbuffers::Table>(value->data())->GetAddressOf(fb::Flag::VT_VERSION);
  if (version == nullptr) return previous_value == value;
  const size_t begin = reinterpret_cast<const char*>(version) - value->data();
  const size_t end = begin + sizeof(uint64_t);
  return previous_value->substr(0, begin) == value->substr(0, begin) &&
         previous_value->substr(end) == value->substr(end);
}

}  // namespace

Status Transaction::delete_records(std::string_view prefix) {
  return visit_records(*this, prefix, [this](std::string_view key, std::string_view) { return delete_record(key); });
}

Status Transaction::write_record(std::string_view key, std::optional<std::string> value) {
  const ReadScope scope(*this);
  const OptionalValue previous_value = find_record(key);
  if (has_same_content(previous_value, value)) return check_work_limits();
  changes_.push_back({std::string(key), std::optional<std::string>(previous_value), std::move(value)});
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

void Transaction::restore_unchanged_versions() {
  std::map<std::string_view, std::pair<const Change*, const Change*>> first_and_last_changes;
  for (const Change& change : changes_) {
    first_and_last_changes.try_emplace(change.key, &change, nullptr).first->second.second = &change;
  }
  for (const auto& [key, changes] : first_and_last_changes) {
    const auto [first, last] = changes;
    if (first != last && has_same_content(first->previous_value, last->value)) send_write(key, first->previous_value);
  }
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
