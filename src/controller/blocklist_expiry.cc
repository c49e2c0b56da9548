#include "controller/blocklist_expiry.h"

#include <nlohmann/json.hpp>

#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/quarantine.h"

namespace clustermap::controller {
namespace {

std::string format_expiry(const fb::BlocklistEntry& entry) {
  nlohmann::json body{{"type", "blocklist.expire"}, {"if_version", entry.version()}};
  if (map::to_view(entry.address()).empty()) {
    body["client"] = map::to_view(entry.client());
    body["instance_id"] = map::to_view(entry.instance_id());
  } else {
    body["address"] = map::to_view(entry.address());
  }
  return body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

void BlocklistExpiry::record_write(const RecordReader& records, std::string_view key, TimePoint now) {
  if (!key.starts_with(map::kBlocklistPrefix)) return;
  const auto* entry = map::find_decoded<fb::BlocklistEntry>(records, key);
  if (entry == nullptr || entry->ttl_seconds() == 0) return;
  if (arrivals_.empty() || now > arrivals_.back().end_time) {
    if (arrivals_.size() == kMaxArrivalCount) arrivals_.pop_front();
    arrivals_.push_back({entry->version(), entry->version(), now + std::chrono::seconds(1)});
  }
  Arrival& arrival = arrivals_.back();
  arrival.first_version = std::min(arrival.first_version, entry->version());
  arrival.last_version = std::max(arrival.last_version, entry->version());
}

bool BlocklistExpiry::has_ttl_elapsed(uint64_t version, std::chrono::seconds ttl, TimePoint now) const {
  const auto arrival = std::ranges::lower_bound(arrivals_, version, {}, &Arrival::last_version);
  return arrival == arrivals_.end() || version < arrival->first_version || now >= arrival->end_time + ttl;
}

CommandBodies BlocklistExpiry::list_expiries(const RecordReader& records, int64_t unix_time_ms, TimePoint now) {
  const auto has_expired = [&](const fb::BlocklistEntry* entry) {
    return entry != nullptr && entry->expires_at_ms() != 0 && entry->expires_at_ms() <= unix_time_ms &&
           has_ttl_elapsed(entry->version(), std::chrono::seconds(entry->ttl_seconds()), now);
  };
  const auto find_entry = [&](const std::string& key) { return map::find_decoded<fb::BlocklistEntry>(records, key); };
  std::erase_if(expired_keys_, [&](const std::string& key) { return !has_expired(find_entry(key)); });
  size_t scanned_count = 0;
  records.scan_records(map::kBlocklistPrefix, std::exchange(next_key_, {}),
                       [&](std::string_view key, std::string_view value) {
                         if (++scanned_count > kMaxScannedCount || expired_keys_.size() >= kMaxExpiredCount) {
                           next_key_ = key;
                         } else if (has_expired(map::decode_record<fb::BlocklistEntry>(value))) {
                           expired_keys_.emplace(key);
                         }
                         return next_key_.empty();
                       });
  CommandBodies bodies;
  for (const std::string& key : expired_keys_) {
    try_process_record(NativeStep::kTimer, key, records.find_record(key).value_or(""),
                       [&] { bodies.push_back(format_expiry(*find_entry(key))); });
  }
  return bodies;
}

}  // namespace clustermap::controller
