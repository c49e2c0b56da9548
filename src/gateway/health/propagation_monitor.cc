#include "gateway/health/propagation_monitor.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "feed/name_hash.h"
#include "feed/subtree_report.h"
#include "map/keys.h"
#include "map/record_codec.h"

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

// A daemon's key is its id, and an agent's is the hash of its host. A relay may have the name of a host.
uint64_t make_relay_key(uint64_t name_hash) { return ~name_hash; }

void visit_working_keys(const pb::RelayAnswer& answer, const auto& visitor) {
  for (const uint32_t id : answer.connected_daemons().ids()) visitor(id);
  for (const uint64_t hash : answer.agent_hashes()) visitor(hash);
  for (const pb::FleetStatus::Relay& relay : answer.fleet_status().relays()) {
    if (!relay.stale()) visitor(make_relay_key(relay.name_hash()));
  }
}

void add_failure(pb::DeliveryStatus& status, std::string_view kind, std::string_view name, net::Clock::duration lag,
                 std::string_view state) {
  feed::add_if_slowest(status, kind, name, static_cast<uint32_t>(std::min<net::Clock::duration>(lag, 24h) / 1ms),
                       state);
}

}  // namespace

std::string make_member_relay_name(MemberId member_id) { return fmt::format("member-{}", uint32_t{member_id}); }

bool Propagation::is_all_current() const {
  const auto is_current = [](const auto& entry) { return entry.state() == feed::kCurrentState; };
  return status.current_count() == status.subscriber_count() && std::ranges::all_of(status.slowest(), is_current);
}

void PropagationMonitor::record_answer(MemberId member_id, const pb::RelayAnswer& answer, TimePoint now) {
  const auto [entry, is_new] = processes_.try_emplace(answer.process_nonce());
  const feed::DelayHistogram increase = feed::DelayHistogram(answer.fleet_status().delivery())
                                            .subtract_histogram(feed::DelayHistogram(entry->second.get_status()));
  member_histograms_[member_id].add_histogram(increase);
  // The first answer to this gateway has delays of any age.
  if (!is_new) recent_delays_.emplace_back(now, increase);
  const TimePoint fresh_time = is_new || !answer.is_stale() ? now : entry->second.fresh_time;
  entry->second = {member_id, std::make_shared<pb::RelayAnswer>(answer), now, fresh_time};
  visit_working_keys(answer, [&](uint64_t key) { working_times_[key] = now; });
  while (!recent_delays_.empty() && recent_delays_.front().first + kRecentDuration <= now) recent_delays_.pop_front();
  std::erase_if(processes_, [&](const auto& other) {
    return other.second.answer_time + kProcessRetention <= now && !is_hung(other.second);
  });
  uint64_t subscriber_count = 0;
  for (const auto& [nonce, process] : processes_) {
    if (now <= process.answer_time + kPollInterval + feed::kMaxCurrentLag)
      subscriber_count += process.get_status().subscriber_count();
  }
  processes_[answer.process_nonce()].cluster_subscriber_count = subscriber_count;
}

void PropagationMonitor::set_silent_members(const std::set<MemberId>& member_ids, TimePoint now) {
  own_failure_start_time_.reset();
  std::erase_if(silence_start_times_, [&](const auto& item) { return !member_ids.contains(item.first); });
  for (const MemberId member_id : member_ids) silence_start_times_.try_emplace(member_id, now);
}

void PropagationMonitor::record_own_failure(TimePoint now) {
  own_failure_start_time_ = own_failure_start_time_.value_or(now);
  own_failure_time_ = now;
  silence_start_times_.clear();
}

bool PropagationMonitor::is_hung(const Process& process) const {
  const auto entry = silence_start_times_.find(process.member_id);
  return entry != silence_start_times_.end() && process.answer_time + kFailoverTimeout > entry->second;
}

Propagation PropagationMonitor::collect_propagation(const RecordReader& records, MemberId own_id, bool is_stale,
                                                    TimePoint now) const {
  // The answers return with the first poll after a failure.
  const bool is_cut_off = is_stale || now < own_failure_time_ + 2 * kPollInterval;
  Propagation sum;
  add_reported_subscribers(is_cut_off, now, sum.status);
  add_unavailable_subscribers(records, is_cut_off, now, sum);
  if (is_cut_off) {
    add_failure(sum.status, "member", make_member_relay_name(own_id), now - own_failure_start_time_.value_or(now),
                "stale");
  }
  feed::DelayHistogram histogram;
  for (const auto& [time, delays] : recent_delays_) {
    if (now < time + kRecentDuration) histogram.add_histogram(delays);
  }
  histogram.encode_buckets(sum.status);
  return sum;
}

