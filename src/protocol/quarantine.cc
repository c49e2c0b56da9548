#include "protocol/quarantine.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <ctime>
#include <map>
#include <tuple>

#include "os/files.h"
#include "os/system_call.h"

namespace clustermap {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr std::array kStepNames{"epoch", "delta", "snapshot", "index", "response", "timer"};
constexpr std::array<const char*, kStepNames.size()> kStepConsequences{
    "subscribers need a snapshot after its epoch",
    "subscribers need a snapshot after its epoch",
    "the feed is blocked for every subscriber that needs a snapshot, and backups fail",
    "no later epoch is published",
    "its item is undecodable",
    "a fence there does not expire, and a daemon's state does not change automatically"};
constexpr int64_t kRecentFailureSeconds = 60;
// More recent failures of one step on single records suspend it for all records of that kind, so that their number does
// not matter.
constexpr size_t kMaxRecentFailureCount = 6;
constexpr milliseconds kCpuTickInterval = 25ms;
constexpr milliseconds kDefaultCpuLimit = 2s;
constexpr milliseconds kSuspectCpuTime = 1s;
// Serializing takes under 1 ns for each byte. Every replica pays this limit three times before it continues.
constexpr milliseconds kMinSerializationCpuLimit = 75ms;
constexpr size_t kSerializedBytesPerMillisecond = 10'000;
constexpr size_t kSignalStackBytes = 64 << 10;
// A fault this close to address 0 is a null dereference, and one this close to the end of the stack an overflow.
constexpr uintptr_t kGuardBytes = 64 << 10;

// One record, or `writes` with the key of the first. Without a key, a failure is not recorded.
struct Input {
  NativeStep step;
  std::string_view key;
  std::string_view value{};
  const Writes* writes = nullptr;
  milliseconds cpu_limit = kDefaultCpuLimit;
  const std::function<void()>* on_failure = nullptr;
  // If set, an overrun of `cpu_limit` continues there, and so does a signal that shows no stray access to memory.
  sigjmp_buf* failure_target = nullptr;
};

// An entry of the file. A signal handler writes it, so its size is fixed.
struct Failure {
  int64_t executable_time_ns = 0;
  int64_t time_s = 0;
  uint64_t input_hash = 0;
  uint32_t record_count = 0;
  NativeStep step{};
  std::array<char, 1027> key{};

  std::string_view get_key() const { return {key.data(), strnlen(key.data(), key.size())}; }
  QuarantinedInput get_input() const { return {step, std::string(get_key()), record_count}; }
};

bool is_recent(const Failure& failure) { return std::abs(time(nullptr) - failure.time_s) < kRecentFailureSeconds; }

// Such as "a/block/".
std::string_view get_kind(std::string_view key) { return key.substr(0, key.find('/', 2) + 1); }

// The failures of one step, in the order of the file.
class StepFailures {
 public:
  // Several processes may fail on one input at once, so only its first two failures count.
  void add_failure(const Failure& failure) {
    latest_ = failure;
    const int count = ++counts_[failure.input_hash];
    if (count == 2) quarantined_.push_back(failure);
    if (count <= 2 && failure.record_count == 1) single_failures_.push_back(failure);
  }

  bool is_empty() const { return !latest_; }
  bool has_recent_failure() const { return latest_ && is_recent(*latest_); }
  bool is_quarantined(uint64_t input_hash) const {
    const auto entry = counts_.find(input_hash);
    return entry != counts_.end() && entry->second >= 2;
  }
  // One failure of each input that has two.
  const std::vector<Failure>& get_quarantined() const { return quarantined_; }
  const std::vector<Failure>& get_single_failures() const { return single_failures_; }

  // Indexing ends at the first quarantined record, so the number of such records does not matter to it.
  std::optional<std::string_view> find_suspended_kind() const {
    if (single_failures_.size() <= kMaxRecentFailureCount || latest_->step == NativeStep::kIndex ||
        !is_recent(single_failures_[single_failures_.size() - 1 - kMaxRecentFailureCount])) {
      return std::nullopt;
    }
    return get_kind(single_failures_.back().get_key());
  }

