#pragma once

#include "clustermap-sim/checks.h"
#include "clustermap-sim/reference_map.h"

// The commands and the checks of the loss of kFailingSite.
namespace clustermap::sim {

// Counts those of the first `client_count` clients whose hosts are in the site.
size_t count_failing_clients(uint32_t client_count, uint32_t site_count);
std::vector<std::string> list_failing_relays(const RelayAddresses& addresses, uint32_t site_count);

Command make_site_fence();
// Returns the batches that assign each client of the site to a successor of `instance_id`, on a host of another site.
std::vector<Command> plan_evacuation(const MapSize& size, std::string_view instance_id);

// The first epoch with the fence denies `instance_id` of exactly the site's clients. The last epoch still does, and
// admits their successors.
void check_evacuation(const MapSize& size, std::string_view instance_id, const Commands& commands,
                      const History& history, Violations& violations);

}  // namespace clustermap::sim
