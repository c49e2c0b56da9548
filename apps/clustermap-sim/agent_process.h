#pragma once

#include "clustermap-sim/fleet.h"
#include "clustermap-sim/subscriber.h"
#include "net/child_process.h"

namespace clustermap::sim {

// Runs `clustermapd agent`, from the simulator's own directory, until it is destroyed. As a service manager would, it
// restarts an agent that is killed; any other end is a violation.
class AgentProcess {
 public:
  // A subdirectory of `options.scratch_directory` receives the key, the socket, the log and the state. Throws
  // std::runtime_error.
  AgentProcess(net::EventLoop& loop, Recorder& recorder, const Options& options, const ClusterAccess& access,
               uint32_t host_index);

  const std::filesystem::path& get_socket_path() const { return socket_path_; }
  void restart_without_cache();
  // Counts the feed starts and the generations that the log has gained.
  void flush_counts();

 private:
  void start_process();
  void handle_exit(int wait_status);

  net::EventLoop& loop_;
  Recorder& recorder_;
  uint32_t host_index_;
  bool is_pinned_;
  std::string host_;
  std::filesystem::path directory_;
  std::filesystem::path socket_path_;
  std::filesystem::path log_file_;
  std::filesystem::path cache_directory_;
  bool drops_cache_ = false;
  size_t counted_log_bytes_ = 0;
  std::vector<std::string> arguments_;
  std::optional<net::ChildProcess> process_;
  net::Timer restart_timer_;
};

}  // namespace clustermap::sim
