#include "clustermap/client.h"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <thread>

#include "client/subscription.h"
#include "map/address.h"
#include "map/keys.h"
#include "module/map_limits.h"

namespace clustermap::inline v1 {
namespace {

using client::Session;
using client::Subscription;
using PublishedState = Subscription::PublishedState;

// Blocks signals while it exists. Threads that start meanwhile leave every signal to the application's threads.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  ~SignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

template <typename Service>
std::jthread start_service(Service& service) {
  const SignalBlocker blocker;
  return std::jthread([&service](const std::stop_token& stop_token) {
    const std::stop_callback on_stop(stop_token, [&service] { service.stop(); });
    service.run();
  });
}

Subscription::Deadline make_deadline(Client::Timeout timeout) {
  // Timeout::max() would overflow the clock.
  return std::chrono::steady_clock::now() + std::clamp<Client::Timeout>(timeout, {}, std::chrono::years(100));
}

SectionMask make_section_mask(const MapSections& sections) {
  return (sections.topology ? to_mask(Section::kTopology) : 0) | (sections.pools ? to_mask(Section::kPools) : 0) |
         (sections.access ? to_mask(Section::kAccess) : 0);
}

void validate_name(std::string_view field, std::string_view name) {
  if (map::is_valid_name(name)) return;
  throw ClientError(
      "invalid_argument",
      fmt::format("{} must match [A-Za-z0-9_][A-Za-z0-9_.:@+-]* and have at most {} bytes", field, map::kMaxNameBytes));
}

void validate_options(const ClientOptions& options) {
  if (options.config_file.empty()) throw ClientError("invalid_argument", "config_file is not set");
  if (options.daemon_id.has_value() != options.client_name.empty()) {
    throw ClientError("invalid_argument", "exactly one of daemon_id and client_name must be set");
  }
  if (!options.daemon_id) validate_name("client_name", options.client_name);
  validate_name("instance_id", options.instance_id);
  if (make_section_mask(options.sections) == 0) throw ClientError("invalid_argument", "sections selects no section");
  if (options.daemon_id && !options.sections.topology) {
    throw ClientError("invalid_argument", "a daemon needs sections.topology");
  }
}

std::string generate_instance_id() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

std::unique_ptr<client::MapCache> open_cache(const std::filesystem::path& directory, const std::string& cluster_id) {
  if (directory.empty()) return nullptr;
  try {
    return std::make_unique<client::MapCache>(directory / cluster_id, os::read_file("/proc/sys/kernel/random/boot_id"));
  } catch (const std::system_error& error) {
    throw ClientError("io_error", error.what());
  }
}

std::vector<std::string> canonicalize_addresses(const std::vector<std::string>& addresses) {
  if (addresses.empty() || addresses.size() > module::kMaxDaemonAddressCount) {
    throw ClientError("invalid_argument", fmt::format("addresses has {} elements, expected 1 to {}", addresses.size(),
                                                      module::kMaxDaemonAddressCount));
  }
  std::vector<std::string> canonical_addresses;
  for (const std::string& text : addresses) {
    const auto address = map::parse_socket_address(text);
    if (!address) throw ClientError("invalid_argument", fmt::format("address '{}': {}", text, address.error().message));
    canonical_addresses.push_back(map::format_socket_address(*address));
  }
  return canonical_addresses;
}

template <typename Event>
std::function<void(const Event&)> bind_callback(Client& client, std::function<void(Client&, const Event&)> callback) {
  return [&client, callback = std::move(callback)](const Event& event) {
    try {
      if (callback) callback(client, event);
    } catch (const ClientError& error) {
      if (error.get_code() != "cancelled") throw;
    }
  };
}

}  // namespace

class Client::Implementation {
 public:
  Implementation(Client& client, const ClientConfig& config, const ClientOptions& options, const PrivateKey& key)
      : instance_id(options.instance_id),
        daemon_id(options.daemon_id),
        dispatcher(bind_callback(client, options.on_epoch), bind_callback(client, options.on_status_change)),
        subscription(config, make_section_mask(options.sections),
                     {.daemon_id = daemon_id,
                      .client_name = options.client_name,
                      .instance_id = instance_id,
                      .private_key = key.get_seed()},
                     open_cache(options.cache_directory, config.cluster_id), dispatcher) {}

  void post_daemon_task(std::function<void(Session&)> task) {
    if (!daemon_id) throw ClientError("forbidden", "only a daemon can boot, shut down or report failures");
    subscription.post_task(std::move(task));
  }

  const std::string instance_id;
  const std::optional<DaemonId> daemon_id;
  client::CallbackDispatcher dispatcher;
  Subscription subscription;
  std::jthread callback_thread;
  std::jthread network_thread;
};

Client::Client(ClientOptions options, const PrivateKey& key) {
  if (options.instance_id.empty()) options.instance_id = generate_instance_id();
  validate_options(options);
  try {
    implementation_ = std::make_unique<Implementation>(*this, load_client_config(options.config_file), options, key);
  } catch (const ClientError&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw ClientError("invalid_argument", error.what());
  }
  implementation_->network_thread = start_service(implementation_->subscription);
  implementation_->callback_thread = start_service(implementation_->dispatcher);
}

// A running callback uses implementation_, so the threads end before it is destroyed.
Client::~Client() {
  implementation_->dispatcher.stop();
  implementation_->network_thread = {};
  implementation_->callback_thread = {};
}

ClusterMap Client::get_map() const { return implementation_->subscription.get_map(); }

ClientStatus Client::get_status() const { return implementation_->subscription.get_status(); }

const std::string& Client::get_instance_id() const { return implementation_->instance_id; }

ClusterMap Client::wait_for_epoch(Epoch epoch, Timeout timeout) {
  return implementation_->subscription.wait_until(
      [epoch](const PublishedState& state) { return state.map.get_epoch() >= epoch; }, make_deadline(timeout),
      fmt::format("epoch {}", epoch));
}

ClusterMap Client::wait_until_fresh(Timeout timeout) {
  return implementation_->subscription.wait_until([](const PublishedState& state) { return !state.status.is_stale; },
                                                  make_deadline(timeout), "a fresh map");
}

ClusterMap Client::fetch_past_map(Epoch epoch, const ClusterMap& base_map, Timeout timeout) {
  const auto deadline = make_deadline(timeout);
  wait_for_epoch(epoch, timeout);
  return implementation_->subscription.fetch_past_map(epoch, base_map, deadline);
}

ClusterMap Client::boot_daemon(const std::vector<std::string>& addresses, Timeout timeout) {
  implementation_->post_daemon_task(
      [addresses = canonicalize_addresses(addresses)](Session& session) { session.boot_daemon(addresses); });
  return implementation_->subscription.wait_until(
      [](const PublishedState& state) { return state.is_daemon_up && !state.status.is_stale; }, make_deadline(timeout),
      "the daemon to be marked up");
}

ClusterMap Client::shut_down_daemon(Timeout timeout) {
  implementation_->post_daemon_task(&Session::shut_down_daemon);
  return implementation_->subscription.wait_until([](const PublishedState& state) { return !state.is_daemon_up; },
                                                  make_deadline(timeout), "the daemon to be marked down");
}

void Client::report_failure(DaemonId target_id) {
  implementation_->post_daemon_task([target_id](Session& session) { session.report_failure(target_id); });
}

void Client::withdraw_failure_report(DaemonId target_id) {
  implementation_->post_daemon_task([target_id](Session& session) { session.withdraw_failure_report(target_id); });
}

}  // namespace clustermap::inline v1
