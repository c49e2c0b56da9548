#include "protocol/quarantine.h"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <ctime>

#include "base/decode_hook.h"
#include "os/system_call.h"
#include "protocol/failure_file.h"

namespace clustermap {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr milliseconds kCpuTickInterval = 25ms;
constexpr milliseconds kDefaultCpuLimit = 2s;
constexpr milliseconds kSuspectCpuTime = 1s;
// For the rest of an event after its last decoding. It is below the supervisor's timeout, whose kill names no record.
constexpr milliseconds kEventCpuLimit = 20s;
// Serializing takes under 1 ns for each byte. Every replica pays this limit three times before it continues.
constexpr milliseconds kMinSerializationCpuLimit = 75ms;
constexpr size_t kSerializedBytesPerMillisecond = 10'000;
constexpr size_t kSignalStackBytes = 64 << 10;
// A fault this close to address 0 is a null dereference, and one this close to the end of the stack an overflow.
constexpr uintptr_t kGuardBytes = 64 << 10;

// The encoding of `writes`, or without them the indexing of a map.
struct Step {
  QuarantineScope scope;
  const Writes* writes = nullptr;
  milliseconds cpu_limit = kDefaultCpuLimit;
  const std::function<void()>* on_failure = nullptr;
  // If set, an overrun of `cpu_limit` continues there, and so does a signal that shows no stray access to memory.
  sigjmp_buf* failure_target = nullptr;
};

// It has no pointer to the value, which may have been freed by the time of a failure.
struct DecodedRecord {
  std::atomic<const char*> kind = nullptr;  // Null if there is none.
  std::atomic<uint64_t> hash = 0;
  std::atomic<uint32_t> value_bytes = 0;
};

// Most failures end the process. Only the thread that seals epochs changes this after enable_quarantine(), and only
// the failures of kEpoch, which no other thread reads.
struct Quarantine {
  FailureFile file;
  QuarantineScope role;
  std::string suspended_kind{};  // In `role`. Empty if there is none.

