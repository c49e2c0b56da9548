#pragma once

#include "module/commands/command.h"

// The fences of a client's instances outlive the client. These functions keep them in the scope of its pools.
namespace clustermap::module {

inline constexpr std::string_view kFencePoolsPrefix = "s/fence-pools/";

// A seek costs fuel for each deleted key that it passes, so this continues where its previous call ended.
bool has_instance_fences(Transaction& transaction, std::string_view client_name);
// Call directly before the fence with `key` is written.
void register_instance_fence(Transaction& transaction, std::string_view client_name, const std::string& key);

// Call before the client is deleted.
void keep_fence_pools(Transaction& transaction, std::string_view client_name);
// Call when the client is created, or its last fence is deleted.
void release_fence_pools(Transaction& transaction, std::string_view client_name);
// Returns `forbidden` if the client is absent, and the pools of the caller's token do not permit lifting its fences.
Status check_fence_pools(const RecordReader& records, const Caller& caller, std::string_view client_name);

}  // namespace clustermap::module
