#include <fmt/format.h>
#include <sys/epoll.h>

#include <deque>

#include "client/daemon/heartbeats.h"
#include "client/subscription/subscription.h"
#include "clustermap-sim/agent_process.h"
#include "clustermap-sim/deployment.h"
#include "clustermap-sim/reference_map.h"
#include "os/system_call.h"

namespace clustermap::sim {
namespace {

constexpr size_t kMaxStartingSubscribers = 120;
constexpr TimeNs kLookupInterval = 2'000'000'000;
// After a longer pause of the process, the missed lookups are skipped.
constexpr TimeNs kMaxLookupBacklog = 20'000'000;
constexpr int kEventBatchSize = 64;
constexpr size_t kCacheLineBytes = 64;

class AttachedSubscriber;

struct Host {
  // While all of `polled_subscribers` hold one epoch, only the mapping of one of them is polled.
  std::optional<EpochNumber> uniform_epoch;
  std::optional<StoreReader> store;
  std::vector<AttachedSubscriber*> polled_subscribers;
  std::optional<AgentProcess> agent;
  size_t subscriber_count = 0;
  bool drops_cache = false;  // When a subscriber first turns stale.
  bool was_silenced = false;
};

// Has its own identity, connection to the agent and mappings, through the library's core.
class AttachedSubscriber final : public Subscriber {
 public:
  AttachedSubscriber(Recorder& recorder, const ClientConfig& config, const SubscriberPlan& plan, Host& host,
                     int epoll_descriptor)
      : Subscriber(recorder, plan.state),
        host_(host),
        is_stalled_(plan.is_stalled),
        takes_ranges_(plan.sections != kPublishedSections) {
    client::SubscriptionOptions options{.daemon_id = plan.options.daemon_id,
                                        .client_name = plan.options.client_name,
                                        .instance_id = plan.options.instance_id,
                                        .private_key = plan.options.private_key,
                                        .sections = plan.sections,
                                        .agent_socket = host.agent->get_socket_path(),
                                        .allows_direct_connection = false};
    if (plan.uses_callbacks) options.on_map = [this](const ClusterMap& map) { handle_map(map); };
    subscription_.emplace(config, std::move(options));
    if (const std::optional<DaemonId> id = plan.options.daemon_id) {
      subscription_->change_notices([&](auto& notices, const auto&) {
        notices.enable_feature(Feature::kNamespaces);
        notices.request_boot({make_daemon_address(*id)});
      });
    }
    epoll_event event{EPOLLIN, {.ptr = this}};
    check_system_call(epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, subscription_->get_descriptor(), &event), "epoll_ctl");
    recorder.count_library_subscriber();
    if (!plan.uses_callbacks && !plan.state.is_fenced) host.polled_subscribers.push_back(this);
    host.uniform_epoch.reset();
    ++host.subscriber_count;
  }
  AttachedSubscriber(const AttachedSubscriber&) = delete;
  ~AttachedSubscriber() override {
    std::erase(host_.polled_subscribers, this);
    host_.uniform_epoch.reset();
    if (--host_.subscriber_count == 0 && !host_.was_silenced) host_.agent.reset();
  }

  bool is_daemon_up() const override {
    const DaemonPhase phase = subscription_->get_status().daemon.phase;
    return phase == DaemonPhase::kUp || phase == DaemonPhase::kShuttingDown;
  }
  std::vector<DaemonId> list_witness_daemons() override { return client::list_witness_daemons(*subscription_); }
  void record_heartbeat(DaemonId peer_id, bool is_answered) override {
    if (!client::record_heartbeat(*subscription_, peer_id, client::read_heartbeat_clock(), is_answered)) return;
    subscription_->change_notices(
        [](auto& notices, const auto& records) { notices.send_witness_changes(records, os::BootClock::now()); });
  }
  void report_failure(DaemonId target_id) override {
    subscription_->change_notices(
        [&](auto& notices, const auto& records) { notices.report_failure(records, target_id, os::BootClock::now()); });
  }
  void withdraw_report(DaemonId target_id) override {
    subscription_->change_notices([&](auto& notices, const auto&) { notices.withdraw_report(target_id); });
  }
  void shut_down_daemon() override {
    subscription_->change_notices([](auto& notices, const auto&) { notices.request_shutdown(); });
  }

