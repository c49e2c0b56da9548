#pragma once

#include "restore/plan.h"

// A cache has no system records, so they come from another state. These functions fit them to the cache's records.
namespace clustermap::restore {

// Keeps clients and the fences of absent ones protected from other orchestrators. `token_names` are those that exist.
void restore_owners(Plan& plan, const std::set<std::string, std::less<>>& token_names);

// Deletes the checkpoints that count commands which the restored map may lack, so that an import applies them again.
void delete_discarded_imports(Plan& plan);

}  // namespace clustermap::restore
