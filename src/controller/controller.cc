#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <random>

#include "base/evidence.h"
#include "base/generation.h"
#include "controller/auto_balancer.h"
#include "controller/batch_schedule.h"
#include "controller/blocklist_expiry.h"
#include "controller/capacity_guard.h"
#include "controller/deferred_mark_ins.h"
#include "controller/guarded_commands.h"
#include "controller/liveness_tracker.h"
#include "controller/notice_queue.h"
#include "controller/peering_tracker.h"
#include "controller/pool_stepper.h"
#include "controller/rejected_commands.h"
#include "controller/relay_clocks.h"
#include "controller/slow_paths.h"
#include "controller/source_tracker.h"
#include "controller/status_monitor.h"
#include "protocol/quarantine.h"
#include "relay/report_filter.h"
#include "replica_client/replica_client.h"

namespace clustermap::controller {
namespace {

constexpr ServiceTime kTickInterval{10};
constexpr ServiceTime kScanInterval{1000};
// A longer tick means that this process was paused, and notices may be waiting.
constexpr std::chrono::milliseconds kMaxTickDuration{200};
constexpr int64_t kMaxSettingSeconds = 30 * 24 * 3600;

struct Settings {
  LivenessSettings liveness;
  AutoBalancer::Settings balancer;
};

Settings read_settings(const NodeConfig& config) {
  RoleSettings source = config.controller;
  LivenessSettings settings;
  const auto take_seconds = [&](const std::string& name, std::chrono::seconds& value, int64_t minimum) {
    value = std::chrono::seconds(source.take_integer(name, value.count(), minimum, kMaxSettingSeconds));
  };
  take_seconds("report_lifetime_seconds", settings.report_lifetime, 3);
  take_seconds("beacon_timeout_seconds", settings.beacon_timeout, 25);
  take_seconds("down_out_seconds", settings.down_out_interval, 1);
  take_seconds("flap_delay_seconds", settings.flap_delay, 0);
  AutoBalancer::Settings balancer;
  take_seconds("balance_interval_seconds", balancer.interval, 1);
  balancer.step_percent = source.take_integer("balance_step_percent", balancer.step_percent, 1, 100);
  source.reject_unknown_settings();
  return {settings, balancer};
}

void log_unapplied_commands(const pb::ReplicaEvent& reply) {
  size_t unapplied_count = 0;
  const pb::CommandError* error = reply.has_error() ? &reply.error() : nullptr;
  for (const pb::SubmitAnswer& answer : reply.submit_reply().answers()) {
    if (answer.has_result() && !answer.result().has_error()) continue;
    ++unapplied_count;
    error = &answer.result().error();
    if (answer.has_refused()) error = &answer.refused();
    if (answer.has_unknown()) error = &answer.unknown();
  }
  if (error != nullptr) {
    spdlog::warn("internal_commands_not_applied count={} last_code={} last_message={}", unapplied_count, error->code(),
                 error->message());
  }
}

// Skips `step` until it has been idle for as long as it last ran. A step that lists thousands of commands would
// otherwise run back to back, and leave no time for the notices that it depends on.
void run_paced(net::Clock::time_point& next_time, const auto& step) {
  const net::Clock::time_point start_time = net::Clock::now();
  if (start_time < next_time) return;
  step();
  next_time = start_time + 2 * (net::Clock::now() - start_time);
}

class Controller {
 public:
  Controller(net::EventLoop& loop, const NodeConfig& config)
      : replica_(loop, config, pb::ROLE_CONTROLLER, kAllSections,
                 {.on_snapshot = [this] { add_epoch(std::nullopt); },
                  .on_update = [this](const pb::StateUpdate& update) { handle_update(update); },
                  .on_routed_message = [this](const pb::RoutedMessage& message) { notices_.add_message(message); }}),
        notices_(loop, std::bind_front(&Controller::add_notices, this)),
        records_(replica_.get_state().records),
        tracker_(records_, read_settings(config).liveness),
        status_(
            loop, replica_.get_state(), records_, [this] { return tracker_.list_suspect_daemons(get_service_time()); },
            std::bind_front(&ReplicaClient::send_request, &replica_)),
        capacity_(loop, replica_.get_state()),
        balancer_(loop, replica_.get_state(), read_settings(config).balancer, capacity_),
        tick_timer_(loop) {
    tick_timer_.start_periodic(kTickInterval, [this] { handle_tick(); });
  }

