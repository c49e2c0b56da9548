#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "os/files.h"
#include "peer_bench.h"

namespace clustermap::bench {

std::vector<TimeNs> schedule_commands(const Options& options) {
  std::mt19937_64 engine(options.seed);
  std::exponential_distribution gap_seconds(options.rate);
  std::vector<TimeNs> offsets;
  for (double offset = gap_seconds(engine); offset < options.duration_seconds; offset += gap_seconds(engine)) {
    offsets.push_back(sim::to_nanoseconds(offset));
  }
  return offsets;
}

TimeNs announce_load(const Options& options) {
  fmt::print("Running the load for {} s\n", options.duration_seconds);
  std::fflush(stdout);
  return get_time_ns();
}

}  // namespace clustermap::bench

int main(int argument_count, char** arguments) try {
  using namespace clustermap;
  bench::Options options;
  std::string samples_file;
  CLI::App app("Runs the reference load against etcd, or against plain TCP writes. bench/run calls it.");
  app.option_defaults()->always_capture_default();
  app.add_option("--samples", samples_file, "CSV file for the latencies of each command");
  CLI::Option* role = app.add_option("--role", "Of this process in a run on several machines")
                          ->check(CLI::IsMember({"publish", "forward", "receive"}));
  app.add_option("--upstreams", options.upstreams, "HOST:PORT,...")->delimiter(',')->needs(role);
  app.add_flag("--etcd", options.is_etcd, "The upstreams are etcd's members or proxies")->needs(role);
  app.add_option("--listen-port", options.listen_port, "For the floor's downstreams")->needs(role);
  CLI::Option* ports =
      app.add_option("--etcd-ports", options.ports, "On 127.0.0.1; the first takes the writes")->delimiter(',');
  app.add_option("--subscribers", options.subscriber_count, "0 measures only etcd's commits");
  app.add_option("--agents", options.agent_count, "Agent processes of the floor")->excludes(ports);
  app.add_option("--receivers", options.receiver_count, "Subscriber processes")->check(CLI::PositiveNumber);
  app.add_option("--senders", options.sender_count, "Server processes of the TCP floor")->check(CLI::PositiveNumber);
  app.add_option("--writers", options.writer_count, "Closed-loop writers, without subscribers")->needs(ports);
  app.add_option("--rate", options.rate, "Commands per second")->check(CLI::PositiveNumber);
  app.add_option("--duration", options.duration_seconds, "Seconds of load")->check(CLI::PositiveNumber);
  app.add_option("--batch-ms", options.batch_ms, "Interval between batches")->check(CLI::Range(0.1, 1e6));
  app.add_option("--seed", options.seed, "Seed of the schedule and the payloads");
  CLI11_PARSE(app, argument_count, arguments);
  if (*role) {
    run_machine_role(role->as<std::string>(), options);
    return 0;
  }
  if (samples_file.empty()) throw std::invalid_argument("--samples or --role is required");
  if (options.subscriber_count == 0 && options.ports.empty()) {
    throw std::invalid_argument("--subscribers or --etcd-ports is required");
  }
  if (options.agent_count > options.subscriber_count) throw std::invalid_argument("--agents exceeds --subscribers");

  std::string text = "scheduled_ms,commit_ms,propagation_ms\n";
  for (const bench::Sample& sample :
       options.subscriber_count > 0 ? measure_propagation(options) : measure_commits(options)) {
    text += fmt::format("{},{},{}\n", sim::to_milliseconds(sample.offset), sim::to_milliseconds(sample.commit),
                        sample.propagation ? fmt::to_string(sim::to_milliseconds(*sample.propagation)) : "");
  }
  os::write_file(samples_file, text, 0644);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "peer_bench: %s\n", error.what());
  return 1;
}
