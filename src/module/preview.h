#pragma once

#include "module/transaction.h"

namespace clustermap::module {

// Responds with the published changes of `transaction` and the number of PGs whose data they would move.
Status write_preview(const Transaction& transaction, bool is_batch);

}  // namespace clustermap::module
