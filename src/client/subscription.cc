#include "client/subscription.h"

#include <fmt/core.h>
#include <pthread.h>

#include <mutex>
#include <random>

#include "client/read_scheduler.h"
#include "os/boot_id.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;
using Phase = feed::DaemonState::Phase;

// An agent that restarts within this time, plus a random part of it, costs its subscribers no connection.
constexpr std::chrono::milliseconds kAgentRestartTime = 1s;
// An application that has not asked for the map for this long is idle.
constexpr auto kIdleTimeout = 100ms;
// A daemon decides on many PGs after one epoch. The requests of this period share a notice.
constexpr std::chrono::milliseconds kPeeringGatherDelay = 3ms;

std::atomic<uint64_t> process_fork_count = 0;

uint64_t start_counting_forks() {
  static std::once_flag registration;
  std::call_once(registration, [] { pthread_atfork(nullptr, nullptr, [] { ++process_fork_count; }); });
  return process_fork_count;
}

std::unique_ptr<MapCache> open_cache(const std::filesystem::path& directory, const std::string& cluster_id) {
  if (directory.empty()) return nullptr;
  try {
    return std::make_unique<MapCache>(directory / cluster_id, os::read_boot_id());
  } catch (const std::system_error& error) {
    throw ClientError(get_name(ErrorCode::kIoError), error.what());
  }
}

std::string describe_daemon(const feed::DaemonState& state) {
  using enum feed::DaemonState::BootBlocker;
  if (state.phase == Phase::kReplaced)
    return fmt::format("instance {} has booted with this id", state.other_instance_id);
  switch (state.boot_blocker) {
    case kNone:
      return "";
    case kNoupFlag:
      return "the flag noup blocks the boot";
    case kFlapDamping:
      return "the boot is delayed because the daemon has failed repeatedly";
    case kIsolated:
      return "the boot waits because the daemon was reported as failed and may be cut off from its peers";
    case kNotInMap:
      return "the map has no daemon with this id";
  }
  return "";
}

}  // namespace

bool is_denial(ErrorCode code) {
  return code == ErrorCode::kRevoked || code == ErrorCode::kBlocklisted || code == ErrorCode::kUnauthenticated;
}

// A session with a relay, on the subscription's poller.
class Subscription::DirectConnection final : private SessionListener {
 public:
  DirectConnection(Subscription& owner, SectionMask sections, VerifiedEpochPtr cached_epoch)
      : owner_(owner),
        group_(owner.config_, sections, {.fixed_relays = owner.options_.fixed_relays}),
        session_(group_,
                 {.daemon_id = owner.options_.daemon_id,
                  .client_name = owner.options_.client_name,
                  .instance_id = owner.options_.instance_id,
                  .private_key = owner.options_.private_key,
                  .cached_epoch = std::move(cached_epoch),
                  .source_address = owner.options_.source_address},
                 *this),
        reads_(
            owner.poller_, group_.get_descriptor(), [this] { return group_.process_events({}) > 0; },
            std::bind_front(&Subscription::check_idleness, &owner)) {}

  Session& get_session() { return session_; }
  const net::Endpoint& get_relay() const { return relay_; }
  void resume_reads() { reads_.start_watching(); }

  void report_agent_error(const std::string& message) {
    if (!session_.is_connected() || message == reported_agent_error_) return;
    pb::SubscriberRequest request;
    request.set_agent_error(reported_agent_error_ = message);
    session_.send_request(std::move(request));
  }

