#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "client/subscription/map_source.h"
#include "client/subscription/source_state.h"

namespace clustermap::client {

// Decides which failure a Subscription shows to its application. No other failure replaces a denial of the identity.
class FailureTracker {
 public:
  // The last failure of a connection or an attempt. A denial stands until the identity is accepted again.
  struct Failure {
    std::optional<Error> error{};
    uint64_t count = 0;
    uint64_t denial_count = 0;
    EpochNumber relay_epoch = 0;
  };

  explicit FailureTracker(const MapSource& source) : source_(source) {}

  // `relay_epoch` is that of the relay which has refused, or 0.
  void record_failure(const Error& error, EpochNumber relay_epoch);
  // Call it before record_failure() for a denial that is known to hold in `epoch`.
  void raise_denial_epoch(EpochNumber epoch) { denial_epoch_ = std::max(denial_epoch_, epoch); }
  // The counts stay.
  void clear_failure();

  const Failure& get_failure() const { return failure_; }
  bool has_denial() const { return failure_.error && is_denial(failure_.error->code); }
  // The latest epoch in which the current denial is known to hold, or 0.
  EpochNumber get_denial_epoch() const { return denial_epoch_; }
  // Thread-safe. As has_denial(), but false for a denial in an epoch before that of the subscriber's map.
  bool is_denied() const { return is_denied_; }

 private:
  const MapSource& source_;
  Failure failure_;
  EpochNumber denial_epoch_ = 0;
  std::atomic<bool> is_denied_ = false;
};

}  // namespace clustermap::client
