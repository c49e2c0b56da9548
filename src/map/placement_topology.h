#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"
#include "map/records_generated.h"

namespace clustermap::map {

// The daemons of one device class with nonzero weight, grouped by host. An empty device class selects every daemon.
// Placement does not depend on the order of updates. A copy takes constant time and is unaffected by later updates.
class Topology {
 public:
  // A candidate in rendezvous hashing.
  struct Item {
    uint64_t hash = 0;
    uint64_t weight = 0;
    uint64_t inverse_weight = 0;

    bool operator==(const Item&) const = default;
  };
  struct Daemon {
    Item item;
    DaemonId id = 0;
    bool is_in = false;
    bool is_up = false;

    bool operator==(const Daemon&) const = default;
  };
  struct Host {
    Item item;  // The weight includes the daemons that are out.
    uint64_t rack_hash = 0;
    uint32_t in_count = 0;
    std::shared_ptr<std::vector<Daemon>> daemons;  // Ordered by id.

    uint64_t get_domain(fb::FailureDomain type) const {
      return type == fb::FailureDomain::Rack ? rack_hash : item.hash;
    }
  };
  // Hosts in hash order, partitioned so that an update copies one bucket. A bucket may be null.
  static constexpr unsigned kBucketBitCount = 4;
  using Buckets = std::array<std::shared_ptr<std::vector<Host>>, 1U << kBucketBitCount>;

  explicit Topology(std::string_view device_class = {}) : device_class_(device_class) {}
  // Scans all daemon records and skips the malformed ones.
  Topology(const RecordReader& records, std::string_view device_class);

  // `daemon` must not have been added already.
  void add_daemon(const fb::Daemon& daemon) { update_daemon(nullptr, &daemon); }
  // `previous` is the record that was last added for this daemon. Null means that there is no record.
  void update_daemon(const fb::Daemon* previous, const fb::Daemon* current);

  // Counts the failure domains with a daemon that is in. A pool with a larger size gets incomplete placements.
  size_t count_domains(fb::FailureDomain type) const;
  const std::string& get_device_class() const { return device_class_; }
  const Buckets& get_buckets() const { return buckets_; }
  size_t get_host_count() const { return host_count_; }
  uint64_t get_total_weight() const { return total_weight_; }
  // No host has a lower inverse weight.
  uint64_t get_inverse_weight_bound() const { return inverse_weight_bound_; }

 private:
  struct Entry;

  std::optional<Entry> make_entry(const fb::Daemon* daemon) const;
  void update_host(const Entry& entry, bool is_insertion);

  std::string device_class_;
  Buckets buckets_;
  size_t host_count_ = 0;
  uint64_t total_weight_ = 0;
  uint64_t inverse_weight_bound_ = UINT64_MAX;
};

}  // namespace clustermap::map
