#pragma once

#include "base/revocation.h"
#include "map/record_codec.h"

namespace clustermap::map {

// For a revocation that is written without the module, and therefore has the version 0.
inline std::string encode_revocation(std::string subject, std::string reason, int64_t time_ms) {
  fb::RevocationT revocation;
  revocation.subject = std::move(subject);
  revocation.reason = std::move(reason);
  revocation.revoked_at_ms = time_ms;
  return encode_record(revocation);
}

}  // namespace clustermap::map
