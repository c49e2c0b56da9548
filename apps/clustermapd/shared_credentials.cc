#include "shared_credentials.h"

#include <fmt/core.h>

#include "audit_trail.h"
#include "map/keys.h"
#include "protocol/command_patterns.h"

namespace clustermap::server {
namespace {

// Sets the element of each record that `command`, which may be a batch, can create or has deleted.
void add_command(const nlohmann::json& command, std::map<std::string, bool>& is_deleted) {
  const std::string type = get_text(command, "type");
  if (type == "client.grant" || type == "client.revoke") {
    is_deleted[map::make_client_key(get_text(command, "name"))] = type == "client.revoke";
  } else if (type == "agent.add" || type == "agent.remove") {
    is_deleted[map::make_agent_key(get_text(command, "host"))] = type == "agent.remove";
  } else if (type == "daemon.create" || type == "daemon.remove") {
    if (const auto id = command.find("id"); id != command.end() && id->is_number())
      is_deleted[map::make_daemon_key(id->get<DaemonId>())] = type == "daemon.remove";
  } else if (const auto commands = command.find("commands"); commands != command.end()) {
    for (const nlohmann::json& element : *commands) add_command(element, is_deleted);
  }
}

// Returns false if the trail does not show which records `result` has created or deleted.
bool try_add_result(const pb::CommandResult& result, std::map<std::string, bool>& is_deleted) {
  if (result.has_error()) return true;
  if (result.kind() == pb::Command::REPAIR) {
    const auto repaired_keys = find_repaired_keys(result);
    if (repaired_keys) is_deleted = *repaired_keys;
    return repaired_keys.has_value();
  }
  if (result.kind() != pb::Command::MAP) return true;
  if (!may_contain_pattern(result.body(), {"\"client.", "\"agent.", "daemon.create\"", "daemon.remove\""}))
    return !result.body().empty();
  const auto command = nlohmann::json::parse(result.body(), nullptr, /*allow_exceptions=*/false);
  add_command(command, is_deleted);
  return !command.is_discarded();
}

}  // namespace

SharedCredentials::SharedCredentials(const store::History& history, const IndexRanges& shared_ranges,
                                     uint64_t later_epoch) {
  try {
    read_epochs(history, std::min(later_epoch, read_audit_trail(history, shared_ranges)));
  } catch (const store::CorruptionError& error) {
    fmt::print(stderr, "clustermapd: warning: the source's history is damaged: {}\n", error.what());
  }
}

bool SharedCredentials::may_contain_key(const std::string& key, uint64_t absence_index) const {
  const auto change = last_changes_.find(key);
  if (change != last_changes_.end() && change->second.command_index >= absence_index)
    return !change->second.is_deletion;
  return first_read_index_ > absence_index && !later_keys_.contains(key);
}

uint64_t SharedCredentials::read_audit_trail(const store::History& history, const IndexRanges& shared_ranges) {
  uint64_t later_epoch = UINT64_MAX;
  visit_results(history, [&](const pb::CommandResult& result) {
    if (result.command_index() >= shared_ranges.rbegin()->second) later_epoch = result.epoch() + 1;
    if (!contains_index(shared_ranges, result.command_index())) return true;
    std::map<std::string, bool> is_deleted;
    if (!try_add_result(result, is_deleted)) return false;
    first_read_index_ = result.command_index();
    for (const auto& [key, is_deletion] : is_deleted)
      last_changes_.try_emplace(key, Change{first_read_index_, is_deletion});
    return true;
  });
  return later_epoch;
}

void SharedCredentials::read_epochs(const store::History& history, uint64_t first_epoch) {
  std::set<std::string> visited_keys;
  first_epoch = std::max(first_epoch, history.read_previous_records(0, 0, kPublishedSections).oldest_epoch());
  while (true) {
    const auto page = history.read_previous_records(first_epoch, UINT64_MAX, kPublishedSections);
    if (page.rewound_count() == 0) return;
    first_epoch += page.rewound_count();
    for (const std::string& section : page.previous_records()) {
      pb::WriteSet previous_records;
      if (!previous_records.ParseFromString(section)) return;
      for (const pb::Write& record : previous_records.writes()) {
        if (visited_keys.insert(record.key()).second && !record.has_value()) later_keys_.insert(record.key());
      }
    }
  }
}

}  // namespace clustermap::server
