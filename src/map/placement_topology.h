#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"
#include "base/relative_span.h"
#include "map/records_generated.h"

namespace clustermap::map {

// The daemons of one device class with nonzero weight, grouped by host. An empty device class selects every daemon.
// A view owns no memory and holds no address, so it can be part of the shared store, whose layout includes it.
class TopologyView {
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
    RelativeSpan<Daemon> daemons;  // Ordered by id.

    uint64_t get_domain(fb::FailureDomain type) const {
      return type == fb::FailureDomain::Rack ? rack_hash : item.hash;
    }
    std::pair<uint64_t, uint64_t> get_sort_key() const { return {item.hash, rack_hash}; }
  };
  // The fields of a daemon record that affect placement.
  struct Entry {
    uint64_t host_hash;
    uint64_t rack_hash;
    Daemon daemon;

    bool operator==(const Entry&) const = default;
  };
  // Hosts in hash order, partitioned so that an update copies one bucket.
  static constexpr unsigned kBucketBitCount = 4;
  using Buckets = std::array<RelativeSpan<Host>, 1U << kBucketBitCount>;

  static size_t get_bucket_index(uint64_t host_hash) { return host_hash >> (64 - kBucketBitCount); }
  // Returns nullopt if `daemon` is null or has weight 0.
  static std::optional<Entry> make_entry(const fb::Daemon* daemon);

  // Counts the failure domains with a daemon that is in. A pool with a larger size gets incomplete placements.
  size_t count_domains(fb::FailureDomain type) const;
  std::string_view get_device_class() const { return {device_class_.data(), device_class_.size()}; }
  const Buckets& get_buckets() const { return buckets_; }
  size_t get_host_count() const { return host_count_; }
  size_t get_daemon_count() const { return daemon_count_; }
  uint64_t get_total_weight() const { return total_weight_; }
  // No host has a lower inverse weight.
  uint64_t get_inverse_weight_bound() const { return inverse_weight_bound_; }

  // For the owner of a view's memory. count_host() takes each host that joins a bucket with `sign` 1, and each that
  // leaves one with -1.
  void set_device_class(std::span<const char> device_class) { device_class_ = device_class; }
  void set_bucket(size_t index, std::span<const Host> hosts) { buckets_[index] = hosts; }
  void count_host(const Host& host, int sign);

 private:
  friend class Topology;

  RelativeSpan<char> device_class_;
  Buckets buckets_;
  size_t host_count_ = 0;
  size_t daemon_count_ = 0;
  uint64_t total_weight_ = 0;
  uint64_t inverse_weight_bound_ = UINT64_MAX;
};

// Owns what its view refers to. Placement does not depend on the order of updates. A copy takes constant time and is
// unaffected by later updates.
class Topology : public TopologyView {
 public:
  explicit Topology(std::string_view device_class = {});
  // Scans all daemon records and skips the malformed ones.
  Topology(const RecordReader& records, std::string_view device_class);

  // `daemon` must not have been added already.
  void add_daemon(const fb::Daemon& daemon) { update_daemon(nullptr, &daemon); }
  // `previous` is the record that was last added for this daemon. Null means that there is no record.
  void update_daemon(const fb::Daemon* previous, const fb::Daemon* current);

 private:
  struct BucketStorage {
    std::vector<Host> hosts;
    std::vector<std::shared_ptr<std::vector<Daemon>>> daemons;  // Of the host with the same index.
  };

  std::optional<Entry> select_entry(const fb::Daemon* daemon) const;
  void update_host(const Entry& entry, bool is_insertion);

  std::shared_ptr<const std::string> device_class_storage_;
  std::array<std::shared_ptr<BucketStorage>, std::tuple_size_v<Buckets>> bucket_storage_;
};

}  // namespace clustermap::map