 private:
  void handle_epoch(const VerifiedEpochPtr& epoch) override {
    if (owner_.cache_) owner_.cache_->store_epoch(*epoch);
    owner_.install_epoch(epoch);
    owner_.publish_state();
  }
  void handle_status_change() override { owner_.publish_state(); }
  void handle_confirmation() override { owner_.publish_state(); }
  void handle_feed_start(const feed::FeedStart& start) override {
    relay_ = start.relay;
    reported_agent_error_.clear();
    owner_.on_change_();
  }
  void handle_disconnect(const Error& error) override {
    if (!owner_.is_fallback_pending_) owner_.record_failure(error, std::exchange(relay_epoch_, 0));
    owner_.publish_state();
  }
  void handle_history_page(const pb::HistoryPage& page) override { owner_.handle_history_page(page); }
  void handle_relay_event(const pb::RelayEvent& event) override {
    if (!event.has_disconnect()) return;
    relay_epoch_ = event.disconnect().epoch();
    const SectionMask permitted_sections = event.disconnect().permitted_sections() & kPublishedSections;
    if (permitted_sections != 0 && owner_.options_.sections == kPublishedSections) {
      owner_.schedule_direct_connection({}, permitted_sections);
    }
  }

  Subscription& owner_;
  net::Endpoint relay_;  // The last one that has fed the session.
  EpochNumber relay_epoch_ = 0;
  std::string reported_agent_error_;
  SessionGroup group_;
  Session session_;
  ReadScheduler reads_;
};

Subscription::Subscription(const ClientConfig& config, SubscriptionOptions options)
    : config_(config),
      options_(complete_options(std::move(options), config)),
      fork_count_(start_counting_forks()),
      cache_(open_cache(options_.cache_directory, config.cluster_id)),
      source_(options_.sections),
      newest_map_(source_.get_map()),
      past_maps_(std::bind_front(&Subscription::request_history, this)) {
  past_maps_.record_map(newest_map_);
  if (options_.daemon_id) {
    notices_.emplace(*options_.daemon_id, options_.instance_id, std::bind_front(&Subscription::send_notice, this));
    peering_requests_.emplace(*options_.daemon_id, std::bind_front(&Subscription::send_notice, this));
  }
  try {
    if (!options_.agent_socket->empty()) {
      attachment_.emplace(poller_, config_,
                          AttachmentOptions{.socket_path = *options_.agent_socket,
                                            .daemon_id = options_.daemon_id,
                                            .client_name = options_.client_name,
                                            .instance_id = options_.instance_id,
                                            .private_key = options_.private_key,
                                            .source_address = options_.source_address,
                                            .sections = options_.sections},
                          static_cast<AttachmentListener&>(*this));
      update_notifications();
    }
    std::error_code error;
    if (!std::filesystem::is_socket(*options_.agent_socket, error)) connect_directly(options_.sections);
  } catch (const std::runtime_error& error) {
    throw ClientError(get_name(ErrorCode::kInvalidArgument), error.what());
  }
}

Subscription::~Subscription() {
  if (cache_ && reader_) cache_->try_raise_mark(get_map().get_epoch(), false);
}

bool Subscription::is_forked() const { return process_fork_count.load(std::memory_order_relaxed) != fork_count_; }

void Subscription::require_own_process() const {
  if (is_forked()) throw ClientError(get_name(ErrorCode::kForked), kForkedMessage);
}

void Subscription::release_after_fork() {
  if (cache_) cache_->release_after_fork();
}

SubscriptionStatus Subscription::get_status() const {
  const feed::DaemonState daemon = get_daemon_state();
  SubscriptionStatus status{
      {.is_connected = is_connected(), .is_stale = is_stale(), .cache_error = cache_ ? cache_->get_error() : ""},
      reader_.has_value(),
      {static_cast<DaemonPhase>(daemon.phase), describe_daemon(daemon)}};
  static_assert(static_cast<DaemonPhase>(Phase::kReplaced) == DaemonPhase::kReplaced);
  if (failure_.error) {
    status.is_denied = is_denial(failure_.error->code);
    status.error_code = get_name(failure_.error->code);
    status.error_message = failure_.error->message;
  } else if (status.is_connected && status.is_stale) {
    status.error_message =
        direct_ ? fmt::format(
                      "relay {}: no epoch was confirmed in the last 3 s; the relay has no quorum, or it or the "
                      "network is slow",
                      net::format_endpoint(direct_->get_relay()))
                : fmt::format(
                      "agent {}: no epoch was confirmed in the last 3 s; the agent has no relay with quorum, or "
                      "it is slow",
                      options_.agent_socket->string());
  }
  if (direct_ && attachment_) status.agent_error = attachment_->get_error();
  status.update_staleness(status.is_stale);
  return status;
}