 private:
  std::optional<Failure> latest_;
  std::map<uint64_t, int> counts_;  // By input hash.
  std::vector<Failure> quarantined_;
  std::vector<Failure> single_failures_;
};
using Steps = std::array<StepFailures, kStepNames.size()>;

// Most failures end the process. Only the thread that seals epochs changes this after enable_quarantine(), and only
// the element of kEpoch, which no other thread reads.
struct Quarantine {
  std::string file;
  int64_t executable_time_ns = 0;
  Steps steps;
};
Quarantine* quarantine = nullptr;

thread_local std::atomic<const Input*> current_input = nullptr;
thread_local std::atomic<int> cpu_tick_count = 0;
thread_local std::atomic<uintptr_t> lowest_stack_address = 0;

uint64_t hash_record(std::string_view key, std::string_view value) {
  const std::hash<std::string_view> hash;
  return 31 * hash(key) + hash(value);
}

void visit_records(const Input& input, const auto& visit) {
  if (input.writes != nullptr) {
    for (const pb::Write& write : *input.writes) visit(write.key(), write.value());
  } else {
    visit(input.key, input.value);
  }
}

uint64_t hash_input(const Input& input) {
  uint64_t sum = 0;
  visit_records(input, [&](std::string_view key, std::string_view value) { sum += hash_record(key, value); });
  return sum;
}

// Async-signal-safe.
Failure record_failure(const Input& input) {
  Failure failure{quarantine->executable_time_ns, time(nullptr), hash_input(input), 0, input.step};
  visit_records(input, [&](std::string_view, std::string_view) { ++failure.record_count; });
  input.key.copy(failure.key.data(), failure.key.size());
  const int descriptor = open(quarantine->file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  // A partial entry would shift all later ones.
  const off_t size = lseek(descriptor, 0, SEEK_END);
  if (size % sizeof failure != 0) std::ignore = ftruncate(descriptor, size - static_cast<off_t>(size % sizeof failure));
  std::ignore = write(descriptor, &failure, sizeof failure);
  close(descriptor);
  return failure;
}

// Async-signal-safe.
void record_current_input() {
  const Input* input = current_input.exchange(nullptr);
  if (input == nullptr) return;
  if (input->on_failure != nullptr) (*input->on_failure)();
  if (!input->key.empty()) record_failure(*input);
}

bool is_stray_access(const siginfo_t& info) {
  if (info.si_signo == SIGABRT || info.si_signo == SIGFPE) return false;
  // The kernel reports a non-canonical address as 0, with the code SI_KERNEL.
  if (info.si_signo != SIGSEGV || info.si_code == SI_KERNEL) return true;
  const auto address = reinterpret_cast<uintptr_t>(info.si_addr);
  return address >= kGuardBytes && address + kGuardBytes - lowest_stack_address >= 2 * kGuardBytes;
}

void handle_fatal_signal(int signal_number, siginfo_t* info, void* /*context*/) {
  // A signal from another process says nothing about the input.
  if (info->si_code > 0 || info->si_pid == getpid()) {
    // Earlier accesses through a stray pointer may have succeeded, and a replica must not vote on corrupt memory.
    const Input* input = current_input;
    if (input != nullptr && input->failure_target != nullptr && !is_stray_access(*info)) {
      siglongjmp(*input->failure_target, 1);
    }
    record_current_input();
  }
  raise(signal_number);
}

// Each handler runs once. SA_NODEFER spares sigsetjmp() the system call that saves the signal mask.
void install_fatal_signal_handlers() {
  struct sigaction action = {};
  action.sa_sigaction = handle_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESETHAND | SA_NODEFER;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT}) {
    check_system_call(sigaction(signal_number, &action, nullptr), "sigaction");
  }
}

void handle_cpu_tick(int /*signal_number*/) {
  const Input* input = current_input;
  if (input == nullptr) return;
  // The first tick may come at once.
  const milliseconds cpu_time = kCpuTickInterval * cpu_tick_count++;
  if (cpu_time == kSuspectCpuTime && input->on_failure != nullptr) (*input->on_failure)();
  if (cpu_time < input->cpu_limit) return;
  if (input->failure_target != nullptr) siglongjmp(*input->failure_target, 1);
  std::abort();
}

