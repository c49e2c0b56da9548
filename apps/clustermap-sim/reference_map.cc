#include "clustermap-sim/reference_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <set>

#include "map/access.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/tombstones.h"

namespace clustermap::sim {
namespace {

constexpr size_t kBatchSize = 500;
// Each relay.add counts the relays.
constexpr size_t kRelayBatchSize = 20;
constexpr uint32_t kReferenceDaemonCount = 4000;
constexpr uint32_t kReferencePgsPerPool = 8192;

class BatchPlan {
 public:
  explicit BatchPlan(size_t batch_size = kBatchSize) : batch_size_(batch_size) {}

  void add_command(std::string body) {
    pending_bodies_.push_back(std::move(body));
    if (pending_bodies_.size() >= batch_size_) close_batch();
  }

  std::vector<std::string> take_batches() {
    if (!pending_bodies_.empty()) close_batch();
    return std::move(batches_);
  }

 private:
  void close_batch() { batches_.push_back(format_batch(std::exchange(pending_bodies_, {}))); }

  size_t batch_size_;
  std::vector<std::string> pending_bodies_;
  std::vector<std::string> batches_;
};

void remove_surplus_daemons(BatchPlan& plan, const MapSize& size, const RecordReader& records) {
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr) return true;
    const DaemonId id = daemon->id();
    const bool is_simulated = map::to_view(daemon->host()) == make_host_name(id);
    if (id < size.daemon_count && !is_simulated) {
      throw std::runtime_error(fmt::format("the simulator needs the daemon ids below {}, but daemon {} is on host '{}'",
                                           size.daemon_count, id, map::to_view(daemon->host())));
    }
    if (id >= size.daemon_count && is_simulated) {
      plan.add_command(fmt::format(R"({{"type":"daemon.remove","id":{},"force":true}})", id));
    }
    return true;
  });
}

}  // namespace

MapSize compute_map_size(const Options& options) {
  const uint32_t daemon_count =
      std::max(std::max(options.daemon_count, kMinDaemonCount) * options.map_scale, options.map_daemon_count);
  const uint32_t client_count = std::clamp(options.client_count, 1U, options.max_identity_count) * options.map_scale;
  return {.daemon_count = daemon_count,
          .client_count = std::max(client_count, options.map_client_count),
          .pgs_per_pool = daemon_count <= kReferenceDaemonCount
                              ? std::bit_ceil(2 * daemon_count)
                              : daemon_count * kReferencePgsPerPool / kReferenceDaemonCount,
          .override_count = daemon_count * 5 / 2,
          .blocklist_count = daemon_count * 5 / 2,
          .site_count = options.site_count};
}

PoolIds read_pool_ids(const RecordReader& records) {
  PoolIds pool_ids{};
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    for (uint32_t index = 0; pool != nullptr && index < kPoolCount; ++index) {
      if (map::to_view(pool->name()) == make_pool_name(index)) pool_ids[index] = pool->id();
    }
    return true;
  });
  return pool_ids;
}

std::string make_pool_name(uint32_t pool_index) { return fmt::format("sim-pool-{}", pool_index); }

BlocklistTarget make_blocklist_target(uint32_t index) {
  // 198.18.0.0/15 is reserved for benchmarks.
  const uint32_t address_index = index / 2;
  if (index % 2 == 1 && address_index < (1U << 17)) {
    const std::string address =
        fmt::format("198.{}.{}.{}", 18 + (address_index >> 16), address_index >> 8 & 255, address_index & 255);
    return {map::make_address_blocklist_key(address), fmt::format(R"("address":"{}")", address)};
  }
  const std::string instance_id = fmt::format("fenced-{}", index);
  return {map::make_instance_blocklist_key(kObserverName, instance_id),
          fmt::format(R"("client":"{}","instance_id":"{}")", kObserverName, instance_id)};
}

std::string make_indexed_override_key(const PoolIds& pool_ids, uint32_t index) {
  return map::make_override_key(pool_ids[index % kPoolCount], index / kPoolCount);
}

std::string format_override_fields(uint32_t index) {
  return fmt::format(R"("pool":"{}","pg":{})", make_pool_name(index % kPoolCount), index / kPoolCount);
}

