#include "map/placement.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "map/keys.h"
#include "map/placement_score.h"
#include "map/record_codec.h"

namespace clustermap::map {
namespace {

// Exceeds every score.
constexpr uint64_t kNoScore = std::numeric_limits<uint64_t>::max();
// A sum of scores saturates here, so adding another score cannot overflow.
constexpr uint64_t kMaxScore = kNoScore / 2;
constexpr uint64_t kPoolHashSeed = 1;

struct Candidate {
  uint64_t score = kNoScore;
  uint64_t domain = 0;
  const Topology::Host* host = nullptr;
};

struct RankedDaemon {
  uint64_t score = kNoScore;
  DaemonId id = 0;
  uint64_t weight = 0;

  auto operator<=>(const RankedDaemon&) const = default;
};

RankedDaemon rank_daemon(uint64_t seed, const Topology::Daemon& daemon) {
  return {compute_score(seed, daemon.item.hash, daemon.item.weight), daemon.id, daemon.item.weight};
}

// Returns the daemon with the lowest score among those of `host` that are in.
RankedDaemon select_host_daemon(uint64_t seed, const Topology::Host& host) {
  RankedDaemon best;
  for (const Topology::Daemon& daemon : *host.daemons) {
    if (daemon.is_in && compute_score_bound(seed, daemon.item) < best.score) {
      best = std::min(best, rank_daemon(seed, daemon));
    }
  }
  return best;
}

// Each out daemon that ranks before the host's selected daemon adds a variate over the remaining weight. The sum is
// distributed as a score over the weight that is in, and marking a daemon out changes only the PGs that it held.
uint64_t compute_host_score(uint64_t seed, const Topology::Host& host) {
  uint64_t score = compute_score(seed, host.item.hash, host.item.weight);
  if (host.in_count == host.daemons->size()) return score;

  const RankedDaemon selected = select_host_daemon(seed, host);
  std::vector<RankedDaemon> skipped_daemons;
  for (const Topology::Daemon& daemon : *host.daemons) {
    if (daemon.is_in) continue;
    if (const RankedDaemon ranked = rank_daemon(seed, daemon); ranked < selected) skipped_daemons.push_back(ranked);
  }
  std::ranges::sort(skipped_daemons);
  uint64_t remaining_weight = host.item.weight;
  for (uint32_t index = 0; index < skipped_daemons.size(); ++index) {
    remaining_weight -= skipped_daemons[index].weight;
    score = std::min(score + compute_score(derive_hash(seed, index), host.item.hash, remaining_weight), kMaxScore);
  }
  return score;
}

// Selects the daemons of one PG, each in another failure domain.
class Selector {
 public:
  Selector(const Topology& topology, const fb::Pool& pool, uint32_t pg)
      : topology_(topology),
        domain_type_(pool.failure_domain()),
        is_erasure_(pool.erasure_k() > 0),
        pg_seed_(derive_hash(derive_hash(kPoolHashSeed, pool.id()), pg)),
        daemons_(pool.size()) {}

  // Fixes the daemon at `index` and excludes its failure domain from selection.
  void pin_daemon(size_t index, const fb::Daemon& daemon) {
    daemons_[index] = daemon.id();
    used_domains_.push_back(
        hash_name(to_view(domain_type_ == fb::FailureDomain::Rack ? daemon.rack() : daemon.host())));
  }

  DaemonList select_remaining() && {
    if (is_erasure_) {
      select_shards();
    } else {
      select_replicas();
    }
    return std::move(daemons_);
  }

 private:
  void select_replicas() {
    if (used_domains_.size() == daemons_.size()) return;
    rank_domains(pg_seed_, daemons_.size() - used_domains_.size());
    auto candidate = ranking_.begin();
    for (auto& daemon : daemons_) {
      if (!daemon && candidate != ranking_.end()) daemon = select_host_daemon(pg_seed_, *(candidate++)->host).id;
    }
    std::erase(daemons_, std::nullopt);
  }

  // Each shard ranks the hosts with a seed of its own, so a change to one shard shifts no other. Of the shards that
  // select the same failure domain, the one with the lowest score keeps it and the others select again.
  void select_shards() {
    std::vector<Candidate> candidates(daemons_.size());
    for (uint32_t shard = 0; shard < daemons_.size(); ++shard) {
      if (!daemons_[shard]) candidates[shard] = select_shard_host(shard);
    }
    while (true) {
      const auto best = std::ranges::min_element(candidates, {}, &Candidate::score);
      if (best->host == nullptr) return;
      const auto shard = static_cast<uint32_t>(best - candidates.begin());
      if (is_domain_used(best->domain)) {
        *best = select_shard_host(shard);
        continue;
      }
      daemons_[shard] = select_host_daemon(derive_hash(pg_seed_, shard), *best->host).id;
      used_domains_.push_back(best->domain);
      *best = {};
    }
  }

  Candidate select_shard_host(uint32_t shard) {
    rank_domains(derive_hash(pg_seed_, shard), 1);
    return ranking_.empty() ? Candidate() : ranking_.front();
  }

