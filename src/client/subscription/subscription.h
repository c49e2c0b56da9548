#pragma once

#include "client/daemon/daemon_channel.h"
#include "client/identity/proofs.h"
#include "client/past/past_map_loader.h"
#include "client/subscription/failure_tracker.h"
#include "client/subscription/map_source.h"
#include "client/subscription/namespace_loader.h"
#include "client/subscription/revocation_list.h"
#include "client/subscription/source_state.h"
#include "client/subscription/subscription_options.h"
#include "client/subscription/subscription_status.h"
#include "client/transport/attachment.h"
#include "client/transport/direct_connection.h"

namespace clustermap::client {

inline constexpr char kForkedMessage[] = "the client was created before fork(); create another in this process";

// The core of the library, which Client, the C interface and the Python subscriber wrap. It selects the source of the
// map, and connects its other parts to that source: it reads the store of the host's agent if there is one, and
// otherwise connects to a relay. It starts no thread and never waits for the network.
// Use it from one thread at a time, except for the functions marked thread-safe.
class Subscription final : private AttachmentListener, private DirectConnection::Owner, private DaemonChannel::Owner {
 public:
  using NoticeChange = DaemonChannel::NoticeChange;
  using Failure = FailureTracker::Failure;

  // Without an agent, this also loads the cache. Throws ClientError `invalid_argument`, `io_error` or `cache_locked`.
  Subscription(const ClientConfig& config, SubscriptionOptions options);
  ~Subscription() override;

  // Readable while process_events() has work. All callbacks run from the constructor or from process_events().
  int get_descriptor() const { return poller_.get_descriptor(); }
  void process_events() {
    run_or_restart([this] { poller_.process_events(); });
  }
  // An exception from `work`, as for a lack of memory, becomes the failure `io_error`, and the connections start again.
  void run_or_restart(const std::function<void()>& work);
  // What run_or_restart() does after an exception with the message `cause`.
  void restart_connections(const char* cause);

  // These six are thread-safe, and also work in a child of fork(), where the map is stale.
  ClusterMap get_map() const { return source_.get_map(); }
  // get_map() on behalf of the application, which then is not idle. See ReadScheduler.
  ClusterMap request_map() const {
    if (!was_map_requested_.load(std::memory_order_relaxed)) was_map_requested_.store(true, std::memory_order_relaxed);
    return get_map();
  }
  bool is_stale() const { return feed::is_stale(get_confirmation_time(), os::BootClock::now()); }
  // A later get_map() has every command that was acknowledged before this time.
  feed::TimePoint get_confirmation_time() const {
    return is_forked() ? feed::kNeverConfirmed : source_.get_confirmation_time();
  }
  const std::string& get_instance_id() const { return options_.instance_id; }
  // True in a child of fork(). It must call nothing else, and must not destroy this object.
  bool is_forked() const;
  // Thread-safe. Whether the identity is denied, and not merely in an epoch before that of get_map().
  bool is_denied() const { return failures_.is_denied(); }
  // Thread-safe.
  LocalParty get_local_party() const { return {config_.cluster_id, options_}; }
  // Thread-safe. Throws ClientError `forked`.
  void require_own_process() const;

  SubscriptionStatus get_status() const;
  // Whether no process of this subscriber has seen an epoch above get_high_water_mark(): the cache has proved its mark,
  // or this process has held a map that was confirmed after its start.
  bool is_mark_reliable() const { return is_mark_reliable_ || get_confirmation_time() >= start_time_; }
  EpochNumber get_high_water_mark() const;
  // The agent's store, if attached. While its epoch stays the same, only process_events() can change the map.
  const std::optional<StoreReader>& get_store() const { return reader_; }
  void prefetch_map() const { source_.prefetch_map(); }
  const Failure& get_failure() const { return failures_.get_failure(); }
  // True until the agent has either admitted or failed this subscriber for the first time.
  bool is_attaching() const { return attachment_ && state_ == SourceState::kAttaching; }
  // `handler` is called whenever the map or the status may have changed.
  void set_change_handler(std::function<void()> handler) { on_change_ = std::move(handler); }
  // While set, each epoch from an agent causes a call of that handler.
  void set_waiting(bool is_waiting);
  // The epochs of `request` must not exceed that of get_map().
  void request_past_map(const PastMaps::Request& request);
  // Thread-safe. Throws ClientError `forbidden` for a daemon.
  void require_client() const;
  NamespaceLoader& get_namespaces() { return namespaces_; }

