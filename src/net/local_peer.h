#pragma once

namespace clustermap::net {

// Whether the other end of the TCP connection `descriptor` is on this machine.
bool has_local_peer(int descriptor);

}  // namespace clustermap::net
