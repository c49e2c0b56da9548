#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "store/state_store.h"

namespace clustermap::server {

// Visits the retained results, newest first, while `visitor` returns true. Throws store::CorruptionError.
void visit_results(const store::History& history, const std::function<bool(const pb::CommandResult&)>& visitor);

// Returns the keys that `result`, of the kind REPAIR, has written, and for each whether it was a deletion. Returns
// nullopt if the trail does not show them. Omits the writes of a restore, which its start states show, and those of a
// revocation or a rebuild, which change no client, agent or daemon.
std::optional<std::map<std::string, bool>> find_repaired_keys(const pb::CommandResult& result);

// Returns the field `name` of `command`, or an empty string if that is no string.
std::string get_text(const nlohmann::json& command, const char* name);

}  // namespace clustermap::server
