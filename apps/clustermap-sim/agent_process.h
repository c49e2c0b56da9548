#pragma once

#include "clustermap-sim/server_process.h"

namespace clustermap::sim {

// Runs `clustermapd agent` until it is destroyed.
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
  const ServerProcess& get_process() const { return *process_; }

 private:
  Recorder& recorder_;
  std::string host_;
  std::filesystem::path directory_;
  std::filesystem::path socket_path_;
  std::filesystem::path log_file_;
  bool drops_cache_ = false;
  size_t counted_log_bytes_ = 0;
  std::optional<ServerProcess> process_;
};

}  // namespace clustermap::sim
