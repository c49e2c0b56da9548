#pragma once

#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "relay/subscriber.h"

namespace clustermap::relay {

// Admitted subscribers by the records that decide their access, so that the cost of an epoch depends on its writes and
// on the subscribers that they concern, not on the number of subscribers.
class SubscriberIndex {
 public:
  void add_subscriber(Subscriber& subscriber);
  // Does nothing unless `subscriber` was added.
  void remove_subscriber(Subscriber& subscriber);

  size_t get_subscriber_count() const { return by_identity_key_.size(); }
  size_t get_daemon_count() const { return by_identity_key_.size() - by_instance_key_.size(); }
  // Returns the subscribers that may lose access through a write to the record `key`.
  std::vector<Subscriber*> find_affected(std::string_view key) const;
  // Returns up to `limit` subscribers whose own record has a key that starts with `key_prefix`.
  std::vector<Subscriber*> find_by_key_prefix(std::string_view key_prefix, size_t limit = SIZE_MAX) const;

 private:
  using Index = std::set<std::pair<std::string, Subscriber*>>;

  // Returns the subscribers from `first_key` up to the first entry that `matches` rejects.
  static std::vector<Subscriber*> collect_range(const Index& index, std::string_view first_key,
                                                const std::function<bool(const Index::value_type&)>& matches);

  Index by_identity_key_;
  Index by_instance_key_;  // Clients only.
  Index by_address_;
};

}  // namespace clustermap::relay
