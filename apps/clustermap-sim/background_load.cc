#include "clustermap-sim/background_load.h"

#include <algorithm>

namespace clustermap::sim {
namespace {

constexpr size_t kOpenLoopConnectionCount = 40;
constexpr size_t kWritersPerThread = 200;

}  // namespace

BackgroundLoad::BackgroundLoad(const Options& options, const ClusterAccess& access, const ClusterAccess& burst_access,
                               Workload workload)
    : burst_access_(burst_access), timeout_(to_nanoseconds(options.timeout_seconds)), workload_(std::move(workload)) {
  std::vector<std::function<Commands()>> tasks;
  const auto add_open_loop = [&](const ClusterAccess& principal, double rate, bool is_burst) {
    LoadGenerator& generator = generators_.emplace_back(principal, timeout_, kOpenLoopConnectionCount, counters_);
    const CommandSource source = make_poisson_source(rate, options.seed + generators_.size(), is_burst);
    tasks.emplace_back([&generator, source] { return generator.run_open_loop(source); });
  };
  if (options.rate > 0 && options.writer_count == 0) add_open_loop(access, options.rate, false);
  if (options.burst_rate > 0) add_open_loop(burst_access, options.burst_rate, true);

  const CommandSource unpaced_source = [this] {
    return get_time_ns() < end_time_ ? std::optional(generate_command(false)) : std::nullopt;
  };
  for (size_t first_writer = 0; first_writer < options.writer_count; first_writer += kWritersPerThread) {
    const size_t count = std::min(kWritersPerThread, options.writer_count - first_writer);
    LoadGenerator& generator = generators_.emplace_back(access, timeout_, count, counters_);
    tasks.emplace_back(
        [&generator, unpaced_source, count] { return generator.run_closed_loop(unpaced_source, count); });
  }

  start_time_ = get_time_ns();
  end_time_ = start_time_ + to_nanoseconds(options.duration_seconds);
  for (const auto& task : tasks) results_.push_back(std::async(std::launch::async, task));
}

BackgroundLoad::~BackgroundLoad() { stop_load(); }

void BackgroundLoad::start_mass_change(MassChange kind) {
  LoadGenerator& generator = generators_.emplace_back(burst_access_, timeout_, kWritersPerThread, counters_);
  std::unique_lock lock(workload_mutex_);
  std::vector<Command> commands = workload_.generate_mass_change(kind);
  lock.unlock();
  ++open_mass_change_count_;
  const TimeNs start_time = get_time_ns();
  results_.push_back(std::async(std::launch::async, [=, this, &generator, commands = std::move(commands)]() mutable {
    Commands answered_commands =
        generator.run_with_retries(std::move(commands), kWritersPerThread, start_time + timeout_);
    for (Command& command : answered_commands) {
      command.is_burst = true;
      command.mass_change = kind;
      command.scheduled_time = start_time;
    }
    --open_mass_change_count_;
    return answered_commands;
  }));
}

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

}  // namespace clustermap::sim
