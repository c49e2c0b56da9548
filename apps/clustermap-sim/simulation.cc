#include "clustermap-sim/simulation.h"

#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <ranges>

#include "base/encoding.h"
#include "base/generation.h"
#include "clustermap-sim/background_load.h"
#include "clustermap-sim/peering_wave.h"
#include "clustermap-sim/pool_placements.h"
#include "clustermap-sim/process_pool.h"
#include "clustermap-sim/site_failure.h"
#include "clustermap-sim/status_reports.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/witnesses.h"

namespace clustermap::sim {
namespace {

// On nearly full disks, a valid change of placement may not fit.
void expect_capacity_refusals(Commands& commands) {
  for (Command& command : commands) {
    const Outcome& outcome = command.outcome;
    if (outcome.error_code != "unsafe_change" || outcome.error_message.find("% full") == std::string::npos) continue;
    command.expectation = outcome.status == CommandStatus::kRefused ? Expectation::kRefused : Expectation::kRejected;
  }
}

constexpr size_t kReportsPerDaemon = 3;
constexpr double kRackReportSeconds = 2;
constexpr double kRackOutageSeconds = 10;
constexpr double kSiteOutageSeconds = 15;
constexpr size_t kEvacuationWriterCount = 4;
constexpr size_t kPeersPerPartitionedDaemon = 10;
// Longer than the 10 s after which a daemon of a down rack may boot again.
constexpr double kRackPartitionSeconds = 25;
constexpr size_t kSingleFailureCount = 3;
constexpr double kSingleFailureGapSeconds = 1.5;
constexpr double kDaemonRestartGapSeconds = 0.9;
constexpr double kWaveGapSeconds = 2;
constexpr const char* kBurstTokenRevokeBody = R"({"type":"token.revoke","name":"sim-burst"})";

class Simulation {
 public:
  explicit Simulation(const Options& options)
      : options_(options),
        access_(load_cluster_access(options.config_file)),
        timeout_(to_nanoseconds(options.timeout_seconds)),
        random_engine_(options.seed),
        processes_(options) {}

  RunRecord run_phases() {
    load_reference_map();
    start_fleet();
    start_load();
    if (options_.mass_reweight_seconds) {
      wait_for_load_time(*options_.mass_reweight_seconds);
      load_->start_mass_change(MassChange::kReweight);
    }
    if (options_.rack_failure_seconds) fail_and_restart_rack(*options_.rack_failure_seconds);
    if (options_.site_failure_seconds) fail_and_restart_site(*options_.site_failure_seconds);
    if (options_.rack_partition_seconds) partition_rack(*options_.rack_partition_seconds);
    if (options_.is_interactive) run_input_commands();
    wait_until([&] { return load_->is_finished(); }, INT64_MAX);
    if (load_->has_abandoned_backlog())
      add_violation(run_.violations, "progress", "the load fell behind its schedule by more than --timeout");
    run_.commands = load_->take_commands();
    if (options_.fullest_disk_percent > kDefaultFullestDiskPercent) expect_capacity_refusals(run_.commands);
    load_.reset();
    if (options_.rack_failure_seconds) fail_single_daemons();
    collect_results();
    clean_up_cluster();
    return std::move(run_);
  }

 private:
  void load_reference_map() {
    const MapSize size = compute_map_size(options_);
    fmt::print("Loading the map: {} daemons, {} clients, {} pools with {} PGs, {} overrides, {} blocklist entries\n",
               size.daemon_count, size.client_count, kPoolCount, kPoolCount * size.pgs_per_pool, size.override_count,
               size.blocklist_count);
    apply_setup_commands({fmt::format(R"({{"type":"client.grant","name":"{}","public_keys":["{}"],"pools":{{}}}})",
                                      kObserverName, access_.derive_public_key(kObserverName))});
    apply_setup_commands(plan_daemons(access_, size, observer_->get_state().records));
    load_hosts(size);
    // The limit on PG copies depends on the daemon count, and the batches of one plan commit in any order.
    apply_setup_commands(plan_pools(size, observer_->get_state().records));
    apply_setup_commands(plan_contents(access_, size, options_.has_placement_clients, observer_->get_state().records));
    if (options_.site_failure_seconds) run_.site.instance_id = generate_instance_id();
    apply_setup_commands(plan_assignments(size, run_.site.instance_id, observer_->get_state().records));
    if (options_.has_peering) apply_setup_commands({R"({"type":"feature.require","feature":"acting_sets"})"});
    remove_temporary_records();
    run_.supports_injection =
        options_.mix.poison_percent > 0 &&
        submit_commands(access_, {Workload::format_injection_probe()}, timeout_).front().outcome.error_code == "fault";
  }

