#include "clustermap/client.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "client/daemon/heartbeats.h"
#include "client/daemon/serving_gate.h"
#include "client/past/past_intervals.h"
#include "client/subscription/callback_dispatcher.h"
#include "client/subscription/subscription_thread.h"
#include "net/initialize_tls.h"
#include "os/signal_blocker.h"

namespace clustermap::inline v1 {
namespace {

using client::SubscriptionStatus;
using client::SubscriptionThread;

template <typename Service>
std::jthread start_service(Service& service) {
  const os::SignalBlocker blocker;
  return std::jthread([&service](const std::stop_token& stop_token) {
    const std::stop_callback on_stop(stop_token, [&service] { service.stop(); });
    service.run();
    net::release_tls_thread_state();
  });
}

SubscriptionThread::Deadline make_deadline(Client::Timeout timeout) {
  // Timeout::max() would overflow the clock.
  return std::chrono::steady_clock::now() + std::clamp<Client::Timeout>(timeout, {}, std::chrono::years(100));
}

SectionMask make_section_mask(const MapSections& sections) {
  return (sections.topology ? to_mask(Section::kTopology) : 0) | (sections.pools ? to_mask(Section::kPools) : 0) |
         (sections.access ? to_mask(Section::kAccess) : 0);
}

template <typename Event>
std::function<void(const Event&)> bind_callback(Client& client, std::function<void(Client&, const Event&)> callback) {
  return [&client, callback = std::move(callback)](const Event& event) {
    try {
      if (callback) callback(client, event);
    } catch (const ClientError& error) {
      if (error.get_code() != ErrorCode::kCancelled) throw;
    }
  };
}

// Calls each handler when its part of the status has changed.
std::function<void(const SubscriptionStatus&)> split_status(std::function<void(const ClientStatus&)> on_client,
                                                            std::function<void(const DaemonStatus&)> on_daemon) {
  return [on_client = std::move(on_client), on_daemon = std::move(on_daemon),
          previous = SubscriptionStatus()](const SubscriptionStatus& status) mutable {
    if (!status.ClientStatus::operator==(previous)) on_client(status);
    if (status.daemon != previous.daemon) on_daemon(status.daemon);
    try {
      previous = status;
    } catch (const std::bad_alloc&) {
      // No status has these messages, so the next one calls both handlers.
      previous.error_message = previous.daemon.message = "?";
    }
  };
}

}  // namespace

class Client::Implementation {
 public:
  Implementation(Client& client, const ClientOptions& options, const PrivateKey& key,
                 const ExtendedOptions& extended_options)
      : has_status_callback(options.on_status_change || extended_options.on_daemon_change),
        dispatcher(bind_callback(client, options.on_epoch),
                   split_status(bind_callback(client, options.on_status_change),
                                bind_callback(client, extended_options.on_daemon_change))),
        runner(client::read_client_config(options.config_file), make_options(options, key, extended_options),
               [this](const SubscriptionStatus& status) {
                 if (has_status_callback) dispatcher.queue_status(status);
               }),
        subscription(runner.get_subscription()) {}

  void change_notices(client::Subscription::NoticeChange change) {
    subscription.require_daemon();
    runner.post_task([change = std::move(change)](client::Subscription& core) { core.change_notices(change); });
  }

  void change_peering_requests(std::function<void(client::PeeringRequests&)> change) {
    runner.post_task(
        [change = std::move(change)](client::Subscription& core) { core.change_peering_requests(change); });
  }

  void request_acting_set(const ClusterMap& map, PoolId pool_id, uint32_t pg, std::optional<map::DaemonList> daemons) {
    change_peering_requests(
        [request = client::make_acting_request(map, subscription.get_daemon_id(), pool_id, pg, std::move(daemons))](
            auto& requests) { requests.add_request(request); });
  }

  const bool has_status_callback;
  client::CallbackDispatcher dispatcher;
  SubscriptionThread runner;
  client::Subscription& subscription;
  client::ServingGate serving_gate;
  std::jthread callback_thread;
  std::jthread network_thread;

