#pragma once

#include <algorithm>
#include <map>
#include <string>

namespace clustermap::feed {

// Prometheus names without the prefix.
using Metrics = std::map<std::string, double>;

// Aggregates `values` into `total`: the maximum for a name that ends in _max, and otherwise the sum.
void add_metrics(Metrics& total, const auto& values) {
  for (const auto& [name, value] : values) {
    double& aggregate = total[name];
    aggregate = name.ends_with("_max") ? std::max(aggregate, value) : aggregate + value;
  }
}

}  // namespace clustermap::feed