  void load_hosts(const MapSize& size) {
    // Stalled subscribers are on the hosts of the clients.
    const uint32_t client_count = std::max(options_.client_count, std::min(options_.stalled_count, 1U));
    const uint32_t map_client_count = options_.site_failure_seconds ? size.client_count : options_.map_client_count;
    const std::vector<uint32_t> map_hosts = list_hosts(std::max(options_.daemon_count, options_.map_daemon_count),
                                                       std::max(client_count, map_client_count));
    if (options_.uses_agents) {
      const std::vector<uint32_t> hosts = list_hosts(options_.daemon_count, client_count);
      run_.agent_count = hosts.size();
      const bool uses_racks = options_.uses_rack_relays || size.site_count > 0;
      apply_setup_commands(plan_agents(access_, map_hosts, uses_racks, observer_->get_state().records));
      if (options_.uses_rack_relays) create_relays(hosts);
      apply_setup_commands(plan_relays(relay_addresses_, observer_->get_state().records));
    }
    apply_setup_commands(plan_sites(size, options_.uses_agents ? map_hosts : list_hosts(size.daemon_count, 0)));
  }

  void create_relays(const std::vector<uint32_t>& hosts) {
    if (const std::filesystem::path file = get_authority_key_file(access_.config);
        options_.listen_address.empty() && !exists(file)) {
      throw std::runtime_error("--rack-relays needs " + file.string());
    }
    std::set<uint32_t> racks;
    std::ranges::transform(hosts, std::inserter(racks, racks.end()), get_host_rack);
    relay_addresses_ = processes_.create_relays(racks, options_);
    run_.relay_count = racks.size() * kRelaysPerRack + options_.standalone_relay_count;
  }

  // Repeats `operation` until its answers add up to `expected_count`. The timeout restarts whenever their sum grows.
  void wait_for_count(std::string_view description, size_t expected_count, ControlOperation operation,
                      const nlohmann::json& argument = nullptr) {
    for (size_t count = 0; count < expected_count;) {
      const size_t previous_count = count;
      if (!wait_until([&] { return (count = processes_.sum_answers(operation, argument)) > previous_count; },
                      timeout_)) {
        throw std::runtime_error(fmt::format("the fleet did not start: {}/{} {}", count, expected_count, description));
      }
    }
  }

  // Returns when the observer's map holds the effects of `bodies`.
  void apply_setup_commands(std::vector<std::string> bodies) {
    const EpochNumber epoch = apply_commands(access_, std::move(bodies), timeout_);
    if (!observer_) observer_.emplace(access_);
    if (!wait_until([&] { return observer_->get_state().epoch >= epoch; }, timeout_)) {
      throw std::runtime_error(fmt::format("no relay delivered epoch {} within --timeout", epoch));
    }
  }

  void remove_temporary_records() {
    std::vector<std::string> bodies = Workload::list_cleanup_commands();
    bodies.emplace_back(kBurstTokenRevokeBody);
    submit_commands(access_, std::move(bodies), timeout_);
  }

