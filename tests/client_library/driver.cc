// Exposes libclustermap.so to the integration tests: one JSON request and one JSON response per line.
#include <clustermap/client.h>
#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

namespace {

using namespace clustermap;
using Json = nlohmann::json;

Json describe_map(const ClusterMap& map) { return {{"epoch", map.get_epoch()}, {"hash", map.get_hash()}}; }

Json describe_status(const ClientStatus& status) {
  return {{"is_connected", status.is_connected},   {"is_stale", status.is_stale},
          {"is_denied", status.is_denied},         {"error_code", status.error_code},
          {"error_message", status.error_message}, {"cache_error", status.cache_error}};
}

Json describe_daemon(const DaemonStatus& status) { return {{"phase", status.phase}, {"message", status.message}}; }

Json describe_attachments(const ClientAttachments& result) {
  Json items = Json::array();
  for (const NamespaceAttachment& item : result.attachments)
    items.push_back({item.pool_id, item.namespace_name, item.access, item.is_exclusive});
  return items;
}

Json describe_location(const Location& location) {
  const auto describe_id = [](std::optional<DaemonId> id) { return id ? Json(*id) : Json(); };
  Json result = {{"pg", location.pg}, {"primary", describe_id(location.primary)}};
  for (const auto id : location.daemons) result["daemons"].push_back(describe_id(id));
  for (const auto id : location.up) result["up"].push_back(describe_id(id));
  return result;
}

Json describe_intervals(const std::vector<PgInterval>& intervals) {
  Json result = Json::array();
  for (const PgInterval& interval : intervals) {
    result.push_back(describe_location(interval.mapping));
    result.back().update({{"first_epoch", interval.first_epoch}, {"last_epoch", interval.last_epoch}});
  }
  return result;
}

// Each PG is [pool id, PG, state, complete daemon ids, byte count].
StatusReport parse_status_report(const Json& request) {
  StatusReport report{request.at("epoch"), request.at("used_bytes"), request.at("capacity_bytes")};
  for (const Json& pg : request.at("pgs")) report.pgs.push_back({pg[0], pg[1], pg[2], pg[3], pg[4]});
  return report;
}

// Returns the id of a child that never uses the client.
pid_t fork_idle_child() {
  const pid_t process_id = fork();
  if (process_id != 0) return process_id;
  sleep(600);
  _exit(0);
}

bool run_in_child(const std::function<bool()>& check) {
  const pid_t process_id = fork();
  if (process_id == 0) _exit(check() ? 0 : 1);
  int wait_status = 0;
  return waitpid(process_id, &wait_status, 0) == process_id && wait_status == 0;
}

// Returns whether the descriptors that a child opens under the client's numbers still work in the child's child.
bool fork_twice() {
  return run_in_child([] {
    closefrom(3);
    std::vector<int> descriptors(64);
    std::ranges::generate(descriptors, [] { return open("/dev/zero", O_RDONLY); });
    return run_in_child([&] {
      char byte = 0;
      return std::ranges::all_of(descriptors, [&](int descriptor) { return read(descriptor, &byte, 1) == 1; });
    });
  });
}

class Driver {
 public:
  Json handle_request(const Json& request) {
    const std::string method = request.at("method");
    const Epoch epoch = request.value("epoch", Epoch{0});
    const Client::Timeout timeout(request.value("timeout_ms", 60'000));
    if (method == "generate_key") return generate_key(request.at("key_file"));
    if (method == "open_client") return open_client(request);
    if (method == "get_map") return describe_map(client_->get_map());
    if (method == "get_status") return describe_status(client_->get_status());
    if (method == "wait_for_epoch") return describe_map(client_->wait_for_epoch(epoch, timeout));
    if (method == "wait_until_fresh") return describe_map(client_->wait_until_fresh(timeout));
    if (method == "fetch_past_map") return describe_map(client_->fetch_past_map(epoch, {}, timeout));
    if (method == "fetch_past_intervals") {
      const PgId pg{request.at("pool_id"), request.at("pg")};
      return describe_intervals(client_->fetch_past_intervals(pg, request.at("first_epoch"), epoch, timeout));
    }
    if (method == "boot_daemon") return describe_map(boot_daemon(request, timeout));
    if (method == "shut_down_daemon") return describe_map(client_->shut_down_daemon(timeout));
    if (method == "enable_namespaces") return client_->enable_namespaces(), nullptr;
    if (method == "set_automatic_boot") return client_->set_automatic_boot(request.at("is_enabled")), nullptr;
    if (method == "has_serving_map") return client_->get_serving_map().has_value();
    if (method == "confirm_alive") return client_->confirm_alive(epoch), nullptr;
    if (method == "request_acting_set") {
      const std::vector<DaemonId> ids = request.at("daemons");
      client_->request_acting_set(client_->get_map(), request.at("pool_id"), request.at("pg"),
                                  {ids.begin(), ids.end()});
      return nullptr;
    }
    if (method == "report_clean_pgs") return report_clean_pgs(), nullptr;
    if (method == "report_status") return client_->report_status(parse_status_report(request)), nullptr;
    if (method == "fetch_attachments") return describe_attachments(client_->fetch_attachments(timeout));
    if (method == "uses_agent") return client_->uses_agent();
    if (method == "get_daemon_status") return describe_daemon(client_->get_daemon_status());
    return handle_local_request(method, request);
  }

 private:
  // The methods that send nothing to the cluster.
  Json handle_local_request(const std::string& method, const Json& request) {
    if (method == "fork") return fork_children(request.at("child_count"));
    if (method == "fork_idle_child") return fork_idle_child();
    if (method == "fork_twice") return fork_twice();
    if (method == "release_callback") return is_callback_blocked_ = false, is_callback_blocked_.notify_all(), nullptr;
    if (method == "has_flag") return client_->get_map().has_flag(request.value("flag", ""));
    if (method == "locate_object") {
      return describe_location(
          client_->get_map().locate_object(request.value("pool", ""), request.value("object", "")));
    }
    if (method != "get_events") throw std::invalid_argument("unknown method " + method);
    const std::lock_guard lock(mutex_);
    return events_;
  }

  ClusterMap boot_daemon(const nlohmann::json& request, Client::Timeout timeout) {
    if (request.value("serves_by_peering", false)) client_->set_serving_rule(ServingRule::kPeering);
    return client_->boot_daemon(request.at("addresses"), timeout);
  }

  static Json generate_key(const std::string& key_file) {
    const PrivateKey key = PrivateKey::generate();
    key.save_file(key_file);
    return key.get_public_key();
  }

  // Reports each PG whose primary this daemon is.
  void report_clean_pgs() {
    const ClusterMap map = client_->get_map();
    StatusReport report{.epoch = map.get_epoch(), .capacity_bytes = 1};
    for (const PoolInfo& pool : map.list_pools()) {
      for (uint32_t pg = 0; pg < pool.pg_count; ++pg) {
        const Location location = map.locate_pg(pool.id, pg);
        if (location.primary != open_request_.at("daemon_id").get<DaemonId>()) continue;
        PgStatus& status = report.pgs.emplace_back(pool.id, pg, PgState::kClean);
        for (const auto& id : location.daemons) status.complete_daemon_ids.push_back(*id);
        status.last_clean_epoch = map.get_epoch();
      }
    }
    client_->report_status(report);
  }

  // Returns how many children found the inherited client stale, got `forked` from a wait, destroyed it, and then got a
  // fresh map from a client of their own. Another thread uses the client meanwhile, so that some fork finds locks held.
  Json fork_children(int child_count) {
    const std::jthread reader([this](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) client_->get_map(), client_->get_status();
    });
    int success_count = 0;
    for (int index = 0; index < child_count; ++index) {
      const pid_t process_id = fork();
      if (process_id == 0) _exit(check_forked_client() ? 0 : 1);
      int wait_status = 0;
      waitpid(process_id, &wait_status, 0);
      if (wait_status != 0) break;
      ++success_count;
    }
    return success_count;
  }

  bool check_forked_client() {
    alarm(30);
    if (!client_->get_status().is_stale || client_->get_map().get_epoch() == 0) return false;
    try {
      client_->wait_until_fresh();
      return false;
    } catch (const ClientError& error) {
      if (error.get_code() != "forked") return false;
    }
    client_.reset();
    Client client({.config_file = open_request_.value("config_file", ""), .client_name = "vm"},
                  PrivateKey::load_file(open_request_.value("key_file", "")));
    return client.wait_until_fresh().get_epoch() > 0;
  }

  Json open_client(const Json& request) {
    open_request_ = request;
    is_callback_blocked_ = request.value("blocks_callback", false);
    ClientOptions options{.config_file = request.value("config_file", ""),
                          .client_name = request.value("client_name", ""),
                          .instance_id = request.value("instance_id", ""),
                          .cache_directory = request.value("cache_directory", ""),
                          .sections = {.access = request.value("access", true)}};
    if (request.contains("daemon_id")) options.daemon_id = request["daemon_id"].get<DaemonId>();
    options.on_status_change = [this](Client&, const ClientStatus& status) {
      record_event("statuses", describe_status(status));
    };
    const Epoch awaited_epoch = request.value("callback_awaits_epoch", Epoch{0});
    options.on_epoch = [this, awaited_epoch](Client& client, const EpochUpdate& update) {
      record_event("epochs", {update.previous_map.get_epoch(), update.map.get_epoch(), update.has_gap});
      client.wait_for_epoch(awaited_epoch, Client::Timeout::max());
      is_callback_blocked_.wait(true);
    };
    if (!request.value("has_on_epoch", true)) options.on_epoch = nullptr;
    ExtendedOptions extended_options{.on_daemon_change = [this](Client&, const DaemonStatus& status) {
      record_event("daemon_statuses", describe_daemon(status));
    }};
    if (request.contains("agent_socket")) extended_options.agent_socket = request.value("agent_socket", "");
    return client_.emplace(options, PrivateKey::load_file(request.value("key_file", "")), extended_options)
        .get_instance_id();
  }

  void record_event(const char* kind, Json event) {
    const std::lock_guard lock(mutex_);
    events_[kind].push_back(std::move(event));
  }

  Json open_request_;
  std::atomic<bool> is_callback_blocked_ = false;
  std::mutex mutex_;
  Json events_ = {{"epochs", Json::array()}, {"statuses", Json::array()}, {"daemon_statuses", Json::array()}};
  std::optional<Client> client_;
};

}  // namespace

int main() try {
  Driver driver;
  for (std::string line; std::getline(std::cin, line);) {
    try {
      const Json result = driver.handle_request(Json::parse(line));
      std::cout << Json{{"result", result}} << '\n';
    } catch (const ClientError& error) {
      std::cout << Json{{"error", error.get_code() + ": " + error.what()}} << '\n';
    }
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
