#include "gateway/services.h"

#include "gateway/http/authentication.h"
#include "gateway/routes/routes.h"
#include "protocol/framing.h"
#include "sandbox/module_directory.h"

namespace clustermap::gateway {
namespace {

void handle_routed_message(Services& services, const pb::RoutedMessage& routed) {
  pb::GatewayMessage message;
  if (!parse_message(routed.payload(), message)) return;
  if (message.has_relay_answer()) {
    services.relays.handle_answer(routed.source(), message.relay_answer());
  } else if (message.has_controller_warnings()) {
    services.health.set_controller_warnings(message.controller_warnings());
    if (message.controller_warnings().has_oldest_needed_epoch()) {
      services.replica.defer_trimming(message.controller_warnings().oldest_needed_epoch());
    }
  } else if (message.has_member_warnings()) {
    services.health.handle_member_warnings(routed.source().member_id(), std::move(*message.mutable_member_warnings()));
  } else if (message.has_canary_warnings()) {
    services.health.set_canary_warnings(message.canary_warnings());
  } else if (message.has_controller_answer()) {
    services.controller.handle_answer(std::move(*message.mutable_controller_answer()));
  } else if (message.has_admitted_instances()) {
    record_instances(services, std::move(*message.mutable_admitted_instances()));
  } else if (message.has_from_gateway() && routed.source().member_id() != services.config.member_id) {
    services.faults.handle_shared_report(message.from_gateway());
  }
}

ReplicaClient::Handlers make_replica_handlers(Services& services) {
  ReplicaClient::Handlers handlers;
  handlers.on_snapshot = [&services] {
    services.daemon_processes.handle_snapshot(services.replica.get_state(), os::BootClock::now());
    services.declaration_poller.start_poll();
    services.pool_history.handle_snapshot();
    services.workers.reload_records();
    services.epoch_waiters.notify_waiters(services.replica.get_state().epoch);
  };
  handlers.on_update = [&services](const pb::StateUpdate& update) {
    services.daemon_processes.handle_delta(services.replica.get_state(), update.delta(), os::BootClock::now());
    services.declaration_poller.start_poll();
    services.pool_history.handle_delta(update.delta());
    services.workers.refresh_records();
    services.epoch_waiters.notify_waiters(services.replica.get_state().epoch);
  };
  handlers.on_status = [&services] { services.quorum_gate.handle_status(); };
  handlers.on_routed_message = std::bind_front(handle_routed_message, std::ref(services));
  return handlers;
}

HttpServer::Handlers make_http_handlers(Services& services) {
  HttpServer::Handlers handlers;
  handlers.on_request = std::bind_front(route_request, std::ref(services));
  handlers.get_principal = [&services](const Exchange& exchange) {
    return find_caller(services.replica, exchange.authorization).value_or(Caller()).principal;
  };
  handlers.get_common_headers = [&services] {
    return fmt::format("Clustermap-Member: {}\r\nClustermap-Leader: {}\r\n", services.config.member_id,
                       services.replica.is_status_overdue() ? 0 : services.replica.get_status().leader_id());
  };
  handlers.on_response = std::bind_front(&Metrics::record_response, &services.metrics);
  return handlers;
}

}  // namespace

Services::Services(net::EventLoop& event_loop, const NodeConfig& node_config, std::string_view wasm)
    : loop(event_loop),
      config(node_config),
      offered_wasm(wasm),
      offered_module(sandbox::compute_module_hash(wasm)),
      settings(load_settings(config.gateway)),
      tls(config.tls, net::TlsContext::Mode::kServer),
      replica(loop, config, pb::ROLE_GATEWAY, kAllSections, make_replica_handlers(*this)),
      workers(loop, config.module_directory, settings.worker_count, replica),
      quorum_gate(loop, replica),
      submitter(loop, replica, quorum_gate),
      faults(loop, replica),
      relays(loop, replica),
      controller(loop, replica),
      health(loop, replica, workers, faults, relays, tls, config),
      epoch_waiters(loop),
      instances(config.file.parent_path() / "instances.table"),
      background(loop),
      instance_thread(loop),
      planner(loop, {}),
      pool_history(replica),
      history(replica, background),
      server(loop, tls, net::get_https_endpoint(config.listen), settings, make_http_handlers(*this)) {}

}  // namespace clustermap::gateway
