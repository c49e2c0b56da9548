#include "map/placement_topology.h"

#include <algorithm>

#include "map/copy_on_write.h"
#include "map/keys.h"
#include "map/placement_score.h"
#include "map/record_codec.h"

namespace clustermap::map {

std::optional<TopologyView::Entry> TopologyView::make_entry(const fb::Daemon* daemon) {
  if (daemon == nullptr || daemon->weight() == 0) return std::nullopt;
  const Item item = make_item(derive_hash(0, daemon->id()), std::min(daemon->weight(), kMaxDaemonWeight));
  return Entry{.host_hash = hash_name(to_view(daemon->host())),
               .rack_hash = hash_name(to_view(daemon->rack())),
               .daemon = {.item = item, .id = daemon->id(), .is_in = daemon->is_in(), .is_up = daemon->up()}};
}

void TopologyView::set_group(size_t index, std::span<const Bucket> buckets) {
  groups_[index] = split_bit_count_ == 0 ? buckets[0] : Bucket({reinterpret_cast<const Host*>(buckets.data()), 0});
}

void TopologyView::count_host(const Host& host, int sign) {
  host_count_ += sign;
  daemon_count_ += sign * host.daemons.size();
  total_weight_ += sign * host.item.weight;
  inverse_weight_bound_ = std::min(inverse_weight_bound_, host.item.inverse_weight);
}

Topology::Topology(std::string_view device_class) : device_class_storage_(std::make_shared<std::string>(device_class)) {
  device_class_ = std::span(*device_class_storage_);
}

Topology::Topology(const RecordReader& records, std::string_view device_class) : Topology(device_class) {
  records.scan_records(kDaemonPrefix, kDaemonPrefix, [this](std::string_view, std::string_view value) {
    update_daemon(nullptr, decode_record<fb::Daemon>(value));
    return true;
  });
}

void Topology::update_daemon(const fb::Daemon* previous, const fb::Daemon* current) {
  if (!has_device_class(previous)) previous = nullptr;
  if (!has_device_class(current)) current = nullptr;
  if (const auto daemon = BlockTopology::make_daemon(current)) {
    blocks_.put_daemon(*daemon);
  } else if (previous != nullptr && previous->is_in()) {
    blocks_.remove_daemon(previous->id());
  }
  const auto previous_entry = make_entry(previous);
  const auto current_entry = make_entry(current);
  if (previous_entry == current_entry) return;
  if (previous_entry) update_host(*previous_entry, /*is_insertion=*/false);
  if (current_entry) update_host(*current_entry, /*is_insertion=*/true);
}

size_t TopologyView::count_domains(fb::FailureDomain type) const {
  std::vector<uint64_t> domains;
  visit_hosts([&](const Host& host) {
    if (host.in_count > 0) domains.push_back(host.get_domain(type));
  });
  std::ranges::sort(domains);
  return std::unique(domains.begin(), domains.end()) - domains.begin();
}

bool Topology::has_device_class(const fb::Daemon* daemon) const {
  return daemon != nullptr && (get_device_class().empty() || to_view(daemon->device_class()) == get_device_class());
}

void Topology::update_host(const Entry& entry, bool is_insertion) {
  const size_t bucket_index = get_bucket_index(entry.host_hash);
  auto& [hosts, host_daemons] = make_exclusive(bucket_storage_[bucket_index]);
  const Host empty_host{.item = {.hash = entry.host_hash}, .rack_hash = entry.rack_hash};
  auto host = std::ranges::lower_bound(hosts, empty_host.get_sort_key(), {}, &Host::get_sort_key);
  const ptrdiff_t host_index = host - hosts.begin();
  if (host == hosts.end() || host->get_sort_key() != empty_host.get_sort_key()) {
    host = hosts.insert(host, empty_host);
    host_daemons.emplace(host_daemons.begin() + host_index);
    ++host_count_;
  }

  auto& daemons = make_exclusive(host_daemons[host_index]);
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
  daemon_count_ += daemons.size() - host->daemons.size();
  if (daemons.empty()) {
    hosts.erase(host);
    host_daemons.erase(host_daemons.begin() + host_index);
    --host_count_;
  } else {
    host->daemons = std::span<const Daemon>(daemons);
    host->item = make_item(entry.host_hash, weight);
    inverse_weight_bound_ = std::min(inverse_weight_bound_, host->item.inverse_weight);
  }
  groups_[bucket_index] = std::span<const Host>(hosts);
}

}  // namespace clustermap::map
