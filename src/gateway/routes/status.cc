// The state of this member. These routes need neither quorum nor a working module.
#include <fstream>

#include "gateway/health/severity.h"
#include "gateway/routes/routes.h"
#include "map/backup_time.h"
#include "map/copies.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

std::map<std::string, uint64_t> get_restart_counts(const StatusServices& services) {
  // The supervisor may not have written the file yet.
  Json recorded = Json::parse(std::ifstream(services.config.restart_counts_file), nullptr, false);
  std::map<std::string, uint64_t> counts;
  for (const char* role : {"replica", "canary", "gateway", "relay", "controller"}) {
    counts[role] = recorded.contains(role) && recorded[role].is_number() ? recorded[role].get<uint64_t>() : 0;
  }
  counts["worker"] = services.replica.get_status().worker_restart_count() + services.workers.get_restart_count();
  return counts;
}

Json describe_members(const pb::ReplicaStatus& status) {
  Json members = Json::array();
  for (const pb::ReplicaStatus::Member& member : status.members()) {
    members.push_back({{"id", member.id()},
                       {"address", member.address()},
                       {"state", member.state()},
                       {"reachable", member.reachable()},
                       {"epoch", member.epoch()},
                       {"key_sha256", member.key_sha256().empty() ? Json() : Json(member.key_sha256())},
                       {"release", member.release().empty() ? Json() : Json(member.release())},
                       {"offered_module", member.offered_module().empty() ? Json() : Json(member.offered_module())}});
  }
  return members;
}

// Returns `severity`, and the warnings as the field `list_name`. A stale answer is never `ok`.
Json describe_warnings(const char* list_name, std::vector<Warning> warnings, const Exchange& exchange) {
  if (exchange.is_stale && std::ranges::count(warnings, "no_quorum", &Warning::code) == 0) {
    warnings.push_back(make_no_quorum_warning());
  }
  sort_warnings(warnings);
  Severity max_severity = Severity::kOk;
  Json items = Json::array();
  for (const Warning& warning : warnings) {
    const Severity severity = get_severity(warning);
    max_severity = std::max(max_severity, severity);
    items.push_back({{"code", warning.code()},
                     {"severity", get_name(severity)},
                     {"message", warning.message()},
                     {"remedy", warning.remedy()}});
    if (warning.member_id() != 0) items.back()["member_id"] = warning.member_id();
  }
  return {{"severity", get_name(max_severity)}, {list_name, std::move(items)}};
}

Json describe_status(const StatusServices& services, const Exchange& exchange) {
  const pb::ReplicaStatus& status = services.replica.get_status();
  // An unauthenticated caller learns only why this member is recovering.
  const bool is_authenticated = !exchange.caller.principal.empty();
  Json body{{"member_id", services.config.member_id},
            {"leader_id", status.leader_id() == 0 ? Json() : Json(status.leader_id())},
            {"quorum", status.quorum() && !exchange.is_stale}};
  body.update(
      describe_state(services.replica.has_records() ? services.replica.get_state() : EpochState(), exchange.is_stale));
  body["members"] = is_authenticated ? describe_members(status) : Json::array();
  body["active_module"] = get_active_module(services.replica.get_state());
  const auto warnings = is_authenticated ? services.health.get_warnings() : services.health.get_replica_warnings();
  body.update(describe_warnings("health", warnings, exchange));
  if (exchange.caller.read_scope) body["health"] = Json::array();  // A warning may name any client.
  body["restart_counts"] = get_restart_counts(services);
  body["generation"] = describe_generation(
      services.replica.has_records() ? read_generation(services.replica.get_state().records) : Generation());
  body["ballot"] = status.ballot();
  if (is_authenticated) body["cluster_id"] = services.config.cluster_id;
  return body;
}

std::vector<Metrics::Sample> count_daemons(const RecordSet& records) {
  constexpr std::array kStates{"down_out", "down_in", "up_out", "up_in", "down_maintenance"};
  std::map<std::string_view, std::array<double, kStates.size()>> counts;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr) return true;
    const size_t index = (daemon->up() ? 2 : 0) + (daemon->is_in() ? 1 : 0);
    const bool is_planned = !daemon->up() && !map::find_maintenance_scope(records, *daemon).empty();
    ++counts[map::to_view(daemon->rack())][is_planned ? kStates.size() - 1 : index];
    return true;
  });
  std::vector<Metrics::Sample> samples;
  for (const auto& [rack, rack_counts] : counts) {
    for (size_t index = 0; index < kStates.size(); ++index) {
      samples.push_back({"daemons", rack_counts[index], {{"rack", std::string(rack)}, {"state", kStates[index]}}});
    }
  }
  return samples;
}

