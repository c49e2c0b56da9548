#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace clustermap::agent {

struct AgentOptions {
  std::filesystem::path config_file;  // client.toml
  std::string host;
  std::filesystem::path key_file;
  std::filesystem::path state_directory;
  std::filesystem::path socket_path;  // Empty for the libraries' default.
};

// Runs a host's agent until SIGTERM or SIGINT. Calls `on_progress` once it listens, and then every 10 s while its event
// loop runs. Throws std::exception.
void run_agent(const AgentOptions& options, const std::function<void()>& on_progress);

}  // namespace clustermap::agent
