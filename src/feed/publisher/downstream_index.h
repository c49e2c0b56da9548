#pragma once

#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "feed/publisher/downstream.h"

namespace clustermap::feed {

// Admitted downstreams by the records that decide their access, so that the cost of an epoch depends on its writes and
// on the downstreams that they concern, not on the number of downstreams.
class DownstreamIndex {
 public:
  void add_downstream(Downstream& downstream);
  // Does nothing unless `downstream` was added.
  void remove_downstream(Downstream& downstream);

  size_t get_size() const { return by_identity_key_.size(); }
  // Returns the downstreams that may lose access through a write to the record `key`.
  std::vector<Downstream*> find_affected(std::string_view key) const;
  // Returns the downstreams whose own record has a key that starts with `key_prefix`.
  std::vector<Downstream*> find_by_key_prefix(std::string_view key_prefix) const;

 private:
  using Index = std::set<std::pair<std::string, Downstream*>>;

  // Returns the downstreams from `first_key` up to the first entry that `matches` rejects.
  static std::vector<Downstream*> collect_range(const Index& index, std::string_view first_key,
                                                const std::function<bool(const Index::value_type&)>& matches);

  Index by_identity_key_;
  Index by_instance_key_;  // Clients only.
  Index by_address_;       // Daemons and clients.
};

}  // namespace clustermap::feed
