#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace clustermap {

// What a subscriber that has a relay already asks of another one, in the ALPN list of its TLS ClientHello. A relay that
// cannot help closes the connection before the handshake, so that a fleet without quorum can look for a better one
// often.
struct RelayProbe {
  EpochNumber epoch = 0;  // The subscriber's. A stale relay can help only with a newer one.
  // Even a fresh relay can help only with a newer epoch that it has held for kOverdueAge.
  bool needs_overdue_epoch = false;
};

// Returns the names to append to the ALPN list.
std::string encode_relay_probe(const RelayProbe& probe);
// `client_hello` is the unparsed start of a connection.
std::optional<RelayProbe> find_relay_probe(std::string_view client_hello);

}  // namespace clustermap
