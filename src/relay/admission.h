#pragma once

#include <string>

#include "base/record_reader.h"
#include "base/result.h"
#include "relay/subscriber.h"

// Who may subscribe. Error codes are those of RelayEvent.Disconnect.
namespace clustermap::relay {

std::string create_challenge();

// Checks the fields of `hello`, and that its sender holds the private key of `hello.public_key`.
Status authenticate_hello(const pb::SubscriberHello& hello, const std::string& cluster_id, std::string_view challenge);

// Returns `unauthenticated` unless `records` name the identity's key, or `blocklisted`.
Status authorize_identity(const RecordReader& records, const Identity& identity);

}  // namespace clustermap::relay
