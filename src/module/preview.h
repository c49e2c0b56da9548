#pragma once

#include "map/read_scope.h"
#include "module/transaction.h"

namespace clustermap::module {

// Responds with the published changes of `transaction` and the number of PGs whose data they would move.
// The changes are those that a watch with `read_scope` would show.
Status write_preview(const Transaction& transaction, bool is_batch, const std::optional<map::ReadScope>& read_scope);

}  // namespace clustermap::module