 private:
  // Each kind of command has its own pipeline, so that no kind delays another.
  struct Pipeline {
    BatchSchedule schedule;
    bool is_waiting_for_reply = false;
    RejectedCommands rejections{};
    std::string permit{};  // The evidence of its commands.
  };
  // For a kind of command that may move data.
  struct GuardedPipeline {
    GuardedCommands commands;
    Pipeline unguarded{BatchSchedule()};
  };

  GuardedPipeline make_guarded_pipeline(GuardedCommands::Kind kind) {
    return {
        {kind, replica_.get_state(), capacity_, std::bind_front(&Controller::submit_permitted_command, this, kind)}};
  }

  ServiceTime get_service_time() const { return std::chrono::duration_cast<ServiceTime>(service_time_); }

  bool is_leading() const {
    return !replica_.is_stale() && replica_.get_status().leader_id() == replica_.get_status().member_id();
  }

  void handle_update(const pb::StateUpdate& update) {
    if (!update.has_delta()) return;
    std::vector<std::string_view> keys;
    for (const pb::Write& write : update.delta().writes()) keys.push_back(write.key());
    if (!is_leading() && tracker_.detect_reported_failure(keys, get_service_time())) {
      failures_.schedule.record_reported_batch(get_service_time());
    }
    add_epoch(std::move(keys));
  }

  // Returns true if placements have just begun or ceased to lack a quarantined record.
  bool update_placement_inputs() {
    const bool has_inputs = static_cast<bool>(check_placement_inputs(records_));
    if (std::exchange(has_placement_inputs_, has_inputs) == has_inputs) return false;
    peering_.set_cleanup_suspended(!has_inputs);
    status_.set_suspended(!has_inputs);
    capacity_.set_suspended(!has_inputs);
    return true;
  }

  void clear_reports() {
    status_.clear_notices();
    for (GuardedPipeline* pipeline : {&mark_outs_, &mark_ins_, &pool_steps_}) pipeline->commands.clear_commands();
    capacity_.clear_requests();
  }

  void add_epoch(std::optional<std::vector<std::string_view>> changed_keys) {
    const auto is_input = [](std::string_view key) {
      return contains_key(to_mask(Section::kTopology) | to_mask(Section::kPools), key);
    };
    // The epochs that had a quarantined record count as skipped, so that their placements do not outlast its repair.
    if ((!changed_keys || std::ranges::any_of(*changed_keys, is_input)) && update_placement_inputs())
      changed_keys.reset();
    // The time for the first reports starts again when the daemons are admitted.
    if (const bool is_restoring_now = is_restoring(records_);
        std::exchange(is_restoring_, is_restoring_now) != is_restoring_now) {
      clear_reports();
    }
    peering_.add_epoch(replica_.get_state().records, replica_.get_state().epoch, changed_keys, get_service_time());
    status_.add_epoch(changed_keys, get_service_time());
    capacity_.add_epoch(changed_keys);
    balancer_.add_epoch(changed_keys, get_service_time());
  }

  void add_notice(feed::TimePoint now, const pb::DaemonNoticeBatch::Entry& entry, feed::TimePoint origin_time) {
    // The previous leader may have received a newer notice than one from before `leadership_start_time_`.
    if (origin_time < std::max(now - feed::kMaxNoticeAge, leadership_start_time_)) {
      // An old notice adds no evidence, but still ends the evidence that it retracts.
      tracker_.add_late_notice(entry, get_service_time());
      status_.remove_contradicted_reports(entry);
      return;
    }
    // Each relay process has filtered only its own share.
    if (!report_filter_.try_admit_entry(records_, entry, now)) return;
    const auto age = std::chrono::duration_cast<ServiceTime>(now - origin_time);
    tracker_.add_notice(entry, get_service_time(), age);
    sources_.add_notice(records_, entry);
    status_.add_notice(entry, get_service_time() - age);
    peering_.add_notice(entry, get_service_time());
  }