// Returns 0 if it is unknown.
uintptr_t find_lowest_stack_address() {
  pthread_attr_t attributes;
  if (pthread_getattr_np(pthread_self(), &attributes) != 0) return 0;
  void* address = nullptr;
  size_t size = 0;
  pthread_attr_getstack(&attributes, &address, &size);
  pthread_attr_destroy(&attributes);
  return reinterpret_cast<uintptr_t>(address);
}

// Lets the handlers see a stack overflow and an endless loop of the calling thread.
class ThreadWatchdog {
 public:
  ThreadWatchdog() {
    lowest_stack_address = find_lowest_stack_address();
    const stack_t stack{.ss_sp = signal_stack_.data(), .ss_size = signal_stack_.size()};
    check_system_call(sigaltstack(&stack, &previous_stack_), "sigaltstack");
    sigevent event{.sigev_signo = SIGVTALRM, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    check_system_call(timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_), "timer_create");
    constexpr timespec kInterval{.tv_nsec = kCpuTickInterval / 1ns};
    const itimerspec period{.it_interval = kInterval, .it_value = kInterval};
    timer_settime(timer_, 0, &period, nullptr);
  }
  ThreadWatchdog(const ThreadWatchdog&) = delete;
  ~ThreadWatchdog() {
    timer_delete(timer_);
    sigaltstack(&previous_stack_, nullptr);
  }

 private:
  std::vector<char> signal_stack_ = std::vector<char>(kSignalStackBytes);
  stack_t previous_stack_{};
  timer_t timer_{};
};

void set_current_input(const Input* input) {
  thread_local const ThreadWatchdog watchdog;
  cpu_tick_count.store(0, std::memory_order_relaxed);
  current_input.store(input, std::memory_order_release);
}

void inject_and_process(const Input& input, const std::function<void()>& process) {
  if (inject_native_bug != nullptr) visit_records(input, std::bind_front(inject_native_bug, input.step));
  process();
}

// Of the exception that is being handled.
bool is_resource_error() try { throw; } catch (const std::system_error&) {
  return true;
} catch (const std::bad_alloc&) {
  return true;
} catch (...) {
  return false;
}

// Steps may nest. No object has a destructor, because siglongjmp() may skip this function.
void run_step(const Input& input, const std::function<void()>& process) {
  const Input* const outer_input = current_input.load(std::memory_order_relaxed);
  set_current_input(&input);
  try {
    inject_and_process(input, process);
  } catch (...) {
    const bool is_handled = input.step == NativeStep::kIndex || input.failure_target != nullptr;
    if (!is_handled && !is_resource_error()) record_current_input();
    set_current_input(outer_input);
    throw;
  }
  set_current_input(outer_input);
}

