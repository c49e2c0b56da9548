#pragma once

#include "module/transaction.h"

namespace clustermap::module {

// Returns `limit_exceeded` if the request has added a relay beyond the limit. It counts all relays, so it runs once,
// after the last command.
Status check_relay_count(const Transaction& transaction);

}  // namespace clustermap::module
