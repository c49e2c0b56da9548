#include "relay/notice_batcher.h"

#include "feed/notice_age.h"
#include "protocol/daemon_delays.h"

namespace clustermap::relay {
namespace {

constexpr std::chrono::milliseconds kBatchDelay(5);
constexpr int kMaxEntryCount = 256;

}  // namespace

NoticeBatcher::NoticeBatcher(net::EventLoop& loop, ReplicaClient& replica) : replica_(replica), timer_(loop) {
  bulk_batch_.set_is_bulk(true);
}

void NoticeBatcher::add_entry(pb::DaemonNoticeBatch::Entry entry) {
  if (!report_filter_.try_admit_entry(replica_.get_state().records, entry, os::BootClock::now())) return;
  const bool is_bulk = entry.notice().has_status_report() || !entry.notice().peering().acting_requests().empty();
  pb::DaemonNoticeBatch& batch = is_bulk ? bulk_batch_ : urgent_batch_;
  *batch.add_entries() = std::move(entry);
  if (batch.entries_size() == kMaxEntryCount) flush_batch(batch);
  if (timer_.is_pending()) return;
  timer_.start_once(kBatchDelay, [this] {
    flush_batch(urgent_batch_);
    flush_batch(bulk_batch_);
  });
}

void NoticeBatcher::add_daemon_delays(const pb::DaemonDelays& delays) {
  if (net::Clock::now() < next_delay_time_) return;
  next_delay_time_ = net::Clock::now() + kDaemonDelayInterval - kListedDelayInterval;
  pb::DaemonNoticeBatch batch;
  *batch.mutable_daemon_delays() = delays;
  replica_.send_routed_message(pb::RoutedMessage::LEADER, pb::ROLE_CONTROLLER, batch);
}

void NoticeBatcher::answer_clock_probe(const pb::RoutedMessage::Address& controller, uint64_t clock_probe_ns) {
  pb::DaemonNoticeBatch batch;
  batch.set_clock_ns(feed::encode_clock_reading(os::BootClock::now()));
  batch.set_clock_probe_ns(clock_probe_ns);
  replica_.send_routed_message(controller, pb::ROLE_CONTROLLER, batch);
}

void NoticeBatcher::flush_batch(pb::DaemonNoticeBatch& batch) {
  if (batch.entries().empty()) return;
  batch.set_clock_ns(feed::encode_clock_reading(os::BootClock::now()));
  replica_.send_routed_message(pb::RoutedMessage::LEADER, pb::ROLE_CONTROLLER, batch);
  batch.clear_entries();
}

}  // namespace clustermap::relay
