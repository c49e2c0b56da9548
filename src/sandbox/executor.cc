#include "sandbox/executor.h"

#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>

#include "os/descriptors.h"
#include "os/system_call.h"
#include "protocol/framing.h"
#include "protocol/outcome_codec.h"
#include "protocol/shared_epoch_codec.h"
#include "sandbox/check_pipeline.h"
#include "sandbox/confinement.h"
#include "sandbox/request_reader.h"

namespace clustermap::sandbox {
namespace {

// While requests are waiting, results leave in one write per interval.
constexpr auto kFlushInterval = std::chrono::milliseconds(1);
// Earlier results leave before a command with a higher limit, which may take over 10 ms.
constexpr uint64_t kMaxShortFuelLimit = 2'000'000;
constexpr size_t kSignalStackBytes = 256 << 10;

// The events that are not written yet. It is global because the handler of fatal signals completes it.
struct {
  int descriptor = -1;
  std::string frames;
  std::array<std::string, kStageNames.size()> fault_frames;
  std::atomic<bool> is_invoking = false;    // `frames` does not change while this is true.
  std::atomic<uint64_t> applied_index = 0;  // Of the latest command whose writes the executor has, or is computing.
  WriteCheckRunner* check_runner = nullptr;
  const CheckPipeline* pipeline = nullptr;
} output;

// Writes the earlier results first, so that the owner can attribute the fault to one invocation.
void report_fatal_signal(int signal_number, siginfo_t* info, void* /*context*/) {
  const bool is_cpu_tick = info->si_code == SI_TIMER;
  if (is_cpu_tick && WriteCheckRunner::count_cpu_tick()) return;
  // A signal from another process says nothing about the invocation. abort() may not signal, so it traps.
  if (info->si_code <= 0 && !is_cpu_tick) _exit(128 + signal_number);
  if (output.pipeline != nullptr && !output.pipeline->is_idle()) {
    // The owner attributes a fault to the oldest unanswered invocation, which need not be the cause.
    output.check_runner->record_group_failure(output.applied_index);
  } else if (output.is_invoking && !output.check_runner->try_attribute_failure_to_map() &&
             write_all(output.descriptor, output.frames)) {
    write_all(output.descriptor, output.fault_frames[static_cast<size_t>(HostCalls::get_latest_stage())]);
  }
  _exit(128 + signal_number);
}

void install_fatal_signal_handler() {
  for (size_t index = 0; index < kStageNames.size(); ++index) {
    pb::ExecutorEvent event;
    event.set_fault_stage(kStageNames[index]);
    append_frame(output.fault_frames[index], event);
  }

  struct sigaction action = {};
  action.sa_sigaction = report_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGVTALRM}) {
    check_system_call(sigaction(signal_number, &action, nullptr), "sigaction");
  }
}

// Lets the handler see a stack overflow and an endless loop of the calling thread.
void prepare_thread() {
  thread_local const auto signal_stack = std::make_unique_for_overwrite<char[]>(kSignalStackBytes);
  // To leave an alternate stack, AddressSanitizer would have to read /proc.
  const stack_t stack{.ss_sp = signal_stack.get(),
                      .ss_flags = __has_feature(address_sanitizer) ? SS_DISABLE : 0,
                      .ss_size = kSignalStackBytes};
  check_system_call(sigaltstack(&stack, nullptr), "sigaltstack");
  WriteCheckRunner::start_cpu_ticks();
}

void flush_output() {
  if (!write_all(output.descriptor, output.frames)) _exit(0);
  output.frames.clear();
}

// Serves the requests of one executor. Under load, its thread only applies the commands, and `pipeline_` checks them.
class Executor {
 public:
  Executor(int descriptor, Invoker& invoker, WriteCheckRunner& check_runner)
      : invoker_(invoker),
        check_runner_(check_runner),
        reader_(descriptor),
        pipeline_(descriptor, check_runner, prepare_thread) {
    output.pipeline = &pipeline_;
  }