  void send_peering_request(const PeeringRequest& request) override try {
    subscription_->change_peering_requests([&](client::PeeringRequests& requests) {
      if (request.pool_id == 0) return requests.confirm_alive(request.epoch);
      const map::DaemonList daemons(request.acting_ids.begin(), request.acting_ids.begin() + request.acting_count);
      requests.add_request(client::make_acting_request(subscription_->get_map(), request.daemon_id, request.pool_id,
                                                       request.pg,
                                                       daemons.empty() ? std::nullopt : std::optional(daemons)));
    });
  } catch (const ClientError& error) {
    // The workload has moved the PG to another primary, which gets the request next.
    if (error.get_code() != ErrorCode::kForbidden) throw;
  }

  void report_status(const StatusReport& report) override {
    subscription_->report_status(client::encode_status_report(report, subscription_->get_map().get_epoch()));
  }

  bool is_stalled() const { return is_stalled_; }
  const std::optional<StoreReader>& get_store() const { return subscription_->get_store(); }
  EpochNumber get_observed_epoch() const { return state_.epoch; }

  // A stale map counts as an outage, because the connection to the agent survives the loss of every relay.
  // Adds the previous map to `replaced_maps` if it may be the last holder of a generation's mappings.
  void process_events(std::deque<ClusterMap>& replaced_maps) {
    if (state_.is_fenced) return expect_denial();
    ClusterMap map = subscription_->get_map();
    subscription_->process_events();
    if (&subscription_->get_map().get_state() != &map.get_state()) {
      replaced_maps.push_back(std::move(map));
      host_.uniform_epoch.reset();
    }
    const bool is_stale = subscription_->is_stale();
    if (is_stale && state_.is_current && std::exchange(host_.drops_cache, false)) host_.agent->restart_without_cache();
    if (is_stale == state_.is_current) recorder_.record_status(state_, !is_stale, is_stale);
    const client::Subscription::Failure& failure = subscription_->get_failure();
    // The library keeps only the latest failure, and only while it lasts.
    while (failure_count_ < failure.count) {
      if (++failure_count_ == failure.count && failure.error) {
        recorder_.record_disconnect(get_name(failure.error->code), failure.error->message);
      } else {
        recorder_.record_disconnect("superseded", "the failure had ended or was replaced before it was read");
      }
    }
  }

  // Real subscribers wait for their cache misses in parallel. These two let one process do the same.
  void prefetch_epoch() const { subscription_->prefetch_map(); }
  void prefetch_state() const {
    if (last_state_address_ == nullptr) return;
    for (size_t offset = 0; offset < sizeof(ClusterMap::State); offset += kCacheLineBytes) {
      __builtin_prefetch(last_state_address_ + offset, 1);
    }
    __builtin_prefetch(last_hash_address_, 1);
    __builtin_prefetch(last_parent_hash_address_, 1);
  }

  void poll_map(Recorder::Batch& batch) {
    const ClusterMap map = subscription_->get_map();
    const EpochState& contents = map.get_state().contents;
    if (contents.epoch == state_.epoch) return;
    last_state_address_ = reinterpret_cast<const char*>(&map.get_state());
    last_hash_address_ = contents.hash.data();
    last_parent_hash_address_ = contents.parent_hash.data();
    batch.record_epoch(state_, contents.epoch, contents.hash);
  }

  void locate_object(uint64_t object_number) try {
    const ClusterMap map = subscription_->get_map();
    // Placement uses a daemon only after its first boot.
    if (const auto daemon = map.find_daemon(0); !daemon || !daemon->is_in) return;
    const std::string name = fmt::format("object-{}", object_number);
    if (map.locate_object(make_pool_name(object_number % kPoolCount), name).daemons.empty()) {
      recorder_.record_violation("valid_lookup", fmt::format("{} has no daemon in epoch {}", name, map.get_epoch()));
    }
    recorder_.count_lookup();
  } catch (const ClientError& error) {
    recorder_.record_violation("valid_lookup", error.what());
  }

