#include "agent_command.h"

#include <csignal>

#include "agent/agent.h"
#include "logging.h"
#include "quarantine_file.h"
#include "service_manager.h"

namespace clustermap::server {

void define_agent_command(CLI::App& command) {
  const auto options = std::make_shared<agent::AgentOptions>();
  command.description("Run a host's agent in the foreground");
  command.add_option("--config", options->config_file, "client.toml")->required();
  command.add_option("--host", options->host, "The host's name in the map")->required();
  command.add_option("--key", options->key_file, "The Ed25519 key whose public key `agent.add` was given")->required();
  command.add_option("--state-dir", options->state_directory, "The directory of the cache")->required();
  command.add_option("--socket", options->socket_path,
                     "By default $CLUSTERMAP_AGENT_SOCKET, or else /run/clustermap/CLUSTER_ID.sock");
  command.callback([options] {
    std::signal(SIGHUP, SIG_IGN);  // As in a node.
    configure_logging("agent", 0);
    run_with_quarantine(options->state_directory / "quarantine", QuarantineScope::kSubscriber,
                        [&] { agent::run_agent(*options, [] { notify_service_manager("READY=1\nWATCHDOG=1"); }); });
  });
}

}  // namespace clustermap::server
