#pragma once

#include "module/fuel.h"
#include "module/transaction.h"

// Keeps records from outliving the daemon, host, rack or site that they name, so that a new one with that name inherits
// nothing.
namespace clustermap::module {

// True if `scope`, as in a flag, is the cluster, or a host, a rack or a site that has a daemon.
bool has_flag_scope(std::string_view scope);

// Deletes the attributes and flags of the host, the rack, the site and the device class of `previous`, for each that
// has no daemon.
Status delete_vacated_scopes(Transaction& transaction, const fb::DaemonT& previous);
void estimate_flag_fuel(FuelEstimate& estimate);

// Removes each daemon that the request has deleted from the temporary acting sets. It reads all of them, so it runs
// once, after the last command.
Status remove_deleted_acting_daemons(Transaction& transaction);

}  // namespace clustermap::module
