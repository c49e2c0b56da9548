#pragma once

#include "map/keys.h"
#include "map/record_codec.h"
#include "records/record_set.h"

// Records for the tests and benchmarks of placement and of the client library.
namespace clustermap::test {

inline constexpr uint64_t kUnitWeight = 1'000'000;

// Returns a daemon that is up and in. Consecutive ids fill a host, and consecutive hosts fill a rack.
inline fb::DaemonT make_daemon(DaemonId id, uint32_t daemons_per_host = 20, uint32_t hosts_per_rack = 10) {
  fb::DaemonT daemon;
  daemon.id = id;
  daemon.host = "host" + std::to_string(id / daemons_per_host);
  daemon.rack = "rack" + std::to_string(id / daemons_per_host / hosts_per_rack);
  daemon.weight = kUnitWeight;
  daemon.up = true;
  daemon.is_in = true;
  return daemon;
}

// Returns the pool "poolID", whose failure domain is the rack.
inline fb::PoolT make_pool(PoolId id, uint32_t pg_count, uint32_t size, uint32_t erasure_k = 0) {
  fb::PoolT pool;
  pool.id = id;
  pool.name = "pool" + std::to_string(id);
  pool.pg_count = pg_count;
  pool.size = size;
  pool.erasure_k = erasure_k;
  pool.erasure_m = erasure_k == 0 ? 0 : size - erasure_k;
  pool.failure_domain = fb::FailureDomain::Rack;
  return pool;
}

inline fb::OverrideT make_override(PoolId pool_id, uint32_t pg, std::vector<DaemonId> daemons) {
  return {.pool_id = pool_id, .pg = pg, .daemons = std::move(daemons)};
}

inline fb::ClientT make_client(std::string name, std::string_view public_keys, std::vector<fb::Grant> grants) {
  fb::ClientT client;
  client.name = std::move(name);
  client.public_keys.assign(public_keys.begin(), public_keys.end());
  client.grants = std::move(grants);
  return client;
}

inline std::string make_key(const fb::DaemonT& daemon) { return map::make_daemon_key(daemon.id); }
inline std::string make_key(const fb::PoolT& pool) { return map::make_pool_key(pool.id); }
inline std::string make_key(const fb::OverrideT& entry) { return map::make_override_key(entry.pool_id, entry.pg); }
inline std::string make_key(const fb::ClientT& client) { return map::make_client_key(client.name); }
inline std::string make_key(const fb::BlocklistEntryT& entry) {
  return entry.address.empty() ? map::make_instance_blocklist_key(entry.client, entry.instance_id)
                               : map::make_address_blocklist_key(entry.address);
}

void put_object(RecordSet& records, const auto& object) {
  records.put_record(make_key(object), map::encode_record(object));
}

}  // namespace clustermap::test