  // The daemons boot first, so that their records are not sent to every client.
  void start_fleet() {
    if (options_.is_load_only) return;
    if (options_.uses_rack_relays) {
      fmt::print("Starting {} relays for {} racks\n", run_.relay_count, relay_addresses_.racks.size());
      processes_.call_processes(ControlOperation::kStartRelays);
      wait_for_count("relays have the map and their upstream", run_.relay_count, ControlOperation::kCountReadyRelays,
                     relay_addresses_.standalone);
    }
    run_.subscriber_count = options_.daemon_count + options_.client_count;
    run_.process_count = processes_.get_process_count();
    fmt::print("Connecting {} subscribers from {} processes{}\n", run_.subscriber_count, run_.process_count,
               options_.uses_agents ? fmt::format(" through {} agents", run_.agent_count) : "");
    processes_.start_daemons({.cluster_id = access_.config.cluster_id,
                              .daemon_count = options_.daemon_count,
                              .client_count = options_.client_count,
                              .max_identity_count = options_.max_identity_count,
                              .stalled_count = options_.stalled_count,
                              .cacheless_count = options_.cacheless_count,
                              .uses_agents = options_.uses_agents,
                              .has_placement_clients = options_.has_placement_clients,
                              .site_count = options_.site_failure_seconds ? options_.site_count : 0,
                              .client_instance_id = run_.site.instance_id});
    wait_for_fleet();
    processes_.call_processes(ControlOperation::kStartClients);
    wait_for_fleet();
    wait_for_witnesses();
    if (options_.sends_status_reports) start_status_reports();
    if (!options_.uses_rack_relays) return;
    wait_for_count("agents are fed by their rack's relays", run_.agent_count, ControlOperation::kCountRackFedAgents,
                   relay_addresses_.racks);
  }

  // wait_until() then renews them.
  void start_status_reports() {
    status_planner_.emplace(options_.fullest_disk_percent);
    expect_progress("every daemon has reported its status", [&] {
      const RecordSet records = observer_->get_state().records;
      return std::ranges::all_of(std::views::iota(0U, options_.daemon_count), [&](DaemonId id) {
        const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
        return daemon->fullness() != fb::Fullness::Unreported;
      });
    });
  }

  void renew_status_reports() {
    const std::optional<std::vector<PgReport>> reports = status_planner_->poll_reports(observer_->get_state());
    if (!reports) return;
    processes_.call_daemon_processes(ControlOperation::kSetPgReports, [&](const std::vector<DaemonId>& ids) {
      return encode_array(select_pg_reports(*reports, ids));
    });
  }

  // Without witnesses, a failure report has no proof, and counts only after its target's silence.
  void wait_for_witnesses() {
    const bool has_failure =
        options_.rack_failure_seconds || options_.rack_partition_seconds || options_.site_failure_seconds;
    if (!has_failure || !has_generation(observer_->get_state().records)) return;
    std::set<uint32_t> racks;
    for (DaemonId id = 0; id < options_.daemon_count; ++id) racks.insert(get_rack_index(id));
    if (racks.size() < map::kMinWitnessCount) return;
    expect_progress("the map names the witnesses", [&] {
      return map::WitnessSet(observer_->get_state().records).get_count() >=
             std::min(racks.size(), map::kPreferredWitnessCount);
    });
  }

  // The timeout restarts whenever more subscribers are ready than before.
  void wait_for_fleet() {
    FleetProgress progress = processes_.get_progress();
    while (progress.current_count < progress.subscriber_count || progress.up_count < options_.daemon_count) {
      const uint32_t ready_count = progress.current_count + progress.up_count;
      const auto has_advanced = [&] {
        progress = processes_.get_progress();
        return progress.current_count + progress.up_count > ready_count;
      };
      if (!wait_until(has_advanced, timeout_)) {
        throw std::runtime_error(
            fmt::format("the fleet did not start: {}; last error: {}", describe_fleet(progress), progress.last_error));
      }
    }
  }

