#pragma once

#include "balancer/pg_table.h"

// What a plan evens out. It makes one pass for each of these measures, with the pools that the measure covers.
namespace clustermap::balancer {

enum class Measure : uint8_t {
  kBytes,           // Of the pools with data.
  kPgsWithoutData,  // The PGs of the other pools: those whose PGs are empty, or tiny beside others on their daemons.
  kPgs,             // Of every pool.
};

// Sets the load of each PG, which is 0 outside `measure`, and the load, target and tolerance of each daemon. A daemon's
// target is its share by weight of each pool that may use it, except that no failure domain or site gets more than the
// pool's rule permits. Returns false if `measure` covers no pool.
bool assign_loads(PgTable& table, Measure measure);

// The largest distance of a daemon from its target, in units of its tolerance.
double get_max_deviation(const PgTable& table);

}  // namespace clustermap::balancer
