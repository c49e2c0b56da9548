#pragma once

#include "controller/pg_analysis.h"

namespace clustermap::controller {

// All of these need a successful PgAnalyzer::try_update_pgs() since the analyzer's last inputs.

pb::PgDescription::State get_pg_state(const PgAnalyzer::Pool& pool, uint32_t pg);
// Whether daemon `id` is in the placement or the acting set of the PG, or blocks it.
bool is_daemon_involved(const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool, uint32_t pg, DaemonId id);
// Includes the daemons that keep the PG from being clean, and why.
pb::PgDescription describe_pg(const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool, uint32_t pg);
// Returns how many more bytes of data `pool` takes, spread evenly over its PGs, until it reaches its quota or one of
// its daemons is used to `full_ratio`. Returns nullopt if none of its daemons reports a capacity.
std::optional<uint64_t> estimate_available_bytes(const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool,
                                                 double full_ratio);

}  // namespace clustermap::controller
