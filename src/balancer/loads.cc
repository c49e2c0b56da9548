#include "balancer/loads.h"

#include <algorithm>

namespace clustermap::balancer {
namespace {

// A pool whose PGs are smaller than this share of another's can do nothing about the bytes on their common daemons.
constexpr double kMinRelativeSize = 1.0 / 16;
// Of its pool's mean. Without it, all empty PGs would go to the same daemon.
constexpr double kMinPgLoad = 1.0 / 256;

bool has_data(const PgTable& table, const PgTable::Pool& pool) {
  return pool.mean_bytes > 0 && std::ranges::none_of(table.pools, [&](const PgTable::Pool& other) {
           const bool shares_daemons =
               pool.class_index == 0 || other.class_index == 0 || pool.class_index == other.class_index;
           return shares_daemons && pool.mean_bytes < kMinRelativeSize * other.mean_bytes;
         });
}

// Returns the least ratio up to `max_ratio` at which the increasing `get_count` reaches `count`.
double solve_ratio(double count, double max_ratio, const auto& get_count) {
  double min_ratio = 0;
  while (max_ratio - min_ratio > 1e-13 * max_ratio) {
    const double ratio = (min_ratio + max_ratio) / 2;
    (get_count(ratio) < count ? min_ratio : max_ratio) = ratio;
  }
  return max_ratio;
}

// The copies that each unit of weight gets of one PG, on average.
class ShareTable {
 public:
  ShareTable(const PgTable& table, const PgTable::Pool& pool, double copy_count) : pool_(pool) {
    double total_weight = 0;
    for (const PgTable::Daemon& daemon : table.daemons) {
      if (!is_eligible(daemon)) continue;
      const auto weight = static_cast<double>(daemon.weight);
      sites_[get_site(daemon)].domain_weights[pool.rule.get_domain(daemon.domains)] += weight;
      total_weight += weight;
    }
    if (total_weight == 0) return;
    const double site_limit = pool.rule.get_site_limit();
    const auto count_copies = [&](double ratio) {
      double count = 0;
      for (const auto& [hash, site] : sites_) count += std::min(site_limit, site.count_copies(ratio));
      return count;
    };
    // A weight is at least 1, so at the ratio 1 every failure domain has a copy.
    double ratio = copy_count / total_weight;
    if (count_copies(ratio) < copy_count * (1 - 1e-12)) ratio = solve_ratio(copy_count, 1, count_copies);
    for (auto& [hash, site] : sites_) {
      site.ratio = site.count_copies(ratio) <= site_limit * (1 + 1e-12)
                       ? ratio
                       : solve_ratio(site_limit, ratio, std::bind_front(&Site::count_copies, &site));
    }
  }

  double get_share(const PgTable::Daemon& daemon) const {
    if (!is_eligible(daemon)) return 0;
    const Site& site = sites_.at(get_site(daemon));
    return std::min(site.ratio, 1 / site.domain_weights.at(pool_.rule.get_domain(daemon.domains))) *
           static_cast<double>(daemon.weight);
  }

 private:
  struct Site {
    absl::flat_hash_map<uint64_t, double> domain_weights;
    double ratio = 0;

    double count_copies(double copies_per_weight) const {
      double count = 0;
      for (const auto& [hash, weight] : domain_weights) count += std::min(1.0, copies_per_weight * weight);
      return count;
    }
  };

  bool is_eligible(const PgTable::Daemon& daemon) const {
    return pool_.has_class(daemon) && pool_.rule.permits_site(daemon.domains.site) && daemon.weight > 0;
  }
  uint64_t get_site(const PgTable::Daemon& daemon) const {
    return pool_.rule.has_site_rule() ? daemon.domains.site : 0;
  }

  const PgTable::Pool& pool_;
  absl::flat_hash_map<uint64_t, Site> sites_;
};

// Adds to each daemon's `tolerance` its target in the pool times the pool's mean load.
void add_pool_loads(PgTable& table, PgTable::Pool& pool, bool counts_bytes) {
  double total_load = 0;
  double copy_count = 0;
  for (PgTable::Pg& pg : table.get_pgs(pool)) {
    pg.load = counts_bytes ? std::max(pg.bytes, static_cast<float>(kMinPgLoad * pool.mean_bytes)) : 1;
    for (const uint32_t index : pg.daemon_indexes) table.daemons[index].load += pg.load;
    total_load += static_cast<double>(pg.load) * static_cast<double>(pg.daemon_indexes.size());
    copy_count += static_cast<double>(pg.daemon_indexes.size());
  }
  if (copy_count == 0) return;
  const double mean_load = total_load / copy_count;
  const ShareTable shares(table, pool, copy_count / pool.record->pg_count());
  double total_weight = 0;
  for (PgTable::Daemon& daemon : table.daemons) {
    const double target_load = shares.get_share(daemon) * pool.record->pg_count() * mean_load;
    daemon.target_load += target_load;
    daemon.tolerance += target_load * mean_load;
    if (target_load > 0) total_weight += static_cast<double>(daemon.weight);
  }
  pool.load_per_weight = total_load / std::max(1.0, total_weight);
}

}  // namespace

bool assign_loads(PgTable& table, Measure measure) {
  for (PgTable::Daemon& daemon : table.daemons) daemon.load = daemon.target_load = daemon.tolerance = 0;
  bool has_pool = false;
  for (PgTable::Pool& pool : table.pools) {
    if (measure == Measure::kPgs || has_data(table, pool) == (measure == Measure::kBytes)) {
      add_pool_loads(table, pool, measure == Measure::kBytes);
      has_pool = true;
    } else {
      for (PgTable::Pg& pg : table.get_pgs(pool)) pg.load = 0;
    }
  }
  for (PgTable::Daemon& daemon : table.daemons) {
    if (daemon.target_load > 0) daemon.tolerance /= daemon.target_load;
  }
  return has_pool;
}

double get_max_deviation(const PgTable& table) {
  double deviation = 0;
  for (const PgTable::Daemon& daemon : table.daemons) {
    if (daemon.tolerance > 0) deviation = std::max(deviation, std::abs(daemon.get_deviation()) / daemon.tolerance);
  }
  return deviation;
}

}  // namespace clustermap::balancer
