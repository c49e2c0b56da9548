#pragma once

#include "module/fuel.h"
#include "module/transaction.h"

// Keeps records from outliving the daemon, host or rack that they name, so that a new one with that name inherits
// nothing.
namespace clustermap::module {

// True if `scope`, as in a flag, is the cluster, or a host or a rack that has a daemon.
bool has_flag_scope(std::string_view scope);

// Deletes the attributes and flags of `host`, and the flags of `rack`, if it has no daemon.
Status delete_vacated_scopes(Transaction& transaction, std::string_view host, std::string_view rack);
void estimate_flag_fuel(FuelEstimate& estimate);

// Removes each daemon that the request has deleted from the temporary acting sets. It reads all of them, so it runs
// once, after the last command.
Status remove_deleted_acting_daemons(Transaction& transaction);

}  // namespace clustermap::module
