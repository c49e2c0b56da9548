#include "feed/subscriber_timing.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

constexpr SubscriberTiming kClientTiming{.keeps_standby = false,
                                         .refresh_age = 1750ms,
                                         .request_interval = 400ms,
                                         .suspect_age = kMaxFreshAge,
                                         .first_probe_delay = 3s,
                                         .standby_delay = 0s,
                                         .probe_delay = {8s, 32s},
                                         .declined_probe_delay = {2s, 6s},
                                         .reconnect_delay = 3s,
                                         .retry_delay = {50ms, 2s},
                                         .parallel_attempt_delay = 1s,
                                         .max_member_attempts = 1};
constexpr SubscriberTiming kDaemonTiming{.keeps_standby = false,
                                         .refresh_age = 600ms,
                                         .request_interval = 150ms,
                                         .suspect_age = 1s,
                                         .first_probe_delay = 100ms,
                                         .standby_delay = 0s,
                                         .probe_delay = {4s, 8s},
                                         .declined_probe_delay = {250ms, 2s},
                                         .reconnect_delay = 100ms,
                                         .retry_delay = {25ms, 500ms},
                                         .parallel_attempt_delay = 250ms,
                                         .max_member_attempts = 3};
constexpr SubscriberTiming kAgentTiming{.keeps_standby = true,
                                        .refresh_age = 1250ms,
                                        .request_interval = 250ms,
                                        .suspect_age = 1750ms,
                                        .first_probe_delay = 200ms,
                                        .standby_delay = 1s,
                                        .probe_delay = {2s, 4s},
                                        .declined_probe_delay = {50ms, 2s},
                                        .reconnect_delay = 100ms,
                                        .retry_delay = {25ms, 500ms},
                                        .parallel_attempt_delay = 250ms,
                                        .max_member_attempts = 3};
// The age of a relay adds to that of every subscriber below it.
constexpr SubscriberTiming kRelayTiming{.keeps_standby = true,
                                        .refresh_age = 200ms,
                                        .request_interval = 100ms,
                                        .suspect_age = 1s,
                                        .first_probe_delay = 50ms,
                                        .standby_delay = 50ms,
                                        .probe_delay = {500ms, 2s},
                                        .declined_probe_delay = {25ms, 500ms},
                                        .reconnect_delay = 10ms,
                                        .retry_delay = {25ms, 250ms},
                                        .parallel_attempt_delay = 250ms,
                                        .max_member_attempts = 3};

}  // namespace

const SubscriberTiming& get_timing(const pb::SubscriberHello& hello) {
  if (hello.has_daemon_id()) return kDaemonTiming;
  if (hello.has_agent_host()) return kAgentTiming;
  return hello.has_relay_name() ? kRelayTiming : kClientTiming;
}

}  // namespace clustermap::feed
