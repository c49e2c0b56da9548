#include "repeated_restrictions.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "audit_trail.h"
#include "lineage.h"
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
  } else if (type == "blocklist.remove") {
    restrictions.lifted_fences.emplace(make_fence_key(command), command_index);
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

// Visits the results after `first_index`, newest first, until one lacks its body.
void visit_later_results(const store::History& history, uint64_t first_index, const auto& visitor) try {
  visit_results(history, [&](const pb::CommandResult& result) {
    if (result.command_index() <= first_index ||
        (result.kind() == pb::Command::MAP && !result.has_error() && result.body().empty()))
      return false;
    visitor(result);
    return true;
  });
} catch (const store::CorruptionError& error) {
  fmt::print(stderr,
             "clustermapd: warning: an audit trail is damaged, so repeat the fences and client restrictions since the "
             "last restore: {}\n",
             error.what());
}

// Returns a range for each history that started with a restore, without the commands that a preferred cache replaced.
IndexRanges list_restored_ranges(const store::StateStore& store) {
  Lineage lineage = read_lineage(store.get_installed_records(), store.get_state().installed_command_index());
  // Release 0.4 recorded no first index, but its restore has left a gap in the indexes.
  if (auto [first_index, last_index] = *lineage.ranges.rbegin(); first_index <= lineage.unrecorded_input_end) {
    visit_later_results(store.get_history(), 0, [&first = first_index](const pb::CommandResult& result) {
      if (result.command_index() + 1 == first) --first;
    });
    lineage.ranges.erase(std::prev(lineage.ranges.end()));
    lineage.ranges.emplace(first_index, last_index);
  }
  lineage.ranges.erase(lineage.ranges.begin());
  return subtract_ranges(lineage.ranges, lineage.inputs.replaced);
}

// Erases each command whose record is absent, or has changed since the start of its range among `ranges`.
template <typename Table>
void erase_changed_keys(RepeatedRestrictions::CommandIndexes& indexes, const RecordSet& records,
                        const IndexRanges& ranges) {
  std::erase_if(indexes, [&](const auto& entry) {
    const auto* record = map::find_decoded<Table>(records, entry.first);
    return record == nullptr || record->version() > std::prev(ranges.upper_bound({entry.second, UINT64_MAX}))->first;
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
  const IndexRanges ranges = is_restored ? list_restored_ranges(store) : IndexRanges();
  if (ranges.empty()) return {};
  RepeatedRestrictions restrictions;
  uint64_t unread_index = store.get_state().installed_command_index();
  const uint64_t first_index = ranges.begin()->first;
  visit_later_results(store.get_history(), first_index, [&](const pb::CommandResult& result) {
    unread_index = result.command_index() - 1;
    if (result.kind() != pb::Command::MAP || result.has_error() || !contains_index(ranges, result.command_index()) ||
        !may_contain_pattern(result.body(), {"blocklist.add\"", "blocklist.remove\"", "\"client.", "agent.add\""}))
      return;
    const auto command = nlohmann::json::parse(result.body(), nullptr, /*allow_exceptions=*/false);
    add_command(command, result.command_index(), restrictions);
  });
  if (unread_index > first_index) restrictions.unaudited_index = unread_index;
  erase_changed_keys<fb::BlocklistEntry>(restrictions.fences, records, ranges);
  erase_changed_keys<fb::Client>(restrictions.assignments, records, ranges);
  erase_changed_keys<fb::Client>(restrictions.public_keys, records, ranges);
  erase_changed_keys<fb::Agent>(restrictions.agent_keys, records, ranges);
  return restrictions;
}

}  // namespace clustermap::server
