#include "sandbox/write_check_runner.h"

#include <sys/mman.h>
#include <sys/time.h>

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

// Raises SIGVTALRM if `run_check` takes over `limit` of CPU time in user mode.
void run_with_cpu_limit(microseconds limit, const auto& run_check) {
  const auto set_timer = [](int64_t duration_us) {
    const itimerval timer{
        .it_value = {.tv_sec = duration_us / std::micro::den, .tv_usec = duration_us % std::micro::den}};
    check_system_call(setitimer(ITIMER_VIRTUAL, &timer, nullptr), "setitimer");
  };
  set_timer(limit.count());
  run_check();
  set_timer(0);
}

microseconds compute_cpu_limit(const Writes& writes) {
  microseconds limit = kMinCpuLimit;
  for (const pb::Write& write : writes) limit += kCpuLimitPerWrite + kCpuLimitPerByte * std::ssize(write.value());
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

WriteCheckRunner::WriteCheckRunner(WriteCheck* check) : check_(check) {
  void* const memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
  shared_state_ = {new (memory) SharedState, [](SharedState* state) { munmap(state, sizeof *state); }};
}

void WriteCheckRunner::check_result(const pb::Invocation& invocation, const Writes& writes,
                                    const SpeculativeRecords& records) {
  if (check_ == nullptr) return;
  const bool is_checked = needs_check(invocation.command(), writes);
  if (is_checked) check_records(writes);
  const auto is_published = [](const pb::Write& write) { return contains_key(kPublishedSections, write.key()); };
  if (std::ranges::none_of(writes, is_published)) return;
  const Clock::time_point now = Clock::now();
  if (!is_checked || now < shared_state_->resume_time.load() || (!has_indexes_ && now < next_indexing_time_))
    return discard_indexes();
  check_change(invocation.command_index(), writes, records);
}

void WriteCheckRunner::check_records(const Writes& writes) {
  if (check_ == nullptr || std::ranges::none_of(writes, &pb::Write::has_value)) return;
  run_with_cpu_limit(compute_cpu_limit(writes), [&] { check_->check_records(writes); });
}

void WriteCheckRunner::check_change(uint64_t command_index, const Writes& writes, const SpeculativeRecords& records) {
  WriteLayer layer;
  for (const pb::Write& write : writes) {
    if (contains_key(kPublishedSections, write.key())) layer.add_write(write);
  }
  const LayeredRecords previous(records.get_committed_records(), records.get_speculative_writes());
  const LayeredRecords changed(previous, layer);
  const microseconds limit = compute_cpu_limit(writes) +
                             std::min(kMaxCpuLimitForRecords, kCpuLimitPerRecord * records.get_size().record_count);
  // A command is rejected only at its second fault, so the first one needs no baseline.
  const bool has_failed_before = shared_state_->failed_command_index == command_index;

  is_checking_previous_map_ = true;
  if (!has_indexes_) run_with_cpu_limit(limit, [&] { index_map(previous); });
  if (has_failed_before) run_with_cpu_limit(limit, [&] { check_->check_baseline(writes, previous, changed); });
  is_checking_previous_map_ = false;

  checked_command_index_ = command_index;
  run_with_cpu_limit(limit, [&] { check_->check_change(writes, previous, changed); });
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
