#include "client/c_api/clients.h"

#include <fmt/core.h>

#include "client/c_api/support.h"
#include "client/daemon/heartbeats.h"
#include "client/daemon/serving_gate.h"
#include "client/past/past_intervals.h"
#include "client/past/retained_maps.h"
#include "client/subscription/subscription.h"

using namespace clustermap;
using namespace clustermap::client;

struct clustermap_client {  // NOLINT(readability-identifier-naming): a name of the C interface.
  struct PastMapRequest {
    EpochNumber epoch;
    EpochNumber first_epoch = 0;  // This and the next two are only for intervals.
    std::vector<PgId> pgs{};
    std::shared_ptr<PastIntervals> intervals{};
    std::chrono::steady_clock::time_point deadline{};
    std::optional<Result<ClusterMap>> result{};
  };

  const ClusterMap empty_map = make_map({.sections = 0});  // For a call that cannot allocate. Every lookup fails.
  std::deque<ClusterMap> updates;
  std::shared_ptr<PastMapRequest> past_map_request;
  std::shared_ptr<PastMapRequest> intervals_request;
  ServingGate serving_gate;
  std::optional<Subscription> subscription;
};

namespace {

static_assert(static_cast<DaemonPhase>(CLUSTERMAP_DAEMON_REPLACED) == DaemonPhase::kReplaced);

// Bounds how long an abandoned request continues. A caller that still polls then starts it again.
constexpr std::chrono::seconds kPastMapTimeout{30};

SubscriptionOptions convert_options(const clustermap_options& options) {
  if ((options.key_file == nullptr) == (options.key_seed == nullptr)) {
    throw ClientError(get_name(ErrorCode::kInvalidArgument), "exactly one of key_file and key_seed must be set");
  }
  SubscriptionOptions result{
      .client_name = get_text_or_empty(options.client_name),
      .instance_id = get_text_or_empty(options.instance_id),
      .private_key = options.key_file != nullptr
                         ? PrivateKey::load_file(options.key_file).get_seed()
                         : std::string(reinterpret_cast<const char*>(options.key_seed), CLUSTERMAP_KEY_SIZE),
      .sections = options.sections == 0 ? kPublishedSections : options.sections,
      .cache_directory = get_text_or_empty(options.cache_directory),
      .source_address = get_text_or_empty(options.source_address)};
  if (options.client_name == nullptr) result.daemon_id = options.daemon_id;
  if (options.agent_socket != nullptr) result.agent_socket = options.agent_socket;
  for (const char* text : std::span(options.relays, options.relay_count)) {
    const auto endpoint = net::parse_endpoint(get_text_or_empty(text));
    if (!endpoint) throw ClientError(get_name(ErrorCode::kInvalidArgument), "relays: " + endpoint.error().message);
    result.fixed_relays.push_back(*endpoint);
  }
  return result;
}

// As call_guarded(), but not in a child of fork().
clustermap_error call_in_own_process(const clustermap_client* client, const auto& function) {
  return call_guarded([&] {
    client->subscription->require_own_process();
    return function();
  });
}

// Calls `method`, which may send. Any exception but a ClientError leaves the connections in an unknown state.
void send_or_restart(clustermap_client* client, auto method, auto&& argument) try {
  std::invoke(method, *client->subscription, std::forward<decltype(argument)>(argument));
} catch (const ClientError&) {
  throw;
} catch (const std::exception& error) {
  client->subscription->restart_connections(error.what());
  throw;
}

clustermap_error change_notices(clustermap_client* client, const auto& change) {
  return call_in_own_process(client, [&] { send_or_restart(client, &Subscription::change_notices, change); });
}

// Replaces `current` with `expected` unless that is in progress or done. Returns CLUSTERMAP_OK once it has a map.
clustermap_error poll_past_map(clustermap_client* client, std::shared_ptr<clustermap_client::PastMapRequest>& current,
                               clustermap_client::PastMapRequest expected, PastMaps::Request request) {
  if (const Epoch newest_epoch = client->subscription->get_map().get_epoch(); expected.epoch > newest_epoch) {
    return report_error(CLUSTERMAP_NOT_FOUND,
                        fmt::format("epoch {} is after the newest, {}", expected.epoch, newest_epoch));
  }
  const auto now = std::chrono::steady_clock::now();
  const auto get_key = [](const auto& entry) { return std::tie(entry.epoch, entry.first_epoch, entry.pgs); };
  if (!current || get_key(*current) != get_key(expected) || (!current->result && current->deadline < now)) {
    expected.deadline = request.deadline = now + kPastMapTimeout;
    const auto started = std::make_shared<clustermap_client::PastMapRequest>(std::move(expected));
    request.on_result = [started](Result<ClusterMap> result) { started->result = std::move(result); };
    send_or_restart(client, &Subscription::request_past_map, request);
    current = started;  // Comes last, so that the next call after an exception starts the request again.
  }
  if (!current->result) return CLUSTERMAP_PENDING;
  if (!*current->result) get_value_or_throw(*std::exchange(current, nullptr)->result);
  return CLUSTERMAP_OK;
}

clustermap_error request_acting_set(clustermap_client* client, const clustermap_map* map, PoolId pool_id, uint32_t pg,
                                    const std::optional<map::DaemonList>& daemons) {
  return call_in_own_process(client, [&] {
    const ActingRequest request =
        make_acting_request(get_stored_map(map), client->subscription->get_daemon_id(), pool_id, pg, daemons);
    send_or_restart(client, &Subscription::change_peering_requests,
                    [&](auto& requests) { requests.add_request(request); });
  });
}

}  // namespace