  const ScopeFailures& get_role_failures() { return file.get_failures(role); }
};
Quarantine* quarantine = nullptr;

thread_local std::atomic<const Step*> current_step = nullptr;
thread_local DecodedRecord decoded_record;
thread_local std::atomic<int> cpu_tick_count = 0;
thread_local std::atomic<uintptr_t> lowest_stack_address = 0;
// Only the thread that called enable_quarantine() has an event loop that a long computation would block.
thread_local std::atomic<bool> has_event_cpu_limit = false;

uint64_t hash_writes(const Writes& writes) {
  uint64_t sum = 0;
  for (const pb::Write& write : writes) sum += hash_record(write.key(), write.value());
  return sum;
}

// Async-signal-safe.
Failure record_failed_encoding(const Step& step) {
  Failure failure{.input_hash = hash_writes(*step.writes),
                  .record_count = static_cast<uint32_t>(step.writes->size()),
                  .scope = step.scope};
  (*step.writes)[0].key().copy(failure.label.data(), failure.label.size());
  quarantine->file.append_failure(failure);
  return failure;
}

// Records the input of this thread, if it has one, and only once. Async-signal-safe.
void record_failure() {
  const Step* step = current_step.exchange(nullptr);
  const char* kind = decoded_record.kind.exchange(nullptr);
  if (step != nullptr && step->on_failure != nullptr) (*step->on_failure)();
  if (step != nullptr && step->writes != nullptr) {
    record_failed_encoding(*step);
  } else if (step != nullptr || kind != nullptr) {
    Failure failure{.input_hash = decoded_record.hash,
                    .record_count = kind != nullptr ? 1U : 0U,
                    .value_bytes = decoded_record.value_bytes,
                    .scope = quarantine->role};
    if (kind != nullptr) std::string_view(kind).copy(failure.label.data(), failure.label.size());
    quarantine->file.append_failure(failure);
  }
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
    const Step* step = current_step;
    if (step != nullptr && step->failure_target != nullptr && !is_stray_access(*info)) {
      siglongjmp(*step->failure_target, 1);
    }
    record_failure();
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
  const Step* step = current_step;
  const bool has_record = decoded_record.kind != nullptr;
  if (step == nullptr && !(has_record && has_event_cpu_limit)) return;
  // The first tick may come at once.
  const milliseconds cpu_time = kCpuTickInterval * cpu_tick_count++;
  if (step == nullptr) return cpu_time < kEventCpuLimit ? void() : std::abort();
  if (cpu_time == kSuspectCpuTime && step->on_failure != nullptr) (*step->on_failure)();
  if (cpu_time < (has_record ? std::min(step->cpu_limit, kDefaultCpuLimit) : step->cpu_limit)) return;
  if (step->failure_target != nullptr) siglongjmp(*step->failure_target, 1);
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

thread_local std::optional<ThreadWatchdog> watchdog;

void restart_cpu_time() {
  if (!watchdog) watchdog.emplace();
  cpu_tick_count.store(0, std::memory_order_relaxed);
}

void set_current_step(const Step* step) {
  restart_cpu_time();
  decoded_record.kind.store(nullptr, std::memory_order_relaxed);
  current_step.store(step, std::memory_order_release);
}

bool try_start_decoding(const char* kind, std::string_view value) {
  const uint64_t hash = hash_value(value);
  const ScopeFailures& failures = quarantine->get_role_failures();
  if (failures.get_count() > 0 && (failures.is_quarantined(hash) || quarantine->suspended_kind == kind)) {
    if (current_step != nullptr) throw std::runtime_error("it needs a record that is quarantined");
    return false;
  }
  restart_cpu_time();
  decoded_record.hash.store(hash, std::memory_order_relaxed);
  decoded_record.value_bytes.store(value.size(), std::memory_order_relaxed);
  decoded_record.kind.store(kind, std::memory_order_release);
  if (inject_native_bug != nullptr) inject_native_bug(get_name(quarantine->role), {}, value);
  return true;
}

void inject_and_process(const Step& step, const std::function<void()>& process) {
  if (inject_native_bug != nullptr && step.writes != nullptr) {
    for (const pb::Write& write : *step.writes) inject_native_bug(get_name(step.scope), write.key(), write.value());
  }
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
void run_step(const Step& step, const std::function<void()>& process) {
  const Step* const outer_step = current_step.load(std::memory_order_relaxed);
  set_current_step(&step);
  try {
    inject_and_process(step, process);
  } catch (...) {
    if (step.writes != nullptr && step.failure_target == nullptr) record_exception();
    set_current_step(outer_step);
    throw;
  }
  set_current_step(outer_step);
}

// Returns false if `writes` are quarantined. Otherwise `encode` takes them, and before that, after a recent failure
// and if `isolates_writes`, each write by itself. Stops when it returns false.
bool try_run_writes(QuarantineScope scope, const Writes& writes, bool isolates_writes, const auto& encode) {
  const ScopeFailures& failures = quarantine->file.get_failures(scope);
  if (failures.get_count() == 0) return encode(Step{scope, &writes});
  const auto suspension = failures.find_suspension();
  const auto is_write_quarantined = [&](const pb::Write& write) {
    return failures.is_quarantined(hash_record(write.key(), write.value())) ||
           (suspension && get_key_kind(suspension->failure.get_label()) == get_key_kind(write.key()));
  };
  if (std::ranges::any_of(writes, is_write_quarantined)) return false;
  // Two processes may have failed on all of them, before either could name the record.
  const bool is_set_quarantined = failures.is_quarantined(hash_writes(writes));
  isolates_writes &= is_set_quarantined || failures.has_recent_failure();
  for (int index = 0; isolates_writes && index < writes.size(); ++index) {
    const Writes single(writes.begin() + index, writes.begin() + index + 1);
    if (!encode(Step{scope, &single})) return false;
  }
  return !is_set_quarantined && encode(Step{scope, &writes});
}

// Returns false after a failure, which it records.
bool try_serialize_message(Step step, const google::protobuf::MessageLite& message, std::string& output) {
  output.resize(message.ByteSizeLong());
  const std::function<void()> serialize = [&] {
    message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data()));
  };
  sigjmp_buf target;
  step.cpu_limit = kMinSerializationCpuLimit + output.size() / kSerializedBytesPerMillisecond * 1ms;
  step.failure_target = &target;
  if (sigsetjmp(target, 0) == 0) {
    try {
      run_step(step, serialize);
      return true;
    } catch (...) {
      if (is_resource_error()) throw;
    }
  }
  set_current_step(nullptr);
  install_fatal_signal_handlers();
  quarantine->file.get_failures(step.scope).add_failure(record_failed_encoding(step));
  return false;
}

}  // namespace

