#include "client/daemon/daemon_channel.h"

#include "client/index/map_state.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;
using Phase = feed::DaemonState::Phase;

// A daemon decides on many PGs after one epoch. The requests of this period share a notice.
constexpr std::chrono::milliseconds kPeeringGatherDelay = 3ms;
// An agent sends no event for a confirmation.
constexpr feed::Duration kDeferredBootPollInterval = 20ms;

}  // namespace

DaemonChannel::DaemonChannel(Owner& owner, net::Poller& poller, const MapSource& source,
                             const SubscriptionOptions& options, feed::TimePoint start_time)
    : owner_(owner),
      source_(source),
      start_time_(start_time),
      notices_(*options.daemon_id, options.instance_id, std::bind_front(&Owner::send_notice, &owner)),
      notice_timer_(poller),
      peering_requests_(*options.daemon_id, std::bind_front(&Owner::send_notice, &owner)),
      peering_timer_(poller),
      status_timer_(poller) {}

void DaemonChannel::change_notices(const NoticeChange& change) {
  const ClusterMap map = source_.get_map();
  change(notices_, map.get_state().contents.records);
  // A report is sent by `change` itself, and repeating all notices for each of many reports would flood the relay.
  if (notice_state_ == NoticeState::kUnused || get_state() != state_) repeat_notices();
}

feed::DaemonState DaemonChannel::get_state() const {
  const feed::TimePoint confirmation_time = source_.get_confirmation_time();
  return notices_.get_state(source_.get_map().get_state().contents.records, confirmation_time);
}

bool DaemonChannel::is_changing_phase() const {
  return state_.phase == Phase::kBooting || state_.phase == Phase::kShuttingDown;
}

bool DaemonChannel::update_state() {
  const bool was_repeating = std::exchange(notice_state_, get_notice_state()) == NoticeState::kRepeating;
  const bool was_up = std::exchange(state_, get_state()).phase == Phase::kUp;
  // The notices must see this process's own boot, or they would take the id back from a successor.
  const bool has_booted = !was_up && state_.phase == Phase::kUp;
  return notice_state_ == NoticeState::kRepeating && (!was_repeating || has_booted);
}

void DaemonChannel::suspend_notices() {
  if (notice_state_ == NoticeState::kRepeating) notice_state_ = NoticeState::kAwaitingMap;
}

void DaemonChannel::repeat_notices() {
  notice_state_ = get_notice_state();
  const bool is_fresh = !feed::is_stale(source_.get_confirmation_time(), os::BootClock::now()) &&
                        source_.get_confirmation_time() >= start_time_;
  if (notice_state_ == NoticeState::kRepeating && (is_fresh || !notices_.is_boot_deferred()))
    notices_.repeat_notices(source_.get_map().get_state().contents.records, os::BootClock::now(), is_fresh);
  const feed::Duration delay =
      notices_.is_boot_deferred() ? kDeferredBootPollInterval : feed::DaemonNotices::kRepeatInterval;
  notice_timer_.start_at(net::Clock::now() + delay, [this] { repeat_notices(); });
  owner_.handle_daemon_change();
}

void DaemonChannel::change_peering_requests(const std::function<void(PeeringRequests&)>& change) {
  change(peering_requests_);
  if (std::exchange(has_new_peering_requests_, true)) return;
  peering_timer_.start_at(net::Clock::now() + kPeeringGatherDelay, [this] { send_peering_requests(); });
}

void DaemonChannel::send_peering_requests() {
  has_new_peering_requests_ = false;
  const ClusterMap map = source_.get_map();
  const bool can_send = owner_.has_caught_up() && notices_.is_up(map.get_state().contents.records);
  peering_requests_.send_due_requests(map, can_send, os::BootClock::now());
  if (!peering_requests_.has_pending_requests()) return;
  peering_timer_.start_at(net::Clock::now() + PeeringRequests::kPollInterval, [this] { send_peering_requests(); });
}

void DaemonChannel::report_status(StatusNotices notices) {
  status_sender_.add_report(std::move(notices));
  send_status_notices();
}

void DaemonChannel::send_status_notices() {
  if (!status_sender_.send_due_notices(std::bind_front(&Owner::send_notice, &owner_), os::BootClock::now())) return;
  status_timer_.start_at(net::Clock::now() + StatusSender::kPollInterval, [this] { send_status_notices(); });
}

}  // namespace clustermap::client
