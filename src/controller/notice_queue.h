#pragma once

#include <deque>
#include <functional>

#include "net/event_loop.h"
#include "protocol/local.pb.h"

namespace clustermap::controller {

// Keeps the notices about PGs, whose volume grows with the number of PGs, from delaying the others. It passes each
// other DaemonNoticeBatch on at once, and these in short slices between which the event loop runs. A gateway's query
// waits with them, so that its answer rests on every report that preceded it.
class NoticeQueue {
 public:
  using Handler = std::function<void(const pb::RoutedMessage&)>;

  // Further batches are dropped, as by the replica if the controller does not read them.
  static constexpr size_t kMaxQueuedBytes = 32 << 20;

  NoticeQueue(net::EventLoop& loop, Handler on_message) : on_message_(std::move(on_message)), timer_(loop) {}

  void add_message(const pb::RoutedMessage& message);

 private:
  void run_slice();

  Handler on_message_;
  net::Timer timer_;
  std::deque<pb::RoutedMessage> messages_;
  size_t queued_bytes_ = 0;
};

}  // namespace clustermap::controller
