#include "relay/relay_upstream.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <numeric>
#include <ranges>

#include "feed/access_query.h"
#include "map/racks.h"
#include "protocol/past_epoch.h"
#include "relay/relay.h"
#include "replica_client/replica_client.h"

namespace clustermap::relay {
namespace {

using namespace std::chrono_literals;

constexpr auto kBarrierTimeout = 1500ms;
constexpr auto kEpochReadTimeout = 5s;
constexpr auto kTimeoutCheckInterval = 100ms;
constexpr auto kMetricsInterval = 1s;
constexpr auto kAgentListDuration = 5s;
constexpr auto kReportDelay = 1ms;

ClientConfig make_client_config(const NodeConfig& config) {
  const auto members = std::views::values(config.members);
  return {config.cluster_id, {members.begin(), members.end()}, config.tls.ca_file, {}};
}

}  // namespace

RelayUpstream::RelayUpstream(net::EventLoop& loop, const NodeConfig& config, std::string relay_name,
                             feed::Publisher& publisher)
    : relay_name_(std::move(relay_name)),
      scale_out_marker_(get_scale_out_marker(config)),
      publisher_(publisher),
      group_(
          make_client_config(config), kPublishedSections,
          {.identity_file = config.tls.identity_file,
           .preferred_relays = config.upstream_relays.empty() ? std::nullopt : std::optional(config.upstream_relays)}),
      session_(group_, {.relay_name = relay_name_, .instance_id = std::to_string(::getpid())}, *this),
      group_watcher_(loop, group_.get_descriptor(), [this] { group_.process_events({}); }),
      report_timer_(loop),
      timeout_timer_(loop),
      metrics_timer_(loop) {
  timeout_timer_.start_periodic(kTimeoutCheckInterval, [this] {
    finish_barriers();
    finish_epoch_reads();
    while (!verdict_requests_.empty() && verdict_requests_.begin()->second.deadline <= os::BootClock::now()) {
      finish_verdict_request(verdict_requests_.begin()->first, "");
    }
  });
  metrics_timer_.start_periodic(kMetricsInterval, [this] {
    update_rack();
    report_metrics();
    if (os::BootClock::now() < agent_list_end_time_) report_changed_agents();
  });
}

bool RelayUpstream::is_stale() const {
  return get_confirmation_time() <= os::BootClock::now() - ReplicaClient::kMaxConfirmationAge;
}

void RelayUpstream::handle_epoch(const feed::VerifiedEpochPtr& epoch) {
  epoch_ = epoch;
  if (epoch->merged_delta) return publisher_.handle_gap(epoch->merged_delta.get());
  if (epoch->delta) return publisher_.handle_delta(epoch->delta->to_message());
  spdlog::info("map_received epoch={}", epoch->state.epoch);
  update_rack();
  publisher_.handle_snapshot();
}

void RelayUpstream::update_rack() {
  const fb::Relay* record = map::find_relay(get_state().records, relay_name_);
  if (record == nullptr || rack_ == map::to_view(record->rack())) return;
  rack_ = map::to_view(record->rack());
  spdlog::info("rack_assigned rack={}", *rack_);
  if (scale_out_marker_.empty()) return;
  std::error_code error;
  if (rack_->empty()) {
    create_directory(scale_out_marker_, error);
  } else {
    remove(scale_out_marker_, error);
  }
  if (error) spdlog::warn("scale_out_not_recorded file={} error={}", scale_out_marker_.string(), error.message());
}

void RelayUpstream::handle_confirmation() {
  publisher_.handle_upstream_status();
  finish_barriers();
}

void RelayUpstream::handle_feed_start(const feed::FeedStart& start) {
  spdlog::info("feed_started relay={} cause={}", net::format_endpoint(start.relay), start.cause);
  last_disconnect_reason_.clear();
  publisher_.set_revocation(std::nullopt);
  for (const auto& [id, request] : verdict_requests_) send_access_query(request.query);
  reports_ = {};
  listed_agent_hash_sum_ = 0;
  publisher_.get_sessions().visit_sessions(std::bind_front(&RelayUpstream::report_attachment, this));
  report_metrics();
}

void RelayUpstream::handle_disconnect(const Error& error) {
  if (std::exchange(last_disconnect_reason_, error.message) != error.message) {
    spdlog::warn("upstream_disconnected code={} reason={}", get_name(error.code), error.message);
  }
  if (error.code == ErrorCode::kRevoked) publisher_.set_revocation(error.message);
  path_.clear_relay_names();
  publisher_.set_feed_path(path_);
}

void RelayUpstream::handle_relay_event(const pb::RelayEvent& event) {
  if (event.has_barrier_epoch()) {
    publisher_.poll_barrier(event.barrier_epoch(), std::bind_front(&RelayUpstream::report_held_epoch, this));
  }
  if (event.has_beacon_request()) publisher_.request_beacon(event.beacon_request());
  if (event.has_agent_query()) publisher_.handle_agent_query(event.agent_query());
  if (event.has_report_agents()) {
    agent_list_end_time_ = os::BootClock::now() + kAgentListDuration;
    publisher_.request_agent_lists();
  }
  if (event.has_feed_path()) publisher_.set_feed_path(path_ = event.feed_path());
  if (event.has_access_verdict()) finish_verdict_request(event.access_verdict().id(), event.access_verdict().refusal());
  if (event.has_session_denial())
    publisher_.deny_session(event.session_denial().id(), feed::decode_session_denial(event.session_denial()));
  if (event.has_withheld_revocations()) publisher_.handle_withheld_revocations(event.withheld_revocations());
  if (event.has_agent_credential()) publisher_.handle_agent_credential(event.agent_credential());
}

void RelayUpstream::wait_for_read_barrier(std::function<void()> on_done) {
  barriers_.push_back({os::BootClock::now(), std::move(on_done)});
  session_.request_confirmation();
}

void RelayUpstream::finish_barriers() {
  const feed::TimePoint end_time = std::max(get_confirmation_time(), os::BootClock::now() - kBarrierTimeout);
  while (!barriers_.empty() && barriers_.front().start_time <= end_time) {
    const auto on_done = std::move(barriers_.front().on_done);
    barriers_.pop_front();
    on_done();
  }
}

bool RelayUpstream::try_request_verdict(const pb::AccessQuery& query, const VerdictHandler& on_done) {
  if (!session_.is_connected()) return false;
  VerdictRequest& request = verdict_requests_[++last_query_id_];
  request = {query, os::BootClock::now() + feed::kRelayVerdictTimeout, on_done};
  request.query.set_id(last_query_id_);
  send_access_query(request.query);
  return true;
}

void RelayUpstream::send_access_query(const pb::AccessQuery& query) {
  pb::SubscriberRequest request;
  *request.mutable_access_query() = query;
  session_.send_request(std::move(request));
}

void RelayUpstream::finish_verdict_request(uint64_t query_id, const std::string& refusal) {
  if (const auto entry = verdict_requests_.extract(query_id)) entry.mapped().on_done(refusal);
}

void RelayUpstream::read_history(const pb::HistoryQuery& query, HistoryHandler on_done) {
  epoch_reads_.push_back({query, os::BootClock::now() + kEpochReadTimeout, std::move(on_done)});
  session_.request_history(query);
}

void RelayUpstream::handle_history_page(const pb::HistoryPage& page) {
  for (EpochRead& read : epoch_reads_) {
    if (HistoryQueryOrder::get_key(read.query) == HistoryQueryOrder::get_key(page.query())) read.page = page;
  }
  finish_epoch_reads();
}

void RelayUpstream::finish_epoch_reads() {
  const auto is_finished = [now = os::BootClock::now()](const EpochRead& read) {
    return read.page || now >= read.deadline;
  };
  for (auto entry = epoch_reads_.begin(); entry != epoch_reads_.end();) {
    if (!is_finished(*entry)) {
      ++entry;
      continue;
    }
    EpochRead read = std::move(*entry);
    entry = epoch_reads_.erase(entry);
    if (read.page) {
      read.on_done(*std::move(read.page));
    } else {
      read.on_done(Error{ErrorCode::kTimeout, "no upstream relay answered"});
    }
  }
}

void RelayUpstream::report_attachment(const feed::SessionRecord& session) {
  open_batch().add_attachment(feed::encode_attachment(session));
}

void RelayUpstream::report_held_epoch(const feed::SessionRecord& daemon) {
  open_batch().add_held_epoch(daemon.id, daemon.held_epoch);
}

void RelayUpstream::report_detachment(const feed::SessionRecord& session) { open_batch().add_detachment(session.id); }

void RelayUpstream::forward_notice(const feed::SessionRecord& daemon, const pb::DaemonNotice& notice) {
  open_batch().add_notice(daemon.id, notice);
}

void RelayUpstream::report_daemon_delays(const pb::DaemonDelays& delays) { open_batch().add_daemon_delays(delays); }

void RelayUpstream::report_agent_statuses(const pb::AgentStatuses& statuses) {
  open_batch().add_agent_statuses(statuses);
}

void RelayUpstream::report_claims(const pb::ClaimReport& report) {
  pb::SubscriberRequest request;
  *request.mutable_claims() = report;
  session_.send_request(std::move(request));
}

void RelayUpstream::report_metrics() {
  open_batch().add_metrics(publisher_.collect_metrics());
  open_batch().add_fleet_status(publisher_.collect_fleet_status());
}

void RelayUpstream::report_changed_agents() {
  const std::vector<uint64_t> hashes = publisher_.list_fresh_agents();
  const uint64_t hash_sum = std::reduce(hashes.begin(), hashes.end());
  if (std::exchange(listed_agent_hash_sum_, hash_sum) != hash_sum) open_batch().add_agent_list(hashes);
}

feed::ReportBatch& RelayUpstream::open_batch() {
  if (reports_.is_empty()) {
    report_timer_.start_once(kReportDelay, [this] {
      for (pb::SubscriberRequest& request : reports_.take_requests()) session_.send_request(std::move(request));
    });
  }
  return reports_;
}

}  // namespace clustermap::relay
