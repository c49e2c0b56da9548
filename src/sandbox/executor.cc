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
#include "sandbox/confinement.h"
#include "sandbox/request_reader.h"

namespace clustermap::sandbox {
namespace {

// While requests are waiting, results leave in one write per interval.
constexpr auto kFlushInterval = std::chrono::milliseconds(1);
constexpr size_t kSignalStackBytes = 256 << 10;

// The events that are not written yet. It is global because the handler of fatal signals completes it.
struct {
  int descriptor = -1;
  std::string frames;
  std::array<std::string, kStageNames.size()> fault_frames;
  std::atomic<bool> is_invoking = false;  // `frames` does not change while this is true.
  WriteCheckRunner* check_runner = nullptr;
} output;

// Writes the earlier results first, so that the owner can attribute the fault to one invocation.
void report_fatal_signal(int signal_number, siginfo_t* info, void* /*context*/) {
  // A signal from another process says nothing about the invocation. abort() may not signal, so it traps.
  if (output.is_invoking && info->si_code > 0 && !output.check_runner->try_attribute_failure_to_map() &&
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

  static char signal_stack[kSignalStackBytes];
  // To leave an alternate stack, AddressSanitizer would have to read /proc.
  const stack_t stack{.ss_sp = signal_stack,
                      .ss_flags = __has_feature(address_sanitizer) ? SS_DISABLE : 0,
                      .ss_size = sizeof signal_stack};
  check_system_call(sigaltstack(&stack, nullptr), "sigaltstack");
  struct sigaction action = {};
  action.sa_sigaction = report_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGVTALRM}) {
    check_system_call(sigaction(signal_number, &action, nullptr), "sigaction");
  }
}

void flush_output() {
  if (!write_all(output.descriptor, output.frames)) _exit(0);
  output.frames.clear();
}

// An exception is a fault of the host, unless the machine lacks a resource.
pb::InvocationResult run_invocation(Invoker& invoker, SpeculativeRecords& records,
                                    const pb::Invocation& invocation) try {
  output.is_invoking = true;
  pb::InvocationResult result = invoker.run_invocation(records, invocation, output.check_runner);
  output.is_invoking = false;
  return result;
} catch (const std::bad_alloc&) {
  _exit(1);
} catch (const std::system_error&) {
  _exit(1);
} catch (...) {
  __builtin_trap();
}

}  // namespace

void run_executor(int descriptor, Invoker& invoker, WriteCheckRunner& check_runner) {
  output.check_runner = &check_runner;
  output.descriptor = descriptor;
  close_range(STDERR_FILENO + 1, descriptor - 1, 0);
  close_range(descriptor + 1, ~0U, 0);
  install_fatal_signal_handler();
  confine_executor();

  pb::ExecutorEvent event;
  event.set_process_id(getpid());
  append_frame(output.frames, event);
  RequestReader reader(descriptor);
  SharedEpochDecoder decoder(kAllSections, /*keeps_descriptors=*/false);
  SpeculativeRecords records;
  uint64_t applied_index = 0;  // Of the latest command whose writes `records` have.
  std::chrono::steady_clock::time_point flush_deadline;
  while (true) {
    if (!reader.has_request() || std::chrono::steady_clock::now() >= flush_deadline) flush_output();
    const pb::WorkerRequest& request = reader.read_request();
    if (request.has_invocation()) {
      if (output.frames.empty()) flush_deadline = std::chrono::steady_clock::now() + kFlushInterval;
      *event.mutable_result() = run_invocation(invoker, records, request.invocation());
      if (request.invocation().operation() == pb::Invocation::APPLY) {
        encode_outcome(*event.mutable_result());
        applied_index = request.invocation().command_index();
      }
      event.set_is_interpreting(invoker.is_interpreting());
      append_frame(output.frames, event);
    } else if (request.has_install()) {
      const pb::SharedEpoch& shared = request.install().records();
      auto state = decoder.open_epoch(shared, reader.take_descriptors(shared.descriptor_count()));
      if (!state) _exit(1);
      if (request.install().command_index() > applied_index) {
        applied_index = request.install().command_index();
        check_runner.discard_indexes();
      }
      records.install_records(request.install().command_index(), std::move(state->records));
    } else {
      records.discard_speculative_writes();
      check_runner.discard_indexes();
    }
  }
}

}  // namespace clustermap::sandbox