 private:
  void expect_denial() {
    subscription_->process_events();
    if (!subscription_->is_stale()) recorder_.record_violation("fenced_denied", "a fenced instance has a fresh map");
    const std::optional<Error>& error = subscription_->get_failure().error;
    state_.is_denied |= error && error->code == ErrorCode::kBlocklisted;
  }

  void handle_map(const ClusterMap& map) {
    const ClusterMap::State& state = map.get_state();
    if (map.get_epoch() == 0) return;
    // A filtered host takes a range of epochs as one delta.
    const uint64_t epoch_count = takes_ranges_ ? state.contents.epoch - state_.epoch : 1;
    recorder_.record_epoch(state_, state.contents.epoch, state.contents.hash, !state.delta, epoch_count);
  }

  Host& host_;
  bool is_stalled_;
  bool takes_ranges_;
  // The library reuses this memory for the next map. Only prefetched.
  const char* last_state_address_ = nullptr;
  const char* last_hash_address_ = nullptr;
  const char* last_parent_hash_address_ = nullptr;
  uint64_t failure_count_ = 0;
  std::optional<client::Subscription> subscription_;
};

class AgentDeployment final : public Deployment {
 public:
  AgentDeployment(Recorder& recorder, const Options& options, const ClusterAccess& access)
      : recorder_(recorder), options_(options), access_(access) {}

  void process_events(bool skips_stalled_subscribers) override {
    handle_socket_events(epoll_);
    if (!skips_stalled_subscribers) handle_socket_events(stalled_epoll_);
    event_end_time_ = get_time_ns();
    if (std::exchange(skips_stalled_subscribers_, skips_stalled_subscribers) != skips_stalled_subscribers) {
      for (auto& [index, host] : hosts_) host.uniform_epoch.reset();
    }
    poll_hosts();
    release_replaced_maps();
    const TimeNs now = get_time_ns();
    run_due_lookups(now);
    if (now < next_agent_check_time_) return;
    next_agent_check_time_ = now + ServerProcess::kCheckInterval;
    loop_.post([this] { loop_.stop(); });
    loop_.run();
  }

  void flush_counts() override {
    for (auto& [index, host] : hosts_) {
      if (host.agent) host.agent->flush_counts();
    }
  }

  size_t count_rack_fed_agents(const RackRelayAddresses& addresses) const override {
    return std::ranges::count_if(hosts_, [&](const auto& entry) {
      const auto& [index, host] = entry;
      return host.agent &&
             std::ranges::count(addresses.at(get_host_rack(index)), host.agent->get_process().read_feeding_relay()) > 0;
    });
  }

  void silence_host(uint32_t host_index) override {
    Host& host = hosts_.at(host_index);
    if (!std::exchange(host.was_silenced, true)) host.agent->get_process().pause_process();
  }

  void restart_silent_hosts() override {
    for (auto& [index, host] : hosts_) {
      if (host.was_silenced) host.agent->get_process().kill_process();
    }
  }

  size_t get_start_limit() const override { return kMaxStartingSubscribers; }

  std::unique_ptr<Subscriber> create_subscriber(SubscriberPlan plan) override {
    const auto [entry, is_new_host] = hosts_.try_emplace(plan.host_index);
    Host& host = entry->second;
    if (is_new_host) polled_hosts_.push_back(&host);
    if (!host.agent) {
      host.agent.emplace(loop_, recorder_, options_, access_, plan.host_index);
    }
    host.drops_cache |= plan.drops_cache;
    return std::make_unique<AttachedSubscriber>(recorder_, access_.config, plan, host,
                                                (plan.is_stalled ? stalled_epoll_ : epoll_).get());
  }

