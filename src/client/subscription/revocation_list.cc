#include "client/subscription/revocation_list.h"

#include "protocol/revocations.h"

namespace clustermap::client {

RevocationList::RevocationList(CacheWriter* cache)
    : cache_(cache),
      revocations_(cache != nullptr ? cache->get_cache().read_revocations() : pb::Revocations()),
      revoked_records_(decode_revocations(revocations_)) {}

void RevocationList::update_list(const pb::Revocations& revocations) {
  if (revocations.epoch() <= revocations_.epoch()) return;
  if (!std::ranges::equal(revocations.subjects(), revocations_.subjects())) {
    revoked_records_ = decode_revocations(revocations);
    if (cache_ != nullptr) cache_->store_revocations(revocations);
  }
  // Comes last, so that the next connection's list is not ignored after an exception.
  revocations_ = pb::Revocations(revocations);
}

}  // namespace clustermap::client