  void start_load() {
    const ClusterAccess burst_access{access_.config, encode_hex(access_.derive_secret("burst token"))};
    if (options_.burst_rate > 0 || options_.mass_reweight_seconds || options_.site_failure_seconds ||
        options_.is_interactive) {
      apply_setup_commands(
          {fmt::format(R"({{"type":"token.create","name":"sim-burst","role":"operator","token_sha256":"{}"}})",
                       encode_hex(to_view(compute_sha256({burst_access.token}))))});
    }
    if (options_.mix.poison_percent > 0 && !run_.supports_injection) {
      fmt::print("This build refuses \"inject\": commands that are refused or rejected replace the poison\n");
    }
    const EpochNumber fleet_epoch = run_.subscriber_count == 0 ? EpochNumber{} : processes_.get_progress().min_epoch;
    wait_until([&] { return observer_->get_state().epoch >= fleet_epoch; }, timeout_);
    observer_->begin_history();
    processes_.begin_measurement();
    load_.emplace(options_, access_, burst_access,
                  Workload(observer_->get_state().records, compute_map_size(options_), options_.mix,
                           run_.supports_injection, options_.seed));
    run_.start_time = load_->get_start_time();
    run_.start_unix_ms = net::get_unix_time_ms();
    fmt::print("Running the load for {} s\n", options_.duration_seconds);
    next_progress_time_ = run_.start_time + to_nanoseconds(1);
  }

  // Divides the daemons into `rack_daemon_ids` and `running_ids_`, and returns the names of the racks.
  std::string choose_racks() {
    // Prefers daemons that have not failed recently, whose boot flap damping would delay.
    const RecordSet records = observer_->get_state().records;
    running_ids_.resize(options_.daemon_count);
    std::iota(running_ids_.begin(), running_ids_.end(), 0);
    std::ranges::shuffle(running_ids_, random_engine_);
    std::ranges::sort(running_ids_, std::greater(), [&](DaemonId id) {
      const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
      return daemon == nullptr ? 0 : daemon->recent_down_count();
    });
    std::vector<std::string> names;
    while (names.size() < options_.failed_rack_count) {
      const uint32_t rack_index = get_rack_index(running_ids_.back());
      for (DaemonId id = rack_index; id < options_.daemon_count; id += kRackCount) run_.rack_daemon_ids.push_back(id);
      std::erase_if(running_ids_, [&](DaemonId id) { return get_rack_index(id) == rack_index; });
      names.push_back(make_rack_name(rack_index));
    }
    return fmt::to_string(fmt::join(names, "+"));
  }

  void run_input_commands() {
    uint64_t failover_count = 0;
    for (std::string command; std::cin >> command;) {
      if (command == "mass-fence" || command == "mass-reweight") {
        load_->start_mass_change(command == "mass-fence" ? MassChange::kFence : MassChange::kReweight);
      } else if (command == "restart-daemons") {
        restart_single_daemons();
      } else if (command == "wait") {
        expect_progress("every mass change is answered", [&] { return !load_->has_open_mass_change(); });
        failover_count = processes_.sum_answers(ControlOperation::kCountFailovers);
      } else if (command != "status") {
        throw std::invalid_argument(
            fmt::format("{:?} is not mass-fence, mass-reweight, restart-daemons, wait or status", command));
      }
      const FleetProgress progress = processes_.get_progress();
      const nlohmann::json status{{"subscriber_count", progress.subscriber_count},
                                  {"current_count", progress.current_count},
                                  {"min_epoch", progress.min_epoch},
                                  {"failover_count", failover_count}};
      fmt::print("STATUS {}\n", status.dump());
    }
    load_->stop_load();
  }

  void fail_and_restart_rack(double failure_seconds) {
    const std::string rack_name = choose_racks();
    if (options_.has_peering)
      rack_pgs_ = PeeringWave::list_rack_pgs(observer_->get_state().records, run_.rack_daemon_ids);
    wait_for_load_time(failure_seconds);
    if (options_.has_peering) start_wave("failure", PeeringWave::Cause::kFailure);
    fmt::print("Rack {} fails: {} daemons, {} failure reports in {} s\n", rack_name, run_.rack_daemon_ids.size(),
               run_.rack_daemon_ids.size() * kReportsPerDaemon, kRackReportSeconds);
    fail_daemons(run_.rack_daemon_ids, kReportsPerDaemon, kRackReportSeconds);
    fmt::print("Rack {} has {} daemons up in epoch {}\n", rack_name, count_up_daemons(run_.rack_daemon_ids),
               observer_->get_state().epoch);
    if (options_.has_peering) {
      run_.waves.back().cause_duration = to_nanoseconds(kRackReportSeconds);
      finish_wave();
      move_rack_pgs("mark_out", PeeringWave::Cause::kMarkOut);
    }

    wait_for_load_time(std::min(failure_seconds + kRackOutageSeconds, options_.duration_seconds));
    fmt::print("Rack {} restarts\n", rack_name);
    run_.rack_return_time = get_time_ns();
    restart_daemons(run_.rack_daemon_ids);
    if (options_.has_peering) move_rack_pgs("mark_in", PeeringWave::Cause::kMarkIn);
  }

