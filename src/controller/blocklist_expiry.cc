#include "controller/blocklist_expiry.h"

#include <nlohmann/json.hpp>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::controller {

CommandBodies list_blocklist_expiries(const RecordReader& records, int64_t unix_time_ms) {
  CommandBodies bodies;
  records.scan_records(map::kBlocklistPrefix, "", [&](std::string_view, std::string_view value) {
    const auto* entry = map::decode_record<fb::BlocklistEntry>(value);
    if (entry == nullptr || entry->expires_at_ms() == 0 || entry->expires_at_ms() > unix_time_ms) return true;
    nlohmann::json body{{"type", "blocklist.expire"}, {"if_version", entry->version()}};
    if (map::to_view(entry->address()).empty()) {
      body["client"] = map::to_view(entry->client());
      body["instance_id"] = map::to_view(entry->instance_id());
    } else {
      body["address"] = map::to_view(entry->address());
    }
    bodies.push_back(body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    return true;
  });
  return bodies;
}

}  // namespace clustermap::controller
