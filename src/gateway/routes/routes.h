#pragma once

#include "base/generation.h"
#include "gateway/http/target.h"
#include "gateway/responses.h"
#include "gateway/routes/services.h"

// The handler of each route. route_table.cc assigns them to paths.
namespace clustermap::gateway {

// Both respond to `exchange`, now or later, or throw Error.
template <typename Services>
using RouteHandler = void(Services& services, const ExchangePtr& exchange);
using StaticHandler = void(const ExchangePtr& exchange);

// commands.cc
RouteHandler<const CommandServices> handle_command;
RouteHandler<const SubmitServices> handle_cancel;
RouteHandler<const QueryServices> handle_query;
// Submits `command` for the caller of `exchange` under its request id, and responds with the answer.
void submit_command(const SubmitServices& services, const ExchangePtr& exchange, pb::Command command);
// Replaces a final refusal if the lookup of the request id has failed, because the request may have a recorded result.
void send_lookup_error(const Exchange& exchange, pb::CommandError lookup_error, std::string_view refusal_message);

// cluster_operations.cc
// Returns the messages of the warnings about relays that block a finalization.
std::vector<std::string> describe_outdated_relays(const HealthMonitor& health);
RouteHandler<const OperationServices> handle_get_budget, handle_set_budget;
RouteHandler<const OperationServices> handle_finalize_upgrade, handle_add_member, handle_update_member,
    handle_remove_member, handle_transfer_leader, handle_add_revocation, handle_remove_revocation;

// history.cc
RouteHandler<const HistoryServices> handle_get_result, handle_list_results, handle_get_epoch, handle_list_epochs;
pb::ReplicaRequest make_result_request(const std::string& principal, const std::string& request_id);
pb::ReplicaRequest make_epochs_request(EpochNumber first_epoch, uint32_t limit);
Response make_trimmed_response(EpochNumber epoch, EpochNumber oldest_epoch);
// Returns a list response: `state_fields`, `items`, and `next_cursor`, which is null if `next_index` is 0.
Json make_page(Json state_fields, Json::array_t items, uint64_t next_index);

// restore.cc
RouteHandler<const RestoreServices> handle_get_restore, handle_finish_restore;
// Null for a map without a generation.
Json describe_generation(const Generation& generation);

// backup.cc
RouteHandler<const BackupServices> handle_get_backup;

// claims.cc
RouteHandler<ReplicaClient> handle_list_claims, handle_overrule_claims, handle_resume_recovery;

// faults.cc
RouteHandler<const FaultServices> handle_list_faults, handle_get_fault, handle_get_fault_bundle;

// subscribers.cc
RouteHandler<const SubscriberServices> handle_list_sessions;
RouteHandler<const BarrierServices> handle_barrier;

// fence_coverage.cc
RouteHandler<const InstanceServices> handle_get_fence_coverage;

// propagation.cc
RouteHandler<const SubscriberServices> handle_get_propagation;
RouteHandler<const QueryServices> handle_list_agents;
// Reads the map on the background thread. `is_stale` describes this member.
void collect_propagation(const SubscriberServices& services, bool is_stale, std::function<void(Propagation)> on_done);

// usage.cc
RouteHandler<const UsageServices> handle_safe_to_stop, handle_get_usage;

// pgs.cc
RouteHandler<const StorageServices> handle_list_pgs;

// storage_metrics.cc
RouteHandler<const StorageServices> handle_get_storage_metrics;

// balance.cc
RouteHandler<const PlanServices> handle_plan_balance, handle_plan_reweight, handle_advise_pg_counts;

// instances.cc
RouteHandler<const InstanceServices> handle_get_instance;

// status.cc
RouteHandler<const StatusServices> handle_get_status, handle_get_health, handle_get_upgrade, handle_get_metrics,
    handle_readiness;
StaticHandler handle_liveness;

// assets.cc
StaticHandler handle_get_openapi, handle_get_page, handle_get_script, handle_get_stylesheet;

}  // namespace clustermap::gateway
