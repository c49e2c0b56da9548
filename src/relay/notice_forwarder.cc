#include "relay/notice_forwarder.h"

namespace clustermap::relay {
namespace {

constexpr std::chrono::milliseconds kBatchDelay(5);
constexpr int kMaxBatchEntries = 256;

}  // namespace

void NoticeForwarder::forward_notice(const Identity& daemon, const pb::DaemonNotice& notice) {
  RateLimits& limits = rate_limits_[*daemon.daemon_id];
  TokenBucket& bucket = notice.has_failure_report() ? limits.failure_reports : limits.other_notices;
  if (!bucket.try_take_tokens(1, net::Clock::now())) {
    ++counters_.dropped_notice_count;
    return;
  }
  ++counters_.forwarded_notice_count;
  pb::DaemonNoticeBatch::Entry& entry = *batch_.add_entries();
  entry.set_daemon_id(*daemon.daemon_id);
  entry.set_instance_id(daemon.instance_id);
  entry.set_public_key(daemon.public_key);
  *entry.mutable_notice() = notice;
  if (batch_.entries_size() == 1) flush_timer_.start_once(kBatchDelay, [this] { flush_batch(); });
  if (batch_.entries_size() == kMaxBatchEntries) flush_batch();
}

void NoticeForwarder::flush_batch() {
  flush_timer_.cancel();
  pb::RoutedMessage message;
  message.set_scope(pb::RoutedMessage::LEADER);
  message.set_role(pb::ROLE_CONTROLLER);
  message.set_payload(batch_.SerializeAsString());
  batch_.Clear();
  send_message_(std::move(message));
}

}  // namespace clustermap::relay
