#pragma once

#include <string>
#include <string_view>

#include "base/record_reader.h"
#include "map/record_codec.h"

// The weights by which the guards measure a change. docs/commands.md defines the ratios.
namespace clustermap::module {

// A weight that differs from another by more than this factor is not an ordinary one.
inline constexpr uint64_t kMaxWeightFactor = 10;

// The weight before the daemon was drained, or else its weight.
uint64_t get_nominal_weight(const fb::Daemon& daemon);
// True if the daemon is in with nonzero weight, and not drained.
bool is_serving(const fb::Daemon& daemon);
// The weight, before all cuts, of a daemon that is out or drained and may hold data. 0 for any other.
uint64_t get_excluded_weight(const fb::Daemon& daemon);
// Adds the daemon's weights if `sign` is 1, and subtracts them if it is -1.
void add_weights(fb::TotalsT& totals, const fb::Daemon& daemon, int sign);

bool has_low_in_ratio(const fb::TotalsT& totals);
bool has_low_up_ratio(const fb::TotalsT& totals);
// Returns text such as "66% of the weight (13.64 of 20.46 TiB)".
std::string describe_ratio(uint64_t weight, uint64_t total_weight);
// Returns TiB as a decimal number.
std::string format_weight(uint64_t weight);

// Key order is that of descending nominal weight.
std::string make_weight_index_key(const fb::Daemon& daemon);
struct DaemonWeights {
  uint64_t nominal = 0;
  uint64_t peak = 0;  // See `peak_weight` of the record.
};
// Returns those of a daemon with the greatest nominal weight among the keys that `is_excluded` rejects, or zeros.
DaemonWeights find_largest_weights(const RecordReader& records,
                                   const std::function<bool(std::string_view key)>& is_excluded);

}  // namespace clustermap::module