  [[noreturn]] void serve_requests() {
    while (true) {
      if (!reader_.has_request() || (flush_deadline_ && Clock::now() >= *flush_deadline_)) flush_results();
      const pb::WorkerRequest& request = reader_.read_request();
      if (request.has_invocation()) {
        handle_invocation(request.invocation());
      } else if (request.has_install()) {
        install_records(request.install());
      } else {
        pipeline_.wait_until_idle();
        pipeline_.discard_speculative_writes();
        records_.discard_speculative_writes();
        check_runner_.discard_indexes();
      }
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  void flush_results() {
    flush_output();
    pipeline_.submit_results();
    flush_deadline_.reset();
  }

  // A lone command is checked on this thread, which saves it the wakeup of the other.
  bool defers_check(const pb::Invocation& invocation) {
    return invocation.operation() == pb::Invocation::APPLY && invocation.command().kind() == pb::Command::MAP &&
           check_runner_.may_check_in_group(invocation.command_index()) &&
           (reader_.has_request() || !pipeline_.is_idle());
  }

  void handle_invocation(const pb::Invocation& invocation) {
    const bool is_deferred = defers_check(invocation);
    const uint64_t fuel_limit = invocation.command().fuel_limit();
    if (!is_deferred) {
      pipeline_.wait_until_idle();
    } else if (!output.frames.empty() || fuel_limit == 0 || fuel_limit > kMaxShortFuelLimit) {
      flush_results();
    }
    if (!flush_deadline_) flush_deadline_ = Clock::now() + kFlushInterval;
    const bool is_apply = invocation.operation() == pb::Invocation::APPLY;
    if (is_apply) output.applied_index = invocation.command_index();

    pb::ExecutorEvent event;
    output.is_invoking = true;
    *event.mutable_result() = run_or_exit(
        [&] { return invoker_.run_invocation(records_, invocation, is_deferred ? nullptr : &check_runner_); });
    output.is_invoking = false;
    event.set_is_interpreting(invoker_.is_interpreting());
    if (is_deferred) return pipeline_.add_unchecked_result(invocation.command_index(), std::move(event));
    if (is_apply) {
      pipeline_.add_checked_writes(invocation.command_index(), event.result().writes());
      encode_outcome(*event.mutable_result());
    }
    append_frame(output.frames, event);
  }

  void install_records(const pb::WorkerRequest::Install& install) {
    auto state = decoder_.open_epoch(install.records(), reader_.take_descriptors(install.records().descriptor_count()));
    if (!state) _exit(1);
    if (install.command_index() > output.applied_index) {
      pipeline_.wait_until_idle();
      output.applied_index = install.command_index();
      check_runner_.discard_indexes();
    }
    pipeline_.install_records(install.command_index(), state->records);
    records_.install_records(install.command_index(), std::move(state->records));
  }

  Invoker& invoker_;
  WriteCheckRunner& check_runner_;
  RequestReader reader_;
  SharedEpochDecoder decoder_{kAllSections, /*keeps_descriptors=*/false};
  SpeculativeRecords records_;
  CheckPipeline pipeline_;
  std::optional<Clock::time_point> flush_deadline_;
};

}  // namespace

void run_executor(int descriptor, Invoker& invoker, WriteCheckRunner& check_runner) {
  output.check_runner = &check_runner;
  output.descriptor = descriptor;
  close_range(STDERR_FILENO + 1, descriptor - 1, 0);
  close_range(descriptor + 1, ~0U, 0);
  install_fatal_signal_handler();
  Segment::enable_memory_reuse();
  prepare_thread();
  Executor executor(descriptor, invoker, check_runner);
  confine_executor();

  pb::ExecutorEvent event;
  event.set_process_id(getpid());
  append_frame(output.frames, event);
  executor.serve_requests();
}

}  // namespace clustermap::sandbox
