#pragma once

#include "map/read_scope.h"
#include "module/commands/command.h"

// Which clients an orchestrator may change.
namespace clustermap::module {

// Replaces the owner of fences that may have changed during a rollback. No token has this name.
inline constexpr std::string_view kUnknownFenceOwner = "@unknown";

// Whether the token `token_name` exists and owns the clients that name it.
bool is_live_owner(const RecordReader& records, std::string_view token_name);
bool is_pool_in_scope(const fb::Token& token, PoolId pool_id);
// Returns nullopt if `caller` may read everything. Dry runs and error messages are reads too.
std::optional<map::ReadScope> find_read_scope(const Caller& caller);

// Returns `forbidden` if the command `type_name` with the validated `fields` is outside the scope of the caller's
// token, or does anything but add a fence to a client of another orchestrator.
Status check_token_scope(const RecordReader& records, const Caller& caller, std::string_view type_name,
                         const JsonValue& fields);

// The holder of a client's key reads its sections, so a token with `scoped_reads` grants no access section. `fields`
// are those of the `client.grant` that has set the sections of `client`.
Status restrict_client_sections(const Caller& caller, const JsonValue& fields, fb::ClientT& client);

// Returns `forbidden` if `record` has a client of another orchestrator, unless `grant` adds nothing to `previous`, the
// client's attachment or null, or only adds a reader beside one of the caller's own.
Status check_namespace_scope(const HostRecords& records, const Caller& caller, const fb::Namespace& record,
                             const fb::Attachment* previous, const fb::NamespaceGrantT& grant);

// Sets the owner of `client`, which `caller` grants. `previous` is null for a new client.
Status assign_client_owner(Transaction& transaction, const Caller& caller, const fb::Client* previous,
                           fb::ClientT& client);

// The fences of an absent client belong to its last owner, or else to the orchestrator that added the first of them.
// Call before the client is deleted.
void keep_fence_owner(Transaction& transaction, std::string_view client_name);
// Call before `caller` adds a fence of an instance. Returns the owner of the client or its fences, which may be empty.
std::string assign_fence_owner(Transaction& transaction, const Caller& caller, std::string_view client_name);
// Call after a fence of an instance is deleted.
void release_fence_owner(Transaction& transaction, std::string_view client_name);

// Starts the ownership of the token `name`.
Status register_owner(Transaction& transaction, std::string_view name);
// Ends the ownership of the token `name`.
Status release_owned_clients(Transaction& transaction, std::string_view name);

}  // namespace clustermap::module