const Subscription& client::get_subscription(const clustermap_client* client) { return *client->subscription; }

clustermap_error clustermap_open(const clustermap_options* options, clustermap_client** client) {
  return call_guarded([&] {
    if (options->struct_size != sizeof(clustermap_options)) {
      return report_error(CLUSTERMAP_INVALID_ARGUMENT, fmt::format("struct_size is {}, expected {}",
                                                                   options->struct_size, sizeof(clustermap_options)));
    }
    auto opened = std::make_unique<clustermap_client>();
    SubscriptionOptions converted = convert_options(*options);
    if (options->queues_updates) {
      converted.on_map = [&updates = opened->updates](const ClusterMap& map) { append_update(updates, map); };
    }
    opened->subscription.emplace(read_client_config(get_text_or_empty(options->config_file)), std::move(converted));
    *client = opened.release();
    return CLUSTERMAP_OK;
  });
}

void clustermap_close(clustermap_client* client) {
  if (client != nullptr && client->subscription->is_forked()) return;
  delete client;
}

int clustermap_get_descriptor(const clustermap_client* client) { return client->subscription->get_descriptor(); }

clustermap_error clustermap_process_events(clustermap_client* client) {
  return call_in_own_process(client, [&] { client->subscription->process_events(); });
}

void clustermap_get_map(const clustermap_client* client, clustermap_map* map) {
  if (call_guarded([&] { store_map(client->subscription->request_map(), map); }) != CLUSTERMAP_OK) {
    store_map(client->empty_map, map);
  }
}

bool clustermap_is_stale(const clustermap_client* client) {
  bool is_stale = true;
  call_guarded([&] { is_stale = client->subscription->is_stale(); });
  return is_stale;
}

clustermap_error clustermap_get_status(const clustermap_client* client, clustermap_status* status) {
  return call_in_own_process(client, [&] {
    const SubscriptionStatus source = client->subscription->get_status();
    const Subscription::Failure& failure = client->subscription->get_failure();
    status->is_connected = source.is_connected;
    status->uses_agent = source.uses_agent;
    status->is_stale = source.is_stale;
    status->is_denied = source.is_denied;
    status->error = failure.error ? to_c_error(failure.error->code, CLUSTERMAP_UNAVAILABLE) : CLUSTERMAP_OK;
    status->error_count = failure.count;
    status->error_epoch = failure.relay_epoch;
    status->daemon_phase = static_cast<clustermap_daemon_phase>(source.daemon.phase);
    copy_text(source.error_message, status->error_message);
    copy_text(source.cache_error, status->cache_error);
    copy_text(source.daemon.message, status->daemon_message);
  });
}

const char* clustermap_get_instance_id(const clustermap_client* client) {
  return client->subscription->get_instance_id().c_str();
}

clustermap_error clustermap_take_update(clustermap_client* client, clustermap_map* map) {
  return call_in_own_process(client, [&] {
    if (client->updates.empty()) return CLUSTERMAP_PENDING;
    store_map(std::move(client->updates.front()), map);
    client->updates.pop_front();
    return CLUSTERMAP_OK;
  });
}

clustermap_error clustermap_fetch_past_map(clustermap_client* client, uint64_t epoch, const clustermap_map* base_map,
                                           clustermap_map* map) {
  return call_in_own_process(client, [&] {
    const clustermap_error error =
        poll_past_map(client, client->past_map_request, {epoch},
                      {.epoch = epoch, .base_map = base_map == nullptr ? ClusterMap() : get_stored_map(base_map)});
    if (error == CLUSTERMAP_OK) store_map(**std::exchange(client->past_map_request, nullptr)->result, map);
    return error;
  });
}

