#pragma once

#include <optional>
#include <vector>

#include "sockets.h"

namespace clustermap::bench {

inline constexpr size_t kCommandBytes = 100;

struct Options {
  std::vector<uint16_t> ports;  // Of etcd's members, the leader first. Empty selects the TCP floor.
  uint32_t subscriber_count = 0;
  uint32_t agent_count = 0;  // Of the floor. With 0, each subscriber has a connection.
  uint32_t receiver_count = 16;
  uint32_t sender_count = 20;
  uint32_t writer_count = 0;
  double rate = 200;
  double duration_seconds = 60;
  double batch_ms = 50;
  uint64_t seed = 1;
  // The rest is for run_machine_role().
  std::vector<std::string> upstreams;  // HOST:PORT
  bool is_etcd = false;
  uint16_t listen_port = 0;
};

// The latencies of one command, from its scheduled send.
struct Sample {
  TimeNs offset;  // From the start of the load.
  TimeNs commit;
  std::optional<TimeNs> propagation{};
};

// Poisson arrivals, as offsets from the start of the load.
std::vector<TimeNs> schedule_commands(const Options& options);
// Prints the line that the benchmark driver waits for, and returns the start time of the load.
TimeNs announce_load(const Options& options);

// Publishes each batch of commands to every subscriber, and checks every byte that each one receives.
std::vector<Sample> measure_propagation(const Options& options);
// Writes each command to etcd by itself.
std::vector<Sample> measure_commits(const Options& options);

// One process of a run on several machines. Each prints a JSON line when it is ready, and runs until its input ends.
// - "publish" starts the load after a line of input, and prints each command's scheduled time, commit time and batch.
// - "forward" copies its upstream's bytes to `subscriber_count` connections.
// - "receive" holds `subscriber_count` subscribers, and prints when the last of them had each batch.
void run_machine_role(const std::string& role, const Options& options);

}  // namespace clustermap::bench
