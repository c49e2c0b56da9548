#include "client/subscription/failure_tracker.h"

namespace clustermap::client {

void FailureTracker::record_failure(const Error& error, EpochNumber relay_epoch) {
  ++failure_.count;
  if (is_denial(error.code)) {
    ++failure_.denial_count;
    raise_denial_epoch(relay_epoch);
    if (denial_epoch_ == 0 || denial_epoch_ >= source_.get_map().get_epoch()) is_denied_ = true;
  } else if (has_denial()) {
    return;
  }
  failure_.error = error;
  failure_.relay_epoch = relay_epoch;
}

void FailureTracker::clear_failure() {
  failure_.error.reset();
  denial_epoch_ = 0;
  is_denied_ = false;
}

}  // namespace clustermap::client
