#include "repeated_restrictions.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "audit_trail.h"
#include "map/address.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/command_patterns.h"

namespace clustermap::server {
namespace {

std::string make_fence_key(const nlohmann::json& command) {
  if (const auto range = map::parse_address_range(get_text(command, "address")))
    return map::make_address_blocklist_key(map::format_address_range(*range));
  return map::make_instance_blocklist_key(get_text(command, "client"), get_text(command, "instance_id"));
}

// Keeps the first index of each key. `command` may be a batch.
void add_command(const nlohmann::json& command, uint64_t command_index, RepeatedRestrictions& restrictions) {
  const std::string type = get_text(command, "type");
  if (type == "blocklist.add") {
    restrictions.fences.emplace(make_fence_key(command), command_index);
  } else if (type == "client.assign") {
    restrictions.assignments.emplace(map::make_client_key(get_text(command, "name")), command_index);
  } else if (type == "client.set_keys" || type == "client.grant") {
    restrictions.public_keys.emplace(map::make_client_key(get_text(command, "name")), command_index);
  } else if (type == "agent.add") {
    restrictions.agent_keys.emplace(map::make_agent_key(get_text(command, "host")), command_index);
  } else if (const auto commands = command.find("commands"); commands != command.end()) {
    for (const nlohmann::json& element : *commands) add_command(element, command_index, restrictions);
  }
}

// Visits the results of the last history, newest first. A restore leaves a gap in the indexes.
void visit_last_history(const store::History& history, const auto& visitor) try {
  uint64_t previous_index = 0;
  visit_results(history, [&](const pb::CommandResult& result) {
    if (previous_index > result.command_index() + 1) return false;
    previous_index = result.command_index();
    visitor(result);
    return true;
  });
} catch (const store::CorruptionError& error) {
  fmt::print(stderr,
             "clustermapd: warning: an audit trail is damaged, so repeat the fences and client restrictions since the "
             "last restore: {}\n",
             error.what());
}

template <typename Table>
void erase_changed_keys(RepeatedRestrictions::CommandIndexes& indexes, const RecordSet& records, uint64_t first_index) {
  std::erase_if(indexes, [&](const auto& entry) {
    const auto* record = map::find_decoded<Table>(records, entry.first);
    return record == nullptr || record->version() > first_index;
  });
}

}  // namespace

RepeatedRestrictions find_repeated_restrictions(const store::StateStore& store) {
  const RecordSet& records = store.get_installed_records();
  bool is_restored = false;
  records.scan_records(map::kLostPoolIdsPrefix, {}, [&](std::string_view, std::string_view) {
    is_restored = true;
    return false;
  });
  if (!is_restored) return {};
  RepeatedRestrictions restrictions;
  uint64_t first_index = 0;
  visit_last_history(store.get_history(), [&](const pb::CommandResult& result) {
    first_index = result.command_index();
    if (result.kind() != pb::Command::MAP || result.has_error() ||
        !may_contain_pattern(result.body(), {"blocklist.add\"", "\"client.", "agent.add\""}))
      return;
    const auto command = nlohmann::json::parse(result.body(), nullptr, /*allow_exceptions=*/false);
    add_command(command, result.command_index(), restrictions);
  });
  erase_changed_keys<fb::BlocklistEntry>(restrictions.fences, records, first_index);
  erase_changed_keys<fb::Client>(restrictions.assignments, records, first_index);
  erase_changed_keys<fb::Client>(restrictions.public_keys, records, first_index);
  erase_changed_keys<fb::Agent>(restrictions.agent_keys, records, first_index);
  return restrictions;
}

}  // namespace clustermap::server
