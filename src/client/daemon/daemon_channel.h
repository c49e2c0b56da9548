#pragma once

#include "client/daemon/peering_requests.h"
#include "client/daemon/status_sender.h"
#include "client/subscription/map_source.h"
#include "client/subscription/subscription_options.h"
#include "feed/daemon_notices.h"
#include "net/poller.h"

namespace clustermap::client {

// Everything that a daemon sends to the cluster: its notices, peering requests and status reports. It decides when each
// is sent or repeated, and runs the timers for that on `poller`. Not thread-safe.
class DaemonChannel {
 public:
  using NoticeChange = std::function<void(feed::DaemonNotices&, const RecordReader&)>;

  class Owner {
   public:
    virtual ~Owner() = default;
    // Whether the map of `source` is the newest that the current connection has offered.
    virtual bool has_caught_up() const = 0;
    // May drop `notice`.
    virtual void send_notice(const pb::DaemonNotice& notice) = 0;
    // Called after each repeat_notices(). It must call update_state().
    virtual void handle_daemon_change() = 0;
  };

  // `options` must have a `daemon_id`. A boot waits for a map that was confirmed at or after `start_time`.
  DaemonChannel(Owner& owner, net::Poller& poller, const MapSource& source, const SubscriptionOptions& options,
                feed::TimePoint start_time);

  // These four have the contracts of the Subscription methods of the same names.
  void change_notices(const NoticeChange& change);
  void change_peering_requests(const std::function<void(PeeringRequests&)>& change);
  void report_status(StatusNotices notices);
  feed::HeartbeatLog& get_heartbeats() { return notices_.get_heartbeats(); }

  feed::DaemonState get_state() const;
  // False until the first change_notices().
  bool has_notices() const { return notice_state_ != NoticeState::kUnused; }
  // Whether the daemon was booting or shutting down at the last update_state().
  bool is_changing_phase() const;
  // Call it whenever the map or the connection has changed, if has_notices(). Returns true if the caller must call
  // repeat_notices() now.
  [[nodiscard]] bool update_state();
  void repeat_notices();

  // An exception may have prevented the start of a timer. After one, call the first function at once, which allocates
  // no memory, and the second when the connections have started again.
  void suspend_notices();
  void send_peering_requests();

 private:
  // A daemon's notices depend on its own record, so they are repeated only on a map that has caught up.
  enum class NoticeState : uint8_t { kUnused, kAwaitingMap, kRepeating };

  NoticeState get_notice_state() const {
    return owner_.has_caught_up() ? NoticeState::kRepeating : NoticeState::kAwaitingMap;
  }
  void send_status_notices();

  Owner& owner_;
  const MapSource& source_;
  const feed::TimePoint start_time_;
  NoticeState notice_state_ = NoticeState::kUnused;
  feed::DaemonState state_;
  feed::DaemonNotices notices_;
  net::Poller::Timer notice_timer_;
  PeeringRequests peering_requests_;
  net::Poller::Timer peering_timer_;
  bool has_new_peering_requests_ = false;
  StatusSender status_sender_;
  net::Poller::Timer status_timer_;
};

}  // namespace clustermap::client