  void add_notices(const pb::RoutedMessage& message) {
    const feed::TimePoint now = os::BootClock::now();
    pb::DaemonNoticeBatch batch;
    if (!batch.ParseFromString(message.payload())) return;
    if (batch.has_daemon_delays()) slow_paths_.add_delays(message.source(), batch.daemon_delays(), get_service_time());
    if (relay_clocks_.add_batch(message.source(), batch, now, std::bind_front(&Controller::add_notice, this, now))) {
      pb::RelayQuery probe;
      probe.set_clock_probe_ns(feed::encode_clock_reading(now));
      replica_.send_routed_message(message.source(), pb::ROLE_RELAY, probe);
    }
    // The gateway reports a query without an answer as `unavailable`.
    if (!batch.has_query() || !is_leading() || !(has_placement_inputs_ || batch.query().checks_capacity())) return;
    const auto send_answer = [this, source = message.source()](pb::ControllerAnswer answer) {
      pb::GatewayMessage payload;
      *payload.mutable_controller_answer() = std::move(answer);
      replica_.answer_gateway(source, payload);
    };
    if (!batch.query().checks_capacity()) return status_.answer_query(batch.query(), send_answer);
    // The verdict must not rest on an older analysis than /v1/usage has shown.
    capacity_.advance_time(status_.get_usage_model(), get_service_time(), replica_.get_cluster_time_ms());
    capacity_.answer_query(batch.query(), send_answer);
  }

  void handle_tick() {
    const auto tick_time = net::Clock::now();
    const auto tick_duration = tick_time - std::exchange(last_tick_time_, tick_time);
    if (!replica_.is_stale()) service_time_ += std::min<net::Clock::duration>(tick_duration, kMaxTickDuration);
    const ServiceTime now = get_service_time();
    // No daemon is admitted while the generation is restoring, so its silence means nothing.
    const bool is_leader = is_leading() && !is_restoring_;
    if (!is_leader) {
      leadership_start_time_ = os::BootClock::now();
      tracker_.clear_notices(now);
      failures_.schedule.set_leadership_start(now);
      sources_.clear_notices();
      peering_.clear_notices();
      balancer_.restart_interval(now);
    }
    const bool is_scan_due = now >= next_scan_time_;
    if (is_scan_due) {
      next_scan_time_ = now + kScanInterval;
      tracker_.scan_daemons(now);
      // Releases old versions while no epoch arrives, and the memory of a replica process that was replaced.
      add_epoch(std::vector<std::string_view>());
    }
    if (!is_leading()) return clear_reports();
    // A restoring generation takes commands, so it answers their queries like any leader that has no reports.
    status_.advance_time(now);
    capacity_.advance_time(status_.get_usage_model(), now, replica_.get_cluster_time_ms());
    if (is_restoring_ && is_scan_due) status_.scan_reports(now);
    if (!is_leader) return;
    submit_sources(now);
    run_paced(next_failure_time_, [&] {
      const CommandBodies failures = tracker_.list_failures(now);
      submit_due_commands(failures_, failures, tracker_.get_failure_evidence());
      request_beacons(now);
    });
    if (!boots_.is_waiting_for_reply)
      run_paced(next_boot_time_, [&] { submit_due_commands(boots_, tracker_.list_boots(now)); });
    submit_peering_batch(now);
    if (is_scan_due) balancer_.advance_time(status_.get_analysis(), now);
    balancer_steps_.permit = balancer_.get_step_permit();
    submit_due_commands(balancer_steps_, balancer_.list_steps());
    if (!is_scan_due) return;
    submit_moves(now);
    submit_due_commands(witness_changes_, tracker_.get_witness_changes(),
                        {.first_report_time = std::nullopt, .is_conclusive = true});
    const int64_t expiry_time_ms = replica_.get_status().expiry_time_ms();
    submit_due_commands(expiries_, blocklist_expiry_.list_expiries(records_, expiry_time_ms, tick_time),
                        {.first_report_time = std::nullopt, .is_conclusive = true});
    status_.scan_reports(now);
    submit_due_commands(fullness_changes_, status_.list_fullness_changes());
    submit_due_commands(forgotten_pools_, status_.list_forgettable_pools());
    submit_due_commands(usage_updates_, status_.get_analysis().usage_updates,
                        {.first_report_time = std::nullopt, .is_conclusive = true});
    send_warnings(now);
  }

