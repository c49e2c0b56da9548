#include "controller/relay_clocks.h"

#include <algorithm>

namespace clustermap::controller {

const feed::SenderClock& RelayClocks::add_reading(const pb::RoutedMessage::Address& source, uint64_t clock_ns,
                                                  feed::TimePoint now) {
  constexpr size_t kMaxRelayCount = 1024;
  const std::pair key(source.member_id(), source.connection_id());
  if (relays_.size() >= kMaxRelayCount && !relays_.contains(key))
    relays_.erase(std::ranges::min_element(relays_, {}, [](const auto& entry) { return entry.second.reading_time; }));
  Relay& relay = relays_[key];
  relay.reading_time = now;
  relay.clock.add_reading(clock_ns, now);
  return relay.clock;
}

}  // namespace clustermap::controller
