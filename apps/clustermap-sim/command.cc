#include "clustermap-sim/command.h"

#include <fmt/format.h>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::sim {

std::optional<uint64_t> read_marker(std::string_view key, std::string_view value) {
  if (key.starts_with(map::kDaemonPrefix)) {
    if (const auto* daemon = map::decode_record<fb::Daemon>(value)) return daemon->weight();
  } else if (key.starts_with(map::kPoolPrefix)) {
    if (const auto* pool = map::decode_record<fb::Pool>(value)) return pool->quota_bytes();
  } else if (key.starts_with(map::kOverridePrefix)) {
    const auto* entry = map::decode_record<fb::Override>(value);
    if (entry != nullptr && entry->daemons()->size() > 0) return entry->daemons()->Get(0);
  } else if (key.starts_with(map::kClientPrefix)) {
    const auto* client = map::decode_record<fb::Client>(value);
    if (client != nullptr && flatbuffers::VectorLength(client->grants()) == 1)
      return client->grants()->Get(0)->pool_id();
  }
  return std::nullopt;
}

std::string describe_command(const Command& command) {
  const Outcome& outcome = command.outcome;
  return fmt::format("request {} is {} (log_index={} epoch={} code='{}' message='{}'): {:.200}", command.request_id,
                     kStatusNames[static_cast<size_t>(outcome.status)], outcome.log_index, outcome.epoch,
                     outcome.error_code, outcome.error_message, command.body);
}

}  // namespace clustermap::sim
