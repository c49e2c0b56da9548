#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

constexpr std::string_view kModuleRouteNames[] = {
#include "gateway/routes/module_routes.inc"
};

std::vector<Route> make_routes() {
  using enum Access;
  std::vector<Route> routes{
      {"POST /v1/commands", kCommand, handle_command, {"dry_run", "if_no_conflict_after"}},
      {"GET /v1/commands", kToken, handle_list_results, {"since", "cursor", "principal", "order", "limit"}},
      {"GET /v1/commands/{request_id}", kToken, handle_get_result},
      {"POST /v1/commands/{request_id}/cancel", kWriter, handle_cancel},

      {"GET /v1/epochs",
       kToken,
       handle_list_epochs,
       {"since", "cursor", "limit", "changes", "previous_items", "wait_ms", "kind", "name", "pool_names"}},
      {"GET /v1/epochs/{epoch}", kToken, handle_get_epoch},
      {"GET /v1/faults", kToken, handle_list_faults, {"cursor", "limit"}},
      {"GET /v1/faults/{id}", kToken, handle_get_fault},
      {"GET /v1/faults/{id}/bundle", kAdmin, handle_get_fault_bundle},
      {"GET /v1/sessions", kToken, handle_list_sessions, {"client"}},
      {"GET /v1/propagation", kToken, handle_get_propagation},
      {"GET /v1/instances", kToken, handle_get_instance, {"client", "instance_id"}},
      {"GET /v1/safe-to-stop", kPlacement, handle_safe_to_stop, {"daemons", "host", "rack", "erase"}},
      {"GET /v1/usage", kPlacement, handle_get_usage},
      {"GET /v1/balance", kPlacement, handle_plan_balance, {"step_percent"}},
      {"GET /v1/reweight", kPlacement, handle_plan_reweight, {"daemons", "weight", "step_percent"}},
      {"GET /v1/barrier", kPlacement, handle_barrier, {"epoch", "timeout_ms"}},

      {"GET /v1/status", kStatus, handle_get_status},
      {"GET /v1/health", kStatus, handle_get_health},
      {"GET /v1/budget", kToken, handle_get_budget},
      {"POST /v1/budget", kAdmin, handle_set_budget},
      {"GET /v1/upgrade", kToken, handle_get_upgrade},
      {"POST /v1/upgrade/finalize", kAdmin, handle_finalize_upgrade},
      {"GET /v1/backup", kBackup, handle_get_backup},
      {"GET /v1/restore", kToken, handle_get_restore},
      {"POST /v1/restore/finish", kAdmin, handle_finish_restore},
      {"GET /v1/claims", kToken, handle_list_claims},
      {"POST /v1/claims/overrule", kAdminWithoutQuorum, handle_overrule_claims},
      {"POST /v1/recovery/resume", kAdminWithoutQuorum, handle_resume_recovery},
      {"POST /v1/members", kAdmin, handle_add_member},
      {"POST /v1/members/{id}", kAdmin, handle_update_member},
      {"DELETE /v1/members/{id}", kAdmin, handle_remove_member},
      {"POST /v1/revocations", kAdmin, handle_add_revocation},
      {"DELETE /v1/revocations/{subject}", kAdmin, handle_remove_revocation},
      {"POST /v1/leader/transfer", kAdmin, handle_transfer_leader},

      {"GET /metrics", kPublic, handle_get_metrics},
      {"GET /livez", kPublic, handle_liveness},
      {"GET /readyz", kPublic, handle_readiness},
      {"GET /v1/openapi.json", kPublic, handle_get_openapi},
      {"GET /", kPublic, handle_get_page},
      {"GET /status.js", kPublic, handle_get_script},
      {"GET /dom.js", kPublic, handle_get_script},
      {"GET /status.css", kPublic, handle_get_stylesheet},
  };
  for (const std::string_view name : kModuleRouteNames) {
    routes.push_back({name, kQuery, name == "GET /v1/agents" ? handle_list_agents : handle_query});
  }
  return routes;
}

}  // namespace

std::span<const Route> get_routes() {
  static const std::vector<Route> routes = make_routes();
  return routes;
}

}  // namespace clustermap::gateway
