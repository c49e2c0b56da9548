// Times one worker through WorkerClient, as a replica uses it, on the reference map: `worker_benchmark [SCALE]`.
#include <spdlog/spdlog.h>

#include <cmath>
#include <random>

#include "module_support/test_map.h"
#include "net/child_process.h"
#include "protocol/log.pb.h"
#include "sandbox/worker.h"
#include "unit/sandbox/invocations.h"
#include "worker_client/worker_client.h"

namespace clustermap::sandbox {
namespace {

using module_support::json;
using Microseconds = std::chrono::duration<double, std::micro>;

constexpr size_t kPipelineDepth = 1000;

// Applies commands and installs each result at once.
class ApplyDriver {
 public:
  ApplyDriver(module_support::TestMap map, std::string_view wasm) : map_(std::move(map)) {
    map_.records = make_module_records(wasm, map_.records);
  }

  // Returns the mean time per command. Each result must have `expected_verdict`; a crash counts as FAULT.
  Microseconds time_commands(const std::vector<pb::Command>& commands, size_t pipeline_depth,
                             pb::InvocationResult::Verdict expected_verdict = pb::InvocationResult::OK) {
    unsent_ = commands;
    unanswered_count_ = commands.size();
    expected_verdict_ = expected_verdict;
    const auto start_time = net::Clock::now();
    for (size_t count = 0; count < pipeline_depth; ++count) send_next_command();
    loop_.run();
    return Microseconds(net::Clock::now() - start_time) / commands.size();
  }

 private:
  void send_next_command() {
    if (unsent_.empty()) return;
    pb::Invocation invocation = map_.make_invocation(pb::Invocation::APPLY, unsent_.front());
    invocation.set_command_index(++sent_index_);
    worker_.invoke(std::move(invocation));
    unsent_ = unsent_.subspan(1);
  }

  void finish_command(pb::InvocationResult::Verdict verdict, const std::string& encoded_outcome) {
    if (verdict != expected_verdict_) throw std::runtime_error("unexpected verdict " + std::to_string(verdict));
    pb::Outcome outcome;
    outcome.ParseFromString(encoded_outcome);
    apply_writes(map_.records, outcome.writes());
    worker_.refresh_records(++installed_index_);
    send_next_command();
    if (--unanswered_count_ == 0) loop_.stop();
  }

  module_support::TestMap map_;
  std::span<const pb::Command> unsent_;
  size_t unanswered_count_ = 0;
  CommandIndex sent_index_ = map_.command_index;
  CommandIndex installed_index_ = sent_index_;
  pb::InvocationResult::Verdict expected_verdict_ = pb::InvocationResult::OK;
  net::EventLoop loop_;
  WorkerClient worker_{loop_,
                       {},
                       {.get_records = [this] { return map_.records; },
                        .on_result = [this](const auto& result) { finish_command(result.verdict(), result.outcome()); },
                        .on_loss = [this](auto) { finish_command(pb::InvocationResult::FAULT, {}); }}};
};

// `make_body` receives a key index below `key_count`, with a Zipf distribution.
std::vector<pb::Command> make_commands(size_t count, uint32_t key_count,
                                       const std::function<json(uint32_t)>& make_body) {
  std::mt19937 random(count);
  std::uniform_real_distribution<double> distribution;
  std::vector<pb::Command> commands(count);
  for (pb::Command& command : commands) {
    const auto key_index = static_cast<uint32_t>(std::pow(key_count, distribution(random))) - 1;
    command = module_support::make_command(make_body(key_index).dump());
  }
  return commands;
}

json make_reweight(uint32_t id) {
  return {{"type", "daemon.reweight"}, {"id", id}, {"weight", 6 + rand() % 1000 / 1e3}};
}

json make_grant(uint32_t index) {
  return {{"type", "client.grant"},
          {"name", fmt::format("vm-{}", index)},
          {"public_keys", {module_support::make_public_key(rand())}},
          {"pools", {{"pool-0", "rw"}}}};
}

json make_fence(uint32_t index) {
  return {{"type", "blocklist.add"}, {"client", fmt::format("vm-{}", index)}, {"instance_id", std::to_string(rand())}};
}

void print_time(std::string_view name, Microseconds time) {
  fmt::print("{:<44}{:>12.1f} us{:>10.0f}/s\n", name, time.count(), 1e6 / time.count());
}

void run_benchmark(uint32_t scale) {
  spdlog::set_level(spdlog::level::err);
  const module_support::TestMap map = module_support::make_reference_map(scale);
  ApplyDriver native(map, get_embedded_module().wasm);
  print_time("first result of a new worker", native.time_commands(make_commands(1, 4000, make_reweight), 1));
  print_time("daemon.reweight, one at a time", native.time_commands(make_commands(5000, 4000, make_reweight), 1));
  print_time("daemon.reweight, pipelined",
             native.time_commands(make_commands(100'000, 4000 * scale, make_reweight), kPipelineDepth));
  print_time("client.grant, pipelined",
             native.time_commands(make_commands(100'000, 60'000 * scale, make_grant), kPipelineDepth));
  print_time("blocklist.add, pipelined",
             native.time_commands(make_commands(20'000, 60'000 * scale, make_fence), kPipelineDepth));
  for (const char* kind :
       {"throw", "out_of_bounds_write", "deep_recursion", "unbounded_allocation", "infinite_loop", "worker_crash"}) {
    const auto commands = make_commands(100, 4000, [kind](uint32_t id) {
      json body = make_reweight(id);
      body["inject"] = {{"kind", kind}, {"stage", "apply"}};
      return body;
    });
    print_time(fmt::format("{}, one at a time", kind), native.time_commands(commands, 1, pb::InvocationResult::FAULT));
  }

  // An empty custom section changes the hash, so the worker has no shared object for this module.
  ApplyDriver interpreter(map, std::string(get_embedded_module().wasm).append("\0\1\0", 3));
  print_time("interpreter: first result", interpreter.time_commands(make_commands(1, 4000, make_reweight), 1));
  print_time("interpreter: daemon.reweight", interpreter.time_commands(make_commands(300, 4000, make_reweight), 100));
  print_time("interpreter: client.grant", interpreter.time_commands(make_commands(300, 4000, make_grant), 100));
}

}  // namespace
}  // namespace clustermap::sandbox

int main(int argument_count, char** arguments) try {
  using namespace clustermap;
  if (argument_count > 1 && std::string_view(arguments[1]) == "worker") {
    return sandbox::run_worker(net::ChildProcess::kInheritedDescriptor, {}, sandbox::get_embedded_module());
  }
  sandbox::run_benchmark(argument_count > 1 ? std::stoul(arguments[1]) : 1);
  return 0;
} catch (const std::exception& error) {
  spdlog::error("{}", error.what());
  return 1;
}