clustermap_error clustermap_fetch_past_intervals(clustermap_client* client, const clustermap_pg_id* pgs,
                                                 size_t pg_count, uint64_t first_epoch, uint64_t last_epoch,
                                                 clustermap_pg_interval* intervals, size_t capacity, size_t* count) {
  return call_in_own_process(client, [&] {
    std::vector<PgId> ids;
    for (const clustermap_pg_id& id : std::span(pgs, pg_count)) ids.push_back({id.pool_id, id.pg});
    const auto builder = std::make_shared<PastIntervals>(ids, first_epoch, last_epoch);
    clustermap_error error = poll_past_map(client, client->intervals_request, {last_epoch, first_epoch, ids, builder},
                                           PastIntervals::make_request(builder));
    if (error != CLUSTERMAP_OK) return error;
    const auto request = std::exchange(client->intervals_request, nullptr);
    const std::vector<std::vector<PgInterval>> lists = request->intervals->list_intervals();
    std::vector<clustermap_pg_interval> items;
    for (size_t index = 0; index < lists.size(); ++index) {
      for (const PgInterval& interval : lists[index]) {
        items.push_back(
            {index, interval.first_epoch, interval.last_epoch, {}, interval.min_size, interval.may_have_served_writes});
        if (error = copy_mapping(interval.mapping, &items.back().mapping); error != CLUSTERMAP_OK) return error;
      }
    }
    if (items.size() > capacity) client->intervals_request = request;
    return copy_items(items, intervals, capacity, count, std::identity());
  });
}

clustermap_error clustermap_fetch_attachments(clustermap_client* client, uint64_t min_epoch, uint64_t* epoch,
                                              clustermap_attachment* attachments, size_t capacity, size_t* count) {
  return call_in_own_process(client, [&] {
    Subscription& subscription = *client->subscription;
    subscription.require_client();
    subscription.run_or_restart([&] { subscription.get_namespaces().request_attachments(min_epoch); });
    const std::optional<ClientAttachments> result = subscription.get_namespaces().find_attachments(min_epoch);
    if (!result) return CLUSTERMAP_PENDING;
    *epoch = result->epoch;
    return copy_items(result->attachments, attachments, capacity, count, convert_attachment);
  });
}

clustermap_error clustermap_boot_daemon(clustermap_client* client, const char* const* addresses, size_t address_count) {
  return call_in_own_process(client, [&] {
    std::vector<std::string> texts;
    for (const char* text : std::span(addresses, address_count)) texts.emplace_back(get_text_or_empty(text));
    send_or_restart(client, &Subscription::change_notices, [&](auto& notices, const auto&) {
      notices.request_boot(canonicalize_boot_addresses(texts));
      client->serving_gate.record_boot_request(*client->subscription);
    });
  });
}

clustermap_error clustermap_shut_down_daemon(clustermap_client* client) {
  client->serving_gate.record_shutdown_request();
  return change_notices(client, [](auto& notices, const auto&) { notices.request_shutdown(); });
}

clustermap_error clustermap_set_automatic_boot(clustermap_client* client, bool is_enabled) {
  return change_notices(client, [&](auto& notices, const auto&) { notices.set_automatic_boot(is_enabled); });
}

clustermap_error clustermap_set_serving_rule(clustermap_client* client, clustermap_serving_rule rule) {
  return change_notices(
      client, [&](auto& notices, const auto&) { notices.set_serves_by_peering(rule == CLUSTERMAP_SERVES_BY_PEERING); });
}

clustermap_error clustermap_enable_namespaces(clustermap_client* client) {
  return change_notices(client, [](auto& notices, const auto&) { notices.enable_feature(Feature::kNamespaces); });
}

clustermap_error clustermap_get_serving_map(const clustermap_client* client, clustermap_map* map) {
  return call_guarded([&] {
    const std::optional<ClusterMap> serving_map = client->serving_gate.get_serving_map(*client->subscription);
    if (!serving_map) return CLUSTERMAP_PENDING;
    store_map(*serving_map, map);
    return CLUSTERMAP_OK;
  });
}