  void submit_moves(ServiceTime now) {
    const auto submit_commands = [&](GuardedPipeline& pipeline, const std::vector<PlannedCommand>& commands) {
      pipeline.unguarded.permit = pipeline.commands.get_unguarded_evidence();
      submit_due_commands(pipeline.unguarded, pipeline.commands.set_commands(commands, now));
    };
    submit_commands(mark_outs_, tracker_.list_mark_outs(now, status_.get_analysis().are_all_pgs_active()));
    submit_commands(mark_ins_, deferred_mark_ins_.list_commands(records_, status_.get_usage_model().get(), now));
    const auto is_clean = std::bind_front(&StatusMonitor::is_pool_clean, &status_);
    submit_commands(pool_steps_, pool_stepper_.list_steps(records_, replica_.get_state().epoch, is_clean, now));
  }

  // After a stale permit, the leader holds other changes of placement until the same request id has a result.
  void submit_permitted_command(GuardedCommands::Kind kind, std::string body, std::string permit,
                                GuardedCommands::ReplyHandler on_reply) {
    pb::ReplicaRequest request;
    pb::Command& command = add_command(request, std::move(body));
    command.set_evidence(std::move(permit));
    if (const auto stale_entry = stale_request_ids_.extract(kind)) command.set_request_id(stale_entry.mapped());
    const std::string request_id = command.request_id();
    request.mutable_submit()->set_single_epoch(true);
    replica_.send_request(std::move(request),
                          [this, kind, request_id, on_reply = std::move(on_reply)](const pb::ReplicaEvent& reply) {
                            log_unapplied_commands(reply);
                            if (get_command_error(reply).code() == ErrorCode::kStaleEvidence)
                              stale_request_ids_[kind] = request_id;
                            on_reply(reply);
                          });
  }

  void request_beacons(ServiceTime now) {
    pb::RelayQuery query;
    for (const DaemonId id : tracker_.take_beacon_requests(now)) query.add_beacon_daemon_ids(id);
    if (query.beacon_daemon_ids().empty()) return;
    replica_.send_routed_message(pb::RoutedMessage::ALL_MEMBERS, pb::ROLE_RELAY, query);
  }

  void send_warnings(ServiceTime now) {
    pb::GatewayMessage payload;
    pb::ControllerWarnings& message = *payload.mutable_controller_warnings();
    for (const auto& warnings : {tracker_.list_warnings(now), status_.list_warnings(), peering_.list_warnings(now),
                                 slow_paths_.list_warnings(records_, now), pool_stepper_.list_warnings(now),
                                 mark_outs_.commands.list_warnings(now), mark_ins_.commands.list_warnings(now),
                                 pool_steps_.commands.list_warnings(now), balancer_.list_warnings()}) {
      message.mutable_warnings()->Add(warnings.begin(), warnings.end());
    }
    for (const Pipeline* pipeline :
         {&failures_, &boots_, &witness_changes_, &mark_outs_.unguarded, &mark_ins_.unguarded, &expiries_,
          &fullness_changes_, &forgotten_pools_, &usage_updates_, &pool_steps_.unguarded, &balancer_steps_}) {
      pipeline->rejections.append_warning(now, *message.mutable_warnings());
    }
    if (const auto epoch = status_.get_oldest_needed_epoch()) message.set_oldest_needed_epoch(*epoch);
    replica_.send_routed_message(pb::RoutedMessage::ALL_MEMBERS, pb::ROLE_GATEWAY, payload);
  }

  pb::Command& add_command(pb::ReplicaRequest& request, std::string body,
                           std::string_view principal = kControllerPrincipal) {
    pb::Command& command = *request.mutable_submit()->add_commands();
    command.set_principal(std::string(principal));
    command.set_request_id(fmt::format("{:016x}", next_request_number_++));
    command.set_body(std::move(body));
    return command;
  }

  void submit_sources(ServiceTime now) {
    auto body = sources_.take_command(now);
    if (!body) return;
    pb::ReplicaRequest request;
    add_command(request, std::move(*body));
    replica_.send_request(std::move(request), [this](const pb::ReplicaEvent& reply) {
      const auto& answers = reply.submit_reply().answers();
      sources_.handle_answer(!answers.empty() && answers[0].has_result() ? &answers[0].result() : nullptr,
                             get_service_time());
    });
  }

