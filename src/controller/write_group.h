#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/epoch_codec.h"

namespace clustermap::controller {

// The writes of the requests that the capacity guard judges together. Several requests may write one record if their
// values are *variants*: overrides of one PG, or daemon records that differ only in their weights.
class WriteGroup {
 public:
  // Returns false, and adds nothing, if a key of `writes` is taken, unless `may_vary` and they are one variant.
  bool add_writes(const Writes& writes, bool may_vary);

  bool contains_key(std::string_view key) const { return entries_.contains(key); }
  bool has_variants() const { return has_variants_; }
  // One write for each key. That of a daemon has its lowest weight.
  Writes list_writes() const;
  // Only for the daemons with several weights.
  Writes list_highest_weights() const;
  std::vector<std::pair<PoolId, uint32_t>> list_varied_pgs() const;

 private:
  struct Entry {
    pb::Write write;
    std::optional<pb::Write> highest_write{};  // Of a daemon with variants.
    std::optional<std::pair<PoolId, uint32_t>> varied_pg{};
  };

  static bool add_variant(Entry& entry, const pb::Write& write);

  std::map<std::string, Entry, std::less<>> entries_;
  bool has_variants_ = false;
};

}  // namespace clustermap::controller
