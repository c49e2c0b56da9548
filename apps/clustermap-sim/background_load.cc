#include "clustermap-sim/background_load.h"

#include <algorithm>
#include <cmath>

namespace clustermap::sim {
namespace {

constexpr size_t kOpenLoopConnectionCount = 40;
constexpr size_t kMaxOutstandingCommands = 4000;
constexpr size_t kWritersPerThread = 200;
// After a stall, one thread cannot open a connection for each command of a higher rate within the attempts' timeout.
constexpr double kMaxRatePerThread = 250;
constexpr double kMaxLoadThreadCount = 20;
// One thread saturates a core at about 5,000 commands/s.
constexpr double kMaxBurstRatePerThread = 1500;

}  // namespace

BackgroundLoad::BackgroundLoad(const Options& options, const ClusterAccess& access, const ClusterAccess& burst_access,
                               Workload workload)
    : burst_access_(burst_access), timeout_(to_nanoseconds(options.timeout_seconds)), workload_(std::move(workload)) {
  std::vector<std::function<Commands()>> tasks;
  for (const Schedule& schedule : plan_schedules(options)) {
    const ClusterAccess& principal = schedule.burst_batch_size > 0 ? burst_access : access;
    const size_t connection_count = schedule.duration > 0 ? schedule.max_outstanding_count : kOpenLoopConnectionCount;
    LoadGenerator& generator = generators_.emplace_back(principal, timeout_, connection_count, counters_);
    const CommandSource source = make_poisson_source(schedule, options.seed + generators_.size());
    tasks.emplace_back(
        [&generator, source, schedule] { return generator.run_open_loop(source, schedule.max_outstanding_count); });
  }

  const CommandSource unpaced_source = [this] {
    return get_time_ns() < end_time_ ? std::optional(generate_command(0)) : std::nullopt;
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

std::vector<BackgroundLoad::Schedule> BackgroundLoad::plan_schedules(const Options& options) {
  std::vector<Schedule> schedules;
  if (options.rate > 0 && options.writer_count == 0) {
    const double count = std::min(std::ceil(options.rate / kMaxRatePerThread), kMaxLoadThreadCount);
    schedules.assign(static_cast<size_t>(count),
                     {options.rate / count, count > 1 ? kWritersPerThread : kMaxOutstandingCommands});
  }
  const double burst_rate = options.burst_rate / options.burst_batch_size;
  const auto thread_count = static_cast<size_t>(std::ceil(burst_rate / kMaxBurstRatePerThread));
  for (size_t index = 0; index < thread_count; ++index) {
    Schedule& schedule = schedules.emplace_back(burst_rate / static_cast<double>(thread_count),
                                                kMaxOutstandingCommands / thread_count, options.burst_batch_size);
    if (!options.burst_start_seconds) continue;
    schedule.max_outstanding_count = kWritersPerThread;
    schedule.start_offset = to_nanoseconds(*options.burst_start_seconds);
    schedule.duration = to_nanoseconds(options.burst_duration_seconds);
  }
  return schedules;
}

void BackgroundLoad::start_mass_change(MassChange kind) {
  std::unique_lock lock(workload_mutex_);
  std::vector<Command> commands = workload_.generate_mass_change(kind);
  lock.unlock();
  start_mass_change(kind, std::move(commands), kWritersPerThread);
}

void BackgroundLoad::start_mass_change(MassChange kind, std::vector<Command> commands, size_t writer_count) {
  LoadGenerator& generator = generators_.emplace_back(burst_access_, timeout_, writer_count, counters_);
  ++open_mass_change_count_;
  const TimeNs start_time = get_time_ns();
  results_.push_back(std::async(std::launch::async, [=, this, &generator, commands = std::move(commands)]() mutable {
    Commands answered_commands = generator.run_with_retries(std::move(commands), writer_count, start_time + timeout_);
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

CommandSource BackgroundLoad::make_poisson_source(const Schedule& schedule, uint64_t seed) {
  return [=, this, engine = std::mt19937_64(seed), offset = schedule.start_offset]() mutable -> std::optional<Command> {
    offset += to_nanoseconds(std::exponential_distribution(schedule.rate)(engine));
    if (start_time_ + offset >= end_time_) return std::nullopt;
    if (get_time_ns() - start_time_ > offset + timeout_) {
      has_abandoned_backlog_ = true;
      return std::nullopt;
    }
    const TimeNs send_offset = std::max(offset, get_time_ns() - start_time_);
    if (schedule.duration > 0 && send_offset >= schedule.start_offset + schedule.duration) return std::nullopt;
    Command command = generate_command(schedule.burst_batch_size);
    command.scheduled_time = start_time_ + offset;
    return command;
  };
}

Command BackgroundLoad::generate_command(uint32_t burst_batch_size) {
  const std::lock_guard lock(workload_mutex_);
  Command command = burst_batch_size > 0 ? workload_.generate_updates(burst_batch_size) : workload_.generate_command();
  command.is_burst = burst_batch_size > 0;
  return command;
}

}  // namespace clustermap::sim