void (*inject_native_bug)(std::string_view, std::string_view, std::string_view) = nullptr;

size_t enable_quarantine(const std::filesystem::path& file, std::optional<QuarantineScope> role) {
  quarantine =
      new Quarantine{FailureFile(file), role.value_or(QuarantineScope::kEpoch)};  // Threads may outlive main().
  quarantine->file.reserve_space();
  install_fatal_signal_handlers();
  struct sigaction action = {};
  action.sa_handler = handle_cpu_tick;
  action.sa_flags = SA_RESTART | SA_NODEFER;
  check_system_call(sigaction(SIGVTALRM, &action, nullptr), "sigaction");
  watchdog.reset();  // A child of fork() does not inherit the timer.
  if (!role) return 0;

  if (const auto suspension = quarantine->get_role_failures().find_suspension()) {
    quarantine->suspended_kind = suspension->failure.get_label();
    alarm(std::max<int64_t>(suspension->end_time_s - time(nullptr), 1));
  }
  has_event_cpu_limit = true;
  decode_hook = try_start_decoding;
  return quarantine->get_role_failures().get_count();
}

void finish_decoding() {
  if (quarantine == nullptr) return;
  decoded_record.kind.store(nullptr, std::memory_order_relaxed);
  cpu_tick_count.store(0, std::memory_order_relaxed);
}

void record_exception() {
  if (quarantine != nullptr && !is_resource_error()) record_failure();
}

bool is_quarantined(std::string_view value) {
  return quarantine != nullptr && quarantine->get_role_failures().get_count() > 0 &&
         quarantine->get_role_failures().is_quarantined(hash_value(value));
}

Status check_placement_inputs(const RecordReader& records) {
  if (quarantine == nullptr) return {};
  const auto make_error = [](std::string_view subject) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the {} cannot decode {}; see the health warning record_quarantined",
                             get_name(quarantine->role), subject)};
  };
  if (!quarantine->suspended_kind.empty()) return make_error("one kind of record for up to a minute");
  for (const Failure& failure : quarantine->get_role_failures().get_quarantined()) {
    for (const std::string_view prefix : {"t/", "p/"}) {
      if (const auto key = find_failed_key(failure, records, prefix)) return make_error(fmt::format("{:?}", *key));
    }
  }
  return {};
}

void run_indexing(const std::function<void()>& process, milliseconds cpu_limit,
                  const std::function<void()>& on_failure) {
  if (quarantine == nullptr) return process();
  run_step({.scope = quarantine->role, .cpu_limit = cpu_limit, .on_failure = on_failure ? &on_failure : nullptr},
           process);
}

bool has_failure_without_record() {
  return quarantine != nullptr && quarantine->get_role_failures().has_failure_without_record();
}

bool try_encode_writes(QuarantineScope scope, const Writes& writes, const std::function<void()>& encode,
                       const std::function<void(const Writes&)>& encode_alone) {
  if (quarantine == nullptr || writes.empty()) return inject_and_process({scope, &writes}, encode), true;
  return try_run_writes(scope, writes, encode_alone != nullptr, [&](const Step& step) {
    run_step(step, [&] { step.writes == &writes ? encode() : encode_alone(*step.writes); });
    return true;
  });
}

std::optional<std::string> try_serialize_epoch(const pb::EpochDelta& delta) {
  std::string output;
  if (quarantine == nullptr || delta.writes().empty()) {
    try_encode_writes(QuarantineScope::kEpoch, delta.writes(), [&] { output = delta.SerializeAsString(); });
    return output;
  }
  bool has_failed = false;
  const auto serialize = [&](const Step& step) {
    has_failed = step.writes == &delta.writes() ? !try_serialize_message(step, delta, output)
                                                : !try_serialize_message(step, (*step.writes)[0], output);
    return !has_failed;
  };
  // Each failure is recorded, so a later round finds the input quarantined.
  do {
    if (try_run_writes(QuarantineScope::kEpoch, delta.writes(), /*isolates_writes=*/true, serialize)) return output;
  } while (std::exchange(has_failed, false));
  return std::nullopt;
}

QuarantineError::QuarantineError()
    : system_error(std::make_error_code(std::errc::operation_canceled),
                   "a record is quarantined in the scope 'snapshot'; see the health warning record_quarantined") {}

}  // namespace clustermap
