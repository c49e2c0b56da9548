#include "clustermap-sim/subscriber_process.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include <deque>

#include "clustermap-sim/data_network.h"
#include "clustermap-sim/deployment.h"
#include "clustermap-sim/relay_processes.h"
#include "clustermap-sim/status_reports.h"

namespace clustermap::sim {
namespace {

constexpr uint32_t kSubscribersPerCallbackUser = 500;
// A subscriber process polls its sockets. If it blocked on them, a relay on the same machine would pay for a wakeup per
// frame, which a remote subscriber does not cost it.
constexpr TimeNs kPollInterval = 1'000'000;

// Every daemon has one turn in each interval.
struct DaemonRound {
  TimeNs interval;
  TimeNs start_time = get_time_ns();
  DaemonId next_id = 0;
};

class SubscriberProcess {
 public:
  SubscriberProcess(const Options& options, const std::string& host)
      : options_(options),
        access_(load_cluster_access(options.config_file)),
        relays_(recorder_, options, access_, host),
        machine_id_(fmt::format("{} {}", host, options.scratch_directory.string())) {}

  void process_events() {
    relays_.restart_exited_relays();
    if (!deployment_) return;
    deployment_->process_events(is_stalled_);
    start_pending_subscribers();
    visit_due_daemons(heartbeat_round_, [this](DaemonId id, Subscriber& daemon) { network_.probe_peers(id, daemon); });
    visit_due_daemons(status_round_, [this](DaemonId id, Subscriber& daemon) {
      const std::optional<StatusReport> report = make_status_report(pg_reports_, id);
      if (report && report->epoch <= daemon.get_state().epoch && daemon.is_daemon_up()) daemon.report_status(*report);
    });
    send_due_reports();
    send_due_peering_requests();
  }

  nlohmann::json handle_request(ControlOperation operation, const nlohmann::json& argument) {
    switch (operation) {
      case ControlOperation::kGetTime:
        return get_time_ns();
      case ControlOperation::kGetMachineId:
        return machine_id_;
      case ControlOperation::kCreateRelays:
        return create_relays(argument);
      case ControlOperation::kStartRelays:
        relays_.start_relays();
        break;
      case ControlOperation::kCountReadyRelays:
        return relays_.count_ready_relays(argument);
      case ControlOperation::kCountRackFedAgents:
        return deployment_->count_rack_fed_agents(argument);
      case ControlOperation::kGetProgress:
        return get_progress();
      case ControlOperation::kCountFailovers:
        if (deployment_) deployment_->flush_counts();
        return recorder_.get_failover_count();
      case ControlOperation::kGetMeasurements:
        return collect_measurements();
      case ControlOperation::kStartDaemons:
        accept_assignment(argument);
        break;
      case ControlOperation::kStartClients:
        enqueue_subscribers(assignment_.daemon_count + assignment_.client_count + assignment_.stalled_count);
        break;
      case ControlOperation::kBeginMeasurement:
        if (deployment_) deployment_->flush_counts();
        recorder_.begin_measurement();
        is_stalled_ = true;
        break;
      case ControlOperation::kResumeStalled:
        is_stalled_ = false;
        break;
      case ControlOperation::kFailDaemons:
        fail_daemons(argument);
        break;
      case ControlOperation::kRestartDaemons:
        network_.restart_daemons();
        for (const DaemonId id : std::exchange(failed_daemon_ids_, {})) start_subscriber(id, false);
        break;
      case ControlOperation::kWithdrawReports:
        withdraw_reports();
        break;
      case ControlOperation::kPeer:
        queue_peering_requests(decode_array<PeeringRequest>(argument));
        break;
      case ControlOperation::kListDaemons:
        return list_daemons();
      case ControlOperation::kSetPgReports:
        pg_reports_ = decode_array<PgReport>(argument);
        break;
      case ControlOperation::kSilenceSite:
        silence_site(argument);
        break;
      case ControlOperation::kRestartSite:
        restart_site();
        break;
      case ControlOperation::kStopSubscribers:
        stop_subscribers();
        break;
    }
    return nullptr;
  }

