#include "clustermap-sim/background_load.h"

#include <algorithm>
#include <thread>

namespace clustermap::sim {
namespace {

constexpr size_t kOpenLoopConnectionCount = 40;
constexpr size_t kWritersPerThread = 200;

}  // namespace

BackgroundLoad::BackgroundLoad(const Options& options, const ClusterAccess& access, const ClusterAccess& burst_access,
                               Workload workload)
    : workload_(std::move(workload)) {
  const TimeNs timeout = to_nanoseconds(options.timeout_seconds);
  std::vector<std::function<Commands()>> tasks;
  const auto add_open_loop = [&](const ClusterAccess& principal, double rate, bool is_burst) {
    LoadGenerator& generator = generators_.emplace_back(principal, timeout, kOpenLoopConnectionCount, counters_);
    const CommandSource source = make_poisson_source(rate, options.seed + generators_.size(), is_burst);
    tasks.emplace_back([&generator, source] { return generator.run_open_loop(source); });
  };
  if (options.rate > 0 && options.writer_count == 0) add_open_loop(access, options.rate, false);
  if (options.burst_rate > 0) add_open_loop(burst_access, options.burst_rate, true);
  const auto add_mass_change = [&](MassChange kind, double seconds) {
    LoadGenerator& generator = generators_.emplace_back(burst_access, timeout, kWritersPerThread, counters_);
    tasks.emplace_back([this, &generator, kind, seconds, timeout] {
      return send_mass_change(generator, kind, start_time_ + to_nanoseconds(seconds), timeout);
    });
  };
  if (options.mass_fence_seconds) add_mass_change(MassChange::kFence, *options.mass_fence_seconds);
  if (options.mass_reweight_seconds) add_mass_change(MassChange::kReweight, *options.mass_reweight_seconds);

  const CommandSource unpaced_source = [this] {
    return get_time_ns() < end_time_ ? std::optional(generate_command(false)) : std::nullopt;
  };
  for (size_t first_writer = 0; first_writer < options.writer_count; first_writer += kWritersPerThread) {
    const size_t count = std::min(kWritersPerThread, options.writer_count - first_writer);
    LoadGenerator& generator = generators_.emplace_back(access, timeout, count, counters_);
    tasks.emplace_back(
        [&generator, unpaced_source, count] { return generator.run_closed_loop(unpaced_source, count); });
  }

  start_time_ = get_time_ns();
  end_time_ = start_time_ + to_nanoseconds(options.duration_seconds);
  for (const auto& task : tasks) results_.push_back(std::async(std::launch::async, task));
}

BackgroundLoad::~BackgroundLoad() { end_time_ = 0; }

bool BackgroundLoad::is_finished() const {
  return get_time_ns() >= end_time_ && std::ranges::all_of(results_, [](const auto& result) {
           return result.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
         });
}

Commands BackgroundLoad::take_commands() {
  Commands commands;
  for (auto& result : results_) std::ranges::move(result.get(), std::back_inserter(commands));
  return commands;
}

CommandSource BackgroundLoad::make_poisson_source(double rate, uint64_t seed, bool is_burst) {
  return [=, this, engine = std::mt19937_64(seed), offset = TimeNs{0}]() mutable -> std::optional<Command> {
    offset += to_nanoseconds(std::exponential_distribution(rate)(engine));
    if (start_time_ + offset >= end_time_) return std::nullopt;
    Command command = generate_command(is_burst);
    command.scheduled_time = start_time_ + offset;
    return command;
  };
}

Command BackgroundLoad::generate_command(bool is_burst) {
  const std::lock_guard lock(workload_mutex_);
  Command command = is_burst ? workload_.generate_update() : workload_.generate_command();
  command.is_burst = is_burst;
  return command;
}

Commands BackgroundLoad::send_mass_change(LoadGenerator& generator, MassChange kind, TimeNs scheduled_time,
                                          TimeNs timeout) {
  std::unique_lock lock(workload_mutex_);
  std::vector<Command> commands = workload_.generate_mass_change(kind);
  lock.unlock();
  while (get_time_ns() < scheduled_time) {
    if (end_time_ == 0) return {};
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  Commands answered_commands =
      generator.run_with_retries(std::move(commands), kWritersPerThread, scheduled_time + timeout);
  for (Command& command : answered_commands) {
    command.is_burst = true;
    command.mass_change = kind;
    command.scheduled_time = scheduled_time;
  }
  return answered_commands;
}

}  // namespace clustermap::sim