std::vector<Metrics::Sample> collect_samples(const StatusServices& services) {
  const pb::ReplicaStatus& status = services.replica.get_status();
  std::map<std::string, double> values = services.relays.get_metrics(services.config.member_id);
  values.insert(status.metrics().begin(), status.metrics().end());
  values["quorum"] = services.replica.is_stale() ? 0 : 1;
  values["is_leader"] = status.leader_id() == services.config.member_id ? 1 : 0;
  values["epoch"] = static_cast<double>(services.replica.get_state().epoch);
  values["last_backup_timestamp_seconds"] =
      static_cast<double>(map::read_backup_time_ms(services.replica.get_state().records)) / 1000;
  values["http_connections"] = static_cast<double>(services.server.get_connection_count());
  values["gateway_queued_requests"] = static_cast<double>(services.workers.get_queued_count());

  std::vector<Metrics::Sample> samples;
  samples.reserve(values.size());
  for (const auto& [name, value] : values) samples.push_back({name, value});
  for (const auto& [role, count] : get_restart_counts(services)) {
    samples.push_back({"restarts_total", static_cast<double>(count), {{"role", role}}});
  }
  std::map<std::pair<std::string, Severity>, double> warning_counts;
  Severity max_severity = services.replica.is_stale() ? Severity::kCritical : Severity::kOk;
  for (const Warning& warning : services.health.get_warnings()) {
    ++warning_counts[{warning.code(), get_severity(warning)}];
    max_severity = std::max(max_severity, get_severity(warning));
  }
  for (const auto& [key, count] : warning_counts) {
    samples.push_back(
        {"health_warnings", count, {{"code", key.first}, {"severity", std::string(get_name(key.second))}}});
  }
  samples.push_back({"health_severity", static_cast<double>(max_severity)});
  return samples;
}

void collect_metrics(const StatusServices& services, const std::function<void(Response)>& on_done) {
  const auto send_metrics = [&services, on_done](const Propagation& propagation, std::vector<Metrics::Sample> samples) {
    std::ranges::move(collect_samples(services), std::back_inserter(samples));
    samples.push_back({"subscribers", static_cast<double>(propagation.status.subscriber_count())});
    samples.push_back({"current_subscribers", static_cast<double>(propagation.status.current_count())});
    for (const auto& [kind, count] : propagation.unavailable_counts) {
      samples.push_back({"unavailable_subscribers", static_cast<double>(count), {{"kind", kind}}});
    }
    const feed::DelayHistogram delays =
        services.relays.get_propagation().get_member_histogram(services.config.member_id);
    on_done({200, services.metrics.serialize_with(samples, delays), "text/plain; version=0.0.4; charset=utf-8"});
  };
  services.health.refresh_warnings([&services, send_metrics] {
    collect_propagation(
        services, services.replica.is_stale(), [&services, send_metrics](const Propagation& propagation) {
          const RecordSet records = services.replica.has_records() ? services.replica.get_state().records : RecordSet();
          services.background.run_task(std::bind_front(count_daemons, records),
                                       std::bind_front(send_metrics, propagation));
        });
  });
}

}  // namespace

void handle_get_status(const StatusServices& services, const ExchangePtr& exchange) {
  services.health.refresh_warnings(
      [&services, exchange] { exchange->send_response(make_json_response(describe_status(services, *exchange))); });
}

void handle_get_health(const StatusServices& services, const ExchangePtr& exchange) {
  const auto send_health = [&services, exchange](std::vector<Warning> warnings, const EpochState& state) {
    Json body = describe_state(state, exchange->is_stale);
    const int64_t backup_time_ms = map::read_backup_time_ms(services.replica.get_state().records);
    if (backup_time_ms != 0 && services.replica.has_records()) body["last_backup_ms"] = backup_time_ms;
    body.update(describe_warnings("warnings", std::move(warnings), *exchange));
    exchange->send_response(make_json_response(body));
  };
  if (services.replica.has_records()) return services.health.read_warnings(send_health);
  exchange->is_stale = true;
  send_health(services.health.get_replica_warnings(), EpochState());
}

void handle_get_upgrade(const StatusServices& services, const ExchangePtr& exchange) {
  const pb::ReplicaStatus& status = services.replica.get_status();
  const std::string active_module = get_active_module(services.replica.get_state());
  bool is_offered_by_all = !status.members().empty();
  bool is_pending = false;
  for (const pb::ReplicaStatus::Member& member : status.members()) {
    is_offered_by_all &= member.offered_module() == services.offered_module.hash;
    is_pending |= !member.offered_module().empty() && member.offered_module() != active_module;
  }
  const std::vector<std::string> outdated_relays = describe_outdated_relays(services.health);
  Json body = describe_state(services.replica.get_state(), exchange->is_stale);
  body.update(
      {{"active_module", active_module},
       {"offered_module", services.offered_module.hash},
       {"pending", is_pending},
       {"can_finalize", is_offered_by_all && services.offered_module.hash != active_module && outdated_relays.empty()},
       {"outdated_relays", outdated_relays},
       {"members", describe_members(status)}});
  if (const auto index = services.replica.get_state().records.find_record(kCheckpointStartKey))
    body["checkpoint_start_index"] = Json::parse(*index, nullptr, false);
  exchange->send_response(make_json_response(body));
}

void handle_get_metrics(const StatusServices& services, const ExchangePtr& exchange) {
  services.scrape.add_request(exchange, std::bind_front(collect_metrics, std::cref(services)));
}

void handle_liveness(const ExchangePtr& exchange) { exchange->send_response(make_json_response({{"live", true}})); }

void handle_readiness(const StatusServices& services, const ExchangePtr& exchange) {
  if (!services.replica.has_records() || services.replica.is_stale()) throw make_no_quorum_error();
  exchange->send_response(make_json_response({{"ready", true}}));
}

}  // namespace clustermap::gateway
