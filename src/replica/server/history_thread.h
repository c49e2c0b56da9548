#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "net/event_loop.h"
#include "replica/host.h"

namespace clustermap::replica {

// Reads history, so that a read which stalls on the disk does not stall the replica's event loop.
class HistoryThread {
 public:
  using Reply = std::shared_ptr<const google::protobuf::MessageLite>;
  // Runs on either thread, and must use nothing but its argument and its own captured values.
  using Reader = std::function<Reply(const store::History&)>;
  using ReplyHandler = std::function<void(const google::protobuf::MessageLite&)>;

  HistoryThread(net::EventLoop& loop, const store::History& history) : loop_(loop), history_(history) {}

  size_t get_read_count() const { return reads_.size(); }
  // Reads run in order, each on a history that is at least as new as at this call. The event loop calls `on_reply`, and
  // throws a store::StoreError of `reader`.
  void add_read(Reader reader, ReplyHandler on_reply);
  // The same for a reader that stores its own result.
  void add_task(const HistoryReader& reader, const net::Callback& on_done);

 private:
  struct Read {
    Reader reader;
    ReplyHandler on_reply;
  };

  void start_read();
  void finish_read(Reply reply);
  void run_thread(const std::stop_token& stop_token);

  net::EventLoop& loop_;
  const store::History& history_;
  std::deque<Read> reads_;  // The first one is running.

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::function<Reply()> task_;
  std::jthread thread_{std::bind_front(&HistoryThread::run_thread, this)};
};

}  // namespace clustermap::replica