 private:
  static UniqueDescriptor create_epoll() {
    return UniqueDescriptor(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
  }

  // Real subscribers handle their events in parallel. A fixed number for each poll would delay a change of generation
  // by seconds when polls are slow, so a burst of events gets as much time as has passed since the previous poll's
  // events.
  void handle_socket_events(const UniqueDescriptor& epoll) {
    const TimeNs deadline = 2 * get_time_ns() - event_end_time_;
    epoll_event events[kEventBatchSize];
    int count = 0;
    do {
      count = epoll_wait(epoll.get(), events, kEventBatchSize, 0);
      for (int index = 0; index < count; ++index)
        static_cast<AttachedSubscriber*>(events[index].data.ptr)->process_events(replaced_maps_);
    } while (count == kEventBatchSize && get_time_ns() < deadline);
  }

  bool is_active(const AttachedSubscriber& subscriber) const {
    return !skips_stalled_subscribers_ || !subscriber.is_stalled();
  }

  // The subscribers of a real host unmap a generation in parallel. Here that would stop the polls for milliseconds.
  void release_replaced_maps() {
    constexpr size_t kReleaseDivisor = 32;
    const size_t count = (replaced_maps_.size() + kReleaseDivisor - 1) / kReleaseDivisor;
    replaced_maps_.erase(replaced_maps_.begin(), replaced_maps_.begin() + static_cast<ptrdiff_t>(count));
  }

  // Skipping a host can only make its epoch count later than it arrived.
  void poll_hosts() {
    for (const Host* host : polled_hosts_) {
      if (host->store) host->store->prefetch_header();
    }
    for (Host* host : polled_hosts_) {
      if (!host->uniform_epoch || (host->store && host->store->get_epoch() != *host->uniform_epoch)) poll_host(*host);
    }
  }

  void poll_host(Host& host) {
    std::ranges::for_each(host.polled_subscribers, &AttachedSubscriber::prefetch_epoch);
    std::ranges::for_each(host.polled_subscribers, &AttachedSubscriber::prefetch_state);
    Recorder::Batch batch(recorder_);
    const AttachedSubscriber* first = nullptr;
    bool is_uniform = true;
    for (AttachedSubscriber* subscriber : host.polled_subscribers) {
      if (!is_active(*subscriber)) continue;
      subscriber->poll_map(batch);
      if (first == nullptr) first = subscriber;
      is_uniform &= subscriber->get_observed_epoch() == first->get_observed_epoch();
    }
    // A copy writes reference counts, so it is made only after an event or a difference.
    if (!host.uniform_epoch) host.store = first == nullptr ? std::nullopt : first->get_store();
    host.uniform_epoch = first == nullptr ? EpochNumber{} : first->get_observed_epoch();
    if (!is_uniform) host.uniform_epoch.reset();
  }

  // Each subscriber has its turn once per kLookupInterval. A host's lookups in a row would delay a poll by
  // milliseconds.
  void run_due_lookups(TimeNs now) {
    next_lookup_time_ = std::max(next_lookup_time_, now - kMaxLookupBacklog);
    while (next_lookup_time_ <= now && !polled_hosts_.empty()) {
      const std::vector<AttachedSubscriber*>& subscribers = polled_hosts_[lookup_host_index_]->polled_subscribers;
      next_lookup_time_ += kLookupInterval / std::ssize(polled_hosts_) / std::max<TimeNs>(std::ssize(subscribers), 1);
      if (lookup_subscriber_index_ < subscribers.size() && is_active(*subscribers[lookup_subscriber_index_])) {
        subscribers[lookup_subscriber_index_]->locate_object(++object_number_);
      }
      if (++lookup_subscriber_index_ < subscribers.size()) continue;
      lookup_subscriber_index_ = 0;
      lookup_host_index_ = (lookup_host_index_ + 1) % polled_hosts_.size();
    }
  }

  Recorder& recorder_;
  const Options& options_;
  const ClusterAccess& access_;
  net::EventLoop loop_;
  UniqueDescriptor epoll_ = create_epoll();
  UniqueDescriptor stalled_epoll_ = create_epoll();
  std::map<uint32_t, Host> hosts_;
  std::vector<Host*> polled_hosts_;  // The same, for an iteration without dependent loads.
  std::deque<ClusterMap> replaced_maps_;
  bool skips_stalled_subscribers_ = false;
  TimeNs event_end_time_ = get_time_ns();
  TimeNs next_agent_check_time_ = 0;
  TimeNs next_lookup_time_ = 0;
  size_t lookup_host_index_ = 0;  // In `polled_hosts_`.
  size_t lookup_subscriber_index_ = 0;
  uint64_t object_number_ = 0;
};

}  // namespace

std::unique_ptr<Deployment> create_agent_deployment(Recorder& recorder, const Options& options,
                                                    const ClusterAccess& access) {
  return std::make_unique<AgentDeployment>(recorder, options, access);
}

}  // namespace clustermap::sim
