#include "controller/weight_check.h"

#include <fmt/format.h>

#include <algorithm>

namespace clustermap::controller {
namespace {

constexpr double kBytesPerTib = 0x1p40;
constexpr double kWeightUnitsPerTib = 1e6;
// Such a daemon is full while the others are under 80%. A weight in TB instead of TiB is only 10% higher.
constexpr double kMaxRatio = 1.2;
// A low weight only wastes capacity.
constexpr double kMinRatio = 0.5;

struct Sample {
  const fb::Daemon* daemon;
  double capacity_tib;

  double get_ratio(uint64_t weight) const { return static_cast<double>(weight) / kWeightUnitsPerTib / capacity_tib; }
  double get_ratio() const { return get_ratio(daemon->weight()); }
  // A weight that an operator has lowered, as in a drain, counts with its earlier value.
  double get_peak_ratio() const {
    return get_ratio(std::max({daemon->weight(), daemon->peak_weight(), daemon->drained_weight()}));
  }
};

}  // namespace

std::vector<std::string> list_weight_mismatches(const PgAnalyzer& analyzer) {
  std::vector<Sample> samples;
  for (const auto& [id, report] : analyzer.get_table().get_reports()) {
    const fb::Daemon* daemon = analyzer.find_daemon(id);
    if (analyzer.find_daemon_report(id) != nullptr && daemon->is_in() && daemon->weight() > 0 &&
        report->capacity_bytes > 0) {
      samples.push_back({daemon, static_cast<double>(report->capacity_bytes) / kBytesPerTib});
    }
  }
  if (samples.empty()) return {};
  const auto median = samples.begin() + (std::ssize(samples) - 1) / 2;
  std::ranges::nth_element(samples, median, {}, &Sample::get_peak_ratio);
  const double median_ratio = median->get_peak_ratio();
  std::erase_if(samples, [&](const Sample& sample) {
    return sample.get_ratio() <= kMaxRatio * median_ratio && sample.get_peak_ratio() >= kMinRatio * median_ratio;
  });
  std::ranges::sort(samples, {},
                    [](const Sample& sample) { return std::pair(-sample.get_ratio(), sample.daemon->id()); });
  std::vector<std::string> descriptions;
  descriptions.reserve(samples.size());
  for (const auto& [daemon, capacity_tib] : samples) {
    descriptions.push_back(fmt::format("daemon {} has weight {:g} instead of {:.3g} for {:.3g} TiB", daemon->id(),
                                       static_cast<double>(daemon->weight()) / kWeightUnitsPerTib,
                                       median_ratio * capacity_tib, capacity_tib));
  }
  return descriptions;
}

}  // namespace clustermap::controller
