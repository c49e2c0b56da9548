#include "map/placement_topology.h"

#include <algorithm>
#include <atomic>

#include "map/keys.h"
#include "map/placement_score.h"
#include "map/record_codec.h"

namespace clustermap::map {
namespace {

// About 1 EiB. Larger weights are clamped, so a host's sum cannot overflow.
constexpr uint64_t kMaxDaemonWeight = uint64_t{1} << 40;

// Copy-on-write: returns a vector that no other topology shares.
template <typename Vector>
Vector& make_exclusive(std::shared_ptr<Vector>& pointer) {
  if (pointer.use_count() != 1) pointer = pointer ? std::make_shared<Vector>(*pointer) : std::make_shared<Vector>();
  // Orders the caller's writes after the reads of a thread that has just released its copy.
  std::atomic_thread_fence(std::memory_order_acquire);
  return *pointer;
}

std::pair<uint64_t, uint64_t> get_sort_key(const Topology::Host& host) { return {host.item.hash, host.rack_hash}; }

}  // namespace

// The fields of a daemon record that affect placement.
struct Topology::Entry {
  uint64_t host_hash;
  uint64_t rack_hash;
  Daemon daemon;

  bool operator==(const Entry&) const = default;
};

Topology::Topology(const RecordReader& records, std::string_view device_class) : device_class_(device_class) {
  records.scan_records(kDaemonPrefix, kDaemonPrefix, [this](std::string_view, std::string_view value) {
    update_daemon(nullptr, decode_record<fb::Daemon>(value));
    return true;
  });
}

void Topology::update_daemon(const fb::Daemon* previous, const fb::Daemon* current) {
  const auto previous_entry = make_entry(previous);
  const auto current_entry = make_entry(current);
  if (previous_entry == current_entry) return;
  if (previous_entry) update_host(*previous_entry, /*is_insertion=*/false);
  if (current_entry) update_host(*current_entry, /*is_insertion=*/true);
}

size_t Topology::count_domains(fb::FailureDomain type) const {
  std::vector<uint64_t> domains;
  for (const auto& bucket : buckets_) {
    if (!bucket) continue;
    for (const Host& host : *bucket) {
      if (host.in_count > 0) domains.push_back(host.get_domain(type));
    }
  }
  std::ranges::sort(domains);
  return std::unique(domains.begin(), domains.end()) - domains.begin();
}

std::optional<Topology::Entry> Topology::make_entry(const fb::Daemon* daemon) const {
  if (daemon == nullptr || daemon->weight() == 0) return std::nullopt;
  if (!device_class_.empty() && to_view(daemon->device_class()) != device_class_) return std::nullopt;
  const Item item = make_item(derive_hash(0, daemon->id()), std::min(daemon->weight(), kMaxDaemonWeight));
  return Entry{.host_hash = hash_name(to_view(daemon->host())),
               .rack_hash = hash_name(to_view(daemon->rack())),
               .daemon = {.item = item, .id = daemon->id(), .is_in = daemon->is_in(), .is_up = daemon->up()}};
}

void Topology::update_host(const Entry& entry, bool is_insertion) {
  auto& hosts = make_exclusive(buckets_[entry.host_hash >> (64 - kBucketBitCount)]);
  const Host empty_host{.item = {.hash = entry.host_hash}, .rack_hash = entry.rack_hash, .daemons = nullptr};
  auto host = std::ranges::lower_bound(hosts, get_sort_key(empty_host), {}, get_sort_key);
  if (host == hosts.end() || get_sort_key(*host) != get_sort_key(empty_host)) {
    host = hosts.insert(host, empty_host);
    ++host_count_;
  }

  auto& daemons = make_exclusive(host->daemons);
  uint64_t weight = host->item.weight;
  if (is_insertion) {
    daemons.insert(std::ranges::lower_bound(daemons, entry.daemon.id, {}, &Daemon::id), entry.daemon);
    weight += entry.daemon.item.weight;
    host->in_count += entry.daemon.is_in;
  } else if (const auto daemon = std::ranges::find(daemons, entry.daemon); daemon != daemons.end()) {
    daemons.erase(daemon);
    weight -= entry.daemon.item.weight;
    host->in_count -= entry.daemon.is_in;
  }

  total_weight_ += weight - host->item.weight;
  if (daemons.empty()) {
    hosts.erase(host);
    --host_count_;
  } else {
    host->item = make_item(entry.host_hash, weight);
    inverse_weight_bound_ = std::min(inverse_weight_bound_, host->item.inverse_weight);
  }
}

}  // namespace clustermap::map
