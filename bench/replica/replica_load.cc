// Submits client grants with Zipf keys on the local sockets of a cluster, without its gateways, and checks each answer.
#include <absl/random/random.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <nlohmann/json.hpp>

#include "base/encoding.h"
#include "replica_client/replica_client.h"

namespace clustermap {
namespace {

using Seconds = std::chrono::duration<double>;

struct Options {
  std::vector<std::string> config_files;
  uint64_t command_count = 1'000'000;
  uint32_t key_count = 60'000;
  int writer_count = 1000;
  double rate = 0;
  double poison_percent = 0;
  size_t padding_bytes = 0;
};

class LoadGenerator {
 public:
  explicit LoadGenerator(Options options) : options_(std::move(options)) {
    for (const std::string& file : options_.config_files) {
      clients_.emplace_back(loop_, configs_.emplace_back(load_node_config(file)), pb::ROLE_ADMIN, 0,
                            ReplicaClient::Handlers{.on_status = [this] { start_if_connected(); }});
    }
  }

  nlohmann::ordered_json run_load() {
    loop_.run();
    const Seconds elapsed_time = net::Clock::now() - *start_time_;
    std::ranges::sort(latencies_ms_);
    return {{"commands_per_s", static_cast<double>(answered_count_) / elapsed_time.count()},
            {"p50_ms", latencies_ms_[latencies_ms_.size() / 2]},
            {"p99_ms", latencies_ms_[latencies_ms_.size() * 99 / 100]},
            {"max_ms", latencies_ms_.back()}};
  }

 private:
  // As a gateway does under load, closed-loop writers share requests.
  static constexpr int kWritersPerRequest = 20;

  void start_if_connected() {
    if (start_time_ || std::ranges::any_of(clients_, &ReplicaClient::is_stale)) return;
    start_time_ = net::Clock::now();
    if (options_.rate > 0) return schedule_arrival(*start_time_);
    for (int writer = 0; writer < options_.writer_count; writer += kWritersPerRequest)
      submit_commands(kWritersPerRequest, *start_time_);
  }

  void schedule_arrival(net::Clock::time_point previous_time) {
    const Seconds gap(absl::Exponential(random_, options_.rate));
    const auto arrival_time = previous_time + std::chrono::duration_cast<net::Clock::duration>(gap);
    arrival_timer_.start_once(arrival_time - net::Clock::now(), [this, arrival_time] {
      submit_commands(1, arrival_time);
      schedule_arrival(arrival_time);
    });
  }

  std::string make_body(bool is_poison) {
    const std::string public_key = fmt::format("{:032x}", absl::Uniform<uint64_t>(random_));
    return fmt::format(R"({{"type":"client.grant","name":"vm-{}","public_keys":["{}"],"pools":{{}}{}}}{:{}})",
                       absl::Zipf(random_, options_.key_count - 1, 1.1), encode_base64(public_key),
                       is_poison ? R"(,"inject":{"kind":"throw","stage":"apply"})" : "", "", options_.padding_bytes);
  }

  void submit_commands(int count, net::Clock::time_point scheduled_time) {
    pb::ReplicaRequest request;
    std::vector<bool> poison_flags;
    for (; count > 0 && submitted_count_ < options_.command_count; --count, ++submitted_count_) {
      poison_flags.push_back(absl::Bernoulli(random_, options_.poison_percent / 100));
      pb::Command& command = *request.mutable_submit()->add_commands();
      command.set_principal(std::string(kLocalPrincipal));
      command.set_request_id(fmt::format("{:016x}{:016x}", absl::Uniform<uint64_t>(random_), submitted_count_));
      command.set_body(make_body(poison_flags.back()));
    }
    if (poison_flags.empty()) return;
    clients_[absl::Uniform<size_t>(random_, 0, clients_.size())].send_request(
        std::move(request), [this, scheduled_time, poison_flags](const pb::ReplicaEvent& reply) {
          latencies_ms_.push_back(1000 * Seconds(net::Clock::now() - scheduled_time).count());
          check_reply(reply, poison_flags);
          answered_count_ += poison_flags.size();
          if (answered_count_ == options_.command_count) loop_.stop();
          if (options_.rate == 0) submit_commands(kWritersPerRequest, net::Clock::now());
        });
  }

  static void check_reply(const pb::ReplicaEvent& reply, const std::vector<bool>& poison_flags) {
    if (reply.has_error()) throw std::runtime_error(reply.error().message());
    for (size_t index = 0; index < poison_flags.size(); ++index) {
      const pb::SubmitAnswer& answer = reply.submit_reply().answers().at(static_cast<int>(index));
      if (answer.has_result() && answer.result().error().code() == (poison_flags[index] ? "fault" : "")) continue;
      throw std::runtime_error("unexpected answer: " + answer.refused().message() + answer.unknown().message() +
                               answer.result().error().message());
    }
  }

  Options options_;
  net::EventLoop loop_;
  net::Timer arrival_timer_{loop_};
  std::deque<NodeConfig> configs_;
  std::deque<ReplicaClient> clients_;
  absl::InsecureBitGen random_;
  std::optional<net::Clock::time_point> start_time_;
  uint64_t submitted_count_ = 0;
  uint64_t answered_count_ = 0;
  std::vector<double> latencies_ms_;
};

}  // namespace
}  // namespace clustermap

int main(int argc, char** argv) try {
  clustermap::Options options;
  CLI::App app("Loads the replicas of a cluster on this machine, and prints throughput and latency as JSON");
  app.add_option("config", options.config_files, "config.toml of each member")->required();
  app.add_option("--commands", options.command_count, "Commands in total")->check(CLI::PositiveNumber);
  app.add_option("--keys", options.key_count, "Distinct client names")->check(CLI::Range(2, 1'000'000));
  app.add_option("--writers", options.writer_count, "Closed-loop writers")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Commands per second with Poisson arrivals, instead of --writers");
  app.add_option("--poison-percent", options.poison_percent, "Share of commands that trap after commit");
  app.add_option("--padding-bytes", options.padding_bytes, "Spaces to append to each body");
  CLI11_PARSE(app, argc, argv);
  fmt::print("{}\n", clustermap::LoadGenerator(options).run_load().dump());
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