 private:
  client::SubscriptionOptions make_options(const ClientOptions& options, const PrivateKey& key,
                                           const ExtendedOptions& extended_options) {
    client::SubscriptionOptions result{.daemon_id = options.daemon_id,
                                       .client_name = options.client_name,
                                       .instance_id = options.instance_id,
                                       .private_key = key.get_seed(),
                                       .sections = make_section_mask(options.sections),
                                       .cache_directory = options.cache_directory,
                                       .source_address = extended_options.source_address,
                                       .agent_socket = extended_options.agent_socket};
    if (options.on_epoch) result.on_map = [this](const ClusterMap& map) { dispatcher.queue_map(map); };
    return result;
  }
};

Client::Client(ClientOptions options, const PrivateKey& key) : Client(std::move(options), key, {}) {}

// NOLINTNEXTLINE(performance-unnecessary-value-param): as in the other constructor.
Client::Client(ClientOptions options, const PrivateKey& key, const ExtendedOptions& extended_options) try
    : implementation_(std::make_unique<Implementation>(*this, options, key, extended_options)) {
  implementation_->network_thread = start_service(implementation_->runner);
  if (options.on_epoch || implementation_->has_status_callback) {
    implementation_->callback_thread = start_service(implementation_->dispatcher);
  }
} catch (const std::system_error& error) {
  throw ClientError(get_name(ErrorCode::kIoError), error.what());
}

Client::~Client() {
  if (implementation_->subscription.is_forked()) {
    // The threads do not exist in this process, and may have left any lock held and any container half changed.
    std::ignore = implementation_.release();
    return;
  }
  // A running callback uses implementation_, so the threads end before it is destroyed.
  implementation_->dispatcher.stop();
  implementation_->network_thread = {};
  implementation_->callback_thread = {};
}

ClusterMap Client::get_map() const { return implementation_->subscription.request_map(); }

ClientStatus Client::get_status() const { return implementation_->runner.get_status(); }

bool Client::is_stale() const { return implementation_->subscription.is_stale(); }

bool Client::uses_agent() const { return implementation_->runner.get_status().uses_agent; }

DaemonStatus Client::get_daemon_status() const { return implementation_->runner.get_status().daemon; }

const std::string& Client::get_instance_id() const { return implementation_->subscription.get_instance_id(); }

ClusterMap Client::wait_for_epoch(Epoch epoch, Timeout timeout) {
  if (ClusterMap map = get_map(); map.get_epoch() >= epoch) return map;
  return implementation_->runner.wait_until(
      [epoch](const auto&, const ClusterMap& map) { return map.get_epoch() >= epoch; }, make_deadline(timeout),
      fmt::format("epoch {}", epoch));
}

ClusterMap Client::wait_until_fresh(Timeout timeout) {
  if (!is_stale()) return get_map();
  return implementation_->runner.wait_until(
      [](const SubscriptionStatus& status, const ClusterMap&) { return !status.is_stale; }, make_deadline(timeout),
      "a fresh map");
}

ClusterMap Client::fetch_past_map(Epoch epoch, const ClusterMap& base_map, Timeout timeout) {
  const auto deadline = make_deadline(timeout);
  wait_for_epoch(epoch, timeout);
  return implementation_->runner.fetch_past_map({.epoch = epoch, .base_map = base_map, .deadline = deadline});
}

std::vector<PgInterval> Client::fetch_past_intervals(PgId pg, Epoch first_epoch, Epoch last_epoch, Timeout timeout) {
  return fetch_past_intervals_of_pgs({pg}, first_epoch, last_epoch, timeout).front();
}

std::vector<std::vector<PgInterval>> Client::fetch_past_intervals_of_pgs(const std::vector<PgId>& pgs,
                                                                         Epoch first_epoch, Epoch last_epoch,
                                                                         Timeout timeout) {
  const auto intervals = std::make_shared<client::PastIntervals>(pgs, first_epoch, last_epoch);
  client::PastMaps::Request request = client::PastIntervals::make_request(intervals);
  request.deadline = make_deadline(timeout);
  wait_for_epoch(last_epoch, timeout);
  implementation_->runner.fetch_past_map(std::move(request));
  return intervals->list_intervals();
}

ClientAttachments Client::fetch_attachments(Timeout timeout) {
  client::Subscription& subscription = implementation_->subscription;
  subscription.require_client();
  const Epoch min_epoch = get_map().get_epoch();
  implementation_->runner.post_task([min_epoch](auto& core) { core.get_namespaces().request_attachments(min_epoch); });
  std::optional<ClientAttachments> result;
  implementation_->runner.wait_until(
      [&](const auto&, const auto&) {
        result = subscription.get_namespaces().find_attachments(min_epoch);
        return result.has_value();
      },
      make_deadline(timeout), "the client's attachments");
  return *std::move(result);
}

std::string Client::prove_identity(const Principal& verifier, std::string_view channel_binding) const {
  return client::prove_identity(implementation_->subscription.get_local_party(), verifier, channel_binding);
}

PeerIdentity Client::verify_identity(std::string_view proof, std::string_view channel_binding,
                                     std::string_view peer_address) const {
  PeerIdentity peer = verify_proof_signature(proof, channel_binding, peer_address);
  client::require_identity(get_map(), peer);
  return peer;
}

PeerIdentity Client::verify_proof_signature(std::string_view proof, std::string_view channel_binding,
                                            std::string_view peer_address) const {
  return client::verify_proof_signature(implementation_->subscription.get_local_party(), proof, channel_binding,
                                        peer_address);
}

ClusterMap Client::boot_daemon(const std::vector<std::string>& addresses, Timeout timeout) {
  implementation_->subscription.require_daemon();
  implementation_->serving_gate.record_boot_request(implementation_->subscription);
  implementation_->change_notices([addresses = client::canonicalize_boot_addresses(addresses)](
                                      auto& notices, const auto&) { notices.request_boot(addresses); });
  std::string replacement_message;
  ClusterMap map = implementation_->runner.wait_until(
      [&](const SubscriptionStatus& status, const ClusterMap&) {
        if (status.daemon.phase == DaemonPhase::kReplaced) replacement_message = status.daemon.message;
        return !replacement_message.empty() || (status.daemon.phase == DaemonPhase::kUp && !status.is_stale);
      },
      make_deadline(timeout), "the daemon to be marked up");
  if (!replacement_message.empty()) throw ClientError("replaced", replacement_message);
  return map;
}

ClusterMap Client::shut_down_daemon(Timeout timeout) {
  implementation_->serving_gate.record_shutdown_request();
  implementation_->change_notices([](auto& notices, const auto&) { notices.request_shutdown(); });
  return implementation_->runner.wait_until(
      [](const SubscriptionStatus& status, const ClusterMap&) { return status.daemon.phase == DaemonPhase::kDown; },
      make_deadline(timeout), "the daemon to be marked down");
}

void Client::set_automatic_boot(bool is_enabled) {
  implementation_->change_notices([is_enabled](auto& notices, const auto&) { notices.set_automatic_boot(is_enabled); });
}

void Client::set_serving_rule(ServingRule rule) {
  implementation_->change_notices(
      [rule](auto& notices, const auto&) { notices.set_serves_by_peering(rule == ServingRule::kPeering); });
}

void Client::enable_namespaces() {
  implementation_->change_notices([](auto& notices, const auto&) { notices.enable_feature(Feature::kNamespaces); });
}

std::optional<ClusterMap> Client::get_serving_map() const {
  return implementation_->serving_gate.get_serving_map(implementation_->subscription);
}

std::vector<DaemonId> Client::list_witness_daemons() {
  return client::list_witness_daemons(implementation_->subscription);
}

Heartbeat Client::start_heartbeat(DaemonId peer_id) const {
  implementation_->subscription.require_daemon();
  return {peer_id, client::read_heartbeat_clock()};
}

void Client::finish_heartbeat(const Heartbeat& heartbeat, bool is_answered) {
  if (!client::record_heartbeat(implementation_->subscription, heartbeat.peer_id, heartbeat.send_time_ns, is_answered))
    return;
  implementation_->change_notices(
      [](auto& notices, const auto& records) { notices.send_witness_changes(records, os::BootClock::now()); });
}

bool Client::has_witness_lease() const { return client::has_witness_lease(implementation_->subscription); }

uint64_t Client::get_witness_sequence() const { return client::get_witness_sequence(implementation_->subscription); }

void Client::report_failure(DaemonId target_id) {
  implementation_->change_notices([target_id](auto& notices, const auto& records) {
    notices.report_failure(records, target_id, os::BootClock::now());
  });
}

void Client::withdraw_failure_report(DaemonId target_id) {
  implementation_->change_notices([target_id](auto& notices, const auto&) { notices.withdraw_report(target_id); });
}

void Client::report_status(const StatusReport& report) { report_status(report, {}); }

void Client::report_status(const StatusReport& report, const std::vector<PgBlocker>& blockers) {
  implementation_->subscription.require_daemon();
  implementation_->runner.post_task([notices = client::encode_status_report(report, get_map().get_epoch(), blockers)](
                                        client::Subscription& core) { core.report_status(notices); });
}

void Client::confirm_alive(Epoch epoch) {
  implementation_->subscription.require_daemon();
  client::check_alive_epoch(get_map(), epoch);
  implementation_->change_peering_requests([epoch](auto& requests) { requests.confirm_alive(epoch); });
}

void Client::request_acting_set(const ClusterMap& map, PoolId pool_id, uint32_t pg,
                                const std::vector<std::optional<DaemonId>>& daemons) {
  implementation_->request_acting_set(map, pool_id, pg, daemons);
}

void Client::clear_acting_set(const ClusterMap& map, PoolId pool_id, uint32_t pg) {
  implementation_->request_acting_set(map, pool_id, pg, std::nullopt);
}

}  // namespace clustermap::inline v1