void Subscription::set_waiting(bool is_waiting) {
  is_waiting_ = is_waiting;
  if (direct_ && is_waiting) direct_->resume_reads();
  update_notifications();
}

bool Subscription::check_idleness() {
  if (options_.daemon_id || options_.on_map) return false;
  const net::Clock::time_point now = net::Clock::now();
  if (was_map_requested_.load(std::memory_order_relaxed)) {
    was_map_requested_.store(false, std::memory_order_relaxed);
    map_request_time_ = now;
  }
  return now >= map_request_time_ + kIdleTimeout && !is_waiting_ && unanswered_queries_.empty() && has_caught_up() &&
         !is_stale();
}

void Subscription::request_past_map(PastMaps::Request request) {
  // Without notifications, no map of the agent has been recorded.
  past_maps_.record_map(get_map());
  past_maps_.add_request(std::move(request));
}

void Subscription::require_daemon() const {
  if (!options_.daemon_id) {
    throw ClientError(get_name(ErrorCode::kForbidden), "only a daemon can boot, shut down, report failures or peer");
  }
}

void Subscription::change_notices(const NoticeChange& change) {
  require_daemon();
  const ClusterMap map = get_map();
  change(*notices_, map.get_state().contents.records);
  // A report is sent by `change` itself, and repeating all notices for each of many reports would flood the relay.
  if (!std::exchange(are_notices_started_, true) || get_daemon_state() != daemon_state_) repeat_notices();
}

DaemonId Subscription::get_daemon_id() const {
  require_daemon();
  return *options_.daemon_id;
}

void Subscription::change_peering_requests(const std::function<void(PeeringRequests&)>& change) {
  require_daemon();
  change(*peering_requests_);
  if (std::exchange(has_new_peering_requests_, true)) return;
  peering_timer_.start_at(net::Clock::now() + kPeeringGatherDelay, [this] { send_peering_requests(); });
}

AttachmentListener::HeldEpoch Subscription::get_held_epoch() const {
  const ClusterMap map = get_map();
  const EpochNumber marked_epoch = cache_ ? cache_->get_mark_lower_bound() : EpochNumber{};
  const EpochState& contents = map.get_state().contents;
  if (marked_epoch > contents.epoch) return {.epoch = marked_epoch, .records = contents.records};
  return {contents.epoch, contents.hash, contents.records};
}

Status Subscription::handle_generation(std::vector<UniqueDescriptor> descriptors, SectionMask sections) {
  std::vector<int> numbers;
  numbers.reserve(descriptors.size());
  for (const UniqueDescriptor& descriptor : descriptors) numbers.push_back(descriptor.get());
  Result<StoreReader> reader =
      StoreReader::open_generation(numbers, sections, {.previous = reader_ ? &*reader_ : nullptr});
  if (!reader) return reader.error();
  if (!reader_) {
    const bool may_be_older = reader->get_confirmation_time() < start_time_ - attachment_->get_clock_offset();
    const bool was_confirmed = reader->get_confirmation_time() != feed::kNeverConfirmed;
    if (cache_ && !cache_->try_defer_mark_to_agent(reader->get_epoch(), may_be_older, was_confirmed)) {
      return Error{ErrorCode::kUnavailable,
                   "its map is unconfirmed, and may be older than one that this client has seen"};
    }
    has_tried_agent_ = true;
    is_fallback_pending_ = false;
    fallback_timer_.cancel();
    direct_.reset();
    newest_map_ = {};
    for (const pb::HistoryQuery& query : unanswered_queries_) attachment_->request_history(query);
  }
  reader_ = *std::move(reader);
  attach_reader();
  return {};
}

Status Subscription::handle_epoch(std::string_view roots, const pb::EpochDelta* delta) {
  if (options_.on_map) {
    Result<EpochState> state = reader_->open_epoch(roots);
    if (!state) return state.error();
    const ClusterMap map = make_map(*std::move(state), delta != nullptr ? std::optional(*delta) : std::nullopt);
    past_maps_.record_map(map);
    announce_map(map);
  }
  publish_state();
  return {};
}