  // A caller that runs the members pauses and resumes those of the site at the lines "falls silent" and "returns".
  void fail_and_restart_site(double failure_seconds) {
    SiteRecord& site = run_.site;
    const std::string name = make_site_name(kFailingSite);
    for (DaemonId id = 0; id < options_.daemon_count; ++id) {
      (is_in_failing_site(get_daemon_host(id), options_.site_count) ? run_.rack_daemon_ids : running_ids_)
          .push_back(id);
    }
    const std::vector<DaemonId>& ids = run_.rack_daemon_ids;
    const MapSize size = compute_map_size(options_);
    std::vector<Command> evacuation = plan_evacuation(size, site.instance_id);
    FailurePlan plan{.daemon_ids = ids, .reports = choose_reporters(ids, kReportsPerDaemon)};
    site.client_count = count_failing_clients(size.client_count, size.site_count);
    site.connected_count = count_failing_clients(options_.client_count, size.site_count);

    wait_for_load_time(failure_seconds);
    site.failure_time = get_time_ns();
    fmt::print("Site {} falls silent: {} daemons and {} VMs\n", name, ids.size(), site.client_count);
    processes_.call_processes(ControlOperation::kSilenceSite, list_failing_relays(relay_addresses_, size.site_count));
    execute_failure_plan(std::move(plan), ids, kRackReportSeconds);
    fmt::print("Site {} has {} daemons up, and is fenced with one command\n", name, count_up_daemons(ids));
    run_mass_change(MassChange::kSiteFence, {make_site_fence()}, 1);
    fmt::print("Site {} is evacuated: its VMs are assigned elsewhere in {} batches\n", name, evacuation.size());
    run_mass_change(MassChange::kEvacuation, std::move(evacuation), kEvacuationWriterCount);

    wait_for_load_time(std::min(failure_seconds + kSiteOutageSeconds, options_.duration_seconds));
    run_.rack_return_time = get_time_ns();
    fmt::print("Site {} returns, with {} instances that must stay denied\n", name, site.connected_count);
    processes_.call_processes(ControlOperation::kRestartSite);
    expect_progress("the site's daemons are up, and its fenced instances are denied", [&] {
      site.denied_count = processes_.get_progress().denied_count;
      return count_up_daemons(ids) == ids.size() && site.denied_count == site.connected_count;
    });
    site.recovery_time = get_time_ns();
  }

  void run_mass_change(MassChange kind, std::vector<Command> commands, size_t writer_count) {
    load_->start_mass_change(kind, std::move(commands), writer_count);
    wait_until([&] { return !load_->has_open_mass_change(); }, INT64_MAX);
  }

  // Sends the command daemon.`verb` for the failed rack, and later ends the backfills that this starts.
  void move_rack_pgs(const std::string& verb, PeeringWave::Cause cause) {
    std::vector<std::string> bodies;
    bodies.reserve(run_.rack_daemon_ids.size());
    for (const DaemonId id : run_.rack_daemon_ids) {
      bodies.push_back(fmt::format(R"({{"type":"daemon.{}","id":{},"force":true}})", verb, id));
    }
    wait_until([] { return false; }, to_nanoseconds(kWaveGapSeconds));
    start_wave(verb, cause);
    apply_commands(access_, {format_batch(bodies)}, timeout_);
    finish_wave();
    wait_until([] { return false; }, to_nanoseconds(kWaveGapSeconds));
    start_wave(verb + "_backfill", PeeringWave::Cause::kBackfillEnd);
    finish_wave();
  }

