#include "controller/blocklist_expiry.h"

#include <nlohmann/json.hpp>

#include "map/fence_commits.h"
#include "map/keys.h"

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

CommandBodies BlocklistExpiry::list_expiries(const RecordReader& records, int64_t unix_time_ms, TimePoint now) {
  const auto* commits = map::find_decoded<fb::FenceCommits>(records, map::kFenceCommitsKey);
  const auto has_expired = [&](const fb::BlocklistEntry* entry) {
    if (entry == nullptr || entry->expires_at_ms() == 0 || entry->expires_at_ms() > unix_time_ms) return false;
    if (const auto end_ms = map::find_ttl_end_ms(commits, *entry); end_ms && *end_ms <= unix_time_ms) return true;
    return entry->version() <= last_version_ && now - last_version_time_ >= std::chrono::seconds(entry->ttl_seconds());
  };
  const auto record_version = [&](const fb::BlocklistEntry* entry) {
    if (entry == nullptr || entry->expires_at_ms() <= 0 || entry->ttl_seconds() == 0) return;
    if (entry->version() > last_version_) {
      last_version_ = entry->version();
      last_version_time_ = now;
    }
    if (map::find_ttl_end_ms(commits, *entry)) return;
    const int64_t start_ms = std::max<int64_t>(entry->expires_at_ms() - int64_t{entry->ttl_seconds()} * 1000, 0);
    unconfirmed_ = {std::min(unconfirmed_.first_version, entry->version()), std::min(unconfirmed_.start_ms, start_ms)};
  };
  const auto find_entry = [&](const std::string& key) { return map::find_decoded<fb::BlocklistEntry>(records, key); };
  std::erase_if(expired_keys_, [&](const std::string& key) { return !has_expired(find_entry(key)); });
  const bool starts_scan = next_key_.empty();
  size_t scanned_count = 0;
  records.scan_records(map::kBlocklistPrefix, std::exchange(next_key_, {}),
                       [&](std::string_view key, std::string_view value) {
                         if (++scanned_count > kMaxScannedCount || expired_keys_.size() >= kMaxExpiredCount) {
                           next_key_ = key;
                           return false;
                         }
                         const auto* entry = map::decode_record<fb::BlocklistEntry>(value);
                         record_version(entry);
                         if (has_expired(entry)) expired_keys_.emplace(key);
                         return true;
                       });
  if (starts_scan) scanned_version_ = last_version_;
  CommandBodies bodies;
  if (next_key_.empty()) {
    if (unconfirmed_.first_version <= scanned_version_) {
      const nlohmann::json body{
          {"type", "blocklist.confirm"}, {"last_version", scanned_version_}, {"start_ms", unconfirmed_.start_ms}};
      bodies.push_back(body.dump());
    }
    unconfirmed_ = {};
  }
  for (const std::string& key : expired_keys_) bodies.push_back(format_expiry(*find_entry(key)));
  return bodies;
}

}  // namespace clustermap::controller
