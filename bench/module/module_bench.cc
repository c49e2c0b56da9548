// Times commands and queries in the sandbox, on SCALE times the reference map. Keys are uniformly random.
// Usage: module_bench [SCALE [NAME_FILTER [MAX_RUN_COUNT]]]
#include <fmt/core.h>

#include <chrono>
#include <random>

#include "module_support/sandboxed_map.h"

namespace clustermap::module_support {
namespace {

using Clock = std::chrono::steady_clock;

class Benchmark {
 public:
  Benchmark(uint32_t scale, std::string filter, size_t max_run_count)
      : scale_(scale), filter_(std::move(filter)), max_run_count_(max_run_count), map_(make_reference_map(scale)) {}

  // In `pattern`, %N stands for a random daemon id or client number and %K for that daemon's public key.
  void time_operation(std::string_view name, pb::Invocation::Operation operation, std::string_view pattern,
                      std::string_view principal = "admin") {
    std::vector<Clock::duration> durations;
    pb::InvocationResult result;
    if (name.find(filter_) == std::string_view::npos) return;
    const auto deadline = Clock::now() + std::chrono::microseconds(50) * max_run_count_;
    while (durations.size() < 3 || (durations.size() < max_run_count_ && Clock::now() < deadline)) {
      const pb::Command command = make_command(expand_pattern(std::string(pattern)), principal);
      const auto start = Clock::now();
      result = name == "check_map" ? map_.check_map() : map_.run_operation(operation, command);
      durations.push_back(Clock::now() - start);
    }
    std::ranges::sort(durations);
    fmt::print("{:<44} {:>12.1f} {:>11} {:>11} {:>7} {}\n", name,
               std::chrono::duration<double, std::micro>(durations[durations.size() / 2]).count(), result.fuel_used(),
               result.fuel_limit(), result.writes_size(), result.error().message().substr(0, 60));
  }

 private:
  std::string expand_pattern(std::string text) {
    const uint32_t number = engine_() % (size_t{4000} * scale_);
    for (size_t offset = text.find('%'); offset != std::string::npos; offset = text.find('%')) {
      text.replace(offset, 2, text[offset + 1] == 'N' ? std::to_string(number) : make_public_key(number));
    }
    return text;
  }

  uint32_t scale_;
  std::string filter_;
  size_t max_run_count_;
  SandboxedMap map_;
  std::mt19937 engine_;
};

struct CommandCase {
  std::string_view type;
  std::string_view fields;
  std::string_view principal = "admin";
};

constexpr CommandCase kCommandCases[] = {
    {"client.grant", R"("name":"new-%N","public_keys":["%K"],"pools":{"pool-3":"rw"})"},
    {"client.revoke", R"("name":"vm-%N")"},
    {"blocklist.add", R"("client":"vm-%N","instance_id":"2","ttl_seconds":3600)"},
    {"blocklist.add", R"("address":"192.0.2.7")"},
    {"blocklist.remove", R"("client":"vm-%N","instance_id":"1")"},
    {"daemon.create", R"("id":9000%N,"host":"host-0","rack":"rack-0","weight":7,"public_key":"%K")"},
    {"daemon.reweight", R"("id":%N,"weight":7.25)"},
    {"daemon.mark_out", R"("id":%N)"},
    {"daemon.fail", R"("id":%N,"up_from_epoch":1,"reason":"reports")", kControllerPrincipal},
    {"daemon.boot",
     R"("id":%N,"instance_id":"2","public_key":"%K","addresses":["10.9.0.1:1"],"previous_up_from_epoch":1)",
     kControllerPrincipal},
    {"override.set", R"("pool":"pool-3","pg":%N,"daemons":[1,201,401])"},
    {"flag.set", R"("flag":"noout","scope":"rack:rack-3")"},
    {"pool.create", R"("name":"new-%N","pg_count":4096,"size":3)"},
    {"pool.update", R"("name":"pool-3","quota_bytes":%N)"},
    {"host.move", R"("host":"host-3","rack":"rack-7")"},
    {"pool.revoke_grants", R"("name":"pool-0","confirm":"pool-0")"},
    {"daemon.mark_in", R"("id":%N,"inject":{"kind":"infinite_loop","stage":"apply"})"},
};

constexpr std::string_view kTargets[] = {"/v1/daemons/%N",
                                         "/v1/pools/pool-3",
                                         "/v1/clients/vm-%N",
                                         "/v1/daemons",
                                         "/v1/daemons?host=host-3",
                                         "/v1/daemons?rack=rack-3",
                                         "/v1/daemons?up=false",
                                         "/v1/pools",
                                         "/v1/clients",
                                         "/v1/clients?pool=pool-3",
                                         "/v1/blocklist",
                                         "/v1/blocklist?address=192.0.2.7",
                                         "/v1/overrides",
                                         "/v1/overrides?daemon=%N",
                                         "/v1/flags",
                                         "/v1/tokens",
                                         "/v1/relays",
                                         "/v1/members",
                                         "/v1/placement?pool=pool-3&pg=%N",
                                         "/v1/topology",
                                         "/v1/health"};

void run_benchmark(Benchmark benchmark) {
  fmt::print("{:<44} {:>12} {:>11} {:>11} {:>7} {}\n", "operation", "median_us", "fuel_used", "fuel_limit", "writes",
             "error");
  for (const auto& [type, fields, principal] : kCommandCases) {
    benchmark.time_operation(type, pb::Invocation::APPLY, fmt::format(R"({{"type":"{}",{}}})", type, fields),
                             principal);
  }
  for (const std::string_view target : kTargets) benchmark.time_operation(target, pb::Invocation::QUERY, target);
  benchmark.time_operation("preview of daemon.mark_out", pb::Invocation::PREVIEW,
                           R"({"type":"daemon.mark_out","id":%N})");
  benchmark.time_operation("check_map", pb::Invocation::APPLY, "");
}

}  // namespace
}  // namespace clustermap::module_support

int main(int argc, char** argv) try {
  clustermap::module_support::run_benchmark({argc > 1 ? static_cast<uint32_t>(std::stoul(argv[1])) : 1,
                                             argc > 2 ? argv[2] : "", argc > 3 ? std::stoul(argv[3]) : 5000});
} catch (const std::exception& exception) {
  std::fprintf(stderr, "%s\n", exception.what());
  return 1;
}