  // Thread-safe. Throws ClientError `forbidden` for a client.
  void require_daemon() const;
  // Runs `change` on the daemon's notices, and sends what is due.
  void change_notices(const NoticeChange& change) { get_daemon().change_notices(change); }
  // Thread-safe. Throws as require_daemon() does.
  DaemonId get_daemon_id() const;
  // Thread-safe, and only for a daemon.
  feed::HeartbeatLog& get_heartbeats() { return daemon_->get_heartbeats(); }
  // A report is dropped unless the daemon is up and connected.
  void report_status(StatusNotices notices) { get_daemon().report_status(std::move(notices)); }
  // Runs `change` on the daemon's peering requests. Those of consecutive calls are sent together.
  void change_peering_requests(const std::function<void(PeeringRequests&)>& change) {
    get_daemon().change_peering_requests(change);
  }

 private:
  HeldEpoch get_held_epoch() const override;
  Status handle_generation(std::vector<UniqueDescriptor> descriptors, SectionMask sections) override;
  feed::TimePoint get_store_confirmation_time() const override { return reader_->get_confirmation_time(); }
  void handle_store_change() override { publish_state(); }
  Status handle_epoch(std::string_view roots, const pb::EpochDelta* delta) override;
  void handle_disconnect(const Error& error) override;
  void handle_history_page(const pb::HistoryPage& page) override;

  void handle_revocations(const pb::Revocations& revocations) override { revocations_.update_list(revocations); }
  void handle_namespaces(const pb::ClientNamespaces& answer) override { namespaces_.handle_answer(answer); }
  const RecordSet& get_revocations() const override { return revocations_.get_records(); }

  void handle_direct_map(const ClusterMap& map) override { past_maps_.record_map(map); }
  void handle_direct_change() override { publish_state(); }
  void handle_direct_failure(const Error& error, EpochNumber epoch) override { failures_.record_failure(error, epoch); }
  bool handle_permitted_sections(SectionMask sections, EpochNumber relay_epoch) override;
  // Returns true if nothing would notice that an epoch is read late.
  bool check_idleness() override;

  bool has_caught_up() const override;
  void send_notice(const pb::DaemonNotice& notice) override;
  void handle_daemon_change() override { publish_state(); }

  // Throws as require_daemon() does.
  DaemonChannel& get_daemon();
  void start_connections();
  // Releases what `state` does not use. The caller creates `reader_` or `direct_`.
  void set_state(SourceState state);
  void schedule_direct_connection(net::Clock::duration delay, SectionMask sections);
  // Replaces an earlier direct connection.
  void connect_directly(SectionMask sections);
  SectionMask get_held_sections() const;
  bool is_denial_current() const;
  Error make_agent_failure() const;
  void update_failure();
  void record_agent_denial(const Error& error, bool was_attached);
  bool is_connected() const;
  void publish_direct_map();
  void publish_state();
  void attach_reader();
  void announce_map(const ClusterMap& map);
  void update_notifications();
  void request_history(const pb::HistoryQuery& query);
  void request_namespaces();

  const ClientConfig config_;
  const SubscriptionOptions options_;
  const uint64_t fork_count_;
  mutable std::atomic<bool> was_map_requested_ = true;  // Since the last check_idleness().
  const feed::TimePoint start_time_ = os::BootClock::now();
  std::function<void()> on_change_ = [] {};
  net::Poller poller_;
  std::unique_ptr<CacheWriter> cache_;
  bool is_mark_reliable_ = cache_ && cache_->get_cache().get_mark().kind == Mark::Kind::kExact &&
                           cache_->get_cache().get_mark().was_confirmed;
  const UniqueDescriptor trial_program_ = options_.allows_direct_connection ? open_trial_program() : UniqueDescriptor();
  MapSource source_;
  SourceState state_ = SourceState::kAttaching;
  EpochNumber announced_epoch_ = 0;
  PastMapLoader past_maps_;
  NamespaceLoader namespaces_{poller_, [this] { request_namespaces(); }};
  RevocationList revocations_{cache_.get()};
  FailureTracker failures_{source_};
  EpochNumber grant_epoch_ = 0;  // That of the last refusal which has changed the sections.
  bool is_waiting_ = false;
  net::Clock::time_point map_request_time_;
  std::optional<DaemonChannel> daemon_;  // Exactly with a `daemon_id`.
  net::Poller::Timer fallback_timer_{poller_};
  std::optional<StoreReader> reader_;  // Exactly in kAttached.
  bool is_following_store_ = false;    // Of `source_`. It outlasts `reader_` if detaching throws.
  feed::Duration clock_offset_{};
  std::optional<Attachment> attachment_;
  std::unique_ptr<DirectConnection> direct_;  // Exactly in kDirect.
};

}  // namespace clustermap::client
