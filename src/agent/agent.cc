#include "agent/agent.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <csignal>

#include "agent/local_address.h"
#include "agent/local_server.h"
#include "agent/state_directory.h"
#include "base/encoding.h"
#include "client/index/code_hash.h"
#include "client/index/epoch_indexer.h"
#include "client/transport/attachment.h"
#include "client/transport/session.h"
#include "clustermap/private_key.h"
#include "map/keys.h"
#include "net/agent_credential.h"
#include "os/system_call.h"
#include "protocol/past_epoch.h"
#include "protocol/quarantine.h"
#include "records/shared_store.h"

namespace clustermap::agent {
namespace {

using namespace std::chrono_literals;

constexpr auto kMetricsInterval = 10s;

// Blocks the signals for the threads that start later, too.
UniqueDescriptor open_termination_descriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return UniqueDescriptor(check_system_call(signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"));
}

// While one of these persists, the agent cannot follow the cluster, but a direct subscriber may.
bool is_refusal(ErrorCode code) {
  return code == ErrorCode::kUnauthenticated || code == ErrorCode::kUnsupportedVersion ||
         code == ErrorCode::kHashMismatch || code == ErrorCode::kWrongCluster || code == ErrorCode::kForbidden;
}

// Connects the dispatcher to the relays, the store, the disk and the local socket.
class Agent final : Environment, client::SessionListener {
 public:
  Agent(const AgentOptions& options, const ClientConfig& config, const PrivateKey& key)
      : termination_descriptor_(open_termination_descriptor()),
        state_directory_(options.state_directory / config.cluster_id, options.host + " " + key.get_public_key()),
        dispatcher_(*this, options.host),
        group_(config, kPublishedSections,
               {.verifier = std::make_unique<feed::EpochVerifier>(RecordSet::Memory::kShared)}) {
    const pb::MapPosition mark = state_directory_.get_cache().get_mark().proven_epoch.to_position();
    const feed::VerifiedEpochPtr cached_epoch = state_directory_.load_epoch();
    const std::filesystem::path socket_path =
        options.socket_path.empty() ? client::get_agent_socket_path(config.cluster_id) : options.socket_path;
    server_.emplace(poller_, dispatcher_, socket_path, config.cluster_id, net::SigningKey(key.get_seed()));
    client::write_agent_host(socket_path, options.host);
    if (cached_epoch && indexer_.try_index_cached_epoch(cached_epoch, state_directory_.get_cache(), get_time())) {
      dispatcher_.handle_cached_epoch(cached_epoch);
    }
    admission_ = state_directory_.load_admission();
    start_service_if_ready();
    session_.emplace(group_,
                     client::SessionOptions{.agent_host = options.host,
                                            .instance_id = encode_hex(net::generate_challenge().substr(0, 8)),
                                            .private_key = key.get_seed(),
                                            .cached_epoch = cached_epoch,
                                            .mark = mark},
                     static_cast<client::SessionListener&>(*this));
    group_.watch_descriptor(poller_.get_descriptor(), [this] { poller_.process_events(); });
    group_.watch_descriptor(termination_descriptor_.get(), [this] { is_stopping_ = true; });
    report_metrics_periodically();
    record_activity_periodically();
    spdlog::info("agent_started host={} socket={} public_key={} cached_epoch={}", options.host, socket_path.string(),
                 key.get_public_key(), store_.get_state().epoch);
  }

  void run(const std::function<void()>& on_progress) {
    on_progress_ = on_progress;
    on_progress_();
    while (!is_stopping_) {
      group_.process_events(std::chrono::milliseconds::max());
      finish_decoding();
      store_.populate_ahead();
    }
    server_.reset();
  }

 private:
  feed::TimePoint get_time() const override { return os::BootClock::now(); }

  void schedule_timer(feed::TimePoint time) override {
    if (time >= timer_time_) return;
    timer_time_ = time;
    timer_.start_at(net::Clock::now() + std::max(time - get_time(), feed::Duration()), [this] {
      timer_time_ = feed::TimePoint::max();
      dispatcher_.handle_timer();
    });
  }

  bool is_local_address(const map::IpAddress& address) const override { return agent::is_local_address(address); }

  void start_generation() override {
    store_.revoke_generation();
    log_generation("revocation");
  }

  void log_generation(std::string_view cause) const {
    spdlog::info("generation_started epoch={} cause={}", store_.get_state().epoch, cause);
  }

  bool publish_epoch(const feed::VerifiedEpochPtr& epoch) override {
    store_.set_failing(false);
    if (const InterestPtr& interest = epoch->state.interest; !interest != !store_.get_state().interest)
      spdlog::info("filter_changed epoch={} is_filtered={}", epoch->state.epoch, interest != nullptr);
    const bool is_new_generation = store_.publish_epoch(indexer_.get_map().get_state().contents);
    if (is_new_generation) log_generation(epoch->delta ? "compaction" : "snapshot");
    return is_new_generation;
  }

  pb::AttachmentEvent::IndexedEpochs encode_indexed_epochs() const override {
    pb::AttachmentEvent::IndexedEpochs epochs;
    epochs.set_first(indexer_.get_indexed_epochs().first);
    epochs.set_last(indexer_.get_indexed_epochs().last);
    epochs.set_code_hash(client::get_code_hash());
    return epochs;
  }

  std::string encode_roots() const override { return store_.encode_roots(); }
  void publish_confirmation(feed::TimePoint time) override { store_.set_confirmation_time(time); }
  bool is_connected() const override { return session_->is_connected(); }
  void request_confirmation() override { session_->request_confirmation(); }
  void request_interest(InterestPtr interest) override { session_->request_interest(std::move(interest)); }
  void request_history(const pb::HistoryQuery& query) override { session_->request_history(query); }

  void send_request(pb::SubscriberRequest request) override { session_->send_request(std::move(request)); }

  bool try_send_event(SubscriberId id, const pb::AttachmentEvent& event) override {
    return server_->try_send_event(id, event);
  }

  bool try_send_generation(SubscriberId id, SectionMask sections) override {
    const std::vector<int> descriptors = store_.get_generation()->get_descriptors(sections);
    pb::AttachmentEvent event;
    event.mutable_generation()->set_sections(sections);
    event.mutable_generation()->set_descriptor_count(descriptors.size());
    return server_->try_send_event(id, event, descriptors);
  }

  // The other half is for those that are requested, and those of closed connections.
  size_t get_max_unread_generation_count() const override {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    return limit.rlim_cur / 2 / store_.get_generation()->get_descriptors(kPublishedSections).size();
  }

  bool is_peer_closed(SubscriberId id) const override { return server_->is_peer_closed(id); }

  // A subscriber that is refused for the agent's staleness would connect directly, and index the same epoch.
  void close_connection(SubscriberId id, const Error& reason) override {
    server_->close_connection(id,
                              reason.code == ErrorCode::kUnavailable && is_failing() ? indexer_.get_error() : reason,
                              indexer_.get_map().get_epoch());
  }

  bool is_failing() const { return indexer_.get_state() == client::EpochIndexer::State::kFailed; }
  bool lacks_resources() const { return is_failing() && indexer_.get_error().code == ErrorCode::kIoError; }

  void handle_epoch(const feed::VerifiedEpochPtr& epoch) override {
    indexer_.add_epoch(epoch);
    advance_indexer();
  }

  std::optional<EpochNumber> get_lagging_epoch() const override { return indexer_.get_lagging_epoch(); }

  void handle_status_change() override { advance_indexer(); }

  void handle_confirmation() override {
    advance_indexer();
    forward_confirmation();
  }

  void advance_indexer() {
    const client::EpochIndexer::State previous_state = indexer_.get_state();
    const bool lacked_resources = lacks_resources();
    if (indexer_.try_advance(session_->has_caught_up(), get_time())) {
      dispatcher_.handle_epoch(indexer_.get_epoch());
      indexer_.drain_epochs(std::bind_front(&StateDirectory::store_epoch, &state_directory_));
      if (!server_->is_serving()) start_service_if_ready();
    }
    if (indexer_.get_state() == previous_state && lacks_resources() == lacked_resources) return;
    if (!is_failing()) return forward_confirmation();
    was_sampled_stale_ = true;
    store_.set_failing(!lacks_resources());
    if (lacks_resources()) {
      // The subscribers connect directly, where each tries a map in a helper process before it indexes it.
      server_->suspend_service({ErrorCode::kLimitExceeded, indexer_.get_error().message});
    } else if (lacked_resources) {
      start_service_if_ready();
    }
    spdlog::error("index_failed reason={}", indexer_.get_error().message);
    report_metrics();
  }

  void forward_confirmation() {
    if (!indexer_.is_current()) return;
    // An earlier confirmation does not show that this process holds all that its predecessor published.
    const feed::TimePoint time = session_->get_confirmation_time();
    dispatcher_.handle_confirmation(time < start_time_ ? feed::kNeverConfirmed : time);
    if (!was_sampled_stale_ || session_->is_stale()) return;
    was_sampled_stale_ = false;
    report_metrics();
  }

  void handle_feed_start(const feed::FeedStart& start) override {
    spdlog::info("feed_started epoch={} relay={} cause={}", store_.get_state().epoch, net::format_endpoint(start.relay),
                 start.cause);
    last_error_code_.reset();
    disconnect_time_.reset();
    reported_metrics_.clear();
    dispatcher_.handle_feed_start();
    report_metrics();
  }

  void handle_disconnect(const Error& error) override {
    if (std::exchange(last_error_code_, error.code) != error.code) {
      spdlog::warn("relay_disconnected code={} reason={}", get_name(error.code), error.message);
    }
    // One diverged relay must not detach the subscribers.
    if (!disconnect_time_) disconnect_time_ = get_time();
    const bool is_persistent = get_time() - *disconnect_time_ >= feed::kMaxFreshAge;
    if (admission_ && (error.code == ErrorCode::kRevoked || (is_refusal(error.code) && is_persistent))) {
      admission_.reset();
      state_directory_.store_admission(admission_);
    }
    if (admission_) return;
    server_->suspend_service({ErrorCode::kUnavailable,
                              fmt::format("no relay admits the agent ({}: {})", get_name(error.code), error.message)});
  }

  void handle_history_page(const pb::HistoryPage& page) override {
    const auto answer = std::make_shared<pb::HistoryPage>(page);
    // A reader would run the code that has ended this agent's predecessors.
    const pb::WriteSet records = list_page_records(page);
    for (const pb::Write& record : records.writes()) {
      if (is_quarantined(record.value())) *answer->add_quarantined_records() = record;
    }
    dispatcher_.handle_history_page(answer);
  }

  void handle_relay_event(const pb::RelayEvent& event) override {
    if (event.has_barrier_epoch()) dispatcher_.handle_barrier(event.barrier_epoch());
    if (event.has_beacon_request()) dispatcher_.request_beacon(event.beacon_request());
    if (event.has_access_verdict()) dispatcher_.handle_verdict(event.access_verdict());
    if (event.has_session_denial()) dispatcher_.handle_denial(event.session_denial());
    if (!event.has_agent_admission()) return;
    // A member that has started without quorum signs by its own clock.
    const int64_t now_ms = net::get_unix_time_ms();
    if (admission_ && !net::has_credential_expired(admission_->agent_credential(), now_ms) &&
        net::has_credential_expired(event.agent_admission().agent_credential(), now_ms)) {
      spdlog::warn("credential_ignored reason=it has already expired by this host's clock");
      return;
    }
    admission_ = event.agent_admission();
    state_directory_.store_admission(admission_);
    start_service_if_ready();
  }

  void complete_positions(pb::PositionReport& report) override { dispatcher_.append_daemon_proofs(report); }

  void start_service_if_ready() {
    if (!admission_ || store_.get_state().epoch == 0 || lacks_resources()) return;
    const Result<map::IpAddress> address = map::parse_ip_address(admission_->observed_address());
    if (!address) throw std::runtime_error("the relay's observed_address: " + address.error().message);
    dispatcher_.set_source_address(*address);
    server_->start_service(admission_->agent_credential());
    dispatcher_.set_credential(admission_->agent_credential());
  }

  void report_metrics() {
    std::map<std::string, double> metrics{
        {"agent_attached_subscribers", static_cast<double>(dispatcher_.get_subscriber_count())},
        {"agent_cache_write_errors", state_directory_.has_write_error() ? 1 : 0}};
    if (store_.get_state().interest) metrics["agent_filtered"] = 1;
    if (was_sampled_stale_) metrics["agent_stale"] = 1;
    if (metrics == reported_metrics_) return;
    pb::SubscriberRequest request;
    request.mutable_report()->mutable_metrics()->insert(metrics.begin(), metrics.end());
    send_request(std::move(request));
    reported_metrics_ = std::move(metrics);
  }

  void record_activity_periodically() {
    dispatcher_.record_activity();
    activity_timer_.start_at(net::Clock::now() + 1s, [this] { record_activity_periodically(); });
  }

  void report_metrics_periodically() {
    metrics_timer_.start_at(net::Clock::now() + kMetricsInterval, [this] {
      was_sampled_stale_ = (session_->is_connected() && session_->is_stale()) || is_failing();
      report_metrics();
      on_progress_();
      report_metrics_periodically();
    });
  }

  const feed::TimePoint start_time_ = os::BootClock::now();
  UniqueDescriptor termination_descriptor_;
  bool is_stopping_ = false;
  std::function<void()> on_progress_;
  StateDirectory state_directory_;
  std::optional<StateDirectory::Admission> admission_;
  StoreWriter store_;
  // The quarantine stops a failure on a record from repeating, and trials stop any other.
  const UniqueDescriptor own_program_{has_failure_without_record() ? open("/proc/self/exe", O_PATH | O_CLOEXEC) : -1};
  client::EpochIndexer indexer_{ClusterMap(), [this] { store_.set_failing(true); }, own_program_.get()};
  net::Poller poller_;
  net::Poller::Timer timer_{poller_};
  feed::TimePoint timer_time_ = feed::TimePoint::max();
  net::Poller::Timer metrics_timer_{poller_};
  net::Poller::Timer activity_timer_{poller_};
  std::map<std::string, double> reported_metrics_;
  bool was_sampled_stale_ = false;  // At the last periodic report, and ever since.
  std::optional<ErrorCode> last_error_code_;
  std::optional<feed::TimePoint> disconnect_time_;
  Dispatcher dispatcher_;
  std::optional<LocalServer> server_;
  client::SessionGroup group_;
  std::optional<client::Session> session_;
};

}  // namespace

void run_agent(const AgentOptions& options, const std::function<void()>& on_progress) {
  if (!map::is_valid_name(options.host)) {
    throw std::invalid_argument(
        fmt::format("--host {:?} does not match [A-Za-z0-9_][A-Za-z0-9_.:@+-]{{0,127}}", options.host));
  }
  Agent agent(options, load_client_config(options.config_file), PrivateKey::load_file(options.key_file));
  agent.run(on_progress);
}

}  // namespace clustermap::agent
