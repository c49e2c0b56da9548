#pragma once

#include "simulator/client.h"

namespace clustermap::simulation {

// On a healthy cluster: a majority loses a write that only it holds, every member must report that and commit nothing,
// and a restore must then give a working cluster. Throws a Violation.
void check_majority_loss(Cluster& cluster, Client& client);

}  // namespace clustermap::simulation
