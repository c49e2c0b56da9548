#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/transport/session_epochs.h"
#include "client/transport/session_group.h"
#include "feed/subscriber_effects.h"

namespace clustermap::client {

struct SessionOptions {
  // The identity: set exactly one of these four.
  std::optional<DaemonId> daemon_id{};
  std::string client_name{};
  std::string agent_host{};
  std::string relay_name{};  // Proved by SessionGroupOptions::identity_file, without `private_key`.
  std::string instance_id{};
  std::string private_key{};                // The 32-byte Ed25519 seed.
  VerifiedEpochPtr cached_epoch{};          // The epoch to resume from; nullptr requests a snapshot.
  std::string source_address{};             // The local IP address to bind; empty lets the kernel choose.
  bool follows_permitted_sections = false;  // See SubscriberHello.
  std::string client_host{};                // Likewise.
  pb::MapPosition mark{};                   // Likewise.
};

// A listener may call its session, but must not destroy any session of the group. During a call, the session's getters
// describe what the listener has received so far.
class SessionListener {
 public:
  virtual ~SessionListener() = default;

  // Epochs strictly increase, except that a change of the interest may repeat one. One without a delta came from a
  // snapshot, so epochs before it may have been skipped.
  virtual void handle_epoch(const VerifiedEpochPtr& epoch) = 0;
  // The listener's epoch, if it has not applied the session's. The session then reports that one as delivered, and
  // confirms no barrier.
  virtual std::optional<EpochNumber> get_lagging_epoch() const { return std::nullopt; }
  // is_connected(), has_caught_up() or is_stale() may have changed.
  virtual void handle_status_change() {}
  // get_confirmation_time() has changed.
  virtual void handle_confirmation() {}
  // A new connection feeds the session, after a reconnect or a failover. Its relay knows nothing of earlier requests.
  virtual void handle_feed_start(const feed::FeedStart& /*start*/) {}
  // The session has no connection, because one has ended or an attempt has failed; it retries with backoff whatever the
  // cause. `error.code` is that of RelayEvent.Disconnect (such as `revoked`), `connection_failed`, `connection_closed`,
  // `tls_error`, `timeout`, `malformed`, or a verification error.
  virtual void handle_disconnect(const Error& /*error*/) {}
  // The revocations of certificates, for a session without the topology section. They come from `revocations` events.
  virtual const RecordReader* get_revocations() const { return nullptr; }
  // Answers request_history(). `page` is unverified.
  virtual void handle_history_page(const pb::HistoryPage& /*page*/) {}
  // A restoring generation asks for `report`, whose only answer so far is the session's epoch. The listener adds its
  // high-water mark, or what it knows of the subscribers below it.
  virtual void complete_positions(pb::PositionReport& /*report*/) {}
  // `agent_admission`, `barrier_epoch`, `disconnect` (before handle_disconnect()), and any other event of the feeding
  // connection that the session does not consume.
  virtual void handle_relay_event(const pb::RelayEvent& /*event*/) {}
};

// Runs a feed::Subscriber on TLS sockets until it is destroyed: one stream of verified epochs, whichever relays supply
// it. An agent or a relay also keeps a standby connection. Use it on the thread that calls
// SessionGroup::process_events(). Nothing blocks.
class Session {
 public:
  class Implementation;

  // `listener` must outlive the session. Throws std::invalid_argument for a malformed key or source address.
  Session(SessionGroup& group, const SessionOptions& options, SessionListener& listener);
  ~Session();

  // nullptr until the first epoch.
  const VerifiedEpochPtr& get_epoch() const;
  // During handle_epoch(), the last of the epochs that arrived together. The listener receives them back to back.
  EpochNumber get_batch_end_epoch() const;
  // A relay has accepted the hello.
  bool is_connected() const;
  // Connected, and holds at least the epoch of the relay's latest heartbeat.
  bool has_caught_up() const;
  // The newest that the feeding relay has announced, or 0.
  EpochNumber get_relay_epoch() const;
  // get_epoch() has every command that was acknowledged before this time. feed::kNeverConfirmed while disconnected.
  feed::TimePoint get_confirmation_time() const;
  // Whether the confirmation time is, at this call, feed::kMaxFreshAge or longer ago.
  bool is_stale() const;
  // Asks for a read barrier, so that get_confirmation_time() soon reaches the time of this call. Calls are coalesced.
  void request_confirmation();
  // The request is repeated on each new connection until it is answered.
  void request_history(const pb::HistoryQuery& query);
  // Sends `request`, such as a DownstreamReport, on the feeding connection. Drops it unless is_connected().
  void send_request(pb::SubscriberRequest request);

  // For an agent; see feed::Subscriber::request_interest().
  void request_interest(InterestPtr interest);

  // The remaining functions are for a daemon that lives only as long as its session; see feed::DaemonNotices.
  // It serves no requests, and so boots with every feature.
  void boot_daemon(std::vector<std::string> addresses);
  void shut_down_daemon();
  // The current epoch shows this instance as up. False for any other identity.
  bool is_daemon_up() const;
  // See feed::HeartbeatLog. The heartbeat is one that was sent and has ended just now.
  std::vector<DaemonId> list_witness_daemons();
  void record_heartbeat(DaemonId peer_id, bool is_answered);
  // Concerns the boot of `target_id` in the current epoch; has no effect if that daemon is not up.
  void report_failure(DaemonId target_id);
  void withdraw_failure_report(DaemonId target_id);

 private:
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace clustermap::client
