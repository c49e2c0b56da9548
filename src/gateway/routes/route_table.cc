#include "gateway/components.h"
#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

constexpr std::string_view kModuleRouteNames[] = {
#include "gateway/routes/module_routes.inc"
};

}  // namespace

std::vector<Route> make_routes(Components& parts) {
  using enum Access;
  using std::bind_front;
  const SubmitServices submissions{parts.replica, parts.submitter, parts.metrics, parts.history};
  const CommandServices commands{submissions,   parts.loop,   parts.router, parts.quorum_gate,
                                 parts.workers, parts.faults, parts.relays, parts.controller};
  const OperationServices operations{submissions, parts.offered_module, parts.health, parts.relays};
  const RestoreServices restores{submissions, parts.relays};
  const QueryServices queries{parts.replica, parts.workers, parts.metrics, parts.faults, parts.relays};
  const HistoryServices history{parts.replica, parts.history, parts.pool_history, parts.epoch_waiters, parts.watches};
  const FaultServices faults{parts.config, parts.replica, parts.history, parts.faults};
  const BarrierServices barriers{parts.replica, parts.barriers};
  const UsageServices usage{parts.replica, parts.controller, parts.background};
  const StorageServices storage{parts.config, parts.replica, parts.controller,
                                parts.relays, parts.tls,     parts.storage_thread};
  const PlanServices plans{parts.replica, parts.planner, parts.controller};
  const InstanceServices instances{parts.replica, parts.instances, parts.coverage};
  const BackupServices backups{parts.config, parts.replica, parts.backup_thread};
  const SubscriberServices subscribers{parts.config, parts.replica, parts.relays, parts.background};
  const StatusServices status{subscribers,   parts.offered_module, parts.health, parts.metrics,
                              parts.workers, parts.server,         parts.scrape};

  std::vector<Route> routes{
      {"POST /v1/commands", kCommand, bind_front(handle_command, commands), {"dry_run", "if_no_conflict_after"}},
      {"GET /v1/commands",
       kToken,
       bind_front(handle_list_results, history),
       {"since", "cursor", "principal", "order", "limit"}},
      {"GET /v1/commands/{request_id}", kToken, bind_front(handle_get_result, history)},
      {"POST /v1/commands/{request_id}/cancel", kWriter, bind_front(handle_cancel, submissions)},

      {"GET /v1/epochs",
       kToken,
       bind_front(handle_list_epochs, history),
       {"since", "cursor", "limit", "changes", "previous_items", "wait_ms", "kind", "name", "prefix", "pool_names"}},
      {"GET /v1/epochs/{epoch}", kToken, bind_front(handle_get_epoch, history)},
      {"GET /v1/faults", kToken, bind_front(handle_list_faults, faults), {"cursor", "limit"}},
      {"GET /v1/faults/{id}", kToken, bind_front(handle_get_fault, faults)},
      {"GET /v1/faults/{id}/bundle", kAdmin, bind_front(handle_get_fault_bundle, faults)},
      {"GET /v1/sessions", kToken, bind_front(handle_list_sessions, subscribers), {"client"}},
      {"GET /v1/fence-coverage", kToken, bind_front(handle_get_fence_coverage, instances), {"scope"}},
      {"GET /v1/propagation", kToken, bind_front(handle_get_propagation, subscribers)},
      {"GET /v1/instances", kToken, bind_front(handle_get_instance, instances), {"client", "instance_id"}},
      {"GET /v1/safe-to-stop",
       kPlacement,
       bind_front(handle_safe_to_stop, usage),
       {"daemons", "host", "rack", "site", "erase"}},
      {"GET /v1/usage", kPlacement, bind_front(handle_get_usage, usage)},
      {"GET /v1/pgs",
       kPlacement,
       bind_front(handle_list_pgs, storage),
       {"pool", "pg", "state", "daemon", "limit", "cursor"}},
      {"GET /v1/metrics", kToken, bind_front(handle_get_storage_metrics, storage)},
      {"GET /v1/balance", kPlacement, bind_front(handle_plan_balance, plans), {"pool", "by", "step_percent"}},
      {"GET /v1/pg-advice",
       kPlacement,
       bind_front(handle_advise_pg_counts, plans),
       {"pool", "copies_per_daemon", "data_percent"}},
      {"GET /v1/reweight", kPlacement, bind_front(handle_plan_reweight, plans), {"daemons", "weight", "step_percent"}},
      {"GET /v1/barrier",
       kPlacement,
       bind_front(handle_barrier, barriers),
       {"epoch", "timeout_ms", "pool", "client", "host", "site"},
       {"pool", "client", "host", "site"}},

      {"GET /v1/status", kStatus, bind_front(handle_get_status, status)},
      {"GET /v1/health", kStatus, bind_front(handle_get_health, status)},
      {"GET /v1/budget", kToken, bind_front(handle_get_budget, operations)},
      {"POST /v1/budget", kAdmin, bind_front(handle_set_budget, operations)},
      {"GET /v1/upgrade", kToken, bind_front(handle_get_upgrade, status)},
      {"POST /v1/upgrade/finalize", kAdmin, bind_front(handle_finalize_upgrade, operations)},
      {"GET /v1/backup", kBackup, bind_front(handle_get_backup, backups)},
      {"GET /v1/restore", kToken, bind_front(handle_get_restore, restores)},
      {"POST /v1/restore/finish", kAdmin, bind_front(handle_finish_restore, restores)},
      {"GET /v1/claims", kToken, bind_front(handle_list_claims, std::ref(parts.replica))},
      {"POST /v1/claims/overrule", kAdminWithoutQuorum, bind_front(handle_overrule_claims, std::ref(parts.replica))},
      {"POST /v1/recovery/resume", kAdminWithoutQuorum, bind_front(handle_resume_recovery, std::ref(parts.replica))},
      {"POST /v1/members", kAdmin, bind_front(handle_add_member, operations)},
      {"POST /v1/members/{id}", kAdmin, bind_front(handle_update_member, operations)},
      {"DELETE /v1/members/{id}", kAdmin, bind_front(handle_remove_member, operations)},
      {"POST /v1/revocations", kAdmin, bind_front(handle_add_revocation, operations)},
      {"DELETE /v1/revocations/{subject}", kAdmin, bind_front(handle_remove_revocation, operations)},
      {"POST /v1/leader/transfer", kAdmin, bind_front(handle_transfer_leader, operations)},

      {"GET /metrics", kPublic, bind_front(handle_get_metrics, status)},
      {"GET /livez", kPublic, handle_liveness},
      {"GET /readyz", kPublic, bind_front(handle_readiness, status)},
      {"GET /v1/openapi.json", kPublic, handle_get_openapi},
      {"GET /", kPublic, handle_get_page},
      {"GET /status.js", kPublic, handle_get_script},
      {"GET /dom.js", kPublic, handle_get_script},
      {"GET /status.css", kPublic, handle_get_stylesheet},
  };
  for (const std::string_view name : kModuleRouteNames) {
    routes.push_back({name, kQuery, bind_front(name == "GET /v1/agents" ? handle_list_agents : handle_query, queries)});
  }
  return routes;
}

}  // namespace clustermap::gateway