clustermap_error clustermap_list_witness_daemons(clustermap_client* client,
                                                 uint32_t daemon_ids[CLUSTERMAP_MAX_WITNESS_DAEMONS],
                                                 size_t* daemon_count) {
  static_assert(CLUSTERMAP_MAX_WITNESS_DAEMONS >= feed::HeartbeatLog::kMaxListedDaemonCount);
  return call_guarded([&] {
    const std::vector<DaemonId> ids = list_witness_daemons(*client->subscription);
    std::ranges::copy(ids, daemon_ids);
    *daemon_count = ids.size();
  });
}

clustermap_heartbeat clustermap_start_heartbeat(uint32_t peer_id) { return {peer_id, read_heartbeat_clock()}; }

clustermap_error clustermap_finish_heartbeat(clustermap_client* client, const clustermap_heartbeat* heartbeat,
                                             bool is_answered) {
  return call_guarded([&] {
    if (!record_heartbeat(*client->subscription, heartbeat->peer_id, heartbeat->send_time_ns, is_answered)) return;
    send_or_restart(client, &Subscription::change_notices, [](auto& notices, const auto& records) {
      notices.send_witness_changes(records, os::BootClock::now());
    });
  });
}

clustermap_error clustermap_has_witness_lease(clustermap_client* client, bool* has_lease) {
  return call_guarded([&] { *has_lease = has_witness_lease(*client->subscription); });
}

clustermap_error clustermap_get_witness_sequence(const clustermap_client* client, uint64_t* sequence) {
  return call_guarded([&] { *sequence = get_witness_sequence(*client->subscription); });
}

clustermap_error clustermap_report_failure(clustermap_client* client, uint32_t target_id) {
  return change_notices(client, [&](auto& notices, const auto& records) {
    notices.report_failure(records, target_id, os::BootClock::now());
  });
}

clustermap_error clustermap_withdraw_failure_report(clustermap_client* client, uint32_t target_id) {
  return change_notices(client, [&](auto& notices, const auto&) { notices.withdraw_report(target_id); });
}

clustermap_error clustermap_confirm_alive(clustermap_client* client, uint64_t epoch) {
  return call_in_own_process(client, [&] {
    check_alive_epoch(client->subscription->get_map(), epoch);
    send_or_restart(client, &Subscription::change_peering_requests,
                    [&](auto& requests) { requests.confirm_alive(epoch); });
  });
}

clustermap_error clustermap_request_acting_set(clustermap_client* client, const clustermap_map* map, uint32_t pool_id,
                                               uint32_t pg, const uint32_t* daemons, size_t daemon_count) {
  static_assert(CLUSTERMAP_NO_DAEMON == map::kNoDaemon);
  return call_guarded([&] {
    return request_acting_set(client, map, pool_id, pg, map::decode_daemon_list(std::span(daemons, daemon_count)));
  });
}

clustermap_error clustermap_clear_acting_set(clustermap_client* client, const clustermap_map* map, uint32_t pool_id,
                                             uint32_t pg) {
  return request_acting_set(client, map, pool_id, pg, std::nullopt);
}

clustermap_error clustermap_report_status(clustermap_client* client, uint64_t epoch, uint64_t used_bytes,
                                          uint64_t capacity_bytes, const clustermap_pg_status* pgs, size_t pg_count) {
  return clustermap_report_status_with_blockers(client, epoch, used_bytes, capacity_bytes, pgs, pg_count, nullptr, 0);
}

clustermap_error clustermap_report_status_with_blockers(clustermap_client* client, uint64_t epoch, uint64_t used_bytes,
                                                        uint64_t capacity_bytes, const clustermap_pg_status* pgs,
                                                        size_t pg_count, const clustermap_pg_blocker* blockers,
                                                        size_t blocker_count) {
  return call_in_own_process(client, [&] {
    StatusReport report{epoch, used_bytes, capacity_bytes};
    static_assert(static_cast<PgState>(CLUSTERMAP_PG_CLEAN) == PgState::kClean);
    for (const clustermap_pg_status& pg : std::span(pgs, pg_count)) {
      report.pgs.push_back({pg.pool_id,
                            pg.pg,
                            static_cast<PgState>(pg.state),
                            {pg.complete_daemon_ids, pg.complete_daemon_ids + pg.complete_daemon_count},
                            pg.byte_count,
                            pg.last_clean_epoch});
    }
    std::vector<PgBlocker> pg_blockers;
    for (const clustermap_pg_blocker& blocker : std::span(blockers, blocker_count))
      pg_blockers.push_back({blocker.pool_id, blocker.pg, blocker.daemon_id});
    send_or_restart(client, &Subscription::report_status,
                    encode_status_report(report, client->subscription->get_map().get_epoch(), pg_blockers));
  });
}
