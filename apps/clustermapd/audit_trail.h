#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "store/state_store.h"

namespace clustermap::server {

// Visits the retained results, newest first, while `visitor` returns true. Throws store::CorruptionError.
void visit_results(const store::History& history, const std::function<bool(const pb::CommandResult&)>& visitor);

// A restore has the kind of a repair.
bool is_restore_result(const pb::CommandResult& result);

// Returns the field `name` of `command`, or an empty string if that is no string.
std::string get_text(const nlohmann::json& command, const char* name);

}  // namespace clustermap::server