void Subscription::handle_disconnect(const Error& error) {
  const bool was_attached = reader_.has_value();
  has_tried_agent_ = true;
  if (was_attached) {
    source_.detach_reader();
    source_.set_confirmation_time(feed::kNeverConfirmed);
    reader_.reset();
    if (cache_) cache_->try_raise_mark(get_map().get_epoch(), false);
  }
  if (direct_) {
    // The attachment fails again every second, so a relay that starts to feed learns the cause too.
    direct_->report_agent_error(attachment_->get_error());
    return on_change_();
  }
  record_failure(error, 0);
  if (is_denial(error.code)) {
    is_fallback_pending_ = false;
    fallback_timer_.cancel();
  } else if (!is_fallback_pending_) {
    const bool may_restart = was_attached && error.code != ErrorCode::kTimeout;
    const auto delay = kAgentRestartTime + std::random_device()() % kAgentRestartTime.count() * 1ms;
    schedule_direct_connection(may_restart ? delay : 0ms, get_map().get_state().contents.sections);
  }
  publish_state();
}

void Subscription::handle_history_page(const pb::HistoryPage& page) {
  unanswered_queries_.erase(page.query());
  past_maps_.handle_page(page);
}

void Subscription::schedule_direct_connection(net::Clock::duration delay, SectionMask sections) {
  is_fallback_pending_ = true;
  fallback_timer_.start_at(net::Clock::now() + delay, [this, sections] {
    is_fallback_pending_ = false;
    try {
      connect_directly(sections);
    } catch (const std::runtime_error& error) {
      record_failure({ErrorCode::kIoError, error.what()}, 0);
      schedule_direct_connection(kAgentRestartTime, sections);
      publish_state();
    }
  });
}

void Subscription::connect_directly(SectionMask sections) {
  if (!options_.allows_direct_connection) return;
  direct_.reset();
  newest_map_ = get_map();
  const EpochState state = newest_map_.get_state().contents;
  VerifiedEpochPtr epoch;
  if (state.epoch > 0 && state.sections == sections) {
    epoch = std::make_shared<VerifiedEpoch>(VerifiedEpoch{state});
    if (cache_) cache_->store_epoch(*epoch);
  } else if (state.epoch == 0 && cache_) {
    epoch = cache_->load_epoch(sections);
    if (epoch) install_epoch(epoch);
  }
  cached_epoch_ = newest_map_.get_epoch();
  direct_ = std::make_unique<DirectConnection>(*this, sections, std::move(epoch));
  if (cache_ && !cache_->is_mark_known()) direct_->get_session().request_confirmation();
  for (const pb::HistoryQuery& query : unanswered_queries_) direct_->get_session().request_history(query);
  publish_state();
}

void Subscription::install_epoch(const VerifiedEpochPtr& epoch) {
  newest_map_ = advance_map(newest_map_, epoch);
  past_maps_.record_map(newest_map_);
}

void Subscription::record_failure(const Error& error, EpochNumber relay_epoch) {
  ++failure_.count;
  if (is_denial(error.code)) {
    ++failure_.denial_count;
  } else if (failure_.error && is_denial(failure_.error->code)) {
    return;
  }
  failure_.error = error;
  failure_.relay_epoch = relay_epoch;
}

bool Subscription::is_connected() const {
  return direct_ ? direct_->get_session().is_connected() : reader_.has_value();
}

bool Subscription::try_release_map(EpochNumber published_epoch) {
  const EpochNumber epoch = newest_map_.get_epoch();
  const Session& session = direct_->get_session();
  // A relay reuses its snapshots, so one may predate this client's own grant.
  if (published_epoch == 0 && epoch != cached_epoch_ && !session.has_caught_up()) return false;
  // An earlier process may have seen any epoch that was acknowledged before this one started.
  return !cache_ || cache_->try_raise_mark(epoch, session.get_confirmation_time() < start_time_);
}

