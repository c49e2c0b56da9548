#include <csignal>

#include "../agent_command.h"
#include "client/trial/trial_helper.h"

int main(int argument_count, char** arguments) try {
  if (clustermap::client::is_trial_helper(arguments[0])) return clustermap::client::run_trial_helper();
  // Failed writes are reported as errors.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  CLI::App app("", "clustermap-agent");
  app.set_version_flag("--version", "clustermap-agent " CLUSTERMAP_VERSION);
  clustermap::server::define_agent_command(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "clustermap-agent: %s\n", error.what());
  return 1;
}
