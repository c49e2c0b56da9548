// A subscriber on the C interface for the agents' tests: one JSON request and one JSON response per line. The first
// request holds the options. A second thread calls clustermap_get_map() throughout, and aborts if the epoch decreases.
#include <clustermap/clustermap.h>
#include <poll.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

namespace {

using Json = nlohmann::json;

void check_result(clustermap_error error) {
  if (error == CLUSTERMAP_OK) return;
  char message[CLUSTERMAP_MESSAGE_SIZE];
  clustermap_get_error_message(message, sizeof message);
  throw std::runtime_error(std::string(clustermap_get_error_name(error)) + ": " + message);
}

uint64_t take_epoch(clustermap_map& map) {
  const uint64_t epoch = clustermap_get_epoch(&map);
  clustermap_release_map(&map);
  return epoch;
}

// Reads every record of the section that has `prefix`.
Json describe_records(const clustermap_map& map, const std::string& prefix) {
  Json records = Json::object();
  const auto add_record = [](void* context, const char* key, size_t key_size, const void* value, size_t value_size) {
    (*static_cast<Json*>(context))[std::string(key, key_size)] =
        std::hash<std::string_view>()({static_cast<const char*>(value), value_size});
  };
  check_result(clustermap_visit_records(&map, prefix.c_str(), add_record, &records));
  return records;
}

class Reader {
 public:
  explicit Reader(const Json& request) {
    const auto get_text = [&](const char* name) {
      return request.contains(name) ? request[name].get_ref<const std::string&>().c_str() : nullptr;
    };
    const clustermap_options options{.struct_size = sizeof options,
                                     .config_file = get_text("config_file"),
                                     .client_name = get_text("client_name"),
                                     .daemon_id = request.value("daemon_id", 0U),
                                     .sections = request.value("sections", 0U),
                                     .key_file = get_text("key_file"),
                                     .instance_id = get_text("instance_id"),
                                     .cache_directory = get_text("cache_directory"),
                                     .source_address = get_text("source_address"),
                                     .queues_updates = request.value("queues_updates", false)};
    check_result(clustermap_open(&options, &client_));
    clustermap_get_map(client_, &saved_map_);
    clustermap_get_map(client_, &last_update_);
    monitor_ = std::jthread([this](const std::stop_token& stop_token) {
      for (uint64_t previous_epoch = 0; !stop_token.stop_requested();) {
        const uint64_t epoch = get_epoch();
        if (epoch < std::exchange(previous_epoch, epoch)) std::abort();
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    });
  }
  Reader(const Reader&) = delete;
  ~Reader() {
    monitor_ = {};
    clustermap_release_map(&saved_map_);
    clustermap_release_map(&last_update_);
    clustermap_close(client_);
  }

  // Handles the client's events until standard input is readable.
  void wait_for_request() {
    while (true) {
      pollfd requests[] = {{0, POLLIN, 0}, {is_processing_ ? clustermap_get_descriptor(client_) : -1, POLLIN, 0}};
      poll(requests, 2, -1);
      if (requests[1].revents != 0) process_events();
      if (requests[0].revents != 0) return;
    }
  }

  Json handle_request(const Json& request) {
    const std::string method = request.at("method");
    if (method == "get_epoch") return get_epoch();
    if (method == "get_status") return get_status();
    if (method == "get_updates") return updates_;
    if (method == "set_processing") return is_processing_ = request.at("is_enabled");
    if (method == "read_saved_map") return describe_records(saved_map_, request.at("prefix"));
    if (method == "fetch_past_map") return fetch_past_map(request.at("epoch"));
    if (method == "fetch_past_intervals") return fetch_past_intervals(request);
    if (method == "save_map") {
      clustermap_release_map(&saved_map_);
      clustermap_get_map(client_, &saved_map_);
    } else if (method == "boot_daemon") {
      const char* address = "10.0.0.1:6800";
      check_result(clustermap_boot_daemon(client_, &address, 1));
    } else if (method == "report_failure") {
      check_result(clustermap_report_failure(client_, request.at("target_id")));
    } else {
      throw std::invalid_argument("unknown method " + method);
    }
    return nullptr;
  }

 private:
  uint64_t get_epoch() const {
    clustermap_map map;
    clustermap_get_map(client_, &map);
    return take_epoch(map);
  }

  void process_events() {
    ++wakeup_count_;
    check_result(clustermap_process_events(client_));
    for (clustermap_map map; clustermap_take_update(client_, &map) == CLUSTERMAP_OK; last_update_ = map) {
      Json keys = Json::array();
      const auto add_key = [](void* context, const char* key, size_t key_size, const void*, size_t) {
        static_cast<Json*>(context)->push_back(std::string(key, key_size));
      };
      const bool has_gap = clustermap_visit_changes(&last_update_, &map, add_key, &keys) != CLUSTERMAP_OK;
      updates_.push_back({{"epoch", clustermap_get_epoch(&map)}, {"has_gap", has_gap}, {"keys", keys}});
      clustermap_release_map(&last_update_);
    }
  }

  Json get_status() const {
    clustermap_status status;
    check_result(clustermap_get_status(client_, &status));
    return {{"is_connected", status.is_connected},
            {"uses_agent", status.uses_agent},
            {"is_stale", status.is_stale},
            {"is_denied", status.is_denied},
            {"error", clustermap_get_error_name(status.error)},
            {"error_message", status.error_message},
            {"error_count", status.error_count},
            {"is_up", status.daemon_phase == CLUSTERMAP_DAEMON_UP},
            {"is_replaced", status.daemon_phase == CLUSTERMAP_DAEMON_REPLACED},
            {"wakeup_count", wakeup_count_}};
  }

  // Returns null while the map is pending.
  Json fetch_past_map(uint64_t epoch) {
    clustermap_map map;
    const clustermap_error error = clustermap_fetch_past_map(client_, epoch, nullptr, &map);
    if (error == CLUSTERMAP_PENDING) return nullptr;
    check_result(error);
    return take_epoch(map);
  }

  // Returns the first epoch of each interval of one PG, or null while they are pending.
  Json fetch_past_intervals(const Json& request) {
    const clustermap_pg_id pg{request.at("pool_id"), 0};
    std::vector<clustermap_pg_interval> intervals(100);
    size_t count = 0;
    const clustermap_error error =
        clustermap_fetch_past_intervals(client_, &pg, 1, request.at("first_epoch"), request.at("last_epoch"),
                                        intervals.data(), intervals.size(), &count);
    if (error == CLUSTERMAP_PENDING) return nullptr;
    check_result(error);
    Json first_epochs = Json::array();
    for (size_t index = 0; index < count; ++index) first_epochs.push_back(intervals[index].first_epoch);
    return first_epochs;
  }

  clustermap_client* client_ = nullptr;
  clustermap_map saved_map_{};
  clustermap_map last_update_{};
  Json updates_ = Json::array();
  bool is_processing_ = true;
  uint64_t wakeup_count_ = 0;
  std::jthread monitor_;
};

}  // namespace

int main() try {
  std::string line;
  std::getline(std::cin, line);
  Reader reader(Json::parse(line));
  for (Json response = {{"result", nullptr}};;) {
    std::cout << response << '\n' << std::flush;
    reader.wait_for_request();
    if (!std::getline(std::cin, line)) return 0;
    try {
      response = {{"result", reader.handle_request(Json::parse(line))}};
    } catch (const std::runtime_error& error) {
      response = {{"error", error.what()}};
    }
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
