#pragma once

#include "module/commands/command.h"

namespace clustermap::module {

// Copies the site of `daemon.rack` to `daemon.site`. The command's optional field `site` must equal it, except that it
// sets the site of a rack that has neither a site nor a daemon.
Status assign_rack_site(Transaction& transaction, const Command& command, fb::DaemonT& daemon);

}  // namespace clustermap::module
