#include "gateway/propagation_monitor.h"

#include <fmt/format.h>

#include "feed/subtree_report.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

constexpr auto kRecentDuration = 10s;
constexpr auto kPollInterval = 1s;
// By then the subscribers of a silent process have moved to another.
constexpr auto kSilenceTimeout = 3s;
constexpr auto kProcessRetention = 10min;

}  // namespace

std::string make_member_relay_name(MemberId member_id) { return fmt::format("member-{}", uint32_t{member_id}); }

void PropagationMonitor::record_answer(MemberId member_id, const pb::RelayAnswer& answer, net::Clock::time_point now) {
  if (!answer.fleet_status().has_delivery()) return;
  const pb::DeliveryStatus& status = answer.fleet_status().delivery();
  const auto [entry, is_new] = processes_.try_emplace(answer.process_nonce());
  const feed::DelayHistogram increase =
      feed::DelayHistogram(status).subtract_histogram(feed::DelayHistogram(entry->second.status));
  member_histograms_[member_id].add_histogram(increase);
  // The first answer to this gateway has delays of any age.
  if (!is_new) recent_delays_.emplace_back(now, increase);
  entry->second = {member_id, status, now};
  while (!recent_delays_.empty() && recent_delays_.front().first + kRecentDuration <= now) recent_delays_.pop_front();
  std::erase_if(processes_, [now](const auto& other) { return other.second.answer_time + kProcessRetention <= now; });
}

pb::DeliveryStatus PropagationMonitor::collect_status(net::Clock::time_point now) const {
  pb::DeliveryStatus sum;
  for (const auto& [nonce, process] : processes_) {
    if (now >= process.answer_time + kSilenceTimeout) continue;
    const pb::DeliveryStatus& status = process.status;
    sum.set_subscriber_count(sum.subscriber_count() + status.subscriber_count());
    for (const auto& entry : status.slowest()) feed::add_if_slowest(sum, entry.kind(), entry.name(), entry.lag_ms());
    // An overdue answer counts with its age.
    const auto lag = now - process.answer_time - kPollInterval;
    if (lag <= feed::kMaxCurrentLag) {
      sum.set_current_count(sum.current_count() + status.current_count());
    } else {
      feed::add_if_slowest(sum, "relay", make_member_relay_name(process.member_id), static_cast<uint32_t>(lag / 1ms));
    }
  }
  feed::DelayHistogram histogram;
  for (const auto& [time, delays] : recent_delays_) {
    if (now < time + kRecentDuration) histogram.add_histogram(delays);
  }
  histogram.encode_buckets(sum);
  return sum;
}

feed::DelayHistogram PropagationMonitor::get_member_histogram(MemberId member_id) const {
  const auto entry = member_histograms_.find(member_id);
  return entry == member_histograms_.end() ? feed::DelayHistogram() : entry->second;
}

}  // namespace clustermap::gateway