 private:
  nlohmann::json create_relays(const nlohmann::json& names) {
    nlohmann::json addresses = nlohmann::json::array();
    for (const std::string name : names) addresses.push_back(relays_.create_relay(name));
    return addresses;
  }

  void accept_assignment(const Assignment& assignment) {
    if (assignment.cluster_id != access_.config.cluster_id) {
      throw std::invalid_argument(fmt::format("the coordinator uses cluster_id '{}', but {} has '{}'",
                                              assignment.cluster_id, options_.config_file.string(),
                                              access_.config.cluster_id));
    }
    assignment_ = assignment;
    deployment_ = assignment.uses_agents
                      ? create_agent_deployment(recorder_, options_, access_)
                      : create_direct_deployment(recorder_, options_.config_file, access_, assignment);
    enqueue_subscribers(assignment.daemon_count);
  }

  void enqueue_subscribers(uint32_t end_index) {
    for (; next_index_ < end_index; ++next_index_) {
      if (is_assigned(next_index_)) pending_indexes_.push_back(next_index_);
    }
  }

  bool is_assigned(uint32_t index) const {
    uint32_t unit_index = assignment_.uses_agents ? get_host(index) : index;
    if (assignment_.machine_count > 0) {
      const uint32_t rack_index = get_host_rack(unit_index);
      if (rack_index % assignment_.machine_count != assignment_.machine_index) return false;
      unit_index = get_index_in_rack(unit_index) + rack_index / assignment_.machine_count;
    }
    return choose_process(get_host(index), unit_index) == assignment_.process_index;
  }

  // A process observes nothing while it kills and restarts hosts, so those of a failing site have processes of their
  // own. On separate machines, so do the storage hosts, which a failing rack restarts.
  uint32_t choose_process(uint32_t host_index, uint32_t unit_index) const {
    const uint32_t count = assignment_.process_count;
    const bool has_site_failure = assignment_.site_count > 0;
    if (count == 1 || (!has_site_failure && assignment_.machine_count <= 1)) return unit_index % count;
    const uint32_t separate_count = has_site_failure ? std::max(count / assignment_.site_count, 1U) : 1;
    const bool is_separate =
        has_site_failure ? is_in_failing_site(host_index, assignment_.site_count) : host_index < kDaemonHostCount;
    return is_separate ? unit_index % separate_count : separate_count + unit_index % (count - separate_count);
  }

  std::vector<DaemonId> list_daemons() const {
    std::vector<DaemonId> ids;
    for (DaemonId id = 0; id < assignment_.daemon_count; ++id) {
      if (is_assigned(id)) ids.push_back(id);
    }
    return ids;
  }

  // Indexes enumerate the daemons, then the clients, then the stalled subscribers, which are instances of one client.
  uint32_t get_host(uint32_t index) const {
    if (index < assignment_.daemon_count) return get_daemon_host(index);
    return get_client_host((index - assignment_.daemon_count) % std::max(assignment_.client_count, 1U));
  }

  void start_pending_subscribers() {
    std::erase_if(starting_indexes_, [this](uint32_t index) { return finish_start(index); });
    while (!pending_indexes_.empty() && starting_indexes_.size() < deployment_->get_start_limit()) {
      start_subscriber(starting_indexes_.emplace_back(pending_indexes_.front()), !has_site_restarted_);
      pending_indexes_.pop_front();
    }
  }

  // Returns false while the subscriber is neither current nor denied. Ends one that is denied.
  bool finish_start(uint32_t index) {
    const auto entry = subscribers_.find(index);
    if (entry == subscribers_.end()) return true;
    const SubscriberState state = entry->second->get_state();
    if (!state.is_denied) return state.is_current;
    subscribers_.erase(entry);
    ++denied_count_;
    return true;
  }

