#pragma once

#include "module/commands/command.h"

namespace clustermap::module {

// For a daemon that is being removed. Deletes its group with the last epoch in it.
Status erase_alive_epoch(Transaction& transaction, DaemonId id);

}  // namespace clustermap::module
