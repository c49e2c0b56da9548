#include <fmt/core.h>

#include "client/c_api/support.h"
#include "client/callback_dispatcher.h"
#include "client/subscription.h"

using namespace clustermap;
using namespace clustermap::client;

struct clustermap_client {  // NOLINT(readability-identifier-naming): a name of the C interface.
  struct PastMapRequest {
    EpochNumber epoch;
    std::chrono::steady_clock::time_point deadline;
    std::optional<Result<ClusterMap>> result{};
  };

  std::deque<ClusterMap> updates;
  std::shared_ptr<PastMapRequest> past_map_request;
  std::optional<Subscription> subscription;
};

namespace {

static_assert(static_cast<DaemonPhase>(CLUSTERMAP_DAEMON_REPLACED) == DaemonPhase::kReplaced);

// Bounds how long an abandoned request delays the next. A caller that still polls then starts it again.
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

clustermap_error change_notices(clustermap_client* client, const auto& change) {
  return call_in_own_process(client, [&] { client->subscription->change_notices(change); });
}

}  // namespace

clustermap_error clustermap_open(const clustermap_options* options, clustermap_client** client) {
  return call_guarded([&] {
    if (options->struct_size != sizeof(clustermap_options)) {
      return report_error(CLUSTERMAP_INVALID_ARGUMENT, fmt::format("struct_size is {}, expected {}",
                                                                   options->struct_size, sizeof(clustermap_options)));
    }
    auto opened = std::make_unique<clustermap_client>();
    SubscriptionOptions converted = convert_options(*options);
    if (options->queues_updates) {
      converted.on_map = [&updates = opened->updates](const ClusterMap& map) { append_or_skip(updates, map); };
    }
    opened->subscription.emplace(read_client_config(get_text_or_empty(options->config_file)), std::move(converted));
    *client = opened.release();
    return CLUSTERMAP_OK;
  });
}

void clustermap_close(clustermap_client* client) {
  if (client != nullptr && client->subscription->is_forked()) return client->subscription->release_after_fork();
  delete client;
}

int clustermap_get_descriptor(const clustermap_client* client) { return client->subscription->get_descriptor(); }

clustermap_error clustermap_process_events(clustermap_client* client) {
  return call_in_own_process(client, [&] { client->subscription->process_events(); });
}

void clustermap_get_map(const clustermap_client* client, clustermap_map* map) {
  store_map(client->subscription->request_map(), map);
}

bool clustermap_is_stale(const clustermap_client* client) { return client->subscription->is_stale(); }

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
    if (const Epoch newest_epoch = client->subscription->get_map().get_epoch(); epoch > newest_epoch) {
      return report_error(CLUSTERMAP_NOT_FOUND, fmt::format("epoch {} is after the newest, {}", epoch, newest_epoch));
    }
    auto& request = client->past_map_request;
    const auto now = std::chrono::steady_clock::now();
    if (!request || request->epoch != epoch || (!request->result && request->deadline < now)) {
      request = std::make_shared<clustermap_client::PastMapRequest>(
          clustermap_client::PastMapRequest{epoch, now + kPastMapTimeout});
      client->subscription->request_past_map(
          {epoch, base_map == nullptr ? ClusterMap() : get_stored_map(base_map), request->deadline,
           [request](Result<ClusterMap> result) { request->result = std::move(result); }});
    }
    if (!request->result) return CLUSTERMAP_PENDING;
    store_map(get_value_or_throw(*std::exchange(request, nullptr)->result), map);
    return CLUSTERMAP_OK;
  });
}

clustermap_error clustermap_boot_daemon(clustermap_client* client, const char* const* addresses, size_t address_count) {
  return change_notices(client, [&](auto& notices, const auto&) {
    notices.request_boot(canonicalize_boot_addresses({addresses, addresses + address_count}));
  });
}

clustermap_error clustermap_shut_down_daemon(clustermap_client* client) {
  return change_notices(client, [](auto& notices, const auto&) { notices.request_shutdown(); });
}

clustermap_error clustermap_set_automatic_boot(clustermap_client* client, bool is_enabled) {
  return change_notices(client, [&](auto& notices, const auto&) { notices.set_automatic_boot(is_enabled); });
}

clustermap_error clustermap_report_failure(clustermap_client* client, uint32_t target_id) {
  return change_notices(client,
                        [&](auto& notices, const auto& records) { notices.report_failure(records, target_id); });
}

clustermap_error clustermap_withdraw_failure_report(clustermap_client* client, uint32_t target_id) {
  return change_notices(client, [&](auto& notices, const auto&) { notices.withdraw_report(target_id); });
}
