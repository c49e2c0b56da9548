#include "map/placement.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "map/block_selector.h"
#include "map/jenkins_hash.h"
#include "map/keys.h"
#include "map/placement_ranking.h"
#include "map/placement_score.h"
#include "map/record_codec.h"

namespace clustermap::map {
namespace {

std::optional<DaemonId> find_first_daemon(const DaemonList& daemons) {
  const auto first = std::ranges::find_if(daemons, [](const auto& id) { return id.has_value(); });
  return first == daemons.end() ? std::nullopt : *first;
}

// Selects the daemons of one PG by version 1, each in another failure domain.
class Selector {
 public:
  Selector(const TopologyView& topology, const fb::Pool& pool, uint32_t pg)
      : ranking_(topology),
        domain_type_(get_version_1_domain(pool)),
        is_erasure_(pool.erasure_k() > 0),
        size_(pool.size()),
        pg_seed_(compute_pg_seed(pool.id(), get_placement_pg(pool, pg))),
        placement_{pg, DaemonList(size_), DaemonList(size_), std::nullopt} {}

  // Fixes the daemon at `index` and excludes its failure domain from selection.
  void pin_daemon(size_t index, const fb::Daemon& daemon) {
    const auto* domain_name = domain_type_ == fb::FailureDomain::Rack ? daemon.rack() : daemon.host();
    assign_daemon(index, {.item = {}, .id = daemon.id(), .is_in = true, .is_up = daemon.up()},
                  hash_name(to_view(domain_name)));
  }

  Placement select_remaining() && {
    if (is_erasure_) {
      // The first pass treats every daemon as in, so the shard of an out daemon displaces no other shard.
      select_shards(/*skips_out=*/false);
      if (release_out_domains()) select_shards(/*skips_out=*/true);
    } else {
      select_replicas();
    }
    placement_.primary = find_first_daemon(placement_.up);
    return std::move(placement_);
  }

 private:
  struct UsedDomain {
    uint64_t domain;
    bool is_out;
  };

  void select_replicas() {
    if (used_count_ < size_) ranking_.rank_hosts(pg_seed_, /*skips_out=*/true, size_ + size_ / 2);
    for (ptrdiff_t index = 0; index < std::ssize(placement_.daemons); ++index) {
      if (placement_.daemons[index]) continue;
      if (const Topology::Host* host = find_unused_host().host) {
        assign_daemon(index, select_host_daemon(pg_seed_, *host, /*skips_out=*/true), host->get_domain(domain_type_));
      } else {
        placement_.daemons.erase(placement_.daemons.begin() + index);
        placement_.up.erase(placement_.up.begin() + index--);
      }
    }
  }

  // Each shard ranks the hosts with a seed of its own, so a change to one shard shifts no other. Of the shards that
  // select the same failure domain, the one with the lowest score keeps it and the others select again.
  void select_shards(bool skips_out) {
    std::array<Candidate, kMaxPlacementSize> candidates;
    for (uint32_t shard = 0; shard < size_; ++shard) {
      candidates[shard] = placement_.daemons[shard] ? kNoCandidate : select_shard_host(shard, skips_out);
    }
    while (true) {
      Candidate* best = find_minimum({candidates.data(), size_});
      if (best == nullptr) return;
      const auto shard = static_cast<uint32_t>(best - candidates.data());
      const Topology::Host& host = *std::exchange(*best, kNoCandidate).host;
      if (is_domain_used(host)) {
        *best = select_shard_host(shard, skips_out);
      } else {
        assign_daemon(shard, select_host_daemon(derive_hash(pg_seed_, shard), host, skips_out),
                      host.get_domain(domain_type_));
      }
    }
  }

  Candidate select_shard_host(uint32_t shard, bool skips_out) {
    ranking_.rank_hosts(derive_hash(pg_seed_, shard), skips_out, 1 + used_count_ / 2);
    return find_unused_host();
  }

