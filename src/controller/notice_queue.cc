#include "controller/notice_queue.h"

#include "protocol/relay_control.pb.h"

namespace clustermap::controller {
namespace {

constexpr std::chrono::milliseconds kSliceDuration{3};
// The loop reads its socket once per iteration. Without a pause it would read no faster than the slices run, and the
// backlog would form in the socket, ahead of failure reports and epochs.
constexpr std::chrono::microseconds kPauseDuration{300};

}  // namespace

void NoticeQueue::add_message(const pb::RoutedMessage& message) {
  pb::DaemonNoticeBatchHeader header;
  if (!header.ParseFromString(message.payload())) return;
  if (!header.is_bulk() && (!header.has_query() || messages_.empty())) return on_message_(message);
  if (queued_bytes_ + message.payload().size() > kMaxQueuedBytes) return;
  queued_bytes_ += message.payload().size();
  messages_.push_back(message);
  if (messages_.size() == 1) timer_.start_once({}, [this] { run_slice(); });
}

void NoticeQueue::run_slice() {
  const net::Clock::time_point end_time = net::Clock::now() + kSliceDuration;
  do {
    on_message_(messages_.front());
    queued_bytes_ -= messages_.front().payload().size();
    messages_.pop_front();
  } while (!messages_.empty() && net::Clock::now() < end_time);
  if (!messages_.empty()) timer_.start_once(kPauseDuration, [this] { run_slice(); });
}

}  // namespace clustermap::controller
