#include "module/capacity.h"

#include <algorithm>

#include "map/json_writer.h"
#include "module/errors.h"
#include "module/indexes.h"
#include "module/map_limits.h"

namespace clustermap::module {
namespace {

constexpr std::string_view kWeightIndexPrefix = "s/x/weight/";
// Subtracting any weight leaves 13 digits.
constexpr uint64_t kWeightIndexBase = 9'000'000'000'000;

}  // namespace

uint64_t get_nominal_weight(const fb::Daemon& daemon) { return std::max(daemon.weight(), daemon.drained_weight()); }

bool is_serving(const fb::Daemon& daemon) { return is_active(daemon) && daemon.drained_weight() == 0; }

uint64_t get_excluded_weight(const fb::Daemon& daemon) {
  // The second condition identifies a new daemon in a record that predates `is_empty`.
  const bool is_empty =
      daemon.is_empty() || (daemon.up_from_epoch() == 0 && daemon.mark_in_on_boot() && !daemon.is_in());
  return is_empty || is_serving(daemon) ? 0 : std::max(get_nominal_weight(daemon), daemon.peak_weight());
}

void add_weights(fb::TotalsT& totals, const fb::Daemon& daemon, int sign) {
  totals.excluded_weight += sign * get_excluded_weight(daemon);
  if (!is_serving(daemon)) return;
  totals.in_weight += sign * daemon.weight();
  if (daemon.up_from_epoch() != 0) totals.booted_weight += sign * daemon.weight();
  if (daemon.up()) totals.up_weight += sign * daemon.weight();
}

bool has_low_in_ratio(const fb::TotalsT& totals) {
  return totals.in_weight * 100 < (totals.in_weight + totals.excluded_weight) * kMinInPercent;
}

bool has_low_up_ratio(const fb::TotalsT& totals) {
  return totals.up_weight * 100 < totals.booted_weight * kMinUpPercent;
}

std::string describe_ratio(uint64_t weight, uint64_t total_weight) {
  return concatenate_text(weight * 100 / total_weight, "% of the weight (", format_weight(weight), " of ",
                          format_weight(total_weight), " TiB)");
}

std::string format_weight(uint64_t weight) {
  map::JsonWriter writer;
  writer.write_decimal(weight);
  return writer.get_text();
}

std::string make_weight_index_key(const fb::Daemon& daemon) {
  return concatenate_text(kWeightIndexPrefix, kWeightIndexBase - get_nominal_weight(daemon), "/", daemon.id());
}

DaemonWeights find_largest_weights(const RecordReader& records,
                                   const std::function<bool(std::string_view)>& is_excluded) {
  DaemonWeights weights;
  records.scan_records(kWeightIndexPrefix, {}, [&](std::string_view, std::string_view key) {
    const auto* daemon = is_excluded(key) ? nullptr : map::find_decoded<fb::Daemon>(records, key);
    if (daemon != nullptr) weights = {get_nominal_weight(*daemon), daemon->peak_weight()};
    return daemon == nullptr;
  });
  return weights;
}

}  // namespace clustermap::module
