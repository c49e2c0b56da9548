#include "gateway/health/health.h"

#include <fmt/format.h>

#include "gateway/health/expiry.h"
#include "gateway/health/memory_check.h"
#include "gateway/responses.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/map_budget.h"
#include "protocol/quarantine.h"

namespace clustermap::gateway {
namespace {

constexpr std::chrono::milliseconds kRefreshTimeout{250};
constexpr std::chrono::minutes kRecentFaultAge{10};
constexpr std::chrono::seconds kRoleWarningLifetime{5};
// A gateway reports its warnings and limits every second.
constexpr std::chrono::seconds kMaxGatewayMessageAge{3};
constexpr std::chrono::milliseconds kMemoryLimitsTimeout{2500};
// A restart or a change of the leader takes less.
constexpr int kMinSilentTickCount = 10;
// Roles report every second, and the supervisor delays each restart of a crash loop by this time.
constexpr std::chrono::seconds kMinOutageDuration{2};

std::string get_version(const EpochState& state) { return state.hash + get_active_module(state); }

std::vector<Warning> make_module_failure_warnings(std::string_view cause) {
  return {make_warning("module_failing", fmt::format("the active module cannot report the map's health: {}", cause),
                       "see `clustermapctl fault list`; if the module is defective, install a fixed release and run "
                       "`clustermapctl upgrade finalize`")};
}

std::vector<Warning> parse_module_warnings(const pb::InvocationResult* result) {
  if (result == nullptr) return make_module_failure_warnings("no worker answered");
  if (result->error().code() == ErrorCode::kMigrating) return {};
  if (result->has_error()) return make_module_failure_warnings(result->error().message());
  try {
    std::vector<Warning> warnings;
    const Json response = Json::parse(result->response());
    for (const Json& item : response.at("warnings")) {
      warnings.push_back(make_warning(item.at("code"), item.at("message"), item.at("remedy")));
    }
    return warnings;
  } catch (const Json::exception& exception) {
    return make_module_failure_warnings(exception.what());
  }
}

void check_recent_fault(const pb::CommandResult& latest, std::vector<Warning>& warnings) {
  const std::chrono::milliseconds age(std::max<int64_t>(0, net::get_unix_time_ms() - latest.timestamp_ms()));
  if (age > kRecentFaultAge) return;
  const pb::Fault& fault = latest.error().fault();
  warnings.push_back(make_warning(
      "recent_faults",
      fmt::format("a request of principal '{}' caused the fault {} at stage {} {} s ago; it changed nothing",
                  latest.principal(), fault.kind(), fault.stage(), age / std::chrono::seconds(1)),
      "see `clustermapctl fault list`, stop the sender from repeating the request, and run `clustermapctl fault "
      "export` for a bug report"));
}

void check_budget(const RecordSet& records, std::vector<Warning>& warnings) {
  const pb::MapBudget budget = decode_map_budget(records.find_record(kMapBudgetKey));
  const double percent =
      100 * std::max(static_cast<double>(records.get_record_count()) / static_cast<double>(budget.max_records()),
                     static_cast<double>(records.get_byte_count()) / static_cast<double>(budget.max_bytes()));
  if (percent < kBudgetWarningPercent) return;
  warnings.push_back(make_warning(
      "budget_low",
      fmt::format("the map uses {:.0f}% of its budget: {} of {} records and {} of {} bytes", percent,
                  records.get_record_count(), budget.max_records(), records.get_byte_count(), budget.max_bytes()),
      "remove unused clients and blocklist entries, or add memory and run `clustermapctl budget set`"));
}

void check_memory_limits(const RecordSet& records, size_t connection_count, std::vector<Warning>& warnings) {
  const auto shortage = describe_memory_shortage(
      read_memory_limits(), decode_map_budget(records.find_record(kMapBudgetKey)), connection_count);
  if (!shortage) return;
  warnings.push_back(make_warning(
      "memory_limit_low", *shortage,
      "raise the limit and restart the member, lower the budget with `clustermapctl budget set`, or spread "
      "watches and barriers over the members"));
}

void check_member_sites(const RecordSet& records, std::vector<Warning>& warnings) {
  size_t member_count = 0;
  std::map<std::string_view, size_t> counts_by_site;
  records.scan_records(map::kMemberPrefix, {}, [&](std::string_view, std::string_view value) {
    ++member_count;
    const auto* member = map::decode_record<fb::Member>(value);
    if (member != nullptr && !map::to_view(member->site()).empty()) ++counts_by_site[map::to_view(member->site())];
    return true;
  });
  for (const auto& [site, count] : counts_by_site) {
    if (2 * count < member_count) continue;
    warnings.push_back(make_warning(
        "site_holds_majority",
        fmt::format("site '{}' has {} of the {} members, so its loss would leave no majority", site, count,
                    member_count),
        "spread the members over three sites, such as 2+2+1; with only one site, run `clustermapctl member update ID "
        "--no-site`"));
  }
}

pb::Invocation make_health_query() {
  pb::Invocation invocation;
  invocation.set_operation(pb::Invocation::QUERY);
  invocation.mutable_command()->set_principal(std::string(kLocalPrincipal));
  invocation.mutable_command()->set_body("/v1/health");
  return invocation;
}

}  // namespace

Warning make_no_quorum_warning() {
  return make_warning(
      "no_quorum", "this member's replica is unavailable or has no contact with a majority",
      "start the stopped members and check the network between the peer ports; if a majority is lost for good, stop "
      "the member with the highest epoch and run `clustermapd backup restore --members IDS` on it");
}

void HealthMonitor::refresh_warnings(net::Callback on_done) {
  if (waiters_.empty()) wait_timer_.start_once(kRefreshTimeout, [this] { notify_waiters(); });
  waiters_.push_back(std::move(on_done));
  const EpochState& state = replica_.get_state();
  if (!is_querying_module_ && state.epoch != 0 && get_version(state) != module_warnings_version_) query_module();
  if (!is_querying_faults_) query_latest_fault();
}

void HealthMonitor::read_warnings(std::function<void(std::vector<Warning>, const EpochState&)> on_done) {
  refresh_warnings([this, on_done = std::move(on_done)] {
    const EpochState& current_state = replica_.get_state();
    if (get_version(current_state) == module_warnings_version_) return on_done(get_warnings(), current_state);
    workers_.invoke(make_health_query(),
                    [this, on_done](const auto&, const pb::InvocationResult* result, const EpochState& state) {
                      on_done(get_warnings(parse_module_warnings(result)), state);
                    });
  });
}

std::vector<Warning> HealthMonitor::get_replica_warnings() const {
  const pb::ReplicaStatus& status = replica_.get_status();
  std::vector<Warning> warnings(status.warnings().begin(), status.warnings().end());
  if (!status.quorum() && std::ranges::count(warnings, "no_quorum", &Warning::code) == 0) {
    warnings.push_back(make_no_quorum_warning());
  }
  return warnings;
}

void HealthMonitor::check_member_memory(const pb::MapBudget& budget, std::function<void(Status)> on_done) {
  memory_checks_.push_back({budget, std::move(on_done), net::Clock::now() + kMemoryLimitsTimeout});
  complete_memory_checks();
}

void HealthMonitor::complete_memory_checks() {
  for (MemoryCheck& check : std::exchange(memory_checks_, {})) {
    if (const std::optional<Status> verdict = find_memory_verdict(check)) {
      check.on_done(*verdict);
    } else {
      memory_checks_.push_back(std::move(check));
    }
  }
}

std::optional<Status> HealthMonitor::find_memory_verdict(const MemoryCheck& check) const {
  auto member_limits = shared_warnings_.list_memory_limits();
  member_limits[config_.member_id] = read_memory_limits();
  for (const auto& [member_id, limits] : member_limits) {
    if (!replica_.get_state().records.find_record(map::make_member_key(member_id))) continue;
    if (const std::optional<std::string> shortage =
            describe_memory_shortage(limits, check.budget, /*connection_count=*/0)) {
      return Error{ErrorCode::kFailedPrecondition,
                   fmt::format("member {}: {}; raise that limit and restart the member first", member_id, *shortage)};
    }
  }
  if (!replica_.get_status().quorum()) return make_no_quorum_error();
  for (const pb::ReplicaStatus::Member& member : replica_.get_status().members()) {
    // A gateway of release 0.2 reports no limits.
    if (member.id() == config_.member_id || shared_warnings_.find_message_age(member.id())) continue;
    if (net::Clock::now() < check.deadline) return std::nullopt;
    return Error{
        ErrorCode::kFailedPrecondition,
        fmt::format("member {} has not reported its memory limits since the gateway of member {} started; start "
                    "it, remove it, or send the request to a member that has run longer",
                    member.id(), config_.member_id)};
  }
  return Status();
}

std::set<MemberId> HealthMonitor::list_silent_gateways() const {
  std::set<MemberId> member_ids;
  for (const pb::ReplicaStatus::Member& member : replica_.get_status().members()) {
    if (!is_voting(member) || member.id() == config_.member_id) continue;
    const std::optional<net::Clock::duration> age = shared_warnings_.find_message_age(member.id());
    if (!age || *age >= kMaxGatewayMessageAge) member_ids.insert(member.id());
  }
  return member_ids;
}

void HealthMonitor::handle_tick() {
  complete_memory_checks();
  const auto previous_counts = std::exchange(gateway_silence_counts_, {});
  controller_silence_count_ = replica_.is_stale() ? 0 : controller_silence_count_ + 1;
  controller_flaps_.start_poll();
  gateway_flaps_.start_poll();
  if (replica_.is_stale()) return;
  for (const pb::ReplicaStatus::Member& member : replica_.get_status().members()) {
    if (is_voting(member) && shared_warnings_.find_message_age(member.id()) >= kMinOutageDuration)
      gateway_flaps_.record_failure(member.id());
  }
  for (const MemberId member_id : list_silent_gateways()) {
    const auto previous = previous_counts.find(member_id);
    gateway_silence_counts_[member_id] = previous == previous_counts.end() ? 1 : previous->second + 1;
  }
}

// The warnings of a silent role expire, which must not look like the end of their causes.
void HealthMonitor::append_silent_roles(std::vector<Warning>& warnings) const {
  const bool is_controller_silent = controller_silence_count_ >= kMinSilentTickCount;
  if (is_controller_silent || controller_flaps_.is_flapping(replica_.get_status().leader_id())) {
    warnings.push_back(make_warning(
        "role_silent",
        is_controller_silent
            ? "the leader's controller is silent, so no daemon is marked up or down and no PG state is known"
            : "the leader's controller is repeatedly silent, as in a crash loop",
        "run `clustermapctl leader transfer`, then read the previous leader's log and restart it"));
  }
  for (const auto& [member_id, tick_count] : gateway_silence_counts_) {
    if (tick_count < kMinSilentTickCount) continue;
    warnings.push_back(make_warning(
        "role_silent",
        fmt::format("the gateway of member {} is silent, so that member's warnings are unknown", member_id),
        "read that member's log and restart it"));
  }
  for (const uint64_t member_id : gateway_flaps_.list_flapping_ids()) {
    warnings.push_back(make_warning(
        "role_silent", fmt::format("the gateway of member {} is repeatedly silent, as in a crash loop", member_id),
        "find `role_exited` in that member's log"));
  }
}

std::vector<Warning> HealthMonitor::list_own_warnings() const {
  std::vector<Warning> warnings = get_replica_warnings();
  if (workers_.is_interpreting() && std::ranges::count(warnings, "module_interpreted", &Warning::code) == 0) {
    warnings.push_back(
        make_warning("module_interpreted",
                     "this member has no native code for the active module and interprets it, which is much slower",
                     "run `clustermapctl upgrade finalize`, or install the release that offers the active module"));
  }
  const pb::CommandResult* latest_fault = &latest_committed_fault_;
  for (const auto& report : faults_.get_list().get_reports()) {
    if (report->result().timestamp_ms() > latest_fault->timestamp_ms()) latest_fault = &report->result();
  }
  check_recent_fault(*latest_fault, warnings);
  const RecordSet& records = replica_.get_state().records;
  check_budget(records, warnings);
  check_memory_limits(records, get_connection_count_(), warnings);
  for (const QuarantinedInput& input : list_quarantined_inputs(config_.quarantine_file, records)) {
    warnings.push_back(make_warning("record_quarantined", describe_input(input),
                                    "delete or replace the record, by a command or with `clustermapd repair`, and "
                                    "report the bug"));
  }
  if (net::Clock::now() - canary_warnings_time_ < kRoleWarningLifetime) {
    warnings.insert(warnings.end(), canary_warnings_.warnings().begin(), canary_warnings_.warnings().end());
  }
  if (records.find_record(kMigrationKey)) {
    warnings.push_back(make_warning(
        "migrating", "commands and queries wait until a finalization has migrated the records",
        "wait; if `clustermapctl fault list` shows that a step fails, finalize a fixed release or roll back"));
  }
  check_certificates(tls_.get_current(), warnings);
  for (Warning& warning : warnings) SharedWarnings::attribute_warning(warning, config_.member_id);
  if (const std::string& error = tls_.get_reload_error(); !error.empty()) {
    warnings.push_back(make_reload_warning(fmt::format("member {}: {}", config_.member_id, error)));
    warnings.back().set_member_id(config_.member_id);
  }
  return warnings;
}

std::vector<Warning> HealthMonitor::get_warnings(const std::vector<Warning>& module_warnings) const {
  std::vector<Warning> warnings = list_own_warnings();
  shared_warnings_.append_peer_warnings(warnings);
  relays_.append_warnings(warnings);
  append_silent_roles(warnings);
  check_backup_age(replica_.get_state().records, replica_.get_cluster_time_ms(), warnings);
  check_token_expiries(replica_.get_state().records, replica_.get_cluster_time_ms(), warnings);
  check_member_sites(replica_.get_state().records, warnings);
  warnings.insert(warnings.end(), module_warnings.begin(), module_warnings.end());
  if (net::Clock::now() - controller_warnings_time_ < kRoleWarningLifetime) {
    warnings.insert(warnings.end(), controller_warnings_.warnings().begin(), controller_warnings_.warnings().end());
  }
  return warnings;
}

void HealthMonitor::set_controller_warnings(const pb::ControllerWarnings& warnings) {
  if (net::Clock::now() - controller_warnings_time_ >= kMinOutageDuration && controller_silence_count_ > 1)
    controller_flaps_.record_failure(replica_.get_status().leader_id());
  controller_warnings_ = warnings;
  controller_warnings_time_ = net::Clock::now();
  controller_silence_count_ = 0;
}

void HealthMonitor::set_canary_warnings(const pb::MemberWarnings& warnings) {
  canary_warnings_ = warnings;
  canary_warnings_time_ = net::Clock::now();
}

void HealthMonitor::handle_member_warnings(MemberId member_id, pb::MemberWarnings warnings) {
  if (member_id != config_.member_id) shared_warnings_.handle_warnings(member_id, std::move(warnings));
  complete_memory_checks();
}

void HealthMonitor::query_module() {
  is_querying_module_ = true;
  workers_.invoke(make_health_query(),
                  [this](const auto&, const pb::InvocationResult* result, const EpochState& state) {
                    is_querying_module_ = false;
                    module_warnings_ = parse_module_warnings(result);
                    module_warnings_version_ = result == nullptr ? "" : get_version(state);
                    notify_if_complete();
                  });
}

void HealthMonitor::query_latest_fault() {
  is_querying_faults_ = true;
  replica_.send_request(make_faults_request(0, 1), [this](const pb::ReplicaEvent& reply) {
    is_querying_faults_ = false;
    if (!reply.results().results().empty()) latest_committed_fault_ = reply.results().results(0);
    notify_if_complete();
  });
}

void HealthMonitor::notify_if_complete() {
  if (!is_querying_module_ && !is_querying_faults_) notify_waiters();
}

void HealthMonitor::notify_waiters() {
  wait_timer_.cancel();
  for (const net::Callback& waiter : std::exchange(waiters_, {})) waiter();
}

}  // namespace clustermap::gateway
