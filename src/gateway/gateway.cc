#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "gateway/commands/retired_module_replacer.h"
#include "gateway/services.h"

namespace clustermap::gateway {

using namespace std::chrono_literals;

void check_settings(const NodeConfig& config) { load_settings(config.gateway); }

int run_gateway(const NodeConfig& config, std::string_view offered_wasm) {
  net::EventLoop loop;
  net::Timer drain_timer(loop);
  Services services(loop, config, offered_wasm);
  RetiredModuleReplacer retired_module_replacer(services);
  // A write that is still in progress gets its answer, so a planned restart leaves no outcome unknown.
  loop.handle_signal(SIGTERM, [&] {
    services.server.start_draining();
    drain_timer.start_periodic(5ms, [&, deadline = net::Clock::now() + 1s] {
      if (!services.server.has_unanswered_writes() || net::Clock::now() > deadline) loop.stop();
    });
  });
  spdlog::info("gateway_listening address={}", net::format_endpoint(net::get_https_endpoint(config.listen)));
  loop.run();
  drain_timer.cancel();
  return 0;
}

}  // namespace clustermap::gateway
