#include "controller/blocklist_expiry.h"

#include <nlohmann/json.hpp>

#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/quarantine.h"

namespace clustermap::controller {
namespace {

bool has_expired(const fb::BlocklistEntry* entry, int64_t unix_time_ms) {
  return entry != nullptr && entry->expires_at_ms() != 0 && entry->expires_at_ms() <= unix_time_ms;
}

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

CommandBodies BlocklistExpiry::list_expiries(const RecordReader& records, int64_t unix_time_ms) {
  const auto find_entry = [&](const std::string& key) { return map::find_decoded<fb::BlocklistEntry>(records, key); };
  std::erase_if(expired_keys_, [&](const std::string& key) { return !has_expired(find_entry(key), unix_time_ms); });
  size_t scanned_count = 0;
  records.scan_records(map::kBlocklistPrefix, std::exchange(next_key_, {}),
                       [&](std::string_view key, std::string_view value) {
                         if (++scanned_count > kMaxScannedCount || expired_keys_.size() >= kMaxExpiredCount) {
                           next_key_ = key;
                         } else if (has_expired(map::decode_record<fb::BlocklistEntry>(value), unix_time_ms)) {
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
