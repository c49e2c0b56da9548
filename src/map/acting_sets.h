#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "map/keys.h"
#include "map/record_codec.h"

// Temporary acting sets. One record holds those of kActingGroupSize consecutive PGs, because every subscriber pays for
// each record that changes, and a rack's mark-out changes tens of thousands of PGs.
namespace clustermap::map {

// An element is nullopt for an erasure shard without a daemon.
using DaemonList = std::vector<std::optional<DaemonId>>;

// The stored form of nullopt.
inline constexpr uint32_t kNoDaemon = UINT32_MAX;

struct ActingSet {
  uint32_t pg = 0;
  // Counts the changes of this PG modulo 256. A change names the value that it replaces, so it applies at most once,
  // and never after another. The group's `change_count` covers a command that is late by 256 changes.
  uint8_t sequence = 0;
  DaemonList daemons{};  // Empty if the PG has no temporary acting set.

  bool operator==(const ActingSet&) const = default;
};

inline uint32_t get_first_group_pg(uint32_t pg) { return pg - pg % kActingGroupSize; }

// Whether `daemons` is empty or has a daemon, and then one element for each shard of an erasure pool, or no nullopt.
bool has_valid_shape(const fb::Pool& pool, const DaemonList& daemons);

// Checks the sizes and the order of the vectors. The functions below are memory-safe without it.
bool is_consistent(const fb::ActingGroup& group);
// `group` is that of `pg`, or null if it has no record.
ActingSet get_acting_set(const fb::ActingGroup* group, uint32_t pg);
// Treats a malformed record as absent.
ActingSet find_acting_set(const RecordReader& records, PoolId pool_id, uint32_t pg);
// The PG's sequence without its wraparound.
uint64_t count_acting_changes(const RecordReader& records, PoolId pool_id, uint32_t pg);
// Returns the PGs that have a temporary acting set, in ascending order.
std::vector<ActingSet> list_acting_sets(const fb::ActingGroup& group);
// Compares two versions of one record, either of which may be null.
std::vector<uint32_t> list_changed_acting_pgs(const fb::ActingGroup* previous, const fb::ActingGroup* current);

// Returns `group`, which may be null, with each of `changes` whose sequence is current; nullopt if none is.
// `changes` are not empty, belong to one group and have ascending PGs.
std::optional<fb::ActingGroupT> apply_acting_changes(const fb::ActingGroup* group, PoolId pool_id,
                                                     std::span<const ActingSet> changes);

// Converts from and to the stored form.
DaemonList decode_daemon_list(const auto& ids) {
  DaemonList daemons;
  daemons.reserve(ids.size());
  for (const uint32_t id : ids) daemons.push_back(id == kNoDaemon ? std::nullopt : std::optional<DaemonId>(id));
  return daemons;
}
inline uint32_t encode_daemon_id(std::optional<DaemonId> id) { return id ? static_cast<uint32_t>(*id) : kNoDaemon; }

}  // namespace clustermap::map
