#include "protocol/quarantine.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>
#include <set>
#include <tuple>

#include "os/files.h"
#include "os/system_call.h"

namespace clustermap {
namespace {

constexpr std::array kStepNames{"epoch", "delta", "snapshot", "index", "response", "timer"};
constexpr int64_t kRecentFailureSeconds = 60;
// More recent failures of one step suspend it for all records of that kind, so that their number does not matter.
constexpr size_t kMaxRecentFailureCount = 6;
constexpr int kMaxCpuSeconds = 2;
constexpr size_t kSignalStackBytes = 64 << 10;

// One record, or `writes` or `delta` with the key of the first.
struct Input {
  NativeStep step;
  std::string_view key;
  std::string_view value{};
  const Writes* writes = nullptr;
  const Delta* delta = nullptr;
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

using InputId = std::pair<NativeStep, uint64_t>;

// Constant after enable_quarantine(), because each new failure ends the process.
struct Quarantine {
  std::string file;
  int64_t executable_time_ns = 0;
  std::array<std::vector<Failure>, kStepNames.size()> failures{};
  std::set<InputId> input_ids{};
};
const Quarantine* quarantine = nullptr;

thread_local std::atomic<const Input*> current_input = nullptr;
thread_local std::atomic<int> current_cpu_seconds = 0;

uint64_t hash_record(std::string_view key, std::string_view value) {
  const std::hash<std::string_view> hash;
  return 31 * hash(key) + hash(value);
}

void visit_records(const Input& input, const auto& visit) {
  if (input.writes != nullptr) {
    for (const pb::Write& write : *input.writes) visit(write.key(), write.value());
  } else if (input.delta != nullptr) {
    for (const auto& [key, value] : input.delta->get_writes()) visit(key, value.value_or(""));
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
void record_current_input() {
  const Input* input = current_input.exchange(nullptr);
  if (input == nullptr) return;
  Failure failure{quarantine->executable_time_ns, time(nullptr), hash_input(*input), 0, input->step};
  visit_records(*input, [&](std::string_view, std::string_view) { ++failure.record_count; });
  input->key.copy(failure.key.data(), failure.key.size());
  const int descriptor = open(quarantine->file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  // A partial entry would shift all later ones.
  const off_t size = lseek(descriptor, 0, SEEK_END);
  if (size % sizeof failure != 0) std::ignore = ftruncate(descriptor, size - static_cast<off_t>(size % sizeof failure));
  std::ignore = write(descriptor, &failure, sizeof failure);
  close(descriptor);
}

void handle_fatal_signal(int signal_number, siginfo_t* info, void* /*context*/) {
  // A signal from another process says nothing about the input.
  if (info->si_code > 0 || info->si_pid == getpid()) record_current_input();
  raise(signal_number);
}

void handle_cpu_second(int /*signal_number*/) {
  if (current_input != nullptr && ++current_cpu_seconds > kMaxCpuSeconds) std::abort();
}

// Lets the handlers see a stack overflow and an endless loop of the calling thread.
class ThreadWatchdog {
 public:
  ThreadWatchdog() {
    const stack_t stack{.ss_sp = signal_stack_.data(), .ss_size = signal_stack_.size()};
    check_system_call(sigaltstack(&stack, &previous_stack_), "sigaltstack");
    sigevent event{.sigev_signo = SIGVTALRM, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    check_system_call(timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_), "timer_create");
    const itimerspec period{.it_interval = {.tv_sec = 1}, .it_value = {.tv_sec = 1}};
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

void run_step(const Input& input, const std::function<void()>& process) {
  thread_local const ThreadWatchdog watchdog;
  current_cpu_seconds.store(0, std::memory_order_relaxed);
  current_input.store(&input, std::memory_order_release);
  try {
    if (inject_native_bug != nullptr) visit_records(input, std::bind_front(inject_native_bug, input.step));
    process();
  } catch (const std::system_error&) {
    current_input = nullptr;  // The machine lacks a resource.
    throw;
  } catch (...) {
    record_current_input();
    throw;
  }
  current_input.store(nullptr, std::memory_order_release);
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

// Returns one failure of each input that has at least two.
std::vector<Failure> select_repeated_failures(const std::vector<Failure>& failures) {
  std::multiset<InputId> ids;
  std::vector<Failure> repeated;
  for (const Failure& failure : failures) {
    if (ids.count(*ids.emplace(failure.step, failure.input_hash)) == 2) repeated.push_back(failure);
  }
  return repeated;
}

const std::vector<Failure>& get_failures(NativeStep step) { return quarantine->failures[static_cast<size_t>(step)]; }

bool is_recent(const Failure& failure) { return std::abs(time(nullptr) - failure.time_s) < kRecentFailureSeconds; }

// Such as "a/block/".
std::string_view get_kind(std::string_view key) { return key.substr(0, key.find('/', 2) + 1); }

}  // namespace

void (*inject_native_bug)(NativeStep, std::string_view, std::string_view) = nullptr;

std::string_view get_name(NativeStep step) { return kStepNames.at(static_cast<size_t>(step)); }

std::vector<QuarantinedInput> enable_quarantine(const std::filesystem::path& file) {
  static Quarantine& loaded = *new Quarantine{file, get_executable_time_ns()};  // Threads may outlive main().
  const std::vector<Failure> failures = read_failures(file);
  for (const Failure& failure : failures) loaded.failures[static_cast<size_t>(failure.step)].push_back(failure);
  std::vector<QuarantinedInput> inputs;
  for (const Failure& failure : select_repeated_failures(failures)) {
    inputs.push_back(failure.get_input());
    loaded.input_ids.emplace(failure.step, failure.input_hash);
  }
  quarantine = &loaded;

  struct sigaction action = {};
  action.sa_sigaction = handle_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESETHAND;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT}) {
    check_system_call(sigaction(signal_number, &action, nullptr), "sigaction");
  }
  action.sa_handler = handle_cpu_second;
  action.sa_flags = SA_RESTART;
  check_system_call(sigaction(SIGVTALRM, &action, nullptr), "sigaction");
  return inputs;
}

bool is_quarantined(NativeStep step, std::string_view key, std::string_view value) {
  if (quarantine == nullptr || get_failures(step).empty()) return false;
  const std::vector<Failure>& failures = get_failures(step);
  if (quarantine->input_ids.contains({step, hash_record(key, value)})) return true;
  return failures.size() > kMaxRecentFailureCount && get_kind(failures.back().get_key()) == get_kind(key) &&
         is_recent(failures[failures.size() - 1 - kMaxRecentFailureCount]);
}

bool try_process_record(NativeStep step, std::string_view key, std::string_view value,
                        const std::function<void()>& process) {
  if (quarantine == nullptr) return process(), true;
  if (is_quarantined(step, key, value)) return false;
  run_step({step, key, value}, process);
  return true;
}

bool try_process_writes(NativeStep step, const Writes& writes, const std::function<void()>& process,
                        const std::function<void(const Writes&)>& process_alone) {
  if (quarantine == nullptr || writes.empty()) return process(), true;
  const Input input{step, writes[0].key(), {}, &writes};
  if (const std::vector<Failure>& failures = get_failures(step); !failures.empty()) {
    const auto is_write_quarantined = [step](const pb::Write& write) {
      return is_quarantined(step, write.key(), write.value());
    };
    if (std::ranges::any_of(writes, is_write_quarantined)) return false;
    if (quarantine->input_ids.contains({step, hash_input(input)})) return false;
    for (int index = 0; process_alone && is_recent(failures.back()) && index < writes.size(); ++index) {
      const Writes single(writes.begin() + index, writes.begin() + index + 1);
      run_step({step, single[0].key(), single[0].value()}, [&] { process_alone(single); });
    }
  }
  run_step(input, process);
  return true;
}

bool try_process_delta(NativeStep step, const Delta& delta, const std::function<void()>& process) {
  const Delta::Writes writes = delta.get_writes();
  if (quarantine == nullptr || writes == writes.end()) return process(), true;
  if (!get_failures(step).empty()) return try_process_writes(step, delta.to_message().writes(), process);
  run_step({.step = step, .key = (*writes).key, .delta = &delta}, process);
  return true;
}

QuarantineError::QuarantineError(NativeStep step)
    : system_error(std::make_error_code(std::errc::operation_canceled),
                   fmt::format("a record is quarantined in the step '{}'; see the health warning record_quarantined",
                               get_name(step))) {}

std::vector<QuarantinedInput> list_quarantined_inputs(const std::filesystem::path& file, const RecordReader& records) {
  std::vector<QuarantinedInput> inputs;
  for (const Failure& failure : select_repeated_failures(read_failures(file))) {
    const auto value = records.find_record(failure.get_key());
    if (value && (failure.record_count > 1 || hash_record(failure.get_key(), *value) == failure.input_hash)) {
      inputs.push_back(failure.get_input());
    }
  }
  return inputs;
}

std::string describe_input(const QuarantinedInput& input) {
  return fmt::format("native code failed twice in the step '{}', which now skips {} {:?}", get_name(input.step),
                     input.record_count == 1 ? "the record" : fmt::format("{} records from", input.record_count),
                     input.first_key);
}

}  // namespace clustermap