  // wait_until() then advances the wave.
  void start_wave(const std::string& name, PeeringWave::Cause cause) {
    fmt::print("The daemons of {} PGs peer after the {}\n", rack_pgs_.size(), name);
    wave_.emplace(cause, rack_pgs_, observer_->get_state().records);
    run_.waves.push_back({name, rack_pgs_.size(), get_time_ns(), observer_->get_state().epoch});
  }

  void advance_wave() {
    const EpochState state = observer_->get_state();
    const std::vector<PeeringRequest> requests = wave_->list_new_requests(state);
    WaveRecord& record = run_.waves.back();
    record.last_epoch = state.epoch;
    if (wave_->is_finished()) wave_.reset();
    if (requests.empty()) return;
    for (const PeeringRequest& request : requests) {
      ++(request.pool_id == 0 ? record.confirmation_count : record.acting_request_count);
    }
    processes_.call_processes(ControlOperation::kPeer, encode_array(requests));
  }

  void finish_wave() {
    expect_progress("every PG has its acting set, and its primary is confirmed alive", [&] { return !wave_; });
    wave_.reset();
  }

  // Each restart is a new instance with a new connection, as after a crash that no peer has reported yet.
  void restart_single_daemons() {
    if (options_.daemon_count < kMinDaemonCount) {
      throw std::invalid_argument(fmt::format("restart-daemons needs at least {} --daemons", kMinDaemonCount));
    }
    const EpochNumber start_epoch = observer_->get_state().epoch;
    for (DaemonId id = 0; id < kMinDaemonCount; ++id) {
      if (id > 0) wait_until([] { return false; }, to_nanoseconds(kDaemonRestartGapSeconds));
      processes_.call_processes(ControlOperation::kFailDaemons, FailurePlan{.daemon_ids = {id}});
      run_.restart_times[id] = get_time_ns();
      processes_.call_processes(ControlOperation::kRestartDaemons);
    }
    expect_progress("the restarted daemons have booted", [&] {
      const RecordSet records = observer_->get_state().records;
      return std::ranges::all_of(run_.restart_times, [&](const auto& entry) {
        return map::find_decoded<fb::Daemon>(records, map::make_daemon_key(entry.first))->up_from_epoch() > start_epoch;
      });
    });
  }

  // The rack's daemons still reach the service, and each reports the peers that report it.
  void partition_rack(double partition_seconds) {
    const std::string rack_name = choose_racks();
    const std::vector<DaemonId>& ids = run_.rack_daemon_ids;
    std::vector<FailureReport> reports = choose_reporters(ids, kPeersPerPartitionedDaemon);
    for (const FailureReport& report : std::vector(reports)) reports.push_back({report.target_id, report.reporter_id});
    wait_for_load_time(partition_seconds);
    fmt::print("Rack {} loses its data network: {} daemons, {} failure reports in {} s\n", rack_name, ids.size(),
               reports.size(), kRackReportSeconds);
    execute_failure_plan({.reports = std::move(reports), .isolated_ids = ids}, ids, kRackReportSeconds);
    wait_for_load_time(std::min(partition_seconds + kRackPartitionSeconds, options_.duration_seconds));
    fmt::print("Rack {} regains its data network with {} daemons up\n", rack_name, count_up_daemons(ids));
    run_.rack_return_time = get_time_ns();
    processes_.call_processes(ControlOperation::kWithdrawReports);
    expect_progress("the reconnected daemons are up", [&] { return count_up_daemons(ids) == ids.size(); });
  }

  void fail_single_daemons() {
    if (options_.daemon_count < kRackCount) return;
    wait_for_convergence("live", observer_->get_state().epoch);
    fmt::print("Failing {} daemons, one at a time\n", kSingleFailureCount);
    while (run_.single_daemon_ids.size() < kSingleFailureCount) {
      // Reports soon after others belong to the same burst, and wait for its next batch.
      wait_until([] { return false; }, to_nanoseconds(kSingleFailureGapSeconds));
      run_.single_daemon_ids.push_back(running_ids_.back());
      running_ids_.pop_back();
      fail_daemons({run_.single_daemon_ids.back()}, kReportsPerDaemon, 0);
    }
    restart_daemons(run_.single_daemon_ids);
  }

