#include "gateway/health/propagation_monitor.h"

#include <fmt/format.h>

#include "feed/subtree_report.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

constexpr auto kRecentDuration = 10s;
constexpr auto kPollInterval = 1s;
// From then on, the subscribers of a silent process may also be counted by another.
constexpr auto kSilenceTimeout = 3s;
// The subscribers of a process that has ended, or whose member is unreachable, are expected back for this long.
constexpr auto kFailoverTimeout = 30s;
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
  std::erase_if(processes_, [&](const auto& other) {
    return other.second.answer_time + kProcessRetention <= now && !is_hung(other.second);
  });
  uint64_t subscriber_count = 0;
  for (const auto& [nonce, process] : processes_) {
    if (now <= process.answer_time + kPollInterval + feed::kMaxCurrentLag)
      subscriber_count += process.status.subscriber_count();
  }
  processes_[answer.process_nonce()].cluster_subscriber_count = subscriber_count;
}

void PropagationMonitor::set_silent_members(const std::set<MemberId>& member_ids, net::Clock::time_point now) {
  std::erase_if(silence_start_times_, [&](const auto& item) { return !member_ids.contains(item.first); });
  for (const MemberId member_id : member_ids) silence_start_times_.try_emplace(member_id, now);
}

bool PropagationMonitor::is_hung(const Process& process) const {
  const auto entry = silence_start_times_.find(process.member_id);
  return entry != silence_start_times_.end() && process.answer_time + kFailoverTimeout > entry->second;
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
  const auto add_silent_relay = [&](MemberId member_id, net::Clock::duration lag) {
    const auto lag_ms = static_cast<uint32_t>(std::min<net::Clock::duration>(lag, 24h) / 1ms);
    feed::add_if_slowest(sum, "relay", make_member_relay_name(member_id), lag_ms);
  };
  const uint64_t reported_count = sum.subscriber_count();
  for (const auto& [nonce, process] : processes_) {
    const auto age = now - process.answer_time;
    if (age < kSilenceTimeout || (age >= kFailoverTimeout && !is_hung(process))) continue;
    if (process.status.subscriber_count() == 0 || process.cluster_subscriber_count <= reported_count) continue;
    sum.set_subscriber_count(std::max(sum.subscriber_count(), process.cluster_subscriber_count));
    add_silent_relay(process.member_id, age - kPollInterval);
  }
  for (const auto& [member_id, start_time] : silence_start_times_) {
    // The first poll after the start of this process precedes every answer.
    if (now - start_time >= 2 * kPollInterval) add_silent_relay(member_id, now - start_time);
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
