#include "feed/publisher/delivery_reporter.h"

#include "feed/name_hash.h"
#include "map/keys.h"
#include "map/racks.h"
#include "protocol/daemon_delays.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Kind = Identity::Kind;

constexpr std::array<std::string_view, 4> kKindNames{"client", "daemon", "agent", "relay"};
constexpr Duration kCollectionInterval = 40ms;
// About 500 times the cost of collecting the status.
constexpr Duration kStatusLifetimePerDownstream = 200us;
constexpr Duration kMaxStatusLifetime = 700ms;
constexpr Duration kRackLookupInterval = 1s;
constexpr double kMaxMeanDelaySeconds = 3600;

// A downstream requests confirmations more often than this, however far behind it is, unless it has stopped.
bool is_silent(const Downstream& downstream, TimePoint now) {
  return now - downstream.request_time >= (downstream.identity.kind == Kind::kRelay ? 500ms : kMaxFreshAge);
}

uint32_t to_milliseconds(Duration duration) { return static_cast<uint32_t>(std::min<Duration>(duration, 24h) / 1ms); }

// Returns the delay of a recent answer. A stalled downstream has none, and health shows it as lagging or silent.
Duration get_answered_delay(const DeliveryState& state, TimePoint now) {
  constexpr Duration kMaxAnswerAge = 2s;
  return now < state.answer_time + kMaxAnswerAge ? state.latest_sample.delay : Duration();
}

// Returns 0 unless the map has a daemon of `downstream`.
uint64_t find_rack_hash(const RecordReader& records, const Downstream& downstream) {
  for (const auto& [id, session] : downstream.sessions) {
    if (!session.identity.is_daemon()) continue;
    const std::string_view rack = map::find_daemon_rack(records, session.identity.daemon_id);
    if (!rack.empty()) return hash_name(rack);
  }
  return 0;
}

// Whether the new delays of `status` weigh no more than the sessions of a rack's relay can, in the fleet's histogram.
bool try_admit_delays(Downstream& relay, const pb::DeliveryStatus& status, TimePoint now) {
  const DelayHistogram increase =
      DelayHistogram(status).subtract_histogram(DelayHistogram(relay.subtree->status.delivery()));
  double weight = 0;
  for (size_t index = 0; index < DelayHistogram::kBucketCount; ++index)
    weight += static_cast<double>(increase.get_bucket_count(index));
  const double session_weight = weight / static_cast<double>(relay.sessions.size() + kMaxAgentsPerReport);
  return session_weight <= SubtreeReport::kMaxDelayWeightBurst &&
         increase.get_sum_seconds() <= weight * kMaxMeanDelaySeconds &&
         relay.subtree->delay_weight_bucket.try_take_tokens(session_weight, now);
}

}  // namespace

void DeliveryReporter::handle_relay_report(Downstream& relay, const pb::DownstreamReport& report) {
  const pb::DeliveryStatus& delivery = report.fleet_status().delivery();
  if (report.fleet_status().has_delivery() &&
      (map::find_relay_rack(context_.get_records(), relay.identity.name).empty() ||
       try_admit_delays(relay, delivery, context_.host.get_time()))) {
    monitor_.add_subtree_delays(relay, delivery);
  }
  if (!report.agent_statuses().agents().empty()) context_.upstream.report_agent_statuses(report.agent_statuses());
  if (!report.has_daemon_delays()) return;
  relay.subtree->daemon_delays = report.daemon_delays();
  relay.subtree->daemon_delay_time = context_.host.get_time();
}

void DeliveryReporter::report_daemon_delays(TimePoint now) {
  if (now < collection_time_ + kCollectionInterval) return;
  collection_time_ = now;
  const pb::DaemonDelays delays = collect_daemon_delays(now);
  const bool has_delays = has_listed_delays(delays);
  const bool is_due = now >= report_time_ + (has_delays ? kListedDelayInterval : kDaemonDelayInterval);
  if (std::exchange(has_reported_delays_, has_delays) == has_delays && (!is_due || delays.racks().empty())) return;
  report_time_ = now;
  context_.upstream.report_daemon_delays(delays);
}

pb::DaemonDelays DeliveryReporter::collect_daemon_delays(TimePoint now) {
  const bool looks_up_racks = now >= rack_lookup_time_ + kRackLookupInterval;
  if (looks_up_racks) rack_lookup_time_ = now;
  DaemonDelaySum sum;
  for (Downstream& downstream : monitor_.get_daemon_tier()) {
    if (downstream.is_standby() || is_silent(downstream, now)) continue;
    Duration delay = monitor_.get_current_delay(downstream, now);
    // Fewer writes would not shorten the path's own round trip. Reading it takes a system call.
    if (delay >= kMinListedDelayMs * 1ms) delay -= std::min(delay, context_.host.get_min_round_trip_time(downstream));
    const uint32_t delay_ms = to_milliseconds(delay);
    const uint32_t answered_delay_ms = to_milliseconds(get_answered_delay(downstream.delivery, now));
    if (const SubtreeReport* subtree = downstream.subtree.get()) {
      if (!has_expired(subtree->daemon_delays, now - subtree->daemon_delay_time)) {
        sum.add_report(subtree->daemon_delays, delay_ms, answered_delay_ms);
      }
    } else if (downstream.identity.kind != Kind::kRelay) {
      uint64_t& rack_hash = downstream.delivery.rack_hash;
      if (looks_up_racks || rack_hash == 0) rack_hash = find_rack_hash(context_.get_records(), downstream);
      const bool is_duplicate =
          downstream.identity.is_daemon() && rack_hash != 0 &&
          representatives_.is_duplicate(context_.get_records(), downstream.identity.daemon_id, now);
      sum.add_connection(rack_hash, delay_ms, answered_delay_ms, is_duplicate);
    }
  }
  return sum.encode_report();
}

