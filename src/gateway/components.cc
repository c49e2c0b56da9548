#include "gateway/components.h"

#include "gateway/http/authentication.h"
#include "protocol/framing.h"
#include "sandbox/module_directory.h"

namespace clustermap::gateway {
namespace {

void handle_routed_message(Components& parts, const pb::RoutedMessage& routed) {
  pb::GatewayMessage message;
  if (!parse_message(routed.payload(), message)) return;
  if (message.has_relay_answer()) {
    parts.barriers.handle_answer(routed.source(), message.relay_answer());
    parts.relays.handle_answer(routed.source(), message.relay_answer());
  } else if (message.has_controller_warnings()) {
    parts.health.set_controller_warnings(message.controller_warnings());
    if (message.controller_warnings().has_oldest_needed_epoch()) {
      parts.replica.defer_trimming(message.controller_warnings().oldest_needed_epoch());
    }
  } else if (message.has_member_warnings()) {
    parts.health.handle_member_warnings(routed.source().member_id(), std::move(*message.mutable_member_warnings()));
  } else if (message.has_canary_warnings()) {
    parts.health.set_canary_warnings(message.canary_warnings());
  } else if (message.has_controller_answer()) {
    parts.controller.handle_answer(std::move(*message.mutable_controller_answer()));
  } else if (message.has_admitted_instances()) {
    parts.coverage.record_instances(message.admitted_instances());
    parts.instances.add_instances(std::move(*message.mutable_admitted_instances()));
  } else if (message.has_from_gateway() && routed.source().member_id() != parts.config.member_id) {
    parts.faults.handle_shared_report(message.from_gateway());
  }
}

ReplicaClient::Handlers make_replica_handlers(Components& parts) {
  ReplicaClient::Handlers handlers;
  handlers.on_snapshot = [&parts] {
    parts.barriers.handle_snapshot();
    parts.pool_history.handle_snapshot();
    parts.workers.reload_records();
    parts.watches.handle_snapshot();
    parts.epoch_waiters.notify_waiters(parts.replica.get_state().epoch);
  };
  handlers.on_update = [&parts](const pb::StateUpdate& update) {
    parts.barriers.handle_delta(update.delta());
    parts.pool_history.handle_delta(update.delta());
    parts.workers.refresh_records();
    parts.watches.handle_delta(update.delta());
    parts.epoch_waiters.notify_waiters(parts.replica.get_state().epoch);
  };
  handlers.on_status = [&parts] { parts.quorum_gate.handle_status(); };
  handlers.on_routed_message = std::bind_front(handle_routed_message, std::ref(parts));
  return handlers;
}

HttpServer::Handlers make_http_handlers(Components& parts) {
  HttpServer::Handlers handlers;
  handlers.on_request = std::bind_front(&Router::route_request, &parts.router);
  handlers.get_principal = [&parts](const Exchange& exchange) {
    return find_caller(parts.replica, exchange.authorization).value_or(Caller()).principal;
  };
  handlers.get_common_headers = [&parts] {
    return fmt::format("Clustermap-Member: {}\r\nClustermap-Leader: {}\r\n", parts.config.member_id,
                       parts.replica.is_status_overdue() ? 0 : parts.replica.get_status().leader_id());
  };
  handlers.on_response = std::bind_front(&Metrics::record_response, &parts.metrics);
  return handlers;
}

}  // namespace

Components::Components(net::EventLoop& event_loop, const NodeConfig& node_config, std::string_view wasm)
    : loop(event_loop),
      config(node_config),
      offered_module{wasm, sandbox::compute_module_hash(wasm)},
      settings(load_settings(config.gateway)),
      tls(config.tls, net::TlsContext::Mode::kServer),
      replica(loop, config, pb::ROLE_GATEWAY, kAllSections, make_replica_handlers(*this)),
      workers(loop, config.module_directory, settings.worker_count, replica),
      quorum_gate(loop, replica),
      submitter(loop, replica, quorum_gate),
      faults(loop, replica),
      relays(loop, replica),
      controller(loop, replica),
      health(loop, replica, workers, faults, relays, tls, config, [this] { return server.get_connection_count(); }),
      epoch_waiters(loop),
      background(loop),
      instances(loop, config.file.parent_path() / "instances.table"),
      planner(loop, {}),
      pool_history(replica),
      history(replica, background),
      router(config, settings, replica, quorum_gate, make_routes(*this)),
      server(loop, tls, net::get_https_endpoint(config.listen), settings, make_http_handlers(*this)) {}

}  // namespace clustermap::gateway