DaemonId choose_override_daemon(const MapSize& size, uint32_t number) {
  // The last rack and the first may be in one site.
  return size.site_count > 0 && get_rack_index(number) >= kRackCount - 2 ? number - 2 : number;
}

std::string format_override_set(uint32_t index, DaemonId first_daemon_id) {
  return fmt::format(R"({{"type":"override.set",{},"daemons":[{},{},{}]}})", format_override_fields(index),
                     first_daemon_id, first_daemon_id + 1, first_daemon_id + 2);
}

std::string format_client_grant(std::string_view name, std::string_view public_key, uint32_t pool_index) {
  return fmt::format(R"({{"type":"client.grant","name":"{}","public_keys":["{}"],"pools":{{"{}":"rw"}}}})", name,
                     public_key, make_pool_name(pool_index));
}

std::string format_client_assign(uint32_t client_index, std::string_view instance_id, uint32_t host_index) {
  return fmt::format(R"({{"type":"client.assign","name":"{}","instance_ids":["{}"],"host":"{}"}})",
                     make_client_name(client_index), instance_id, make_agent_host_name(host_index));
}

std::string format_spare_daemon_create(DaemonId id) {
  const std::string host = id == kSpareDaemonId ? std::string(kSpareHostName) : fmt::format("sim-spare-{}", id);
  return fmt::format(R"({{"type":"daemon.create","id":{},"host":"{}","rack":"{}","weight":6.82}})", id, host,
                     make_rack_name(0));
}

std::string format_batch(const std::vector<std::string>& bodies) {
  return fmt::format(R"({{"type":"batch","commands":[{}]}})", fmt::join(bodies, ","));
}

std::vector<std::string> format_batches(std::vector<std::string> bodies) {
  BatchPlan plan;
  for (std::string& body : bodies) plan.add_command(std::move(body));
  return plan.take_batches();
}

std::vector<std::string> plan_sites(const MapSize& size, const std::vector<uint32_t>& hosts) {
  if (size.site_count == 0) return {};
  std::set<uint32_t> racks;
  std::ranges::transform(hosts, std::inserter(racks, racks.end()), get_host_rack);
  std::vector<std::string> bodies;
  bodies.reserve(racks.size());
  for (const uint32_t rack_index : racks) {
    bodies.push_back(fmt::format(R"({{"type":"rack.move","rack":"{}","site":"{}","force":true}})",
                                 make_rack_name(rack_index),
                                 make_site_name(get_rack_site(rack_index, size.site_count))));
  }
  return bodies;
}

std::vector<std::string> plan_pools(const MapSize& size, const RecordReader& records) {
  BatchPlan plan;
  const PoolIds pool_ids = read_pool_ids(records);
  for (uint32_t index = 0; index < kPoolCount; ++index) {
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(pool_ids[index]));
    const std::string fields = fmt::format(R"("name":"{}","pg_count":{})", make_pool_name(index), size.pgs_per_pool);
    if (pool == nullptr) {
      plan.add_command(fmt::format(R"({{"type":"pool.create",{},"size":3,"failure_domain":"{}"}})", fields,
                                   size.site_count > 0 ? "site" : "rack"));
    } else if (pool->pg_count() < size.pgs_per_pool) {
      plan.add_command(fmt::format(R"({{"type":"pool.update",{}}})", fields));
    }
  }
  return plan.take_batches();
}

std::vector<std::string> plan_daemons(const ClusterAccess& access, const MapSize& size, const RecordReader& records) {
  BatchPlan plan;
  if (!records.find_record(map::make_daemon_key(kSpareDaemonId))) {
    plan.add_command(format_spare_daemon_create(kSpareDaemonId));
  }
  remove_surplus_daemons(plan, size, records);
  for (DaemonId id = 0; id < size.daemon_count; ++id) {
    if (records.find_record(map::make_daemon_key(id))) continue;
    // An earlier run has removed it, and this one derives the same key.
    if (records.find_record(map::make_tombstone_key(id)))
      plan.add_command(fmt::format(R"({{"type":"daemon.release_disk","id":{},"force":true}})", id));
    plan.add_command(fmt::format(
        R"({{"type":"daemon.create","id":{},"host":"{}","rack":"{}","weight":6.82,"public_key":"{}"}})", id,
        make_host_name(id), make_rack_name(get_rack_index(id)), access.derive_public_key(make_daemon_name(id))));
  }
  return plan.take_batches();
}