void PropagationMonitor::add_reported_subscribers(bool is_cut_off, TimePoint now, pb::DeliveryStatus& sum) const {
  const auto add_relay = [&](MemberId member_id, net::Clock::duration lag, std::string_view state) {
    if (!is_cut_off) add_failure(sum, "relay", make_member_relay_name(member_id), lag, state);
  };
  for (const auto& [nonce, process] : processes_) {
    if (now >= process.answer_time + kSilenceTimeout) continue;
    const pb::DeliveryStatus& status = process.get_status();
    sum.set_subscriber_count(sum.subscriber_count() + status.subscriber_count());
    feed::merge_slowest(sum, status);
    if (process.answer->is_stale()) add_relay(process.member_id, now - process.fresh_time, "stale");
    // An overdue answer counts with its age.
    const auto lag = now - process.answer_time - kPollInterval;
    if (lag <= feed::kMaxCurrentLag) {
      sum.set_current_count(sum.current_count() + status.current_count());
    } else {
      add_relay(process.member_id, lag, "silent");
    }
  }
  const uint64_t reported_count = sum.subscriber_count();
  for (const auto& [nonce, process] : processes_) {
    const auto age = now - process.answer_time;
    const bool is_expected =
        is_hung(process) || own_failure_start_time_.value_or(now) < process.answer_time + kFailoverTimeout;
    if (age < kSilenceTimeout || !is_expected) continue;
    if (process.get_status().subscriber_count() == 0 || process.cluster_subscriber_count <= reported_count) continue;
    sum.set_subscriber_count(std::max(sum.subscriber_count(), process.cluster_subscriber_count));
    add_relay(process.member_id, age - kPollInterval, "silent");
  }
  for (const auto& [member_id, start_time] : silence_start_times_) {
    // The first poll after the start of this process precedes every answer.
    if (now - start_time >= 2 * kPollInterval) add_relay(member_id, now - start_time, "silent");
  }
}

void PropagationMonitor::add_unavailable_subscribers(const RecordReader& records, bool is_cut_off, TimePoint now,
                                                     Propagation& sum) const {
  absl::flat_hash_set<uint64_t> working_keys;
  bool lists_daemons = true;
  for (const auto& [nonce, process] : processes_) {
    if (now >= process.answer_time + kSilenceTimeout) continue;
    visit_working_keys(*process.answer, [&](uint64_t key) { working_keys.insert(key); });
    lists_daemons &= process.answer->has_connected_daemons();
  }
  sum.unavailable_counts = {{"agent", 0}, {"daemon", 0}, {"relay", 0}};
  uint64_t total_count = 0;
  const auto expect_subscriber = [&](const char* kind, std::string_view name, uint64_t key) {
    if (working_keys.contains(key)) return;
    ++sum.unavailable_counts[kind];
    ++total_count;
    const auto entry = working_times_.find(key);
    const TimePoint working_time = entry == working_times_.end() ? now : entry->second;
    if (!is_cut_off) add_failure(sum.status, kind, name, now - working_time, "unavailable");
  };
  const auto visit_records = [&](std::string_view prefix, const auto& visitor) {
    records.scan_records(prefix, prefix, [&](std::string_view key, std::string_view value) {
      visitor(key.substr(prefix.size()), value);
      return true;
    });
  };
  visit_records(map::kRelayPrefix, [&](std::string_view name, std::string_view /*value*/) {
    expect_subscriber("relay", name, make_relay_key(feed::hash_name(name)));
  });
  visit_records(map::kAgentPrefix, [&](std::string_view host, std::string_view /*value*/) {
    expect_subscriber("agent", host, feed::hash_name(host));
  });
  visit_records(map::kDaemonPrefix, [&](std::string_view name, std::string_view value) {
    if (!lists_daemons) return;
    // A daemon whose record is quarantined may be up.
    if (const auto* daemon = map::decode_record<fb::Daemon>(value); daemon != nullptr && !daemon->up()) return;
    const uint32_t id = map::parse_key_number(name);
    expect_subscriber("daemon", std::to_string(id), id);
  });
  // The subscribers of one that is merely stale are already counted as not current.
  sum.status.set_subscriber_count(std::max(sum.status.subscriber_count(), sum.status.current_count() + total_count));
}

feed::DelayHistogram PropagationMonitor::get_member_histogram(MemberId member_id) const {
  const auto entry = member_histograms_.find(member_id);
  return entry == member_histograms_.end() ? feed::DelayHistogram() : entry->second;
}

}  // namespace clustermap::gateway
