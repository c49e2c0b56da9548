#include "worker_client/worker_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "net/shared_epoch_sender.h"
#include "os/stall_detector.h"
#include "protocol/framing.h"
#include "worker_client/zygote_process.h"

namespace clustermap {
namespace {

using namespace std::chrono_literals;

constexpr auto kCheckInterval = 100ms;
// Timeouts count checks, so that time in which this process was suspended too does not count.
constexpr int kStallCheckCount = 20;
constexpr int kDiscardCheckCount = 3;
constexpr size_t kMaxQueuedBytes = 512 << 20;
constexpr Backoff kStartBackoff{50ms, 1s};

struct Executor {
  net::ConnectionPtr connection;
  pid_t process_id = 0;  // 0 until it has started.
  size_t unanswered_count = 0;
  size_t discarded_count = 0;  // The oldest of the unanswered invocations.
  int discard_check_count = 0;
  net::SharedEpochSender epoch_sender;
  bool has_current_records = false;
  os::StallDetector stall_detector;
};

}  // namespace

struct WorkerClient::State {
  void ensure_started() {
    if (zygote) return;
    const RecordSet records = handlers.get_records();
    zygote.emplace(loop, module_directory, records.find_record(kModuleHashKey).value_or(""), start_delay,
                   [this] { replace_zygote("exited"); });
    zygote_stall_detector = {};
    start_executor();
  }

  // Waiting for an invocation saves the executor a wakeup for each install.
  void ensure_current_records() {
    if (std::exchange(executor.has_current_records, true)) return;
    store.publish_epoch({.records = handlers.get_records()});
    pb::WorkerRequest request;
    request.mutable_install()->set_command_index(installed_index);
    pb::SharedEpoch& records = *request.mutable_install()->mutable_records();
    records.set_roots(store.encode_roots());
    executor.epoch_sender.pass_generation(*executor.connection, *store.get_generation(), kAllSections, records);
    executor.connection->send_message(request);
  }

  void stop_processes() {
    executor = {};
    zygote.reset();
    start_timer.start_once({}, [this] { ensure_started(); });
  }

  void start_executor() {
    executor = {.connection = zygote->start_executor()};
    executor.connection->start({.on_frame = [this](std::string_view payload) { handle_event(payload); },
                                .on_close =
                                    [this](const std::string&) {
                                      if (executor.process_id == 0) return replace_zygote("failed to start");
                                      replace_executor(Loss::kInterrupted, "exited");
                                    }});
  }

  void handle_event(std::string_view payload) {
    pb::ExecutorEvent event;
    if (!parse_message(payload, event)) event.Clear();
    if (event.has_process_id()) {
      executor.process_id = event.process_id();
      start_delay = {};
    } else if (event.body_case() == pb::ExecutorEvent::BODY_NOT_SET || executor.unanswered_count == 0) {
      replace_executor(Loss::kInterrupted, "sent an unexpected event");
    } else if (!event.has_result()) {
      fault_stage = event.fault_stage();
      replace_executor(executor.discarded_count == 0 ? Loss::kFaulted : Loss::kInterrupted, "faulted");
    } else {
      if (!std::exchange(is_interpreting, event.is_interpreting()) && is_interpreting)
        spdlog::warn("module_interpreted");
      --executor.unanswered_count;
      if (executor.discarded_count == 0) return handlers.on_result(std::move(*event.mutable_result()));
      if (--executor.discarded_count == 0) executor.discard_check_count = 0;
    }
  }

  void check_progress() {
    if (!zygote) return;
    const size_t queued_bytes = executor.connection->get_queued_bytes();
    const bool has_executor_work = queued_bytes > 0 || executor.unanswered_count > 0;
    if (zygote_stall_detector.count_idle_checks(zygote->get_process_id(), executor.process_id == 0) >=
        kStallCheckCount) {
      replace_zygote("stalled");
    } else if (executor.stall_detector.count_idle_checks(executor.process_id, has_executor_work) >= kStallCheckCount ||
               queued_bytes > kMaxQueuedBytes) {
      replace_executor(Loss::kInterrupted, "stalled");
    } else if (executor.discarded_count > 0 && executor.process_id != 0 &&
               ++executor.discard_check_count >= kDiscardCheckCount) {
      replace_executor(Loss::kInterrupted, "still runs discarded invocations");
    } else if (!has_executor_work) {
      // An idle executor would keep its generation in memory.
      ensure_current_records();
    }
  }

  void replace_zygote(std::string_view reason) {
    stop_processes();
    start_delay = kStartBackoff.get_next_delay(start_delay);
    report_loss(Loss::kInterrupted, "zygote", reason);
  }

  void replace_executor(Loss loss, std::string_view reason) {
    start_executor();
    report_loss(loss, "executor", reason);
  }

  void report_loss(Loss loss, std::string_view process, std::string_view reason) {
    spdlog::warn("worker_replaced process={} reason={}", process, reason);
    ++restart_count;
    handlers.on_loss(loss);
  }

  net::EventLoop& loop;
  std::filesystem::path module_directory;
  Handlers handlers;
  std::optional<ZygoteProcess> zygote{};
  os::StallDetector zygote_stall_detector{};
  Executor executor{};
  net::Clock::duration start_delay{};
  StoreWriter store{};
  CommandIndex installed_index = 0;
  uint32_t restart_count = 0;
  bool is_interpreting = false;
  std::string fault_stage{};
  net::Timer start_timer{loop};
  net::Timer check_timer{loop};
};

WorkerClient::WorkerClient(net::EventLoop& loop, std::filesystem::path module_directory, Handlers handlers)
    : state_(std::make_unique<State>(loop, std::move(module_directory), std::move(handlers))) {
  reload_records();
  state_->check_timer.start_periodic(kCheckInterval, [state = state_.get()] { state->check_progress(); });
}

WorkerClient::~WorkerClient() = default;

void WorkerClient::invoke(pb::Invocation invocation) {
  state_->ensure_started();
  state_->ensure_current_records();
  pb::WorkerRequest request;
  *request.mutable_invocation() = std::move(invocation);
  state_->executor.connection->send_message(request);
  ++state_->executor.unanswered_count;
}

void WorkerClient::refresh_records(CommandIndex command_index) {
  state_->installed_index = command_index;
  state_->executor.has_current_records = false;
}

void WorkerClient::discard_speculative_writes() {
  if (!state_->zygote) return;
  pb::WorkerRequest request;
  request.set_discard_speculative_writes(true);
  state_->executor.connection->send_message(request);
  state_->executor.discarded_count = state_->executor.unanswered_count;
}

void WorkerClient::restart_executor() {
  if (state_->zygote) state_->start_executor();
}

void WorkerClient::reload_records() { state_->stop_processes(); }

uint32_t WorkerClient::get_restart_count() const { return state_->restart_count; }

const std::string& WorkerClient::get_fault_stage() const { return state_->fault_stage; }

bool WorkerClient::is_interpreting() const { return state_->is_interpreting; }

}  // namespace clustermap
