#include "os/idle_meter.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <utility>

namespace clustermap::os {

double IdleMeter::measure_idle_fraction() {
  std::string label;
  uint64_t user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupt = 0, soft_interrupt = 0, steal = 0;
  std::ifstream("/proc/stat") >> label >> user >> nice >> system >> idle >> io_wait >> interrupt >> soft_interrupt >>
      steal;
  const uint64_t spare = nice + idle + io_wait;
  const uint64_t total = spare + user + system + interrupt + soft_interrupt + steal;
  // The kernel's count of I/O wait can decrease.
  const auto spare_ticks = static_cast<int64_t>(spare - std::exchange(spare_ticks_, spare));
  const auto total_ticks = static_cast<int64_t>(total - std::exchange(total_ticks_, total));
  return total_ticks <= 0 ? 1
                          : std::clamp(static_cast<double>(spare_ticks) / static_cast<double>(total_ticks), 0.0, 1.0);
}

}  // namespace clustermap::os
