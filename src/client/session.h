#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/session_epochs.h"
#include "client/session_group.h"

namespace clustermap::client {

struct SessionOptions {
  std::optional<DaemonId> daemon_id{};  // Absent for a client.
  std::string client_name{};
  std::string instance_id{};
  std::string private_key{};        // The 32-byte Ed25519 seed.
  VerifiedEpochPtr cached_epoch{};  // The epoch to resume from; nullptr requests a snapshot.
  std::string source_address{};     // The local IP address to bind; empty lets the kernel choose.
};

// A listener may call its session, but must not destroy any session of the group.
class SessionListener {
 public:
  virtual ~SessionListener() = default;

  // Epochs strictly increase. One without a delta came from a snapshot, so epochs before it may have been skipped.
  virtual void handle_epoch(const VerifiedEpochPtr& epoch) = 0;
  // is_connected() or is_stale() has changed.
  virtual void handle_status_change() {}
  // A connection or an attempt has ended; the session retries with backoff whatever the cause. `error.code` is that of
  // RelayEvent.Disconnect (such as `revoked`), `connection_failed`, `timeout`, `malformed`, or a verification error.
  virtual void handle_disconnect(const Error& /*error*/) {}
  // Answers request_past_epoch(). `delta` is unverified, and nullptr if the relay does not retain the epoch.
  virtual void handle_past_epoch(EpochNumber /*epoch*/, const pb::EpochDelta* /*delta*/) {}
};

// One subscriber's connection to the cluster. It connects, authenticates, verifies every epoch and reconnects with
// jitter until it is destroyed. It prefers the standalone relays that the map lists, and leaves a stale relay only for
// one that is fresh. After a failover it returns to its preferred relay within about 40 s of that relay's return.
// Use it on the thread that calls SessionGroup::process_events(); only DNS lookups block.
class Session {
 public:
  class Implementation;

  // `listener` must outlive the session. Throws std::invalid_argument for a malformed key or source address.
  Session(SessionGroup& group, SessionOptions options, SessionListener& listener);
  ~Session();

  // nullptr until the first epoch.
  const VerifiedEpochPtr& get_epoch() const;
  // The relay has accepted the hello.
  bool is_connected() const;
  // Connected, and holds at least the epoch of the relay's latest heartbeat.
  bool has_caught_up() const;
  // False only after catching up with a relay that has quorum and is not silent.
  bool is_stale() const;
  // The request is repeated on each new connection until it is answered.
  void request_past_epoch(EpochNumber epoch);

  // The remaining functions are for daemons. Each notice is repeated every second until the map shows its effect.

  // Boots with `addresses` (IP:PORT), sends beacons while up, and boots again after being marked down, unless another
  // instance of the daemon has booted since.
  void boot_daemon(std::vector<std::string> addresses);
  // Asks to be marked down, and ends boot_daemon().
  void shut_down_daemon();
  // The current epoch shows this instance as up.
  bool is_daemon_up() const;
  // Concerns the boot of `target_id` in the current epoch; has no effect if that daemon is not up.
  void report_failure(DaemonId target_id);
  void withdraw_failure_report(DaemonId target_id);

 private:
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace clustermap::client
