#pragma once

#include <string>

#include "balancer/usage.h"
#include "base/record_reader.h"
#include "base/result.h"

namespace clustermap::balancer {

struct AdviceOptions {
  std::optional<std::string> pool_name{};  // Absent for all pools.
  uint32_t copies_per_daemon = 100;
  // The share of its daemons' data that the named pool will hold. By default it is the reported share.
  std::optional<double> data_ratio{};
};

struct PgCountAdvice {
  std::string pool_name;
  uint32_t pg_count;
  uint32_t daemon_count = 0;  // Those that the pool may use.
  double data_ratio = 0;      // The mean over them of the pool's share of their data.
  uint32_t ideal_pg_count = 0;
  uint32_t recommended_pg_count = 0;  // At least `pg_count`, which cannot be lowered.
  std::string reason{};
};

// Divides each daemon's `copies_per_daemon` among the pools that may use it, by their bytes, or equally if they have no
// data, and rounds each pool's sum to a power of two. Error: `not_found`.
Result<std::vector<PgCountAdvice>> advise_pg_counts(const RecordReader& records, const Usage& usage,
                                                    const AdviceOptions& options);

}  // namespace clustermap::balancer
