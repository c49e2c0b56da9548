#include "controller/relay_clocks.h"

#include <algorithm>

namespace clustermap::controller {
namespace {

constexpr size_t kMaxRelayCount = 1024;
constexpr std::chrono::milliseconds kProbeInterval{500};

}  // namespace

bool RelayClocks::add_batch(const pb::RoutedMessage::Address& source, const pb::DaemonNoticeBatch& batch,
                            feed::TimePoint now, const NoticeHandler& on_notice) {
  const std::pair key(source.member_id(), source.connection_id());
  if (batch.clock_ns() == 0) return false;  // A gateway's query has no notices.
  if (relays_.size() >= kMaxRelayCount && !relays_.contains(key))
    relays_.erase(std::ranges::min_element(relays_, {}, [](const auto& item) { return item.second.last_probe_time; }));
  Relay& relay = relays_[key];
  const auto deliver_notices = [&](const pb::DaemonNoticeBatch& notices) {
    for (const auto& entry : notices.entries()) {
      on_notice(entry, relay.clock.has_reading() ? relay.clock.convert_time(entry.notice().origin_time_ns(), now)
                                                 : feed::TimePoint::min());
    }
  };

  // An answer may be for a predecessor with the same connection id, before a reboot.
  const feed::TimePoint probe_time = feed::decode_clock_reading(batch.clock_probe_ns());
  if (relay.first_probe_time <= probe_time && probe_time <= relay.last_probe_time) {
    relay.clock.add_reading(batch.clock_ns(), probe_time, now);
    for (const auto& [arrival_time, notices] : std::exchange(relay.undated_batches, {})) deliver_notices(notices);
    return false;
  }
  deliver_notices(batch);
  if (!relay.clock.has_reading()) {
    relay.undated_batches.emplace_back(now, batch);
    while (relay.undated_batches.front().first < now - feed::kMaxNoticeAge) relay.undated_batches.pop_front();
  }
  if (relay.last_probe_time > now - kProbeInterval) return false;
  relay.first_probe_time = std::min(relay.first_probe_time, now);
  relay.last_probe_time = now;
  return true;
}

}  // namespace clustermap::controller
