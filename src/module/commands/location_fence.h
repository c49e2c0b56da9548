#pragma once

#include "module/commands/command.h"

namespace clustermap::module {

// Call after the `instance_ids` of `client`, a copy of its stored record, have changed from `previous_ids`. An instance
// keeps its location while it remains or a fence denies it, so that no assignment lifts that fence. `host`, which may
// be empty, is that of the new instances or, if there is none, of those that have no host.
Status update_locations(const Transaction& transaction, fb::ClientT& client,
                        const std::vector<std::string>& previous_ids, std::string_view host);

}  // namespace clustermap::module
