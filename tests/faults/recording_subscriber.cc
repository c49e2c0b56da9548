// A daemon or a VM client on libclustermap.so that prints a `sample` event of the fault test's history every 50 ms.
// Its one argument is a JSON object with the options.
#include <clustermap/client.h>

#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

namespace {

using namespace clustermap;
using Json = nlohmann::json;

constexpr std::chrono::milliseconds kSampleInterval(50);
constexpr int kSamplesPerSavedMap = 200;

class RecordingSubscriber {
 public:
  explicit RecordingSubscriber(const Json& options)
      : options_(options),
        key_(PrivateKey::load_file(options.at("key_file").get<std::string>())),
        client_(make_client_options(), key_) {}

  [[noreturn]] void record_samples() {
    if (is_daemon()) boot_daemon();
    for (int64_t index = 0;; ++index) {
      if (index % kSamplesPerSavedMap == 0 || saved_map_.get_epoch() == 0) saved_map_ = client_.get_map();
      std::cout << take_sample().dump() + '\n' << std::flush;
      std::this_thread::sleep_for(kSampleInterval);
    }
  }

 private:
  bool is_daemon() const { return options_.contains("daemon_id"); }

  // Only a daemon has a callback, so an attached client gets no wakeups.
  ClientOptions make_client_options() {
    ClientOptions options{.config_file = options_.value("config_file", ""),
                          .instance_id = options_.at("instance_id"),
                          .cache_directory = options_.value("cache_directory", "")};
    if (is_daemon()) {
      options.daemon_id = options_["daemon_id"].get<DaemonId>();
      options.on_epoch = [this](Client&, const EpochUpdate& update) {
        const std::lock_guard lock(mutex_);
        callback_epochs_.push_back(update.map.get_epoch());
      };
    } else {
      options.client_name = options_.at("client_name");
    }
    return options;
  }

  void boot_daemon() {
    try {
      client_.boot_daemon({"192.0.2.1:6800"});
    } catch (const ClientError& error) {
      // The boot continues after a timeout.
      if (error.get_code() != "timeout") throw;
    }
  }

  double get_time() const {
    const std::chrono::duration<double> time = std::chrono::steady_clock::now().time_since_epoch();
    return time.count() + options_["unix_time_offset_s"].get<double>();
  }

  Json take_sample() {
    const double start_time = get_time();
    const ClientStatus status = client_.get_status();
    Json sample = describe_map(client_.get_map());
    sample.update({{"type", "sample"},
                   {"start_time", start_time},
                   {"time", get_time()},
                   {"source", options_["name"]},
                   {"instance_id", options_["instance_id"]},
                   {"daemon_id", options_.value("daemon_id", Json())},
                   {"stale", status.is_stale},
                   {"is_denied", status.is_denied},
                   {"uses_agent", client_.uses_agent()},
                   {"saved_map", describe_map(saved_map_)}});
    const std::lock_guard lock(mutex_);
    sample["callback_epochs"] = std::exchange(callback_epochs_, {});
    return sample;
  }

  // Looks up a record of the topology, and the index of the access section.
  Json describe_map(const ClusterMap& map) const {
    const auto marker = map.find_daemon(options_["marker_daemon_id"].get<DaemonId>());
    ClientCredentials peer{options_["peer_name"], "peer", key_.get_public_key(), ""};
    std::vector<size_t> fenced_indexes;
    for (size_t index = 0; index < options_["addresses"].size(); ++index) {
      peer.address = options_["addresses"][index];
      if (map.authorize_client(peer, 1, Access::kRead) == AccessDecision::kBlocklisted) fenced_indexes.push_back(index);
    }
    return {{"epoch", map.get_epoch()},
            {"hash", map.get_hash()},
            {"marker_weight", marker ? Json(marker->weight_tib) : Json()},
            {"fenced_indexes", fenced_indexes}};
  }

  const Json options_;
  const PrivateKey key_;
  std::mutex mutex_;
  std::vector<Epoch> callback_epochs_;
  Client client_;
  ClusterMap saved_map_;
};

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("usage: recording-subscriber OPTIONS_JSON");
  RecordingSubscriber(Json::parse(arguments[1])).record_samples();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
