#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "clustermap-sim/process_pool.h"
#include "clustermap-sim/reference_map.h"
#include "clustermap-sim/simulation.h"
#include "clustermap-sim/subscriber_process.h"

namespace clustermap::sim {
namespace {

constexpr int kViolationExitCode = 1;
constexpr int kErrorExitCode = 2;

void add_fleet_options(CLI::App& app, Options& options) {
  app.option_defaults()->group("Fleet")->take_last();
  app.add_option("--daemons", options.daemon_count, "Storage daemons")->check(CLI::Range(0, 80'000));
  app.add_option("--clients", options.client_count, "VM clients")->check(CLI::Range(0, 2'000'000));
  app.add_option("--identities", options.max_identity_count, "Client identities, which further clients share")
      ->default_str("one for each client")
      ->check(CLI::Range(1, 2'000'000));
  app.add_option("--map-scale", options.map_scale, "Multiplies the map's records, but not the subscribers")
      ->check(CLI::Range(1, 10));
  app.add_option("--fail-rack-at", options.rack_failure_seconds, "Fail one rack this many seconds into the load")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--failed-racks", options.failed_rack_count,
                 "The racks that --fail-rack-at fails or --partition-rack-at cuts off together, of 20")
      ->check(CLI::Range(1, 7));
  app.add_option("--partition-rack-at", options.rack_partition_seconds,
                 "Cut one rack's data network this many seconds into the load")
      ->check(CLI::NonNegativeNumber)
      ->excludes("--fail-rack-at");
  app.add_flag("--pg-peers-report", options.do_pg_peers_report,
               "A failed or isolated daemon is reported by all daemons with which it shares a PG, instead of 3 or 10");
  app.add_option("--stalled", options.stalled_count, "Additional subscribers that read nothing during the load")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--drop-cache", options.cacheless_count,
                 "Subscribers, clients first, that download the whole map after a disconnect");
  app.add_flag("--agents", options.uses_agents, "Run an agent process for each host, and attach the subscribers to it");
  app.add_flag("--rack-relays", options.uses_rack_relays,
               "Run two relays for each rack of 40 hosts; needs ca.key beside the CA certificate")
      ->needs("--agents");
  app.add_flag("--relays-beside-agents", options.has_relays_beside_agents,
               "With --listen: run a rack's relays on the machine of its agents, instead of two others")
      ->needs("--rack-relays");
  app.add_option("--standalone-relays", options.standalone_relay_count,
                 "Relays of one process each between the members and the racks' relays")
      ->needs("--rack-relays")
      ->check(CLI::Range(0, 1000));
  app.add_flag("--peering", options.has_peering, "Mark the failed rack out and in again, while its PGs' daemons peer")
      ->needs("--fail-rack-at", "--agents");
  app.add_flag("--load-only", options.is_load_only, "Connect no fleet; --daemons and --clients only size the map")
      ->excludes("--fail-rack-at", "--partition-rack-at", "--stalled", "--drop-cache", "--agents");
  app.add_option("--processes", options.process_count, "Processes that hold the subscribers; 0 is automatic")
      ->check(CLI::Range(0, 4000));
  app.add_option("--listen", options.listen_address,
                 "HOST:PORT at which --processes subscriber processes of other machines join");
}

void add_cell_options(CLI::App& app, Options& options) {
  app.option_defaults()->group("Cell");
  app.add_option("--map-daemons", options.map_daemon_count, "Daemons in the map, of which --daemons run")
      ->check(CLI::Range(0, 80'000));
  app.add_option("--map-clients", options.map_client_count, "Clients in the map, of which --clients run")
      ->check(CLI::Range(0, 2'000'000));
  app.add_option("--sites", options.site_count, "Divide the racks among these sites, and place one copy in each site")
      ->check(CLI::Range(3U, kRackCount));
  app.add_flag("--placement-clients", options.has_placement_clients, "Grant the clients only topology and pools")
      ->needs("--agents");
  app.add_flag("--status-reports,!--no-status-reports", options.sends_status_reports,
               "Every daemon reports its disk and its PGs")
      ->needs("--agents")
      ->take_last();
  app.add_option("--fullest-disk-percent", options.fullest_disk_percent,
                 "The usage of the fullest disk in the first status reports")
      ->check(CLI::Range(1U, 100U));
  app.add_option("--fail-site-at", options.site_failure_seconds,
                 "A site falls silent this many seconds into the load, is fenced and evacuated, and returns")
      ->check(CLI::NonNegativeNumber)
      ->needs("--sites", "--agents")
      ->excludes("--fail-rack-at", "--partition-rack-at", "--identities", "--stalled");
}

void add_load_options(CLI::App& app, Options& options) {
  app.option_defaults()->group("Load");
  const CLI::Range rate_range(0.0, 1e6);
  const CLI::Range percent_range(0.0, 100.0);
  std::vector<std::string> poison_kinds = options.mix.poison_kinds;
  poison_kinds.emplace_back("worker_crash");
  app.add_option("--rate", options.rate, "Commands per second, open loop with Poisson arrivals")->check(rate_range);
  app.add_option("--writers", options.writer_count, "Closed-loop writers, instead of --rate")
      ->check(CLI::Range(0, 10'000));
  app.add_option("--burst-rate", options.burst_rate, "Changes per second of a second principal")->check(rate_range);
  app.add_option("--burst-at", options.burst_start_seconds, "Start that burst this many seconds into the load")
      ->needs("--burst-rate")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--burst-duration", options.burst_duration_seconds, "Seconds after which it sends nothing more")
      ->needs("--burst-at")
      ->check(CLI::PositiveNumber);
  app.add_option("--burst-batch", options.burst_batch_size, "Changes in each of its commands")
      ->needs("--burst-rate")
      ->check(CLI::Range(1, 1000));
  app.add_option("--reweight-at", options.mass_reweight_seconds,
                 "A second principal reweights every daemon this many seconds into the load")
      ->check(CLI::NonNegativeNumber)
      ->excludes("--partition-rack-at", "--fail-site-at");
  app.add_option("--duration", options.duration_seconds, "Seconds of load")->check(CLI::Range(0.01, 1e6));
  app.add_flag("--interactive", options.is_interactive, "Take commands from standard input, whose end ends the load");
  app.add_option("--malformed-percent", options.mix.malformed_percent, "Share of malformed commands")
      ->check(percent_range);
  app.add_option("--poison-percent", options.mix.poison_percent, "Share of commands that hit a bug in a test build")
      ->check(percent_range);
  app.add_option("--poison-kinds", options.mix.poison_kinds, "Comma-separated kinds of injected bugs")
      ->delimiter(',')
      ->default_str("all but worker_crash")
      ->check(CLI::IsMember(poison_kinds));
  app.add_option("--seed", options.seed, "Seed of the commands and their schedule");
}

void validate_options(const Options& options, bool is_joining) {
  if ((is_joining || !options.listen_address.empty()) && options.process_count == 0) {
    throw std::invalid_argument("--listen and --join need --processes");
  }
  if (options.rack_failure_seconds && options.daemon_count < kMinDaemonCount) {
    throw std::invalid_argument(fmt::format("--fail-rack-at needs at least {} --daemons", kMinDaemonCount));
  }
  if (options.failed_rack_count > 1 && !options.rack_failure_seconds && !options.rack_partition_seconds) {
    throw std::invalid_argument("--failed-racks needs --fail-rack-at or --partition-rack-at");
  }
  if (options.rack_partition_seconds && options.daemon_count < 2 * kRackCount) {
    throw std::invalid_argument(fmt::format("--partition-rack-at needs at least {} --daemons", 2 * kRackCount));
  }
  if ((options.site_failure_seconds || options.failed_rack_count > 1) && options.daemon_count < kRackCount) {
    throw std::invalid_argument(
        fmt::format("--fail-site-at and --failed-racks need at least {} --daemons", kRackCount));
  }
  if (options.rack_failure_seconds && options.mass_reweight_seconds > options.rack_failure_seconds) {
    throw std::invalid_argument("--reweight-at must not exceed --fail-rack-at");
  }
  for (const auto& [name, seconds] :
       {std::pair{"--fail-rack-at", options.rack_failure_seconds},
        std::pair{"--partition-rack-at", options.rack_partition_seconds},
        std::pair{"--fail-site-at", options.site_failure_seconds}, std::pair{"--burst-at", options.burst_start_seconds},
        std::pair{"--reweight-at", options.mass_reweight_seconds}}) {
    if (seconds > options.duration_seconds) {
      throw std::invalid_argument(fmt::format("{} {} exceeds --duration {}", name, *seconds, options.duration_seconds));
    }
  }
}

void raise_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Returns a closed stream for an empty `path`.
std::ofstream open_output(const std::filesystem::path& path) {
  std::ofstream stream;
  if (path.empty()) return stream;
  stream.open(path);
  if (!stream) throw std::system_error(errno, std::system_category(), "cannot write " + path.string());
  stream.exceptions(std::ios::badbit | std::ios::failbit);
  return stream;
}

int run_coordinator(const Options& options) {
  std::ofstream report_stream = open_output(options.report_file);
  std::ofstream samples_stream = open_output(options.samples_file);
  const RunRecord run = run_simulation(options);
  const nlohmann::ordered_json report = build_report(options, run);
  fmt::print("{}", format_summary(report));
  if (report_stream.is_open()) report_stream << report.dump(2) << '\n' << std::flush;
  if (samples_stream.is_open()) samples_stream << format_samples(run) << std::flush;
  return report["violations"].empty() ? 0 : kViolationExitCode;
}

int run_program(int argument_count, char** arguments) {
  CLI::App app(
      "Runs a simulated fleet and a command load against a cluster, and checks every answer.\n"
      "Exit status: 0 if every check holds, 1 after a violation, 2 if the run could not be made.");
  app.set_version_flag("--version", "clustermap-sim " CLUSTERMAP_VERSION);
  Options options;
  std::string coordinator_address;
  app.option_defaults()->always_capture_default();
  app.add_option("--config", options.config_file, "client.toml with an admin token")
      ->required()
      ->envname("CLUSTERMAP_CONFIG");
  app.add_option("--report", options.report_file, "Write the report to this JSON file");
  app.add_option("--samples", options.samples_file, "Write the latencies of each command to this CSV file");
  app.add_option("--timeout", options.timeout_seconds, "Seconds to wait for the cluster before a step fails")
      ->check(CLI::Range(0.1, 1e6));
  add_fleet_options(app, options);
  app.add_option("--join", coordinator_address,
                 "Run only --processes subscriber processes, for the simulator at this HOST:PORT")
      ->excludes("--listen");
  app.add_option("--subscriber-process", options.scratch_directory)->group("");
  app.add_flag("--joined", options.has_joined)->group("");
  add_cell_options(app, options);
  add_load_options(app, options);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kErrorExitCode;
  }
  validate_options(options, !coordinator_address.empty());

  raise_file_limit();
  setlinebuf(stdout);
  if (!options.scratch_directory.empty()) {
    prctl(PR_SET_NAME, "sim-subscribers");
    run_subscriber_process(options, net::ChildProcess::kInheritedDescriptor);
  } else if (!coordinator_address.empty()) {
    join_coordinator(options, coordinator_address);
  } else {
    return run_coordinator(options);
  }
  return 0;
}

}  // namespace
}  // namespace clustermap::sim

int main(int argument_count, char** arguments) {
  try {
    return clustermap::sim::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "clustermap-sim: %s\n", error.what());
    return clustermap::sim::kErrorExitCode;
  }
}