std::string_view DeliveryReporter::get_state_name(const Downstream& downstream, Duration lag, TimePoint now) const {
  static const std::string stale_metric = "agent_stale";
  if (downstream.is_silent(now)) return "silent";
  const bool is_agent = downstream.identity.kind == Kind::kAgent;
  if (downstream.delivery.is_failing) return "stale";
  if (context_.upstream.is_stale() || (is_agent && downstream.metrics.contains(stale_metric))) return "stale";
  return lag > kMaxCurrentLag ? "lagging" : kCurrentState;
}

void DeliveryReporter::handle_agent_query(const pb::AgentQuery& query) {
  const TimePoint now = context_.host.get_time();
  pb::AgentStatuses statuses;
  statuses.set_query_id(query.query_id());
  statuses.set_relay_name(context_.settings.relay_name);
  for (const Downstream* agent : index_.find_by_key_prefix(map::kAgentPrefix)) {
    const std::string& host = agent->identity.name;
    if (agent->is_standby() || host < query.first_host() || host > query.last_host()) continue;
    const Duration lag = monitor_.get_lag(*agent, now);
    pb::AgentStatuses::Agent& status = *statuses.add_agents();
    status.set_host(host);
    status.set_state(std::string(get_state_name(*agent, lag, now)));
    status.set_epoch(agent->delivery.is_reported ? agent->delivery.reported_epoch : agent->sent_epoch);
    status.set_lag_ms(to_milliseconds(lag));
    status.set_release(agent->delivery.release);
    status.set_address(map::format_ip_address(agent->identity.address.ip));
    if (statuses.agents_size() < kMaxAgentsPerReport) continue;
    context_.upstream.report_agent_statuses(statuses);
    statuses.clear_agents();
  }
  if (!statuses.agents().empty()) context_.upstream.report_agent_statuses(statuses);

  pb::RelayEvent event;
  *event.mutable_agent_query() = query;
  const Frame frame = encode_event(event);
  for (Downstream* relay : index_.find_by_key_prefix(map::kRelayPrefix)) {
    if (!relay->is_standby() && !relay->is_blocked) distributor_.send_frame(*relay, frame);
  }
}

pb::DeliveryStatus DeliveryReporter::collect_status() const {
  const TimePoint now = context_.host.get_time();
  if (now <
      status_time_ + std::min(kStatusLifetimePerDownstream * std::ssize(context_.downstreams), kMaxStatusLifetime)) {
    return status_;
  }
  status_time_ = now;
  pb::DeliveryStatus status;
  monitor_.get_histogram().encode_buckets(status);
  for (const auto& [id, downstream] : context_.downstreams) {
    if (downstream->phase != Downstream::Phase::kAdmitted || downstream->is_standby()) continue;
    const Identity& identity = downstream->identity;
    // Its subscribers may have moved, and it cannot report that. The gateway misses it, because the map lists it.
    if (identity.is_forwarder() && downstream->is_silent(now)) continue;
    uint64_t subscriber_count = downstream->sessions.size();
    uint64_t current_count = subscriber_count;
    if (downstream->subtree && downstream->subtree->status.has_delivery()) {
      const pb::DeliveryStatus& subtree = downstream->subtree->status.delivery();
      subscriber_count = std::min(subscriber_count, subtree.subscriber_count());
      current_count = std::min(subscriber_count, subtree.current_count());
      merge_slowest(status, subtree);
    }
    Duration lag = monitor_.get_lag(*downstream, now);
    const std::string_view state = get_state_name(*downstream, lag, now);
    status.set_subscriber_count(status.subscriber_count() + subscriber_count);
    if (state == kCurrentState) status.set_current_count(status.current_count() + current_count);
    // The gateway names a stale relay in place of its subscribers.
    if (context_.upstream.is_stale()) continue;
    if (downstream->is_silent(now)) lag = std::max(lag, now - downstream->request_time);
    add_if_slowest(status, kKindNames[static_cast<size_t>(identity.kind)],
                   identity.is_daemon() ? std::to_string(identity.daemon_id) : std::string_view(identity.name),
                   to_milliseconds(lag), state);
  }
  return status_ = status;
}

}  // namespace clustermap::feed
