#pragma once

#include <pthread.h>

namespace clustermap::os {

// Defers pthread_cancel() of this thread while it exists. fork() is no cancellation point, so a pthread_atfork()
// handler must not contain one.
class CancellationBlocker {
 public:
  CancellationBlocker() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  CancellationBlocker(const CancellationBlocker&) = delete;
  ~CancellationBlocker() { pthread_setcancelstate(previous_state_, nullptr); }

 private:
  int previous_state_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace clustermap::os
