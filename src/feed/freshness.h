#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "os/boot_clock.h"

namespace clustermap::feed {

// The feed reads no clock: callers pass readings of os::BootClock, or of a simulated clock.
using TimePoint = os::BootClock::time_point;
using Duration = os::BootClock::duration;

// The confirmation time of an epoch that has never been confirmed.
inline constexpr TimePoint kNeverConfirmed = TimePoint::min();
// Whoever reports fresh has every epoch that was acknowledged longer ago than this.
inline constexpr Duration kMaxFreshAge = std::chrono::seconds(3);

inline bool is_stale(TimePoint confirmation_time, TimePoint now) { return confirmation_time <= now - kMaxFreshAge; }

// The answer to the request `nonce`: `epoch` has every write that was acknowledged `age` before the answer was made.
struct Confirmation {
  uint64_t nonce = 0;
  EpochNumber epoch = 0;  // The sender's newest.
  std::string hash;       // Empty if the sender cannot name it; any epoch from `epoch` on then qualifies.
  Duration age{};
};

// Tracks the confirmation time: the latest time by which every acknowledged write is in the epoch that the owner holds.
// An answer is made after its request is sent, so the request's time minus the answer's age is such a time, however
// long either message was delayed. Several upstreams may answer.
class Freshness {
 public:
  // Returns the nonce of a request that is sent at `now` or later.
  uint64_t start_request(TimePoint now);
  // Takes effect once the owner holds `confirmation.epoch`. Ignores an unknown nonce and an epoch below `held_epoch`.
  // Returns false, as handle_epoch() does, if the hashes differ.
  bool handle_confirmation(Confirmation confirmation, EpochNumber held_epoch, std::string_view held_hash);
  // Call it for every epoch that the owner installs. A confirmation whose hash was skipped is dropped. Returns false,
  // and resets the confirmation time, if an upstream has confirmed another hash for `epoch`.
  bool handle_epoch(EpochNumber epoch, std::string_view hash) { return pending_.empty() || apply_pending(epoch, hash); }
  // Call it before the owner installs a snapshot, which need not descend from the epoch that was confirmed.
  void handle_snapshot() { confirmation_time_ = kNeverConfirmed; }
  // Forgets every confirmation, and ignores the answers to earlier requests.
  void reset_confirmation();

  TimePoint get_confirmation_time() const { return confirmation_time_; }
  bool is_stale(TimePoint now) const { return feed::is_stale(confirmation_time_, now); }

 private:
  struct PendingConfirmation {
    EpochNumber epoch;
    std::string hash;
    TimePoint time;
  };

  bool apply_pending(EpochNumber epoch, std::string_view hash);

  TimePoint confirmation_time_ = kNeverConfirmed;
  std::vector<PendingConfirmation> pending_;
  // A nonce is the time of its request, so no table of requests is needed.
  uint64_t first_nonce_ = 1;
  uint64_t last_nonce_ = 0;
};

}  // namespace clustermap::feed
