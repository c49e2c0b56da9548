#include "client/subscription.h"

#include <fmt/core.h>

namespace clustermap::client {
namespace {

constexpr size_t kMaxQueuedTaskCount = 4096;

bool is_denial(const Error& error) {
  return error.code == ErrorCode::kRevoked || error.code == ErrorCode::kBlocklisted ||
         error.code == ErrorCode::kUnauthenticated;
}

std::string describe_status(const ClientStatus& status) {
  if (status.is_connected) return status.is_stale ? "its map is stale" : "it is connected";
  if (status.error_code.empty()) return "it is connecting";
  return fmt::format("it is disconnected ({}: {})", status.error_code, status.error_message);
}

}  // namespace

Subscription::Subscription(const ClientConfig& config, SectionMask sections, SessionOptions options,
                           std::unique_ptr<MapCache> cache, CallbackDispatcher& dispatcher)
    : dispatcher_(dispatcher),
      cache_(std::move(cache)),
      past_maps_([this](EpochNumber epoch) { session_->request_past_epoch(epoch); }),
      group_(config, sections) {
  const auto empty_epoch = std::make_shared<VerifiedEpoch>();
  empty_epoch->state.sections = sections;
  install_epoch(empty_epoch);
  if (cache_) options.cached_epoch = cache_->load_epoch(sections);
  if (options.cached_epoch) install_epoch(options.cached_epoch);
  cached_epoch_ = newest_map_.get_epoch();
  session_.emplace(group_, std::move(options), static_cast<SessionListener&>(*this));
  publish_state();
}

void Subscription::run() {
  while (true) {
    std::unique_lock lock(mutex_);
    if (is_stopping_) return;
    const auto tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (const auto& task : tasks) task(*session_);
    if (cache_) cache_->poll_snapshot();
    publish_state();
    group_.process_events(std::chrono::seconds(1));
  }
}

void Subscription::stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
  group_.interrupt_wait();
}

void Subscription::post_task(std::function<void(Session&)> task) {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return is_stopping_ || tasks_.size() < kMaxQueuedTaskCount; });
  if (is_stopping_) return;
  tasks_.push_back(std::move(task));
  group_.interrupt_wait();
}

ClusterMap Subscription::get_map() const {
  const std::lock_guard lock(mutex_);
  return published_.map;
}

ClientStatus Subscription::get_status() const {
  const std::lock_guard lock(mutex_);
  return published_.status;
}

ClusterMap Subscription::wait_until(const std::function<bool(const PublishedState&)>& is_satisfied, Deadline deadline,
                                    std::string_view description) {
  std::unique_lock lock(mutex_);
  const auto previous_denial = last_denial_;
  condition_.wait_until(lock, deadline,
                        [&] { return is_satisfied(published_) || is_stopping_ || last_denial_ != previous_denial; });
  if (is_satisfied(published_)) return published_.map;
  if (is_stopping_) throw ClientError("cancelled", fmt::format("the client closed while waiting for {}", description));
  if (last_denial_ != previous_denial) throw ClientError(get_name(last_denial_->code), last_denial_->message);
  throw ClientError("timeout", fmt::format("timeout waiting for {}; the client has epoch {} and {}", description,
                                           published_.map.get_epoch(), describe_status(published_.status)));
}

ClusterMap Subscription::fetch_past_map(EpochNumber epoch, const ClusterMap& base_map, Deadline deadline) {
  const auto result = std::make_shared<std::optional<Result<ClusterMap>>>();
  const auto store_result = [this, result](Result<ClusterMap> value) {
    const std::lock_guard lock(mutex_);
    *result = std::move(value);
    condition_.notify_all();
  };
  post_task([=, this](Session&) { past_maps_.add_request({epoch, base_map, deadline, store_result}); });
  wait_until([&](const PublishedState&) { return result->has_value(); }, deadline, fmt::format("past epoch {}", epoch));
  return get_value_or_throw(std::move(**result));
}

void Subscription::handle_epoch(const VerifiedEpochPtr& epoch) {
  if (cache_) cache_->store_epoch(*epoch);
  install_epoch(epoch);
  publish_state();
}

void Subscription::handle_disconnect(const Error& error) {
  // A denial stands until a relay accepts the identity, whatever other errors follow it.
  if (is_denial(error) || !is_denial(connection_error_)) connection_error_ = error;
  publish_state();
  if (!is_denial(error)) return;
  const std::lock_guard lock(mutex_);
  last_denial_ = std::make_shared<Error>(error);
  condition_.notify_all();
}

void Subscription::install_epoch(const VerifiedEpochPtr& epoch) {
  newest_map_ = advance_map(newest_map_, epoch);
  past_maps_.record_map(newest_map_);
}

bool Subscription::try_release_map() {
  const EpochNumber epoch = newest_map_.get_epoch();
  if (epoch <= published_.map.get_epoch()) return false;
  // A relay reuses its snapshots, so one may predate this client's own grant.
  if (published_.map.get_epoch() == 0 && epoch != cached_epoch_ && !session_->has_caught_up()) return false;
  return !cache_ || cache_->try_raise_mark(epoch, session_->is_stale());
}

void Subscription::publish_state() {
  // This thread is the only writer of published_, so it reads without the lock.
  PublishedState state = published_;
  const bool has_new_map = try_release_map();
  if (has_new_map) state.map = newest_map_;
  const bool is_map_withheld = state.map.get_epoch() < newest_map_.get_epoch();
  if (session_->is_connected()) connection_error_ = {};
  state.is_daemon_up = !is_map_withheld && session_->is_daemon_up();
  state.status = {.is_connected = session_->is_connected(),
                  .is_stale = is_map_withheld || session_->is_stale(),
                  .is_denied = is_denial(connection_error_),
                  .error_code = connection_error_.message.empty() ? "" : get_name(connection_error_.code),
                  .error_message = connection_error_.message,
                  .cache_error = cache_ ? cache_->get_error() : ""};
  {
    const std::lock_guard lock(mutex_);
    std::swap(published_, state);
  }
  condition_.notify_all();
  if (has_new_map) dispatcher_.queue_map(published_.map);
  if (published_.status != state.status) dispatcher_.queue_status(published_.status);
}

}  // namespace clustermap::client
