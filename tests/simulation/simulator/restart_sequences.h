#pragma once

#include "simulator/client.h"

// Restarts that must end with a write. Each begins with a converged cluster, and may leave members stopped.
namespace clustermap::simulation {

// One member is down while a minority is replaced. It then restarts with a bare majority that has all new members.
void restart_after_missed_replacements(Cluster& cluster, Client& client);
// A member that never starts is added, and all voters restart from copies of their disks.
void restart_copies_without_learner(Cluster& cluster, Client& client);

}  // namespace clustermap::simulation