  Candidate find_unused_host() {
    Candidate candidate = ranking_.take_next(domain_type_);
    while (candidate.host != nullptr && is_domain_used(*candidate.host)) candidate = ranking_.take_next(domain_type_);
    return candidate;
  }

  // An out daemon only reserves `domain`.
  void assign_daemon(size_t index, const Topology::Daemon& daemon, uint64_t domain) {
    used_domains_[used_count_++] = {domain, !daemon.is_in};
    if (!daemon.is_in) return;
    placement_.daemons[index] = daemon.id;
    if (daemon.is_up) placement_.up[index] = daemon.id;
  }

  // Returns whether an out daemon had reserved a domain.
  bool release_out_domains() {
    const size_t released_count =
        std::ranges::remove_if(std::span(used_domains_.data(), used_count_), &UsedDomain::is_out).size();
    used_count_ -= released_count;
    return released_count > 0;
  }

  bool is_domain_used(const Topology::Host& host) const {
    return std::ranges::count(std::span(used_domains_.data(), used_count_), host.get_domain(domain_type_),
                              &UsedDomain::domain) > 0;
  }

  HostRanking ranking_;
  fb::FailureDomain domain_type_;
  bool is_erasure_;
  uint32_t size_;
  uint64_t pg_seed_;
  Placement placement_;
  std::array<UsedDomain, kMaxPlacementSize> used_domains_;
  size_t used_count_ = 0;
};

Error make_pool_error(ErrorCode code, const fb::Pool& pool, const std::string& problem) {
  return {.code = code, .message = "pool " + std::string(to_view(pool.name())) + " has " + problem};
}

Status check_arguments(const TopologyView& topology, const fb::Pool& pool, uint32_t pg) {
  if (pool.placement_version() == 0 || pool.placement_version() > kLatestPlacementVersion) {
    return make_pool_error(ErrorCode::kUnsupportedVersion, pool,
                           "the unsupported placement_version " + std::to_string(pool.placement_version()));
  }
  if (pool.size() == 0 || pool.size() > kMaxPlacementSize || pool.failure_domain() > fb::FailureDomain::MAX ||
      get_version_1_domain(pool) > fb::FailureDomain::Rack || pool.object_hash() > fb::ObjectHash::MAX) {
    return make_pool_error(ErrorCode::kMalformedRecord, pool, "an invalid size, failure_domain or object_hash");
  }
  if (to_view(pool.device_class()) != topology.get_device_class()) {
    return make_pool_error(ErrorCode::kInvalidArgument, pool, "another device_class than the topology");
  }
  if (pg >= pool.pg_count()) {
    Error error = make_pool_error(ErrorCode::kInvalidArgument, pool,
                                  "no pg " + std::to_string(pg) + ": pg_count is " + std::to_string(pool.pg_count()));
    error.field = "pg";
    return error;
  }
  return {};
}

// `records` may be null if `entry` has no daemons.
Placement compute_placement(const RecordReader* records, TopologyViews topology, const fb::Pool& pool, uint32_t pg,
                            PgOverride entry) {
  const auto pin_active_daemons = [&](auto& selector) {
    for (size_t index = 0; index < entry.daemon_ids.size(); ++index) {
      const auto* daemon = find_decoded<fb::Daemon>(*records, make_daemon_key(entry.daemon_ids[index]));
      if (daemon != nullptr && daemon->is_in() && daemon->weight() > 0) selector.pin_daemon(index, *daemon);
    }
  };
  if (uses_version_1(pool, pg)) {
    Selector selector(topology.hosts, pool, pg);
    pin_active_daemons(selector);
    return std::move(selector).select_remaining();
  }
  Placement placement{pg, DaemonList(pool.size()), DaemonList(pool.size()), std::nullopt};
  BlockSelector selector(topology.blocks, pool, compute_pg_seed(pool.id(), get_placement_pg(pool, pg)),
                         placement.daemons, placement.up);
  if (entry.is_pinned) {
    pin_active_daemons(selector);
  } else {
    for (size_t index = 0; index < entry.daemon_ids.size(); ++index)
      selector.prefer_daemon(index, entry.daemon_ids[index]);
  }
  selector.select_remaining();
  placement.primary = find_first_daemon(placement.up);
  return placement;
}

Status add_temporary_acting_set(Placement& placement, const RecordReader& records, const fb::Pool& pool) {
  const auto value = records.find_record(make_acting_group_key(pool.id(), placement.pg));
  if (!value) return {};
  const auto* group = decode_record<fb::ActingGroup>(*value);
  if (group == nullptr) {
    return make_pool_error(ErrorCode::kMalformedRecord, pool,
                           "a malformed acting set for pg " + std::to_string(placement.pg));
  }
  DaemonList daemons = get_acting_set(group, placement.pg).daemons;
  for (auto& id : daemons) {
    if (!id || std::ranges::count(placement.up, id) > 0) continue;
    const auto* daemon = find_decoded<fb::Daemon>(records, make_daemon_key(*id));
    if (daemon == nullptr || !daemon->up()) id.reset();
  }
  if (const auto primary = find_first_daemon(daemons)) {
    placement.primary = primary;
    placement.temporary_acting = std::move(daemons);
  }
  return {};
}

}  // namespace

uint32_t compute_pg(std::string_view object_name, uint32_t pg_count, fb::ObjectHash object_hash) {
  // Linear hashing: an object whose PG does not exist yet belongs to that PG's parent.
  const uint64_t mask = std::bit_ceil(uint64_t{pg_count}) - 1;
  const uint64_t pg =
      (object_hash == fb::ObjectHash::Rjenkins ? compute_jenkins_hash(object_name) : hash_name(object_name)) & mask;
  return static_cast<uint32_t>(pg < pg_count ? pg : pg & (mask >> 1));
}

uint32_t compute_ancestor_pg(uint32_t pg, uint32_t pg_count) {
  while (pg > 0 && pg >= pg_count) pg -= std::bit_floor(pg);
  return pg;
}

uint32_t get_placement_pg_count(const fb::Pool& pool) {
  return pool.placement_pg_count() == 0 ? pool.pg_count() : pool.placement_pg_count();
}

Result<PgOverride> find_pg_override(const RecordReader& records, const fb::Pool& pool, uint32_t pg) {
  auto value = records.find_record(make_override_key(pool.id(), pg));
  while (!value && pg >= get_placement_pg_count(pool)) {
    pg = compute_ancestor_pg(pg, pg);
    value = records.find_record(make_override_key(pool.id(), pg));
  }
  if (!value) return PgOverride();
  const auto* record = decode_record<fb::Override>(*value);
  if (record == nullptr) {
    return make_pool_error(ErrorCode::kMalformedRecord, pool, "a malformed override for pg " + std::to_string(pg));
  }
  return PgOverride{{record->daemons()->data(), std::min(record->daemons()->size(), pool.size())}, record->is_pinned()};
}

Result<DaemonList> select_daemons(TopologyViews topology, const fb::Pool& pool, uint32_t pg) {
  if (const Status status = check_arguments(topology.hosts, pool, pg); !status) return status.error();
  return compute_placement(nullptr, topology, pool, pg, {}).daemons;
}

Result<Placement> locate_pg(const RecordReader& records, TopologyViews topology, const fb::Pool& pool, uint32_t pg) {
  if (const Status status = check_arguments(topology.hosts, pool, pg); !status) return status.error();
  const auto entry = find_pg_override(records, pool, pg);
  if (!entry) return entry.error();
  Placement placement = compute_placement(&records, topology, pool, pg, *entry);
  if (const Status status = add_temporary_acting_set(placement, records, pool); !status) return status.error();
  return placement;
}

}  // namespace clustermap::map
