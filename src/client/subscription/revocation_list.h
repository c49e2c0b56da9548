#pragma once

#include "client/cache/cache_writer.h"

namespace clustermap::client {

// The newest list of revoked certificates that a subscriber has received, which it uses while its map lacks the
// topology section. With a `cache`, the list survives a restart.
class RevocationList {
 public:
  // `cache` may be null.
  explicit RevocationList(CacheWriter* cache);

  // Ignores a list that is not of a later epoch: a relay that lags, or whose member was removed, has an earlier one.
  void update_list(const pb::Revocations& revocations);
  const RecordSet& get_records() const { return revoked_records_; }

 private:
  CacheWriter* const cache_;
  pb::Revocations revocations_;
  RecordSet revoked_records_;
};

}  // namespace clustermap::client
