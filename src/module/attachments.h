#pragma once

#include <functional>

#include "map/read_scope.h"
#include "module/fuel.h"
#include "module/transaction.h"

// Changes both copies of an attachment; see map/namespaces.h. The caller writes or deletes the record of `client`.
namespace clustermap::module {

// Adds or replaces the attachment of `client`. Returns `failed_precondition` if an exclusive namespace would have two
// writers, and `limit_exceeded` for too many attachments. The error names no client outside `read_scope`.
Status attach_namespace(Transaction& transaction, fb::ClientT& client, const fb::NamespaceGrantT& grant,
                        const std::optional<map::ReadScope>& read_scope);

// Removes the attachments of `client` that `is_selected` accepts, and deletes each namespace that has no other.
Status detach_namespaces(Transaction& transaction, fb::ClientT& client,
                         const std::function<bool(const fb::NamespaceGrantT&)>& is_selected);

// Fails if `client` writes to an exclusive namespace, whose one writer only an assignment can name.
Status check_no_exclusive_write(const Transaction& transaction, const fb::ClientT& client);

// Provides for rewriting `namespace_count` namespaces of the maximum size.
void estimate_namespace_fuel(size_t namespace_count, FuelEstimate& estimate);

}  // namespace clustermap::module