int64_t get_executable_time_ns() {
  struct stat status = {};
  check_system_call(stat("/proc/self/exe", &status), "stat");
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

std::vector<Failure> read_failures(const std::filesystem::path& file) try {
  if (!std::filesystem::exists(file)) return {};
  const std::string contents = os::read_file(file);
  std::vector<Failure> failures(contents.size() / sizeof(Failure));
  std::copy_n(contents.data(), failures.size() * sizeof(Failure), reinterpret_cast<char*>(failures.data()));
  std::erase_if(failures, [time_ns = get_executable_time_ns()](const Failure& failure) {
    return failure.executable_time_ns != time_ns || static_cast<size_t>(failure.step) >= kStepNames.size();
  });
  return failures;
} catch (const std::system_error&) {
  return {};
}

// Allocates blocks after the end of `file`, so that record_failure() also succeeds on a full file system. An error
// must not prevent the start of the process.
void reserve_failure_space(const std::filesystem::path& file) {
  constexpr off_t kReservedBytes = 64 * sizeof(Failure);
  struct stat status = {};
  if (stat(file.c_str(), &status) == 0 && status.st_blocks * S_BLKSIZE >= status.st_size + kReservedBytes) return;
  const int descriptor = open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return;
  std::ignore = fallocate(descriptor, FALLOC_FL_KEEP_SIZE, status.st_size, kReservedBytes);
  close(descriptor);
}

Steps load_steps(const std::filesystem::path& file) {
  Steps steps;
  for (const Failure& failure : read_failures(file)) steps[static_cast<size_t>(failure.step)].add_failure(failure);
  return steps;
}

StepFailures& get_failures(NativeStep step) { return quarantine->steps[static_cast<size_t>(step)]; }

// Returns false if `writes` are quarantined. Otherwise `run_input` takes them, and before that, after a recent failure
// and if `isolates_writes`, each write by itself. Stops when it returns false.
bool try_run_writes(NativeStep step, const Writes& writes, bool isolates_writes, const auto& run_input) {
  const Input input{step, writes[0].key(), {}, &writes};
  const StepFailures& failures = get_failures(step);
  if (failures.is_empty()) return run_input(input);
  const auto is_write_quarantined = [step](const pb::Write& write) {
    return is_quarantined(step, write.key(), write.value());
  };
  if (std::ranges::any_of(writes, is_write_quarantined)) return false;
  // Two processes may have failed on all of them, before either could name the record.
  const bool is_set_quarantined = failures.is_quarantined(hash_input(input));
  isolates_writes &= is_set_quarantined || failures.has_recent_failure();
  for (int index = 0; isolates_writes && index < writes.size(); ++index) {
    const Writes single(writes.begin() + index, writes.begin() + index + 1);
    if (!run_input(Input{step, single[0].key(), {}, &single})) return false;
  }
  return !is_set_quarantined && run_input(input);
}

// Returns false after a failure, which it records.
bool try_serialize_message(Input input, const google::protobuf::MessageLite& message, std::string& output) {
  output.resize(message.ByteSizeLong());
  const std::function<void()> serialize = [&] {
    message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data()));
  };
  sigjmp_buf target;
  input.cpu_limit = kMinSerializationCpuLimit + output.size() / kSerializedBytesPerMillisecond * 1ms;
  input.failure_target = &target;
  if (sigsetjmp(target, 0) == 0) {
    try {
      run_step(input, serialize);
      return true;
    } catch (...) {
      if (is_resource_error()) throw;
    }
  }
  set_current_input(nullptr);
  install_fatal_signal_handlers();
  get_failures(input.step).add_failure(record_failure(input));
  return false;
}

}  // namespace

void (*inject_native_bug)(NativeStep, std::string_view, std::string_view) = nullptr;

std::string_view get_name(NativeStep step) { return kStepNames.at(static_cast<size_t>(step)); }

std::vector<QuarantinedInput> enable_quarantine(const std::filesystem::path& file) {
  reserve_failure_space(file);
  quarantine = new Quarantine{file, get_executable_time_ns(), load_steps(file)};  // Threads may outlive main().
  std::vector<QuarantinedInput> inputs;
  for (const StepFailures& failures : quarantine->steps) {
    for (const Failure& failure : failures.get_quarantined()) inputs.push_back(failure.get_input());
  }

  install_fatal_signal_handlers();
  struct sigaction action = {};
  action.sa_handler = handle_cpu_tick;
  action.sa_flags = SA_RESTART | SA_NODEFER;
  check_system_call(sigaction(SIGVTALRM, &action, nullptr), "sigaction");
  return inputs;
}

bool is_quarantined(NativeStep step, std::string_view key, std::string_view value) {
  if (quarantine == nullptr || get_failures(step).is_empty()) return false;
  const StepFailures& failures = get_failures(step);
  return failures.is_quarantined(hash_record(key, value)) || failures.find_suspended_kind() == get_kind(key);
}

std::optional<bool> has_failed_record(NativeStep step, const RecordReader& records) {
  if (quarantine == nullptr || get_failures(step).get_single_failures().empty()) return std::nullopt;
  std::optional<bool> result = false;
  for (const Failure& failure : get_failures(step).get_single_failures()) {
    const auto value = records.find_record(failure.get_key());
    if (!value) continue;
    if (hash_record(failure.get_key(), *value) == failure.input_hash) return true;
    result = std::nullopt;
  }
  return result;
}