  void start_subscriber(uint32_t index, bool is_first_start) {
    const bool is_daemon = index < assignment_.daemon_count;
    const uint32_t number = is_daemon ? index : index - assignment_.daemon_count;
    const bool is_stalled = !is_daemon && number >= assignment_.client_count;
    const uint32_t identity_index = is_stalled ? 0 : number % assignment_.max_identity_count;
    const std::string name = is_daemon ? make_daemon_name(index) : make_client_name(identity_index);
    const bool is_live = is_first_start && !is_stalled;
    const uint32_t preceding_callback_count = (number + kSubscribersPerCallbackUser - 2) / kSubscribersPerCallbackUser;
    const uint32_t drop_index = is_daemon ? assignment_.client_count + number : number - preceding_callback_count;
    const bool is_assigned_client = !is_daemon && !assignment_.client_instance_id.empty();
    const bool takes_placement = !is_daemon && assignment_.has_placement_clients;
    subscribers_[index] = deployment_->create_subscriber(
        {.options = {.daemon_id = is_daemon ? std::optional(index) : std::nullopt,
                     .client_name = is_daemon ? "" : name,
                     .instance_id = is_assigned_client ? assignment_.client_instance_id : generate_instance_id(),
                     .private_key = access_.derive_secret(name)},
         .state = {.is_daemon = is_daemon, .is_live = is_live, .is_fenced = !is_daemon && !is_first_start},
         .host_index = get_host(index),
         .is_stalled = is_stalled,
         .uses_callbacks = is_live && number % kSubscribersPerCallbackUser == 1,
         .drops_cache = is_live && drop_index < assignment_.cacheless_count,
         .sections = takes_placement ? kPlacementClientSections : kPublishedSections});
  }

  FleetProgress get_progress() const {
    FleetProgress progress{.subscriber_count = static_cast<uint32_t>(pending_indexes_.size()),
                           .denied_count = denied_count_,
                           .last_error = recorder_.get_last_error()};
    for (const auto& [index, subscriber] : subscribers_) {
      if (is_stalled_ && index >= assignment_.daemon_count + assignment_.client_count) break;
      const SubscriberState state = subscriber->get_state();
      if (state.is_fenced) continue;
      ++progress.subscriber_count;
      progress.current_count += state.is_current ? 1 : 0;
      progress.up_count += state.is_daemon && subscriber->is_daemon_up() ? 1 : 0;
      progress.min_epoch = std::min(progress.min_epoch, state.epoch);
    }
    return progress;
  }

  Measurements collect_measurements() {
    if (deployment_) deployment_->flush_counts();
    Measurements measurements = recorder_.get_measurements();
    utsname names{};
    uname(&names);
    measurements.host_name = names.nodename;
    return measurements;
  }

  void fail_daemons(const FailurePlan& plan) {
    network_.stop_daemons(plan.daemon_ids);
    network_.isolate_daemons(plan.isolated_ids);
    for (const DaemonId id : plan.daemon_ids) {
      if (subscribers_.erase(id) > 0) failed_daemon_ids_.push_back(id);
    }
    const TimeNs now = get_time_ns();
    for (const FailureReport& report : plan.reports) {
      pending_reports_.push_back({report.reporter_id, report.target_id, now + report.time});
    }
  }

  // The agents are paused first, so that they report no detachment.
  void silence_site(const std::set<std::string>& relay_names) {
    relays_.silence_relays(relay_names);
    for (const auto& [index, subscriber] : subscribers_) {
      if (!is_in_failing_site(get_host(index), assignment_.site_count)) continue;
      deployment_->silence_host(get_host(index));
      silent_indexes_.push_back(index);
    }
    for (const uint32_t index : silent_indexes_) subscribers_.erase(index);
  }

  // The daemons boot as new instances. The clients return as the fenced ones, like VMs that were only cut off.
  void restart_site() {
    network_.restart_daemons();
    relays_.restart_silent_relays();
    deployment_->restart_silent_hosts();
    has_site_restarted_ = true;
    for (const uint32_t index : std::exchange(silent_indexes_, {})) {
      if (index < assignment_.daemon_count) {
        start_subscriber(index, false);
      } else {
        pending_indexes_.push_back(index);
      }
    }
  }

