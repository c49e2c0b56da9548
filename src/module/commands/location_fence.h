#pragma once

#include "module/commands/command.h"

namespace clustermap::module {

// The state of a client before client.assign or client.unassign.
struct PreviousAssignment {
  explicit PreviousAssignment(const fb::ClientT& client);

  bool is_assigned;
  bool admits_unlocated;  // It admits an instance without a location.
  std::vector<std::string> instance_ids;
};

// Call after the assignment of `client` has changed. Gives `host`, unless it is empty, to the new instances, or if
// there is none, to the one without a location.
Status update_locations(Transaction& transaction, fb::ClientT& client, const PreviousAssignment& previous,
                        std::string_view host);
// Call for a new `client`. It inherits the fenced instances of an earlier client with its name.
void initialize_locations(Transaction& transaction, fb::ClientT& client);

}  // namespace clustermap::module
