#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "net/event_loop.h"
#include "protocol/epoch_codec.h"
#include "protocol/worker.pb.h"

namespace clustermap {

// Owns one worker (`clustermapd worker --module-directory D`), keeps its records current, and replaces it when
// it exits or stops making progress. Never blocks the event loop, and calls handlers only from it. Requests take effect
// in call order and are queued while a replacement starts. A worker that consumes CPU time is making progress,
// however slowly: fuel bounds its work.
class WorkerClient {
 public:
  enum class Loss {
    kFaulted,      // The process itself faulted (SIGSEGV, SIGSYS, ...) during the oldest unanswered invocation.
    kInterrupted,  // It was killed or stopped, or fell too far behind, which says nothing about any invocation.
  };
  struct Handlers {
    // Returns all records installed so far, which the worker maps read-only. invoke() may call it.
    std::function<RecordSet()> get_records;
    // Answers the oldest unanswered invocation.
    std::function<void(pb::InvocationResult)> on_result;
    // Unanswered invocations and speculative writes are lost. The handler may invoke again at once.
    std::function<void(Loss)> on_loss;
  };

  WorkerClient(net::EventLoop& loop, std::filesystem::path module_directory, Handlers handlers);
  ~WorkerClient();

  void invoke(pb::Invocation invocation);
  // Reports that get_records() has changed, and now includes the commands up to `command_index`, whose speculative
  // writes the worker drops.
  void refresh_records(CommandIndex command_index);
  // Drops all speculative writes. Unanswered invocations get no result and cause no kFaulted.
  // If they do not end promptly, the worker is replaced, with kInterrupted.
  void discard_speculative_writes();
  // As discard_speculative_writes(), and replaces the process that ran the module with a fork of one that never has.
  // Takes a few milliseconds.
  void restart_executor();
  // As restart_executor(), and replaces the zygote, which loads the code of the active module in get_records().
  void reload_records();
  uint32_t get_restart_count() const;
  // The stage of the invocation at the latest kFaulted, as in pb::Fault.
  const std::string& get_fault_stage() const;
  // True if the latest result came from the interpreter, because this member has no shared object for the module.
  bool is_interpreting() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace clustermap
