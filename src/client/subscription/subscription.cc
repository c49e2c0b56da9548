#include "client/subscription/subscription.h"

#include <fmt/core.h>
#include <pthread.h>

#include <mutex>
#include <random>

#include "base/check.h"
#include "base/generation.h"
#include "net/denied_keys.h"
#include "net/initialize_tls.h"
#include "protocol/revocations.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;
using Phase = feed::DaemonState::Phase;

// An agent that restarts within this time, plus a random part of it, costs its subscribers no connection.
constexpr std::chrono::milliseconds kAgentRestartTime = 1s;
// An application that has not asked for the map for this long is idle.
constexpr auto kIdleTimeout = 100ms;

std::atomic<uint64_t> process_fork_count = 0;

uint64_t start_counting_forks() {
  static std::once_flag registration;
  std::call_once(registration, [] { pthread_atfork(nullptr, nullptr, [] { ++process_fork_count; }); });
  return process_fork_count;
}

std::unique_ptr<CacheWriter> open_cache(const std::filesystem::path& directory, const std::string& cluster_id) {
  if (directory.empty()) return nullptr;
  try {
    return std::make_unique<CacheWriter>(directory / cluster_id);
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
    case kNamespacesDisabled:
      return "the cluster requires the feature namespaces, and this daemon has not called enable_namespaces()";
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

Subscription::Subscription(const ClientConfig& config, SubscriptionOptions options)
    : config_(config),
      options_(complete_options(std::move(options), config)),
      fork_count_(start_counting_forks()),
      cache_(open_cache(options_.cache_directory, config.cluster_id)),
      source_(options_.sections),
      past_maps_(poller_, trial_program_.get(), std::bind_front(&Subscription::request_history, this)) {
  past_maps_.record_map(get_map());
  if (options_.allows_direct_connection) net::initialize_tls();
  if (options_.daemon_id)
    daemon_.emplace(static_cast<DaemonChannel::Owner&>(*this), poller_, source_, options_, start_time_);
  try {
    // Later connections keep this list if the file turns malformed.
    net::read_denied_keys(net::get_denied_keys_file(config_.ca_file));
    start_connections();
  } catch (const std::runtime_error& error) {
    throw make_open_error(error);
  }
}

Subscription::~Subscription() {
  try {
    if (cache_ && is_following_store_) cache_->try_raise_mark(get_map().get_state().contents, false);
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the mark stays deferred to the agent.
  }
}

void Subscription::start_connections() {
  set_state(SourceState::kAttaching);
  if (!options_.agent_socket->empty()) {
    attachment_.emplace(
        poller_, config_,
        AttachmentOptions{.socket_path = *options_.agent_socket,
                          .daemon_id = options_.daemon_id,
                          .client_name = options_.client_name,
                          .instance_id = options_.instance_id,
                          .private_key = options_.private_key,
                          .source_address = options_.source_address,
                          .sections = options_.sections,
                          .leaves_hung_agent_early = options_.daemon_id && options_.allows_direct_connection},
        static_cast<AttachmentListener&>(*this));
    update_notifications();
  }
  std::error_code error;
  if (!std::filesystem::is_socket(*options_.agent_socket, error)) connect_directly(get_held_sections());
}

SectionMask Subscription::get_held_sections() const {
  const ClusterMap map = get_map();
  const bool is_cached =
      map.get_epoch() == 0 && cache_ && options_.sections == kPublishedSections && !options_.daemon_id;
  return is_cached ? cache_->get_cache().read_permitted_sections() : map.get_state().contents.sections;
}

void Subscription::run_or_restart(const std::function<void()>& work) try {
  work();
} catch (const std::exception& error) {
  restart_connections(error.what());
}

// The exception has left a connection in an unknown state. The timer is started before the first allocation.
void Subscription::restart_connections(const char* cause) try {
  attachment_.reset();
  fallback_timer_.cancel();
  // The exception may have prevented the start of a timer of `daemon_` or `past_maps_`.
  if (daemon_) daemon_->suspend_notices();
  poller_.start_recovery_timer(net::Clock::now() + kAgentRestartTime, [this] {
    start_connections();
    if (daemon_) daemon_->send_peering_requests();
    past_maps_.restart_requests();
  });
  set_state(SourceState::kAwaitingFallback);
  source_.set_confirmation_time(feed::kNeverConfirmed);
  failures_.record_failure({ErrorCode::kIoError, cause}, 0);
  on_change_();
} catch (const std::bad_alloc&) {
  failures_.record_failure(make_memory_error(), 0);
}

void Subscription::set_state(SourceState state) {
  if (std::exchange(state_, state) != state) fallback_timer_.cancel();
  if (state != SourceState::kDirect) direct_.reset();
  if (state == SourceState::kAttached) return;
  reader_.reset();
  if (!is_following_store_) return;
  is_mark_reliable_ = is_mark_reliable();
  source_.detach_reader();
  source_.set_confirmation_time(feed::kNeverConfirmed);
  if (cache_) cache_->try_raise_mark(get_map().get_state().contents, false);
  is_following_store_ = false;
}

bool Subscription::is_forked() const { return process_fork_count.load(std::memory_order_relaxed) != fork_count_; }

void Subscription::require_own_process() const {
  if (is_forked()) throw ClientError(get_name(ErrorCode::kForked), kForkedMessage);
}

SubscriptionStatus Subscription::get_status() const {
  const feed::DaemonState daemon = daemon_ ? daemon_->get_state() : feed::DaemonState();
  SubscriptionStatus status{
      {.is_connected = is_connected(), .is_stale = is_stale(), .cache_error = cache_ ? cache_->get_error() : ""},
      reader_.has_value(),
      {static_cast<DaemonPhase>(daemon.phase), describe_daemon(daemon)}};
  static_assert(static_cast<DaemonPhase>(Phase::kReplaced) == DaemonPhase::kReplaced);
  if (const std::optional<Error>& error = get_failure().error) {
    status.is_denied = is_denial(error->code);
    status.error_code = get_name(error->code);
    status.error_message = error->message;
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
  if (direct_ && status.cache_error.empty()) status.cache_error = direct_->describe_unused_cache();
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
  return now >= map_request_time_ + kIdleTimeout && !is_waiting_ && past_maps_.get_unanswered_queries().empty() &&
         has_caught_up() && !is_stale();
}

void Subscription::request_past_map(const PastMaps::Request& request) try {
  // Without notifications, no map of the agent has been recorded.
  past_maps_.record_map(get_map());
  past_maps_.add_request(request);
} catch (const std::bad_alloc&) {
  request.on_result(make_memory_error());
  throw;
}

void Subscription::require_daemon() const {
  if (!options_.daemon_id) {
    throw ClientError(get_name(ErrorCode::kForbidden), "only a daemon can boot, shut down, report failures or peer");
  }
}

DaemonChannel& Subscription::get_daemon() {
  require_daemon();
  return *daemon_;
}

DaemonId Subscription::get_daemon_id() const {
  require_daemon();
  return *options_.daemon_id;
}

EpochNumber Subscription::get_high_water_mark() const {
  return std::max<EpochNumber>(get_map().get_epoch(), cache_ ? cache_->get_cache().get_mark().epoch : EpochNumber{});
}

AttachmentListener::HeldEpoch Subscription::get_held_epoch() const {
  const ClusterMap map = get_map();
  const EpochNumber marked_epoch = get_high_water_mark();
  const EpochState& contents = map.get_state().contents;
  const RecordSet& records =
      contents.epoch == 0 || lacks_revocations(contents.sections) ? revocations_.get_records() : contents.records;
  if (marked_epoch > contents.epoch) {
    const pb::MapPosition proven = cache_->get_cache().get_mark().proven_epoch.to_position();
    return {marked_epoch, {}, records, is_mark_reliable(), proven.epoch() == marked_epoch ? proven.hash() : ""};
  }
  return {contents.epoch, contents.hash, records, is_mark_reliable()};
}

bool Subscription::handle_permitted_sections(SectionMask sections, EpochNumber relay_epoch) {
  if (relay_epoch < std::max<EpochNumber>(grant_epoch_, get_map().get_epoch())) return false;
  grant_epoch_ = relay_epoch;
  schedule_direct_connection({}, sections);
  return true;
}

Status Subscription::handle_generation(std::vector<UniqueDescriptor> descriptors, SectionMask sections) {
  std::vector<int> numbers;
  numbers.reserve(descriptors.size());
  for (const UniqueDescriptor& descriptor : descriptors) numbers.push_back(descriptor.get());
  Result<StoreReader> reader =
      StoreReader::open_generation(numbers, sections, {.previous = reader_ ? &*reader_ : nullptr});
  if (!reader) return reader.error();
  if (!reader_) {
    EpochState offered;
    reader->read_newest_epoch(offered);
    const Generation held_generation = read_generation(get_map().get_state().contents.records);
    if (Status status = check_generation_order(held_generation, read_generation(offered.records)); !status)
      return status;
    // The source keeps returning a later map of this process until the agent has reached it.
    const bool was_confirmed = reader->was_confirmed();
    const EpochNumber first_epoch = std::max<EpochNumber>({reader->get_epoch(), offered.epoch, get_map().get_epoch()});
    const ProvenEpoch proven_epoch =
        ProvenEpoch::from_state(get_map().get_epoch() > offered.epoch ? get_map().get_state().contents : offered);
    const bool may_be_older = reader->get_confirmation_time() < start_time_ - attachment_->get_clock_offset();
    if (cache_ && !cache_->try_defer_mark_to_agent(attachment_->get_agent_id(), first_epoch, may_be_older,
                                                   was_confirmed, proven_epoch)) {
      return Error{reader->is_writer_failing() ? ErrorCode::kIndexFailed : ErrorCode::kUnavailable,
                   "its map is unconfirmed, and may be older than one that this client has seen"};
    }
    set_state(SourceState::kAttached);
    for (const pb::HistoryQuery& query : past_maps_.get_unanswered_queries()) attachment_->request_history(query);
  }
  reader_ = *std::move(reader);
  is_following_store_ = true;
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
  const bool is_agent_failing = reader_ && reader_->is_writer_failing() && !is_denial(error.code);
  const Error cause = is_agent_failing ? make_agent_failure() : error;
  const SourceState previous_state = state_;
  const feed::TimePoint confirmation_time = get_confirmation_time();
  set_state(get_state_after_disconnect(state_, cause.code));
  if (direct_) {
    // The attachment fails again every second, so a relay that starts to feed learns the cause too.
    direct_->report_agent_error(attachment_->get_error());
    if (is_denial(cause.code) && is_stale()) record_agent_denial(cause, /*was_attached=*/false);
    return on_change_();
  }
  if (is_denial(cause.code)) {
    record_agent_denial(cause, previous_state == SourceState::kAttached);
  } else if (state_ != SourceState::kAgentFailing || cause.code == ErrorCode::kIndexFailed) {
    failures_.record_failure(cause, 0);
  }
  if (state_ == SourceState::kAwaitingFallback && previous_state != state_) {
    const bool may_restart = previous_state == SourceState::kAttached && error.code != ErrorCode::kTimeout;
    feed::Duration delay = kAgentRestartTime + std::random_device()() % kAgentRestartTime.count() * 1ms;
    if (options_.daemon_id) delay = limit_fallback_delay(delay, confirmation_time, os::BootClock::now());
    schedule_direct_connection(may_restart ? delay : 0ms, get_held_sections());
  }
  publish_state();
}

void Subscription::record_agent_denial(const Error& error, bool was_attached) {
  // An agent of release 0.4 names no epoch, but has delivered those before its denial of an attached subscriber.
  const EpochNumber next_epoch = was_attached ? get_map().get_epoch() + 1 : 0;
  failures_.raise_denial_epoch(std::max(attachment_->get_disconnect_epoch(), next_epoch));
  failures_.record_failure(error, 0);
}

Error Subscription::make_agent_failure() const {
  return {ErrorCode::kIndexFailed,
          fmt::format("agent {}: it cannot index the epochs after {}; its log names the record",
                      options_.agent_socket->string(), get_map().get_epoch())};
}

void Subscription::handle_history_page(const pb::HistoryPage& page) {
  const EpochRange safe_epochs = direct_ ? direct_->get_indexed_epochs() : attachment_->get_indexed_epochs();
  const ClusterMap map = get_map();
  past_maps_.handle_page(page, safe_epochs, direct_ ? direct_->get_sections() : map.get_state().contents.sections, map);
}

void Subscription::schedule_direct_connection(net::Clock::duration delay, SectionMask sections) {
  fallback_timer_.start_at(net::Clock::now() + delay, [this, sections] { connect_directly(sections); });
}

void Subscription::connect_directly(SectionMask sections) {
  if (!options_.allows_direct_connection) {
    if (state_ != SourceState::kAttaching) set_state(SourceState::kAwaitingAgent);
    return;
  }
  set_state(SourceState::kAwaitingFallback);
  if (cache_) cache_->store_permitted_sections(options_.sections == kPublishedSections ? sections : kUnknownSections);
  direct_ = std::make_unique<DirectConnection>(static_cast<DirectConnection::Owner&>(*this), poller_, config_, options_,
                                               sections, get_map(), cache_.get(), trial_program_.get());
  set_state(SourceState::kDirect);
  if (direct_->get_map().get_epoch() > get_map().get_epoch()) past_maps_.record_map(direct_->get_map());
  for (const pb::HistoryQuery& query : past_maps_.get_unanswered_queries())
    direct_->get_session().request_history(query);
  publish_state();
}

void Subscription::update_failure() {
  std::optional<Error> error;
  if (reader_ && reader_->is_writer_failing()) error = make_agent_failure();
  if (direct_ && direct_->find_index_error() != nullptr) error = *direct_->find_index_error();
  if (!error && is_connected() && !is_denial_current()) failures_.clear_failure();
  if (error && (!get_failure().error || get_failure().error->code != error->code)) failures_.record_failure(*error, 0);
}

// A stale relay or agent admits by its own epoch, which may precede another one's denial.
bool Subscription::is_denial_current() const {
  if (!failures_.has_denial()) return false;
  const EpochNumber denial_epoch = failures_.get_denial_epoch();
  if (!direct_) return is_stale() && get_map().get_epoch() < denial_epoch;
  return feed::is_stale(direct_->get_confirmation_time(), os::BootClock::now()) &&
         (denial_epoch == 0 || direct_->get_session().get_relay_epoch() < denial_epoch);
}

bool Subscription::is_connected() const {
  return direct_ ? direct_->get_session().is_connected() : reader_.has_value();
}

void Subscription::publish_direct_map() {
  const ClusterMap& map = direct_->get_map();
  const ClusterMap published_map = get_map();
  const EpochNumber published_epoch = published_map.get_epoch();
  const bool is_released = map.get_epoch() == published_epoch || direct_->try_release_map(published_epoch, start_time_);
  // A cached map may have fewer sections than the grant of its own epoch permits.
  const bool has_other_sections = map.get_epoch() == published_epoch &&
                                  map.get_state().contents.sections != published_map.get_state().contents.sections;
  if (has_other_sections || (is_released && map.get_epoch() > published_epoch)) source_.publish_map(map);
  source_.set_confirmation_time(is_released ? direct_->get_confirmation_time() : feed::kNeverConfirmed);
  if (is_released) announce_map(map);
}

void Subscription::publish_state() {
  CHECK_INVARIANT(reader_.has_value() == (state_ == SourceState::kAttached));
  CHECK_INVARIANT((direct_ != nullptr) == (state_ == SourceState::kDirect));
  update_failure();
  if (direct_) {
    publish_direct_map();
  } else if (reader_ && attachment_->get_clock_offset() != clock_offset_) {
    attach_reader();
  }
  is_mark_reliable_ = is_mark_reliable();
  if (cache_ && is_mark_reliable_) cache_->confirm_mark();
  if (daemon_ && daemon_->has_notices()) {
    if (daemon_->update_state()) return daemon_->repeat_notices();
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
  const bool is_daemon_changing = daemon_ && daemon_->is_changing_phase();
  if (attachment_) attachment_->set_epoch_notifications(options_.on_map || is_waiting_ || is_daemon_changing);
}

void Subscription::request_history(const pb::HistoryQuery& query) {
  if (direct_) {
    direct_->get_session().request_history(query);
  } else if (attachment_) {
    attachment_->request_history(query);
  }
}

void Subscription::require_client() const {
  if (options_.daemon_id) throw ClientError(get_name(ErrorCode::kForbidden), "only a client has attachments");
}

void Subscription::request_namespaces() {
  if (reader_) return attachment_->request_namespaces();
  pb::SubscriberRequest request;
  request.set_get_namespaces(true);
  if (direct_) direct_->get_session().send_request(std::move(request));
}

void Subscription::send_notice(const pb::DaemonNotice& notice) {
  if (reader_) return attachment_->send_notice(notice);
  pb::SubscriberRequest request;
  *request.mutable_notice() = notice;
  if (direct_) direct_->get_session().send_request(std::move(request));
}

bool Subscription::has_caught_up() const {
  return direct_ ? direct_->has_caught_up() && direct_->get_map().get_epoch() == get_map().get_epoch()
                 : reader_.has_value();
}

}  // namespace clustermap::client