  void fail_daemons(const std::vector<DaemonId>& ids, size_t reports_per_daemon, double report_seconds) {
    execute_failure_plan({.daemon_ids = ids, .reports = choose_reporters(ids, reports_per_daemon)}, ids,
                         report_seconds);
  }

  // Each running daemon reports each target with which it shares a PG.
  std::vector<FailureReport> list_pg_peer_reports(const std::vector<DaemonId>& target_ids) const {
    const RecordSet records = observer_->get_state().records;
    const std::set<DaemonId> targets(target_ids.begin(), target_ids.end());
    const std::set<DaemonId> reporters(running_ids_.begin(), running_ids_.end());
    std::vector<FailureReport> reports;
    for (const auto& [target_id, peer_id] : PoolPlacements(records).list_peer_pairs()) {
      if (targets.contains(target_id) && reporters.contains(peer_id)) reports.push_back({peer_id, target_id});
    }
    if (reports.empty()) throw std::runtime_error("--pg-peers-report: no running daemon shares a PG with a failed one");
    return reports;
  }

  // Without --pg-peers-report, the reporters of a daemon are in distinct other racks.
  std::vector<FailureReport> choose_reporters(const std::vector<DaemonId>& target_ids, size_t reports_per_daemon) {
    if (options_.do_pg_peers_report) return list_pg_peer_reports(target_ids);
    std::vector<FailureReport> reports;
    for (const DaemonId target_id : target_ids) {
      for (std::set<uint32_t> racks; racks.size() < reports_per_daemon;) {
        const DaemonId reporter_id = running_ids_[random_engine_() % running_ids_.size()];
        if (get_rack_index(reporter_id) == get_rack_index(target_id)) continue;
        if (racks.insert(get_rack_index(reporter_id)).second) reports.push_back({reporter_id, target_id});
      }
    }
    return reports;
  }

  // Spreads the reports evenly over `report_seconds`, in random order, and waits until the daemons `ids` are down.
  void execute_failure_plan(FailurePlan plan, const std::vector<DaemonId>& ids, double report_seconds) {
    std::ranges::shuffle(plan.reports, random_engine_);
    // A daemon with many failed peers finds them in one round of heartbeats.
    if (options_.do_pg_peers_report) std::ranges::sort(plan.reports, {}, &FailureReport::reporter_id);
    const TimeNs interval = to_nanoseconds(report_seconds) / std::ssize(plan.reports);
    for (TimeNs index = 0; FailureReport & report : plan.reports) report.time = interval * index++;
    processes_.call_daemon_processes(ControlOperation::kFailDaemons, [&](const std::vector<DaemonId>& own_ids) {
      FailurePlan part = plan;
      std::erase_if(part.reports,
                    [&](const auto& report) { return !std::ranges::binary_search(own_ids, report.reporter_id); });
      return part;
    });
    const TimeNs end_time = get_time_ns() + to_nanoseconds(report_seconds);
    expect_progress("the failed daemons are down",
                    [&] { return get_time_ns() >= end_time && count_up_daemons(ids) == 0; });
  }

  void restart_daemons(const std::vector<DaemonId>& ids) {
    processes_.call_processes(ControlOperation::kRestartDaemons);
    expect_progress("the restarted daemons are up", [&] { return count_up_daemons(ids) == ids.size(); });
  }

  size_t count_up_daemons(const std::vector<DaemonId>& ids) const {
    const RecordSet records = observer_->get_state().records;
    return std::ranges::count_if(ids, [&](DaemonId id) {
      const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
      return daemon != nullptr && daemon->up();
    });
  }