  void submit_peering_batch(ServiceTime now) {
    pb::ReplicaRequest request;
    for (auto& [principal, body, evidence] : peering_.take_batch(replica_.get_state().epoch, now)) {
      add_command(request, std::move(body), principal);
      if (evidence.empty()) continue;
      evidence += abi::encode_deadline(replica_.get_cluster_time_ms());
      pb::Command& acting_command = *request.mutable_submit()->mutable_commands()->rbegin();
      acting_command.set_evidence(std::move(evidence));
      acting_command.set_may_move_pg(true);
    }
    if (!request.has_submit()) return;
    request.mutable_submit()->set_single_epoch(true);
    replica_.send_request(std::move(request), [this](const pb::ReplicaEvent& reply) {
      peering_.handle_answers(reply.submit_reply().answers(), get_service_time());
      log_unapplied_commands(reply);
    });
  }

  void submit_due_commands(Pipeline& pipeline, const CommandBodies& pending,
                           const BatchSchedule::Evidence& evidence = {}) {
    if (pipeline.is_waiting_for_reply) return;
    pipeline.rejections.retain_commands(pending);
    CommandBodies bodies = pipeline.schedule.select_batch(pending, get_service_time(), evidence);
    pb::ReplicaRequest request;
    for (const std::string& body : bodies) add_command(request, body).set_evidence(pipeline.permit);
    if (!request.has_submit()) return;
    request.mutable_submit()->set_single_epoch(true);
    pipeline.is_waiting_for_reply = true;
    replica_.send_request(std::move(request), [this, &pipeline, bodies = std::move(bodies)](const auto& reply) {
      pipeline.is_waiting_for_reply = false;
      pipeline.schedule.record_answers(bodies, reply.submit_reply().answers());
      pipeline.rejections.add_answers(bodies, reply.submit_reply().answers(), get_service_time());
      log_unapplied_commands(reply);
    });
  }

  ReplicaClient replica_;
  NoticeQueue notices_;
  const RecordSet& records_;
  bool has_placement_inputs_ = true;  // See check_placement_inputs().
  bool is_restoring_ = false;
  RelayClocks relay_clocks_;
  relay::ReportFilter report_filter_;
  feed::TimePoint leadership_start_time_ = os::BootClock::now();
  LivenessTracker tracker_;
  SourceTracker sources_;
  SlowPaths slow_paths_;
  StatusMonitor status_;
  CapacityGuard capacity_;
  AutoBalancer balancer_;
  PeeringTracker peering_{records_, status_.get_table()};
  PoolStepper pool_stepper_;
  DeferredMarkIns deferred_mark_ins_;
  BlocklistExpiry blocklist_expiry_;
  Pipeline failures_{BatchSchedule(BatchSchedule::kMaxFailureBatchSize)};
  Pipeline boots_, witness_changes_, expiries_, fullness_changes_, forgotten_pools_, usage_updates_, balancer_steps_;
  GuardedPipeline mark_outs_ = make_guarded_pipeline(GuardedCommands::Kind::kMarkOut);
  GuardedPipeline mark_ins_ = make_guarded_pipeline(GuardedCommands::Kind::kMarkIn);
  GuardedPipeline pool_steps_ = make_guarded_pipeline(GuardedCommands::Kind::kPoolStep);
  std::map<GuardedCommands::Kind, std::string> stale_request_ids_;
  net::Timer tick_timer_;
  net::Clock::time_point last_tick_time_ = net::Clock::now();
  net::Clock::duration service_time_{};
  ServiceTime next_scan_time_{};
  net::Clock::time_point next_failure_time_, next_boot_time_;
  // All controllers share one principal, so each starts its request ids at a random number.
  uint64_t next_request_number_ = uint64_t{std::random_device()()} << 32 | std::random_device()();
};

}  // namespace

void check_settings(const NodeConfig& config) { read_settings(config); }

int run_controller(const NodeConfig& config) {
  net::EventLoop loop;
  loop.handle_signal(SIGTERM, [&loop] { loop.stop(); });
  Controller controller(loop, config);
  loop.run();
  return 0;
}

}  // namespace clustermap::controller
