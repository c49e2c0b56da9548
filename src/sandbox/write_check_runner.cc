#include "sandbox/write_check_runner.h"

#include <sys/mman.h>

#include <csignal>
#include <ctime>

#include "os/system_call.h"
#include "sandbox/layered_records.h"

namespace clustermap::sandbox {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

// The CPU time after which a check counts as an endless loop. Each term is over 20 times what the check needs.
constexpr microseconds kMinCpuLimit = 500ms;
constexpr microseconds kCpuLimitPerWrite = 500us;
constexpr microseconds kCpuLimitPerByte = 1us;
// For a check that reads the map. It passes at most once over the daemons, of which there are up to 100,000.
constexpr microseconds kCpuLimitPerRecord = 10us;
constexpr microseconds kMaxCpuLimitForRecords = 1s;
// While the map fails, one executor ends in each such period.
constexpr auto kSuspensionDuration = 10s;
// An executor that keeps skipping commands would index a large map for each of the others, and never catch up. After a
// burst, it spends at most this fraction of its time on that, and otherwise checks only the commands' own records.
constexpr int kIndexingTimeDivisor = 5;
constexpr auto kIndexingBurst = 1s;

constexpr std::chrono::nanoseconds kCpuTickInterval = 25ms;
// Linux's clock of the calling thread's CPU time in user mode. Time in the kernel depends on the machine's memory.
constexpr clockid_t kThreadUserTimeClock = -3;

thread_local std::atomic<int64_t> remaining_tick_count = INT64_MAX;

// Makes count_cpu_tick() fail if `run_check` takes over `limit`. The first tick may come at once.
void run_with_cpu_limit(microseconds limit, const auto& run_check) {
  remaining_tick_count = limit / kCpuTickInterval + 2;
  run_check();
  remaining_tick_count = INT64_MAX;
}

microseconds compute_cpu_limit(CommandWrites commands) {
  microseconds limit = kMinCpuLimit;
  for (const Writes* writes : commands) {
    for (const pb::Write& write : *writes) limit += kCpuLimitPerWrite + kCpuLimitPerByte * std::ssize(write.value());
  }
  return limit;
}

bool needs_check(const pb::Command& command, const Writes& writes) {
  switch (command.kind()) {
    case pb::Command::MAP:
    case pb::Command::ADD_MEMBER:
    case pb::Command::UPDATE_MEMBER:
      return true;
    case pb::Command::REPAIR:  // There must be one way to delete any record.
      return std::ranges::any_of(writes, &pb::Write::has_value);
    case pb::Command::CONTINUE_MIGRATION:  // A migration that has begun must end. Its activation has checked it.
      return command.preparation_action() == pb::Command::ADVANCE;
    default:
      return false;
  }
}

}  // namespace

Writes merge_published_writes(CommandWrites commands) {
  absl::btree_map<std::string_view, const pb::Write*> last_writes;
  for (const Writes* writes : commands) {
    for (const pb::Write& write : *writes) {
      if (contains_key(kPublishedSections, write.key())) last_writes[write.key()] = &write;
    }
  }
  Writes merged;
  for (const auto& [key, write] : last_writes) *merged.Add() = *write;
  return merged;
}

WriteCheckRunner::WriteCheckRunner(WriteCheck* check) : check_(check) {
  void* const memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
  shared_state_ = {new (memory) SharedState, [](SharedState* state) { munmap(state, sizeof *state); }};
}