  void collect_results() {
    EpochNumber acknowledged_epoch = 0;
    for (const Command& command : run_.commands) {
      if (command.is_applied()) acknowledged_epoch = std::max(acknowledged_epoch, command.outcome.epoch);
    }
    expect_progress(fmt::format("epoch {} is published", acknowledged_epoch),
                    [&] { return observer_->get_state().epoch >= acknowledged_epoch; });
    status_planner_.reset();
    run_.history = observer_->take_history();
    const EpochNumber last_epoch = run_.history.back().state.epoch;
    wait_for_convergence("live", last_epoch);
    processes_.call_processes(ControlOperation::kResumeStalled);
    if (options_.stalled_count > 0) wait_for_convergence("stalled", last_epoch);
    if (options_.uses_rack_relays)
      run_.rack_fed_agent_count = processes_.sum_answers(ControlOperation::kCountRackFedAgents, relay_addresses_.racks);
    run_.measurements = processes_.collect_measurements();
    run_.machine_arrivals = processes_.get_machine_arrivals();
    run_.clock_error = processes_.get_clock_error();
  }

  void wait_for_convergence(std::string_view kind, EpochNumber epoch) {
    expect_progress(fmt::format("every {} subscriber is current and holds epoch {}", kind, epoch), [&] {
      const FleetProgress progress = processes_.get_progress();
      return progress.current_count == progress.subscriber_count && progress.min_epoch >= epoch;
    });
  }

  void clean_up_cluster() {
    if (!run_.violations.empty()) return;
    remove_temporary_records();
    processes_.call_processes(ControlOperation::kStopSubscribers);
    expect_progress("every daemon has shut down", [&] { return processes_.get_progress().up_count == 0; });
    submit_commands(access_, plan_relays({}, observer_->get_state().records), timeout_);
  }

  void wait_for_load_time(double seconds) {
    wait_until([] { return false; }, run_.start_time + to_nanoseconds(seconds) - get_time_ns());
  }

  void expect_progress(std::string_view description, const std::function<bool()>& condition) {
    if (wait_until(condition, timeout_)) return;
    add_violation(run_.violations, "progress",
                  fmt::format("timed out after {} s waiting until {}", options_.timeout_seconds, description));
  }

  // Prints a progress line once per second.
  bool wait_until(const std::function<bool()>& condition, TimeNs timeout) {
    for (const TimeNs start_time = get_time_ns(); get_time_ns() - start_time < timeout;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(wave_ ? 10 : 50));
      if (wave_) advance_wave();
      if (status_planner_) renew_status_reports();
      if (get_time_ns() >= next_progress_time_) print_progress();
      if (condition()) return true;
    }
    return false;
  }

  void print_progress() {
    const TimeNs now = get_time_ns();
    while (next_progress_time_ <= now) next_progress_time_ += to_nanoseconds(1);
    std::string line = fmt::format("epoch {}", observer_->get_state().epoch);
    if (run_.subscriber_count > 0) line += ", " + describe_fleet(processes_.get_progress());
    if (load_) {
      line = fmt::format("{:3} s: {} applied, {} rejected, {} refused; {}", (now - run_.start_time) / to_nanoseconds(1),
                         load_->get_answer_count(CommandStatus::kApplied),
                         load_->get_answer_count(CommandStatus::kRejected),
                         load_->get_answer_count(CommandStatus::kRefused), line);
    }
    fmt::print("  {}\n", line);
  }

  static std::string describe_fleet(const FleetProgress& progress) {
    return fmt::format("{}/{} subscribers current, {} daemons up", progress.current_count, progress.subscriber_count,
                       progress.up_count);
  }

  const Options& options_;
  ClusterAccess access_;
  TimeNs timeout_;
  TimeNs next_progress_time_ = get_time_ns() + to_nanoseconds(1);
  std::mt19937_64 random_engine_;
  std::vector<DaemonId> running_ids_;  // Daemons that have not failed. The last one fails next.
  ProcessPool processes_;
  RelayAddresses relay_addresses_;
  std::optional<Observer> observer_;
  std::optional<BackgroundLoad> load_;
  std::vector<PeeringWave::RackPg> rack_pgs_;
  std::optional<PeeringWave> wave_;
  std::optional<StatusPlanner> status_planner_;
  RunRecord run_;
};

}  // namespace

RunRecord run_simulation(const Options& options) { return Simulation(options).run_phases(); }

}  // namespace clustermap::sim
