#pragma once

#include <map>

#include "feed/notice_age.h"
#include "protocol/local.pb.h"

namespace clustermap::controller {

// The clocks of the members' relay processes. A follower tracks them too, so that it can date its first notices as the
// leader.
class RelayClocks {
 public:
  // Returns the clock of `source`, which is valid until the next call.
  const feed::SenderClock& add_reading(const pb::RoutedMessage::Address& source, uint64_t clock_ns,
                                       feed::TimePoint now);

 private:
  struct Relay {
    feed::SenderClock clock;
    feed::TimePoint reading_time;
  };

  std::map<std::pair<MemberId, uint64_t>, Relay> relays_;  // By member id and connection id.
};

}  // namespace clustermap::controller