void WriteCheckRunner::start_cpu_ticks() {
  sigevent event{.sigev_signo = SIGVTALRM, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer{};
  check_system_call(timer_create(kThreadUserTimeClock, &event, &timer), "timer_create");
  constexpr timespec kInterval{.tv_nsec = kCpuTickInterval.count()};
  const itimerspec period{.it_interval = kInterval, .it_value = kInterval};
  check_system_call(timer_settime(timer, 0, &period, nullptr), "timer_settime");
}

bool WriteCheckRunner::count_cpu_tick() { return --remaining_tick_count > 0; }

void WriteCheckRunner::check_result(const pb::Invocation& invocation, const Writes& writes,
                                    const SpeculativeRecords& records) {
  if (check_ == nullptr) return;
  const Writes* const commands[] = {&writes};
  const Writes published_writes = merge_published_writes(commands);
  if (needs_check(invocation.command(), writes)) {
    check_records(commands);
    check_change(invocation.command_index(), commands, published_writes, records);
  } else if (!published_writes.empty()) {
    discard_indexes();
  }
}

void WriteCheckRunner::check_group(CommandWrites commands, const Writes& published_writes,
                                   const SpeculativeRecords& records) {
  if (check_ == nullptr) return;
  check_records(commands);
  check_change(/*command_index=*/0, commands, published_writes, records);
}

void WriteCheckRunner::check_records(const Writes& writes) {
  const Writes* const commands[] = {&writes};
  if (check_ != nullptr) check_records(commands);
}

void WriteCheckRunner::check_records(CommandWrites commands) {
  run_with_cpu_limit(compute_cpu_limit(commands), [&] { check_->check_records(commands); });
}

void WriteCheckRunner::check_change(uint64_t command_index, CommandWrites commands, const Writes& published_writes,
                                    const SpeculativeRecords& records) {
  if (published_writes.empty()) return;
  const Clock::time_point now = Clock::now();
  if (now < shared_state_->resume_time.load() || (!has_indexes_ && now < next_indexing_time_)) return discard_indexes();
  const LayeredRecords initial(records.get_committed_records(), records.get_speculative_writes());
  const microseconds limit = compute_cpu_limit(commands) +
                             std::min(kMaxCpuLimitForRecords, kCpuLimitPerRecord * records.get_size().record_count);
  if (commands.size() == 1) return check_command(command_index, published_writes, initial, limit);

  // An epoch may end at any of the commands, and a later one must not hide the failure of an earlier one.
  WriteLayer checked_writes;
  const LayeredRecords previous(initial, checked_writes);
  for (size_t index = 0; index < commands.size(); ++index) {
    const Writes command_writes = merge_published_writes(commands.subspan(index, 1));
    if (command_writes.empty()) continue;
    check_command(command_index, command_writes, previous, limit);
    for (const pb::Write& write : command_writes) checked_writes.add_write(write);
  }
}

void WriteCheckRunner::check_command(uint64_t command_index, const Writes& published_writes,
                                     const RecordReader& previous, microseconds limit) {
  WriteLayer layer;
  for (const pb::Write& write : published_writes) layer.add_write(write);
  const LayeredRecords changed(previous, layer);
  // A command is rejected only at its second fault, so the first one needs no baseline.
  const bool has_failed_before = command_index != 0 && shared_state_->failed_command_index == command_index;

  is_checking_previous_map_ = true;
  if (!has_indexes_) run_with_cpu_limit(limit, [&] { index_map(previous); });
  if (has_failed_before)
    run_with_cpu_limit(limit, [&] { check_->check_baseline(published_writes, previous, changed); });
  is_checking_previous_map_ = false;

  checked_command_index_ = command_index;
  run_with_cpu_limit(limit, [&] { check_->check_change(published_writes, previous, changed); });
  checked_command_index_ = 0;
}

void WriteCheckRunner::index_map(const RecordReader& records) {
  const Clock::time_point start_time = Clock::now();
  check_->index_map(records);
  has_indexes_ = true;
  next_indexing_time_ = std::max(next_indexing_time_, start_time - kIndexingTimeDivisor * kIndexingBurst) +
                        kIndexingTimeDivisor * (Clock::now() - start_time);
}

bool WriteCheckRunner::try_attribute_failure_to_map() {
  if (checked_command_index_ != 0) shared_state_->failed_command_index = checked_command_index_.load();
  if (is_checking_previous_map_) shared_state_->resume_time = Clock::now() + kSuspensionDuration;
  return is_checking_previous_map_;
}

}  // namespace clustermap::sandbox
