#pragma once

#include <string>

#include "base/ids.h"

namespace clustermap::store {

// The member whose votes a store or a journal holds. A field is empty or 0 if it is unknown.
struct StoreOwner {
  std::string cluster_id{};
  MemberId member_id = 0;

  bool contradicts(const StoreOwner& other) const {
    return (member_id != 0 && other.member_id != 0 && member_id != other.member_id) ||
           (!cluster_id.empty() && !other.cluster_id.empty() && cluster_id != other.cluster_id);
  }
};

}  // namespace clustermap::store
