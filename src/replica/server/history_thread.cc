#include "replica/server/history_thread.h"

#include <utility>

namespace clustermap::replica {

void HistoryThread::add_read(Reader reader, ReplyHandler on_reply) {
  reads_.push_back({std::move(reader), std::move(on_reply)});
  if (reads_.size() == 1) start_read();
}

void HistoryThread::add_task(const HistoryReader& reader, const net::Callback& on_done) {
  add_read(
      [reader](const store::History& history) {
        reader(history);
        return std::make_shared<pb::ReplicaEvent>();
      },
      [on_done](const google::protobuf::MessageLite&) { on_done(); });
}

void HistoryThread::start_read() {
  const std::lock_guard lock(mutex_);
  task_ = [reader = reads_.front().reader, snapshot = history_.take_snapshot()]() mutable {
    store::WriteBuffer buffer(std::move(snapshot.writes));
    store::History history(buffer, snapshot);
    return reader(history);
  };
  condition_.notify_one();
}

void HistoryThread::finish_read(Reply reply) {
  const Read read = std::move(reads_.front());
  reads_.pop_front();
  if (!reads_.empty()) start_read();
  // Rows of the snapshot may have been trimmed meanwhile. Only the current history can tell that from corruption.
  if (!reply) reply = read.reader(history_);
  read.on_reply(*reply);
}

void HistoryThread::run_thread(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait(lock, stop_token, [this] { return task_ != nullptr; })) return;
    const auto task = std::exchange(task_, nullptr);
    lock.unlock();
    try {
      loop_.post([this, reply = task()] { finish_read(reply); });
    } catch (const std::exception&) {
      loop_.post([this] { finish_read(nullptr); });
    }
  }
}

}  // namespace clustermap::replica