bool try_process_record(NativeStep step, std::string_view key, std::string_view value,
                        const std::function<void()>& process) {
  Input input{step, key, value};
  if (quarantine == nullptr) return inject_and_process(input, process), true;
  if (is_quarantined(step, key, value)) return false;
  if (const Input* outer_input = current_input.load(std::memory_order_relaxed)) {
    input.cpu_limit = std::min(input.cpu_limit, outer_input->cpu_limit);
    input.on_failure = outer_input->on_failure;
  }
  run_step(input, process);
  return true;
}

bool try_process_writes(NativeStep step, const Writes& writes, const std::function<void()>& process,
                        const std::function<void(const Writes&)>& process_alone) {
  if (quarantine == nullptr || writes.empty())
    return inject_and_process({.step = step, .writes = &writes}, process), true;
  return try_run_writes(step, writes, process_alone != nullptr, [&](const Input& input) {
    run_step(input, [&] { input.writes == &writes ? process() : process_alone(*input.writes); });
    return true;
  });
}

void run_index_step(const std::function<void()>& process, milliseconds cpu_limit,
                    const std::function<void()>& on_failure) {
  if (quarantine == nullptr) return process();
  run_step({.step = NativeStep::kIndex, .cpu_limit = cpu_limit, .on_failure = on_failure ? &on_failure : nullptr},
           process);
}

std::optional<std::string> try_serialize_epoch(const pb::EpochDelta& delta) {
  std::string output;
  if (quarantine == nullptr || delta.writes().empty()) {
    try_process_writes(NativeStep::kEpoch, delta.writes(), [&] { output = delta.SerializeAsString(); });
    return output;
  }
  bool has_failed = false;
  const auto serialize = [&](const Input& input) {
    has_failed = input.writes == &delta.writes() ? !try_serialize_message(input, delta, output)
                                                 : !try_serialize_message(input, (*input.writes)[0], output);
    return !has_failed;
  };
  // Each failure is recorded, so a later round finds the input quarantined.
  do {
    if (try_run_writes(NativeStep::kEpoch, delta.writes(), /*isolates_writes=*/true, serialize)) return output;
  } while (std::exchange(has_failed, false));
  return std::nullopt;
}

QuarantineError::QuarantineError(NativeStep step)
    : system_error(std::make_error_code(std::errc::operation_canceled),
                   fmt::format("a record is quarantined in the step '{}'; see the health warning record_quarantined",
                               get_name(step))) {}

std::vector<QuarantinedInput> list_quarantined_inputs(const std::filesystem::path& file, const RecordReader& records) {
  std::vector<QuarantinedInput> inputs;
  for (const StepFailures& failures : load_steps(file)) {
    const std::vector<Failure>& quarantined = failures.get_quarantined();
    for (auto failure = quarantined.begin(); failure != quarantined.end(); ++failure) {
      const auto value = records.find_record(failure->get_key());
      if (!value) continue;
      // A later failure on a single record has named the cause of one on several.
      const bool is_current = failure->record_count == 1
                                  ? hash_record(failure->get_key(), *value) == failure->input_hash
                                  : std::ranges::count(failure, quarantined.end(), 1U, &Failure::record_count) == 0;
      if (is_current) inputs.push_back(failure->get_input());
    }
    const std::optional<std::string_view> kind = failures.find_suspended_kind();
    if (kind && !quarantined.empty()) inputs.push_back({quarantined[0].step, std::string(*kind), 0});
  }
  return inputs;
}

std::string describe_input(const QuarantinedInput& input) {
  const std::string subject = input.record_count == 0   ? "for a minute all records under"
                              : input.record_count == 1 ? "the record"
                                                        : fmt::format("{} records from", input.record_count);
  return fmt::format("native code failed twice in the step '{}', which now skips {} {:?}, so {}", get_name(input.step),
                     subject, input.first_key, kStepConsequences.at(static_cast<size_t>(input.step)));
}

}  // namespace clustermap
