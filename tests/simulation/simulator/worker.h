#pragma once

#include <deque>
#include <map>

#include "base/ids.h"
#include "protocol/epoch_codec.h"
#include "protocol/worker.pb.h"
#include "simulator/scheduler.h"

namespace clustermap::simulation {

// The body of a simulated command is one of these, or else the key of the record that it updates.
inline constexpr std::string_view kTrapCommand = "!trap";                // Traps in the module.
inline constexpr std::string_view kWorkerCrashCommand = "!crash";        // Crashes every worker process.
inline constexpr std::string_view kNondeterministicCommand = "!random";  // Has another result on every member.
// An update that also responds with one of three values at random, so that some members agree and others do not.
inline constexpr std::string_view kUnstableCommand = "t/unstable";
// A command with this fuel limit needs more.
inline constexpr uint64_t kUnderestimatedFuelLimit = 1000;

using Records = std::map<std::string, std::string, std::less<>>;

Records copy_records(const RecordSet& record_set);
// The value after one update. It depends on every earlier update of the record and on their order.
std::string compute_updated_value(std::string_view old_value, std::string_view request_id);

// Stands in for a worker process and the module, with the contract of WorkerClient.
class Worker {
 public:
  Worker(MemberId member_id, Scheduler& scheduler) : member_id_(member_id), scheduler_(scheduler) {}

  void invoke(pb::Invocation invocation) { requests_.push_back({std::move(invocation), installed_index_, records_}); }
  void refresh_records(CommandIndex command_index, const RecordSet& records);
  void discard_speculative_writes();
  void load_records(const RecordSet& record_set);
  // Makes every later update wrong, in a way that is unique to this member, until the next load_records().
  void corrupt_memory() { is_corrupt_ = true; }

  bool has_invocation() const { return !requests_.empty(); }
  // Runs the oldest invocation. Returns nullopt if it crashes the process.
  std::optional<pb::InvocationResult> run_invocation();

 private:
  // An invocation, and what was installed when it was sent.
  struct Request {
    pb::Invocation invocation;
    CommandIndex installed_index;
    RecordSet records;
  };

  std::string_view read_record(const std::string& key) const;

  MemberId member_id_;
  Scheduler& scheduler_;
  bool is_corrupt_ = false;
  CommandIndex installed_index_ = 0;
  RecordSet records_;
  std::map<CommandIndex, Writes> speculative_writes_;
  std::deque<Request> requests_;
};

}  // namespace clustermap::simulation
