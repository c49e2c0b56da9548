#include "relay/replica_upstream.h"

#include <fmt/format.h>

#include <random>

#include "canary/past_states.h"
#include "feed/name_hash.h"
#include "protocol/revocations.h"

namespace clustermap::relay {
namespace {

constexpr std::chrono::seconds kReleaseTimeout(1);
constexpr size_t kMaxAgentQueryCount = 512;

}  // namespace

ReplicaUpstream::ReplicaUpstream(net::EventLoop& loop, const NodeConfig& config, feed::Publisher& publisher)
    : member_process_count_(config.relay_process_count),
      publisher_(publisher),
      gate_({.on_snapshot =
                 [this] {
                   publisher_.handle_snapshot();
                   instances_.handle_epoch(nullptr);
                 },
             .on_delta =
                 [this](const pb::EpochDelta& delta) {
                   publisher_.handle_delta(delta);
                   instances_.handle_epoch(&delta);
                 },
             .on_gap =
                 [this](const pb::EpochDelta* merged_delta) {
                   publisher_.handle_gap(merged_delta);
                   instances_.handle_epoch(merged_delta);
                 }}),
      replica_(loop, config, pb::ROLE_RELAY, kPublishedSections,
               {.on_snapshot = [this] { add_epoch(nullptr); },
                .on_update =
                    [this](const pb::StateUpdate& update) {
                      if (update.has_delta()) add_epoch(&update.delta());
                    },
                .on_status = std::bind_front(&ReplicaUpstream::handle_status, this),
                .on_routed_message = std::bind_front(&ReplicaUpstream::handle_query, this)}),
      instances_(loop, replica_, publisher),
      barrier_timer_(loop),
      notices_(loop, replica_),
      peer_history_(loop, replica_) {
  if (!config.canary_socket.empty()) {
    canary_.emplace(loop, config.canary_socket, std::bind_front(&ReplicaUpstream::handle_verdict, this));
    return;
  }
  CanaryGate::Verdict verdict;
  verdict.set_epoch(UINT64_MAX);
  gate_.handle_verdict(verdict);
}

void ReplicaUpstream::add_epoch(const pb::EpochDelta* delta) {
  gate_.add_epoch(replica_.get_state(), delta, replica_.get_confirmation_time());
  const auto is_revocation = [](const pb::Write& write) { return write.key().starts_with(kRevocationPrefix); };
  if (get_withheld_state() != nullptr && (delta == nullptr || std::ranges::any_of(delta->writes(), is_revocation)))
    publisher_.handle_withheld_revocations(encode_revocations(*get_withheld_state()));
}

bool ReplicaUpstream::is_stale() const {
  return replica_.is_stale() || get_confirmation_time() <= os::BootClock::now() - ReplicaClient::kMaxConfirmationAge;
}

// While the clocks are disputed, the lower bound keeps a fast one from extending a lifetime.
std::optional<int64_t> ReplicaUpstream::find_cluster_time_ms() const {
  if (!replica_.has_cluster_time()) return std::nullopt;
  const int64_t earliest_ms = replica_.get_status().expiry_time_ms();
  return replica_.is_stale() || earliest_ms == 0 ? replica_.get_cluster_time_ms() : earliest_ms;
}

// The canary can make the relay stale while its replica has quorum.
bool ReplicaUpstream::expects_read_barrier(feed::TimePoint start_time) const {
  return !is_stale() || (!replica_.is_stale() && replica_.get_confirmation_time() < start_time);
}

void ReplicaUpstream::handle_verdict(const CanaryGate::Verdict& verdict) {
  const feed::TimePoint confirmation_time = get_confirmation_time();
  gate_.handle_verdict(verdict);
  if (get_confirmation_time() != confirmation_time) publisher_.handle_upstream_status();
  // The canary repeats its verdict, so an error here is retried.
  if (get_state().epoch != 0 || verdict.last_good_epoch() == 0 || std::exchange(is_loading_good_epoch_, true)) return;
  canary::load_past_state(replica_, verdict.last_good_epoch(), [this](Result<EpochState> state) {
    is_loading_good_epoch_ = false;
    if (state) gate_.release_last_good_epoch(*std::move(state));
  });
}

void ReplicaUpstream::handle_status() {
  gate_.end_waits(os::BootClock::now() - kReleaseTimeout);
  publisher_.handle_upstream_status();
}

void ReplicaUpstream::wait_for_read_barrier(std::function<void()> on_done) {
  barrier_handlers_.push_back(std::move(on_done));
  if (barrier_handlers_.size() > 1) return;
  const auto now = net::Clock::now();
  barrier_timer_.start_once(std::max(barrier_bucket_.get_ready_time(1), now) - now, [this] { send_read_barrier(); });
}

void ReplicaUpstream::send_read_barrier() {
  barrier_bucket_.take_tokens(1, net::Clock::now());
  replica_.wait_for_read_barrier([this, handlers = std::exchange(barrier_handlers_, {})](bool /*is_current*/) {
    for (const auto& handler : handlers) gate_.wait_for_release(os::BootClock::now(), handler);
  });
}

// Unlike wait_for_read_barrier(), this does not wait for the canary.
bool ReplicaUpstream::try_request_verdict(const pb::AccessQuery& /*query*/, const VerdictHandler& on_done) {
  if (!replica_.get_status().quorum()) return false;
  replica_.wait_for_read_barrier([on_done](bool /*is_current*/) { on_done(""); });
  return true;
}

void ReplicaUpstream::read_history(const pb::HistoryQuery& query, HistoryHandler on_done) {
  pb::ReplicaRequest request;
  *request.mutable_get_epochs() = query;
  replica_.send_request(std::move(request), [this, query, on_done = std::move(on_done)](pb::ReplicaEvent& reply) {
    if (!reply.has_epochs()) return on_done(Error{parse_error_code(reply.error().code()), reply.error().message()});
    pb::HistoryPage& page = *reply.mutable_epochs();
    if (page.oldest_epoch() <= query.first_epoch()) return release_page(query, std::move(page), on_done);
    peer_history_.read_page(query, [this, query, on_done, page](std::optional<pb::HistoryPage> peer_page) {
      release_page(query, std::move(peer_page).value_or(page), on_done);
    });
  });
}

void ReplicaUpstream::release_page(const pb::HistoryQuery& query, pb::HistoryPage page, const HistoryHandler& on_done) {
  const uint64_t epoch_count = page.deltas_size() + page.rewound_count();
  if (epoch_count == 0 || gate_.has_passed_epochs(query.first_epoch(), query.first_epoch() + epoch_count - 1)) {
    return on_done(std::move(page));
  }
  canary_->check_page(query, std::move(page), on_done);
}

void ReplicaUpstream::forward_notice(const feed::SessionRecord& daemon, const pb::DaemonNotice& notice) {
  pb::DaemonNoticeBatch::Entry entry;
  entry.set_daemon_id(daemon.identity.daemon_id);
  entry.set_instance_id(daemon.identity.instance_id);
  entry.set_public_key(daemon.identity.public_key);
  entry.set_source_address(map::format_ip_address(daemon.identity.address.ip));
  entry.set_relay_name(daemon.relay_name);
  entry.set_answers_beacon_requests(daemon.identity.answers_beacon_requests);
  *entry.mutable_notice() = notice;
  notices_.add_entry(std::move(entry));
}

void ReplicaUpstream::report_daemon_delays(const pb::DaemonDelays& delays) {
  replica_.send_routed_message(pb::RoutedMessage::LEADER, pb::ROLE_REPLICA, delays);
  notices_.add_daemon_delays(delays);
}

void ReplicaUpstream::report_agent_statuses(const pb::AgentStatuses& statuses) {
  const auto query = std::ranges::find(agent_queries_, statuses.query_id(), &AgentQuerySource::agent_query_id);
  if (query == agent_queries_.end()) return;
  pb::GatewayMessage answer;
  answer.mutable_relay_answer()->set_query_id(query->relay_query_id);
  *answer.mutable_relay_answer()->mutable_agent_statuses() = statuses;
  replica_.answer_gateway(query->gateway, answer);
}

void ReplicaUpstream::start_agent_query(const pb::RoutedMessage::Address& gateway, const pb::RelayQuery& query) {
  if (std::ranges::count(agent_queries_, query.agents().query_id(), &AgentQuerySource::agent_query_id) > 0) return;
  if (agent_queries_.size() == kMaxAgentQueryCount) agent_queries_.pop_back();
  agent_queries_.push_front({query.agents().query_id(), query.query_id(), gateway});
  publisher_.handle_agent_query(query.agents());
}

void ReplicaUpstream::handle_query(const pb::RoutedMessage& message) {
  if (peer_history_.try_handle_message(message)) return;
  pb::RelayQuery query;
  if (!parse_message(message.payload(), query)) return;
  if (query.clock_probe_ns() != 0) return notices_.answer_clock_probe(message.source(), query.clock_probe_ns());
  for (const uint32_t daemon_id : query.beacon_daemon_ids()) publisher_.request_beacon(daemon_id);
  if (!query.beacon_daemon_ids().empty()) return;
  if (query.has_agents()) return start_agent_query(message.source(), query);
  pb::GatewayMessage answer;
  *answer.mutable_relay_answer() = answer_query(query);
  replica_.answer_gateway(message.source(), answer);
}

pb::HeldEpochs ReplicaUpstream::poll_held_epochs(const pb::HeldEpochQuery& query) {
  publisher_.poll_barrier(query.epoch(), [](const feed::SessionRecord&) {});
  std::vector<feed::HeldEpoch> daemons;
  publisher_.get_sessions().visit_daemons([&daemons](const feed::SessionRecord& daemon) {
    daemons.push_back({daemon.identity.daemon_id, feed::hash_name(daemon.identity.instance_id), daemon.held_epoch});
  });
  return held_epoch_encoder_.encode_epochs(query, daemons);
}

pb::RelayAnswer ReplicaUpstream::answer_query(const pb::RelayQuery& query) {
  pb::RelayAnswer answer;
  answer.set_query_id(query.query_id());
  answer.set_member_process_count(member_process_count_);
  // A relay that has outlived a restore may hold epochs of the discarded history.
  if (query.has_held_epochs() && replica_.is_state_verified()) {
    *answer.mutable_held_epochs() = poll_held_epochs(query.held_epochs());
  } else if (query.has_barrier_epoch() && replica_.is_state_verified()) {
    publisher_.poll_barrier(query.barrier_epoch(), [&](const feed::SessionRecord& daemon) {
      pb::RelayAnswer::Session& session = *answer.add_sessions();
      session.set_daemon_id(daemon.identity.daemon_id);
      session.set_instance_id(daemon.identity.instance_id);
      session.set_epoch(daemon.held_epoch);
    });
  }
  if (query.has_positions()) publisher_.collect_positions(*answer.mutable_positions());
  if (query.has_sessions_of_client()) publisher_.get_sessions().list_sessions(query.sessions_of_client(), answer);
  if (query.has_required_features()) {
    answer.set_feature_gap((query.required_features() & ~kSupportedFeatures) != 0
                               ? "a member's relay lacks the feature"
                               : publisher_.get_sessions().describe_feature_gap(query.required_features()));
    for (const pb::ReplicaStatus::Member& member : replica_.get_status().members()) {
      if (member.reachable() && replica_.get_status().leader_id() == get_member_id())
        answer.add_leader_reachable_ids(member.id());
    }
  }
  if (!query.has_metrics()) return answer;

  feed::Metrics metrics = publisher_.collect_metrics();
  std::vector<std::string> diverged = publisher_.list_diverged_downstreams();
  if (replica_.has_diverged()) {
    ++metrics["relay_diverged_subscribers"];
    diverged.push_back(fmt::format("a member's relay holds epoch {}", get_state().epoch));
  }
  static const uint64_t process_nonce = uint64_t{std::random_device()()} << 32 | std::random_device()();
  answer.set_process_nonce(process_nonce);
  answer.set_is_stale(is_stale());
  answer.mutable_metrics()->insert(metrics.begin(), metrics.end());
  *answer.mutable_fleet_status() = publisher_.collect_fleet_status();
  if (query.lists_agents()) {
    publisher_.request_agent_lists();
    const std::vector<uint64_t> hashes = publisher_.list_fresh_agents();
    answer.mutable_agent_hashes()->Add(hashes.begin(), hashes.end());
    const std::vector<uint32_t> daemon_ids = publisher_.list_connected_daemons(hashes);
    answer.mutable_connected_daemons()->mutable_ids()->Add(daemon_ids.begin(), daemon_ids.end());
  }
  if (!diverged.empty()) answer.set_diverged_subscriber(diverged.back());
  return answer;
}

}  // namespace clustermap::relay
