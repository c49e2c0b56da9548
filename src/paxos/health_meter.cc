#include "paxos/health_meter.h"

#include <algorithm>
#include <utility>

namespace clustermap::paxos {
namespace {

constexpr Duration kMaximumPeriod = std::chrono::seconds(1);
// The host's longest time between two calls of Core::advance_time().
constexpr Duration kTickInterval = std::chrono::milliseconds(10);
// A small message can straddle a packet or a TLS record, but not this many.
constexpr int kMinLargeMessageParts = 4;
constexpr Duration kLargeMessageLifetime = std::chrono::seconds(1);
// The duration of a sync describes an idle disk for this many times as long.
constexpr int kSyncLifetimeFactor = 10;
// Syncs this slow extend the host's timeouts, so an idle disk is measured again until it has recovered.
constexpr Duration kMinProbedSyncDuration = std::chrono::seconds(1);
constexpr Duration kProbeInterval = std::chrono::seconds(30);

}  // namespace

void RecentMaximum::add_sample(Duration sample, Duration now) {
  if (now >= period_end_time_) {
    maximums_ = {maximums_[1], Duration::zero()};
    period_end_time_ = now + kMaximumPeriod;
  }
  maximums_[1] = std::max(maximums_[1], sample);
}

void HealthMeter::record_sync(WriteSequence sequence) {
  if (unsynced_writes_.empty() || unsynced_writes_.front().first > sequence) return;
  const Duration start_time = std::max(std::exchange(sync_time_, context_.now), unsynced_writes_.front().second);
  pb::MemberHealth& health = context_.healths[context_.member_id];
  health.set_previous_sync_duration(health.last_sync_duration());
  health.set_last_sync_duration((context_.now - start_time).count());
  while (!unsynced_writes_.empty() && unsynced_writes_.front().first <= sequence) unsynced_writes_.pop_front();
}

void HealthMeter::record_tick(Duration elapsed_time) {
  commit_time_.add_sample(elapsed_time - kTickInterval, context_.now);
  // Context::now omits most of a pause. The peers have seen it as lateness, and must not see it again in the echoes.
  const Duration omitted_time = elapsed_time - context_.settings.heartbeat_interval;
  if (omitted_time <= Duration::zero()) return;
  for (auto& [peer_id, link] : links_) {
    if (link.send_time) *link.send_time += omitted_time;
  }
}

void HealthMeter::handle_health(MemberId sender_id, pb::MemberHealth health) {
  Link& link = links_[sender_id];
  link.part_count = 0;
  if (health.has_send_time()) {
    link.send_time = Duration(health.send_time());
    link.echoed_time = health.has_echoed_time() ? std::optional(Duration(health.echoed_time())) : std::nullopt;
    link.receive_time = context_.now;
  }
  if (health.sync_wait() > 0 || health.last_sync_duration() != context_.get_health(sender_id).last_sync_duration())
    link.sync_time = context_.now;
  context_.healths[sender_id] = std::move(health);
}

void HealthMeter::handle_accept(MemberId sender_id, const pb::PaxosMessage::Accept& accept) {
  Link& link = links_[sender_id];
  link.part_count = 0;
  if (link.send_time) return;
  // A leader of release 0.5 echoes a time only here, without the interval for which it has held it.
  link.echoed_time.reset();
  if (accept.echoed_time_ms() != 0)
    link.echoed_time = std::chrono::milliseconds(accept.echoed_time_ms()) + 2 * context_.settings.heartbeat_interval;
  link.receive_time = context_.now;
}

void HealthMeter::handle_partial_message(MemberId peer_id) {
  Link& link = links_[peer_id];
  if (++link.part_count >= kMinLargeMessageParts) link.large_message_time = context_.now;
}

void HealthMeter::handle_disconnection(MemberId peer_id) { links_.erase(peer_id); }

Duration HealthMeter::get_link_delay(MemberId member_id) const {
  if (member_id == context_.member_id) return {};
  const auto entry = links_.find(member_id);
  if (entry == links_.end()) return kUnboundedDelay;
  const Link& link = entry->second;
  if (!link.echoed_time) return link.send_time ? kUnboundedDelay : Duration::zero();
  const Duration round_trip_time = link.receive_time - *link.echoed_time;
  const Duration lateness = context_.now - link.receive_time - context_.settings.heartbeat_interval;
  return std::max(round_trip_time, Duration::zero()) + std::max(lateness, Duration::zero());
}

Duration HealthMeter::get_receive_time(MemberId peer_id) const {
  const auto link = links_.find(peer_id);
  return link == links_.end() ? kDistantPast : link->second.receive_time;
}

bool HealthMeter::has_sent_large_message(MemberId peer_id) const {
  const auto link = links_.find(peer_id);
  return link != links_.end() &&
         context_.now - link->second.large_message_time < kLargeMessageLifetime + get_link_delay(peer_id);
}

Duration HealthMeter::get_sync_duration(MemberId member_id) const {
  const pb::MemberHealth& health = context_.get_health(member_id);
  const Duration duration = get_longest_sync_duration(health);
  const auto link = links_.find(member_id);
  const Duration sync_time = link == links_.end() ? sync_time_ : link->second.sync_time;
  const bool is_current = health.sync_wait() > 0 || context_.now - sync_time < kSyncLifetimeFactor * duration;
  return is_current ? duration : Duration::zero();
}

// Commits need not wait for the leader's disk, but the roles that run on the leader do.
Duration HealthMeter::compute_commit_time() const {
  std::vector<Duration> vote_times;
  for (const pb::PaxosMember& member : context_.get_configuration().members()) {
    if (!member.learner()) vote_times.push_back(get_link_delay(member.id()) + get_sync_duration(member.id()));
  }
  if (vote_times.empty()) return kUnboundedDelay;
  std::ranges::sort(vote_times);
  return std::max(vote_times[vote_times.size() / 2], get_sync_duration(context_.member_id));
}

void HealthMeter::update_health(uint32_t leader_priority, bool can_lead, bool has_quorum) {
  pb::MemberHealth& health = context_.healths[context_.member_id];
  const Duration wait_start_time = unsynced_writes_.empty() ? context_.now : unsynced_writes_.front().second;
  health.set_sync_wait((context_.now - std::max(wait_start_time, sync_time_)).count());
  const bool needs_probe = unsynced_writes_.empty() && get_steady_sync_duration(health) >= kMinProbedSyncDuration;
  if (needs_probe && context_.now - sync_time_ >= kProbeInterval && !context_.is_recovering)
    context_.acceptor.request_write();
  health.set_leader_priority(leader_priority);
  health.set_can_lead(can_lead);
  health.set_has_quorum(has_quorum);
  commit_time_.add_sample(compute_commit_time(), context_.now);
  health.set_commit_time(commit_time_.get_value().count());
  if (!context_.poll_heartbeat(send_time_)) return;
  for (const pb::PaxosMember& peer : context_.get_peers()) {
    OutgoingMessage& outgoing = context_.effects.messages.emplace_back();
    outgoing.receiver_id = peer.id();
    pb::MemberHealth& sent_health = *outgoing.message.mutable_health() = health;
    sent_health.set_send_time(context_.now.count());
    if (const auto link = links_.find(peer.id()); link != links_.end() && link->second.send_time)
      sent_health.set_echoed_time((*link->second.send_time + context_.now - link->second.receive_time).count());
  }
}

}  // namespace clustermap::paxos
