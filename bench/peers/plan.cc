#include "plan.h"

#include <random>

namespace clustermap::bench {

Plan create_plan(const Options& options) {
  Plan plan{.command_offsets = schedule_commands(options)};
  std::mt19937_64 engine(options.seed);
  const TimeNs interval = sim::to_nanoseconds(options.batch_ms / 1000);
  for (const TimeNs offset : plan.command_offsets) {
    std::generate_n(std::back_inserter(plan.stream), kCommandBytes, [&] { return static_cast<char>(engine()); });
    const TimeNs due_offset = (offset / interval + 1) * interval;
    if (plan.batches.empty() || plan.batches.back().due_offset != due_offset) plan.batches.push_back({due_offset, 0});
    plan.batches.back().end_position = plan.stream.size();
  }
  if (plan.batches.empty()) throw std::invalid_argument("--rate and --duration schedule no command");
  return plan;
}

std::vector<TimeNs> publish_batches(const Plan& plan, TimeNs start_time, Poller& poller,
                                    std::deque<EtcdConnection>& writers) {
  std::vector<TimeNs> commit_times(plan.batches.size());
  for (size_t index = 0; index < plan.batches.size(); ++index) {
    const TimeNs due_time = start_time + plan.batches[index].due_offset;
    for (TimeNs delay = 0; delay >= 0; delay = due_time - get_time_ns()) poller.dispatch_input(delay);
    if (writers.empty()) {
      commit_times[index] = due_time;
    } else {
      writers[index % writers.size()].put_value(kMapKey, plan.get_bytes(index, index + 1),
                                                [&commit_times, index] { commit_times[index] = get_time_ns(); });
    }
  }
  while (std::ranges::count(commit_times, 0) > 0) poller.dispatch_input(sim::to_nanoseconds(1));
  return commit_times;
}

}  // namespace clustermap::bench
