#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"
#include "base/relative_span.h"
#include "map/block_topology.h"

namespace clustermap::map {

// What placement version 1 reads: the daemons of one device class with nonzero weight, grouped by host. An empty device
// class selects every daemon.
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
  // Hosts are in hash order, and partitioned so that an update copies one bucket. Each of the 16 groups is one bucket
  // or, in a view that is split, a table of 2^get_split_bit_count() buckets. Releases up to 0.3 cannot read the latter.
  using Bucket = RelativeSpan<Host>;
  static constexpr unsigned kGroupBitCount = 4;
  static constexpr size_t kGroupCount = size_t{1} << kGroupBitCount;

  // Returns nullopt if `daemon` is null or has weight 0.
  static std::optional<Entry> make_entry(const fb::Daemon* daemon);

  // Counts the failure domains with a daemon that is in. A pool with a larger size gets incomplete placements.
  size_t count_domains(fb::FailureDomain type) const;
  std::string_view get_device_class() const { return {device_class_.data(), device_class_.size()}; }
  unsigned get_split_bit_count() const { return split_bit_count_; }
  size_t get_bucket_count() const { return kGroupCount << split_bit_count_; }
  size_t get_bucket_index(uint64_t host_hash) const { return host_hash >> (64 - kGroupBitCount - split_bit_count_); }
  std::span<const Bucket> get_group(size_t index) const {
    if (split_bit_count_ == 0) return {&groups_[index], 1};
    return {reinterpret_cast<const Bucket*>(groups_[index].data()), size_t{1} << split_bit_count_};
  }
  const Bucket& get_bucket(size_t index) const {
    return get_group(index >> split_bit_count_)[index & ((size_t{1} << split_bit_count_) - 1)];
  }
  // Only in a view that is split: the hashes of the hosts, which follow them in memory. Scattered buckets defeat the
  // CPU's prefetcher, so a placement scans this seventh of the bytes.
  static std::span<const uint64_t> get_hashes(const Bucket& bucket) {
    return {reinterpret_cast<const uint64_t*>(bucket.end()), bucket.size()};
  }
  void visit_hosts(const auto& visit) const {
    for (size_t index = 0; index < get_bucket_count(); ++index) {
      for (const Host& host : get_bucket(index)) visit(host);
    }
  }
  size_t get_host_count() const { return host_count_; }
  size_t get_daemon_count() const { return daemon_count_; }
  uint64_t get_total_weight() const { return total_weight_; }
  // No host has a lower inverse weight.
  uint64_t get_inverse_weight_bound() const { return inverse_weight_bound_; }

  // For the owner of a view's memory. count_host() takes each host that joins a bucket with `sign` 1, and each that
  // leaves one with -1.
  void set_device_class(std::span<const char> device_class) { device_class_ = device_class; }
  // Every group must be set again afterwards.
  void set_split_bit_count(unsigned count) { split_bit_count_ = count; }
  // The view refers to the memory of `buckets` only if it is split.
  void set_group(size_t index, std::span<const Bucket> buckets);
  void count_host(const Host& host, int sign);

 private:
  friend class Topology;

  RelativeSpan<char> device_class_;
  std::array<Bucket, kGroupCount> groups_;
  uint32_t host_count_ = 0;
  uint32_t split_bit_count_ = 0;  // Releases up to 0.3 store the upper half of `host_count_` here, which is 0.
  size_t daemon_count_ = 0;
  uint64_t total_weight_ = 0;
  uint64_t inverse_weight_bound_ = UINT64_MAX;
};

// The daemons of one device class, for both placement versions. `blocks` may be empty if no pool of version 2 has that
// class.
struct TopologyViews {
  const TopologyView& hosts;
  const BlockTopologyView& blocks;
};

// Owns what its views refer to, and is never split. Placement does not depend on the order of updates. A copy takes
// constant time and is unaffected by later updates.
class Topology : public TopologyView {
 public:
  explicit Topology(std::string_view device_class = {});
  // Scans all daemon records and skips the malformed ones.
  Topology(const RecordReader& records, std::string_view device_class);

  // `daemon` must not have been added already.
  void add_daemon(const fb::Daemon& daemon) { update_daemon(nullptr, &daemon); }
  // `previous` is the record that was last added for this daemon. Null means that there is no record.
  void update_daemon(const fb::Daemon* previous, const fb::Daemon* current);
  operator TopologyViews() const { return {*this, blocks_}; }

 private:
  struct BucketStorage {
    std::vector<Host> hosts;
    std::vector<std::shared_ptr<std::vector<Daemon>>> daemons;  // Of the host with the same index.
  };

  bool has_device_class(const fb::Daemon* daemon) const;
  void update_host(const Entry& entry, bool is_insertion);

  std::shared_ptr<const std::string> device_class_storage_;
  std::array<std::shared_ptr<BucketStorage>, kGroupCount> bucket_storage_;
  BlockTopology blocks_;
};

}  // namespace clustermap::map