void Subscription::publish_state() {
  if (is_connected()) failure_.error.reset();
  if (direct_) {
    const EpochNumber published_epoch = get_map().get_epoch();
    const bool is_released = newest_map_.get_epoch() == published_epoch || try_release_map(published_epoch);
    if (is_released && newest_map_.get_epoch() > published_epoch) source_.publish_map(newest_map_);
    source_.set_confirmation_time(is_released ? direct_->get_session().get_confirmation_time() : feed::kNeverConfirmed);
    if (is_released) announce_map(newest_map_);
    if (cache_) cache_->poll_snapshot();
  } else if (reader_ && attachment_->get_clock_offset() != clock_offset_) {
    attach_reader();
  }
  if (are_notices_started_) {
    const bool had_caught_up = std::exchange(had_caught_up_, has_caught_up());
    const bool was_up = std::exchange(daemon_state_, get_daemon_state()).phase == Phase::kUp;
    // The notices must see this process's own boot, or they would take the id back from a successor.
    if (had_caught_up_ && (!had_caught_up || (!was_up && daemon_state_.phase == Phase::kUp))) return repeat_notices();
    update_notifications();
  }
  on_change_();
}

void Subscription::attach_reader() {
  clock_offset_ = attachment_->get_clock_offset();
  source_.attach_reader(*reader_, clock_offset_);
}

void Subscription::announce_map(const ClusterMap& map) {
  if (!options_.on_map || map.get_epoch() <= announced_epoch_) return;
  announced_epoch_ = map.get_epoch();
  options_.on_map(map);
}

void Subscription::update_notifications() {
  const bool is_daemon_changing = daemon_state_.phase == Phase::kBooting || daemon_state_.phase == Phase::kShuttingDown;
  if (attachment_) attachment_->set_epoch_notifications(options_.on_map || is_waiting_ || is_daemon_changing);
}

void Subscription::request_history(const pb::HistoryQuery& query) {
  unanswered_queries_.insert(query);
  if (direct_) {
    direct_->get_session().request_history(query);
  } else if (attachment_) {
    attachment_->request_history(query);
  }
}

void Subscription::send_notice(const pb::DaemonNotice& notice) {
  if (reader_) return attachment_->send_notice(notice);
  pb::SubscriberRequest request;
  *request.mutable_notice() = notice;
  if (direct_) direct_->get_session().send_request(std::move(request));
}

bool Subscription::has_caught_up() const {
  return direct_ ? direct_->get_session().has_caught_up() && newest_map_.get_epoch() == get_map().get_epoch()
                 : reader_.has_value();
}

void Subscription::repeat_notices() {
  had_caught_up_ = has_caught_up();
  if (had_caught_up_) notices_->repeat_notices(get_map().get_state().contents.records, os::BootClock::now());
  notice_timer_.start_at(net::Clock::now() + feed::DaemonNotices::kRepeatInterval, [this] { repeat_notices(); });
  publish_state();
}

void Subscription::report_status(StatusNotices notices) {
  require_daemon();
  status_sender_.add_report(std::move(notices));
  send_status_notices();
}

void Subscription::send_status_notices() {
  if (!status_sender_.send_due_notices(std::bind_front(&Subscription::send_notice, this), os::BootClock::now())) return;
  status_timer_.start_at(net::Clock::now() + StatusSender::kPollInterval, [this] { send_status_notices(); });
}

void Subscription::send_peering_requests() {
  has_new_peering_requests_ = false;
  const ClusterMap map = get_map();
  const bool can_send = has_caught_up() && notices_->is_up(map.get_state().contents.records);
  peering_requests_->send_due_requests(map, can_send, os::BootClock::now());
  if (!peering_requests_->has_pending_requests()) return;
  peering_timer_.start_at(net::Clock::now() + PeeringRequests::kPollInterval, [this] { send_peering_requests(); });
}

feed::DaemonState Subscription::get_daemon_state() const {
  if (!notices_) return {};
  const feed::TimePoint confirmation_time = get_confirmation_time();
  return notices_->get_state(get_map().get_state().contents.records, confirmation_time);
}

}  // namespace clustermap::client
