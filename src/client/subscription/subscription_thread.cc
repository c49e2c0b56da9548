#include "client/subscription/subscription_thread.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>

#include "os/system_call.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxQueuedTaskCount = 4096;
constexpr auto kFirstAttachmentTimeout = 250ms;

std::string describe_status(const SubscriptionStatus& status) {
  if (!status.daemon.message.empty()) return status.daemon.message;
  if (status.is_connected && !status.error_message.empty())
    return fmt::format("its map is stale ({})", status.error_message);
  if (status.is_connected) return status.is_stale ? "its map is stale" : "it is connected";
  if (status.error_code.empty()) return "it is connecting";
  return fmt::format("it is disconnected ({}: {})", status.error_code, status.error_message);
}

}  // namespace

SubscriptionThread::SubscriptionThread(const ClientConfig& config, SubscriptionOptions options,
                                       std::function<void(const SubscriptionStatus&)> on_status)
    : on_status_(std::move(on_status)),
      wakeup_descriptor_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      subscription_(config, std::move(options)) {
  subscription_.set_change_handler([this] { publish_status(); });
  const Deadline deadline = std::chrono::steady_clock::now() + kFirstAttachmentTimeout;
  while (subscription_.is_attaching() && std::chrono::steady_clock::now() < deadline) {
    pollfd descriptor{subscription_.get_descriptor(), POLLIN, 0};
    poll(&descriptor, 1, 10);
    subscription_.process_events();
  }
  // Loads the cache if the agent has failed.
  subscription_.process_events();
  publish_status();
}

void SubscriptionThread::run() {
  std::array descriptors{pollfd{subscription_.get_descriptor(), POLLIN, 0},
                         pollfd{wakeup_descriptor_.get(), POLLIN, 0}};
  while (true) {
    poll(descriptors.data(), descriptors.size(), -1);
    if (descriptors[0].revents != 0) subscription_.process_events();
    if (descriptors[1].revents == 0) continue;
    eventfd_t count = 0;
    eventfd_read(wakeup_descriptor_.get(), &count);
    std::unique_lock lock(mutex_);
    if (is_stopping_) return;
    const auto tasks = std::exchange(tasks_, {});
    const bool has_waiters = waiter_count_ > 0;
    lock.unlock();
    subscription_.run_or_restart([&] { subscription_.set_waiting(has_waiters); });
    for (const Task& task : tasks) subscription_.run_or_restart([&] { task(subscription_); });
    started_task_count_ += tasks.size();
    subscription_.run_or_restart([this] { publish_status(); });
  }
}

void SubscriptionThread::stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
  wake_thread();
}

SubscriptionStatus SubscriptionThread::get_status() const {
  if (subscription_.is_forked()) return {{.error_code = get_name(ErrorCode::kForked), .error_message = kForkedMessage}};
  const std::lock_guard lock(mutex_);
  SubscriptionStatus status = status_;
  status.update_staleness(subscription_.is_stale());
  return status;
}

void SubscriptionThread::post_task(Task task) {
  subscription_.require_own_process();
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return is_stopping_ || tasks_.size() < kMaxQueuedTaskCount; });
  if (is_stopping_) return;
  tasks_.push_back(std::move(task));
  ++posted_task_count_;
  wake_thread();
}

ClusterMap SubscriptionThread::wait_until(
    const std::function<bool(const SubscriptionStatus&, const ClusterMap&)>& is_satisfied, Deadline deadline,
    std::string_view description) {
  subscription_.require_own_process();
  std::unique_lock lock(mutex_);
  const uint64_t task_count = posted_task_count_;
  const uint64_t previous_denial_count = denial_count_;
  SubscriptionStatus status;
  ClusterMap map;
  const auto check_condition = [&] {
    status = status_;
    status.update_staleness(subscription_.is_stale());
    map = subscription_.get_map();
    return finished_task_count_ >= task_count && is_satisfied(status, map);
  };
  if (check_condition()) return map;

  if (waiter_count_++ == 0) wake_thread();
  bool is_done = false;
  condition_.wait_until(lock, deadline, [&] {
    is_done = check_condition();
    return is_done || is_stopping_ || denial_count_ != previous_denial_count;
  });
  if (--waiter_count_ == 0) wake_thread();
  if (is_done) return map;
  if (is_stopping_) {
    throw ClientError(get_name(ErrorCode::kCancelled),
                      fmt::format("the client closed while waiting for {}", description));
  }
  if (denial_count_ != previous_denial_count) throw ClientError(get_name(last_denial_.code), last_denial_.message);
  throw ClientError(get_name(ErrorCode::kTimeout), fmt::format("timeout waiting for {}; the client has epoch {} and {}",
                                                               description, map.get_epoch(), describe_status(status)));
}

ClusterMap SubscriptionThread::fetch_past_map(PastMaps::Request request) {
  const auto result = std::make_shared<std::optional<Result<ClusterMap>>>();
  request.on_result = [this, result](Result<ClusterMap> value) {
    const std::lock_guard lock(mutex_);
    *result = std::move(value);
    condition_.notify_all();
  };
  post_task([request](Subscription& subscription) { subscription.request_past_map(request); });
  wait_until([&](const auto&, const auto&) { return result->has_value(); }, request.deadline,
             fmt::format("past epoch {}", request.epoch));
  return get_value_or_throw(std::move(**result));
}

void SubscriptionThread::publish_status() {
  const SubscriptionStatus status = subscription_.get_status();
  const Subscription::Failure& failure = subscription_.get_failure();
  std::unique_lock lock(mutex_);
  const bool has_changed = status != std::exchange(status_, status);
  if (std::exchange(denial_count_, failure.denial_count) != failure.denial_count) last_denial_ = *failure.error;
  finished_task_count_ = started_task_count_;
  lock.unlock();
  condition_.notify_all();
  if (has_changed) on_status_(status);
}

void SubscriptionThread::wake_thread() const { eventfd_write(wakeup_descriptor_.get(), 1); }

}  // namespace clustermap::client
