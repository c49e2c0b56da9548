#pragma once

#include <deque>
#include <functional>
#include <map>

#include "feed/notice_age.h"
#include "protocol/local.pb.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::controller {

// Dates the notices of the members' relay processes, by round trips to each. Does no I/O.
class RelayClocks {
 public:
  // `origin_time` is TimePoint::min() until the relay's first round trip. Such a notice is passed again after that.
  using NoticeHandler = std::function<void(const pb::DaemonNoticeBatch::Entry&, feed::TimePoint origin_time)>;

  // Returns whether to send `now` to `source` as `clock_probe_ns`.
  bool add_batch(const pb::RoutedMessage::Address& source, const pb::DaemonNoticeBatch& batch, feed::TimePoint now,
                 const NoticeHandler& on_notice);

 private:
  struct Relay {
    feed::SenderClock clock;
    feed::TimePoint first_probe_time = feed::TimePoint::max();
    feed::TimePoint last_probe_time = feed::TimePoint::min();
    std::deque<std::pair<feed::TimePoint, pb::DaemonNoticeBatch>> undated_batches;  // With their arrival times.
  };

  // By member id and connection id.
  std::map<std::pair<MemberId, uint64_t>, Relay> relays_;
};

}  // namespace clustermap::controller