  // The daemons take turns in the order of their ids, so that a round delays no receipt of an epoch.
  void visit_due_daemons(DaemonRound& round, const auto& visitor) {
    const TimeNs elapsed_time = std::min(get_time_ns() - round.start_time, round.interval);
    const auto end_id = static_cast<DaemonId>(elapsed_time * assignment_.daemon_count / round.interval);
    for (auto entry = subscribers_.lower_bound(std::exchange(round.next_id, end_id));
         entry != subscribers_.end() && entry->first < end_id; ++entry) {
      visitor(entry->first, *entry->second);
    }
    if (elapsed_time == round.interval) round = {round.interval};
  }

  void send_due_reports() {
    std::map<DaemonId, std::vector<DaemonId>> target_ids_by_reporter;
    for (; !pending_reports_.empty() && pending_reports_.front().time <= get_time_ns(); pending_reports_.pop_front())
      target_ids_by_reporter[pending_reports_.front().reporter_id].push_back(pending_reports_.front().target_id);
    for (const auto& [reporter_id, target_ids] : target_ids_by_reporter) {
      const auto reporter = subscribers_.find(reporter_id);
      if (reporter == subscribers_.end()) continue;
      for (const DaemonId target_id : target_ids) recorder_.record_report(reporter_id, target_id);
      network_.report_failures(reporter_id, *reporter->second, target_ids);
    }
  }

  void queue_peering_requests(const std::vector<PeeringRequest>& requests) {
    for (const PeeringRequest& request : requests) {
      if (subscribers_.contains(request.daemon_id)) peering_requests_[request.daemon_id].push_back(request);
    }
  }

  void send_due_peering_requests() {
    for (auto entry = peering_requests_.begin(); entry != peering_requests_.end();) {
      auto& [id, requests] = *entry;
      const auto daemon = subscribers_.find(id);
      if (daemon == subscribers_.end()) requests.clear();
      for (; !requests.empty() && requests.front().epoch <= daemon->second->get_state().epoch; requests.pop_front()) {
        daemon->second->send_peering_request(requests.front());
      }
      entry = requests.empty() ? peering_requests_.erase(entry) : std::next(entry);
    }
  }

  void withdraw_reports() {
    pending_reports_.clear();
    network_.repair_network();
    for (const FailureReport& report : recorder_.get_measurements().reports) {
      subscribers_.at(report.reporter_id)->withdraw_report(report.target_id);
    }
  }

  void stop_subscribers() {
    subscribers_.erase(subscribers_.lower_bound(assignment_.daemon_count), subscribers_.end());
    for (const auto& [index, subscriber] : subscribers_) subscriber->shut_down_daemon();
  }

  const Options& options_;
  ClusterAccess access_;
  Assignment assignment_;
  Recorder recorder_;
  RelayProcesses relays_;
  std::string machine_id_;
  std::unique_ptr<Deployment> deployment_;
  bool is_stalled_ = false;
  std::map<uint32_t, std::unique_ptr<Subscriber>> subscribers_;
  uint32_t next_index_ = 0;
  std::deque<uint32_t> pending_indexes_;
  std::vector<uint32_t> starting_indexes_;
  std::vector<DaemonId> failed_daemon_ids_;
  DataNetwork network_;
  DaemonRound heartbeat_round_{DataNetwork::kHeartbeatInterval};
  DaemonRound status_round_{kStatusReportInterval};
  std::vector<PgReport> pg_reports_;
  std::vector<uint32_t> silent_indexes_;
  bool has_site_restarted_ = false;
  uint32_t denied_count_ = 0;
  std::deque<FailureReport> pending_reports_;
  std::map<DaemonId, std::deque<PeeringRequest>> peering_requests_;
};

}  // namespace

void run_subscriber_process(const Options& options, int control_descriptor) {
  const ControlChannel channel(control_descriptor);
  SubscriberProcess process(options, channel.get_local_host());
  while (true) {
    const TimeNs next_poll_time = get_time_ns() + kPollInterval;
    process.process_events();
    if (!channel.wait_until_readable(std::max<TimeNs>(next_poll_time - get_time_ns(), 0))) continue;
    if (channel.is_closed()) return;
    const nlohmann::json request = channel.receive_message();
    channel.send_message(process.handle_request(request.at("operation"), request.at("argument")));
  }
}

}  // namespace clustermap::sim