std::vector<std::string> plan_contents(const ClusterAccess& access, const MapSize& size, bool has_placement_clients,
                                       const RecordReader& records) {
  BatchPlan plan;
  const SectionMask sections = has_placement_clients ? kPlacementClientSections : kPublishedSections;
  const std::string sections_field =
      fmt::format(R"(,"sections":["topology","pools"{}])", has_placement_clients ? "" : R"(,"access")");
  for (uint32_t index = 0; index < size.client_count; ++index) {
    const std::string name = make_client_name(index);
    if (map::get_client_sections(records, name) == sections) continue;
    std::string body = format_client_grant(name, access.derive_public_key(name), index % kPoolCount);
    plan.add_command(body.insert(body.size() - 1, sections_field));
  }
  const PoolIds pool_ids = read_pool_ids(records);
  for (uint32_t index = 0; index < size.override_count; ++index) {
    if (records.find_record(make_indexed_override_key(pool_ids, index))) continue;
    plan.add_command(format_override_set(index, choose_override_daemon(size, index % (size.daemon_count - 2))));
  }
  for (uint32_t index = 0; index < size.blocklist_count; ++index) {
    const BlocklistTarget target = make_blocklist_target(index);
    if (records.find_record(target.key)) continue;
    plan.add_command(fmt::format(R"({{"type":"blocklist.add",{}}})", target.fields));
  }
  return plan.take_batches();
}

std::vector<std::string> plan_assignments(const MapSize& size, std::string_view instance_id,
                                          const RecordReader& records) {
  BatchPlan plan;
  for (uint32_t index = 0; index < size.client_count; ++index) {
    const std::string name = make_client_name(index);
    const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(name));
    if (!instance_id.empty()) {
      plan.add_command(format_client_assign(index, instance_id, get_client_host(index)));
    } else if (client != nullptr && client->is_assigned()) {
      plan.add_command(fmt::format(R"({{"type":"client.unassign","name":"{}"}})", name));
    }
  }
  return plan.take_batches();
}

std::vector<std::string> plan_agents(const ClusterAccess& access, const std::vector<uint32_t>& hosts, bool uses_racks,
                                     const RecordReader& records) {
  BatchPlan plan;
  for (const uint32_t index : hosts) {
    const std::string host = make_agent_host_name(index);
    const std::string rack = uses_racks && index >= kDaemonHostCount ? make_rack_name(get_host_rack(index)) : "";
    const auto* agent = map::find_decoded<fb::Agent>(records, map::make_agent_key(host));
    if (agent != nullptr && (rack.empty() || map::to_view(agent->rack()) == rack)) continue;
    plan.add_command(fmt::format(R"({{"type":"agent.add","host":"{}","public_key":"{}"{}}})", host,
                                 access.derive_public_key(make_agent_name(host)),
                                 rack.empty() ? "" : fmt::format(R"(,"rack":"{}")", rack)));
  }
  return plan.take_batches();
}

std::vector<std::string> plan_relays(const RelayAddresses& addresses, const RecordReader& records) {
  BatchPlan plan(kRelayBatchSize);
  std::set<std::string, std::less<>> keys;
  const auto add_relay = [&](const std::string& name, nlohmann::json command) {
    keys.insert(map::make_relay_key(name));
    command.update({{"type", "relay.add"}, {"name", name}});
    plan.add_command(command.dump());
  };
  for (size_t index = 0; const std::string& address : addresses.standalone) {
    add_relay(make_standalone_relay_name(index++), {{"address", address}});
  }
  for (const auto& [rack_index, rack_addresses] : addresses.racks) {
    for (uint32_t index = 0; const std::string& address : rack_addresses) {
      add_relay(make_rack_relay_name(rack_index, index++),
                {{"address", address}, {"rack", make_rack_name(rack_index)}});
    }
  }
  for (const std::string_view prefix : {kRackRelayNamePrefix, kStandaloneRelayNamePrefix}) {
    records.scan_records(map::make_relay_key(prefix), {}, [&](std::string_view key, std::string_view) {
      if (!keys.contains(key))
        plan.add_command(fmt::format(R"({{"type":"relay.remove","name":"{}"}})", key.substr(map::kRelayPrefix.size())));
      return true;
    });
  }
  return plan.take_batches();
}

}  // namespace clustermap::sim
