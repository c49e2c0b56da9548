#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "gateway/commands/retired_module_replacer.h"
#include "gateway/components.h"

namespace clustermap::gateway {

using namespace std::chrono_literals;

void check_settings(const NodeConfig& config) { load_settings(config.gateway); }

int run_gateway(const NodeConfig& config, std::string_view offered_wasm) {
  net::EventLoop loop;
  net::Timer drain_timer(loop);
  Components parts(loop, config, offered_wasm);
  RetiredModuleReplacer retired_module_replacer(loop, parts.offered_module, parts.replica, parts.submitter,
                                                parts.relays, parts.health);
  // A write that is still in progress gets its answer, so a planned restart leaves no outcome unknown.
  loop.handle_signal(SIGTERM, [&] {
    parts.server.start_draining();
    drain_timer.start_periodic(5ms, [&, deadline = net::Clock::now() + 1s] {
      if (!parts.server.has_unanswered_writes() || net::Clock::now() > deadline) loop.stop();
    });
  });
  spdlog::info("gateway_listening address={}", net::format_endpoint(net::get_https_endpoint(config.listen)));
  loop.run();
  drain_timer.cancel();
  return 0;
}

}  // namespace clustermap::gateway