  // Sets ranking_ to the best host of each of the `count` best unused failure domains, in ascending order of score.
  void rank_domains(uint64_t seed, size_t count) {
    ranking_.clear();
    ranking_.reserve(count + 1);
    uint64_t score_limit = kNoScore;
    for (const auto& bucket : topology_.get_buckets()) {
      if (!bucket) continue;
      for (const Topology::Host& host : *bucket) {
        if (compute_score_bound(seed, host.item) >= score_limit) [[likely]] {
          continue;
        }
        insert_host(seed, host);
        if (ranking_.size() > count) ranking_.pop_back();
        if (ranking_.size() == count) score_limit = ranking_.back().score;
      }
    }
  }

  // Inserts `host` into ranking_ unless it is ineligible or its failure domain has a better host.
  void insert_host(uint64_t seed, const Topology::Host& host) {
    const uint64_t domain = host.get_domain(domain_type_);
    if (host.in_count == 0 || is_domain_used(domain)) return;
    const uint64_t score = compute_host_score(seed, host);
    if (const auto existing = std::ranges::find(ranking_, domain, &Candidate::domain); existing != ranking_.end()) {
      if (existing->score <= score) return;
      ranking_.erase(existing);
    }
    ranking_.insert(std::ranges::upper_bound(ranking_, score, {}, &Candidate::score), {score, domain, &host});
  }

  bool is_domain_used(uint64_t domain) const { return std::ranges::find(used_domains_, domain) != used_domains_.end(); }

  const Topology& topology_;
  fb::FailureDomain domain_type_;
  bool is_erasure_;
  uint64_t pg_seed_;
  DaemonList daemons_;
  std::vector<uint64_t> used_domains_;  // One element per assigned element of daemons_.
  std::vector<Candidate> ranking_;
};

Error make_pool_error(const char* code, const fb::Pool& pool, const std::string& problem) {
  return {.code = code, .message = "pool " + std::string(to_view(pool.name())) + " has " + problem};
}

Status check_arguments(const Topology& topology, const fb::Pool& pool, uint32_t pg) {
  if (pool.placement_version() != kPlacementVersion) {
    return make_pool_error("unsupported_version", pool,
                           "the unsupported placement_version " + std::to_string(pool.placement_version()));
  }
  if (pool.size() == 0 || pool.size() > kMaxPlacementSize || pool.failure_domain() > fb::FailureDomain::MAX) {
    return make_pool_error("malformed_record", pool, "an invalid size or failure_domain");
  }
  if (to_view(pool.device_class()) != topology.get_device_class()) {
    return make_pool_error("invalid_argument", pool, "another device_class than the topology");
  }
  if (pg >= pool.pg_count()) {
    Error error = make_pool_error("invalid_argument", pool,
                                  "no pg " + std::to_string(pg) + ": pg_count is " + std::to_string(pool.pg_count()));
    error.field = "pg";
    return error;
  }
  return {};
}

Status pin_override(Selector& selector, const RecordReader& records, const fb::Pool& pool, uint32_t pg) {
  const auto value = records.find_record(make_override_key(pool.id(), pg));
  if (!value) return {};
  const auto* record = decode_record<fb::Override>(*value);
  if (record == nullptr) {
    return make_pool_error("malformed_record", pool, "a malformed override for pg " + std::to_string(pg));
  }
  for (uint32_t index = 0; index < std::min(record->daemons()->size(), pool.size()); ++index) {
    const auto* daemon = find_decoded<fb::Daemon>(records, make_daemon_key(record->daemons()->Get(index)));
    if (daemon != nullptr && daemon->is_in() && daemon->weight() > 0) selector.pin_daemon(index, *daemon);
  }
  return {};
}

}  // namespace

uint32_t compute_pg(std::string_view object_name, uint32_t pg_count) {
  // Linear hashing: an object whose PG does not exist yet belongs to that PG's parent.
  const uint64_t mask = std::bit_ceil(uint64_t{pg_count}) - 1;
  const uint64_t pg = hash_name(object_name) & mask;
  return static_cast<uint32_t>(pg < pg_count ? pg : pg & (mask >> 1));
}

Result<DaemonList> select_daemons(const Topology& topology, const fb::Pool& pool, uint32_t pg) {
  if (const Status status = check_arguments(topology, pool, pg); !status) return status.error();
  return Selector(topology, pool, pg).select_remaining();
}

Result<Placement> locate_pg(const RecordReader& records, const Topology& topology, const fb::Pool& pool, uint32_t pg) {
  if (const Status status = check_arguments(topology, pool, pg); !status) return status.error();
  Selector selector(topology, pool, pg);
  if (const Status status = pin_override(selector, records, pool, pg); !status) return status.error();

  Placement placement;
  placement.pg = pg;
  placement.daemons = std::move(selector).select_remaining();
  placement.up = placement.daemons;
  for (auto& id : placement.up) {
    const auto* daemon = id ? find_decoded<fb::Daemon>(records, make_daemon_key(*id)) : nullptr;
    if (daemon == nullptr || !daemon->up()) id.reset();
    if (!placement.primary) placement.primary = id;
  }
  return placement;
}

}  // namespace clustermap::map
