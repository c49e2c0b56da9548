#include "worker_client/zygote_process.h"

#include <spdlog/spdlog.h>

namespace clustermap {
namespace {

// The zygote needs installs only before a fork, so they are batched off the commit path.
constexpr auto kInstallBatchDelay = std::chrono::milliseconds(20);
constexpr size_t kChunkBytes = 64 << 10;
constexpr size_t kMaxQueuedSnapshotBytes = 8 << 20;

}  // namespace

ZygoteProcess::ZygoteProcess(net::EventLoop& loop, const std::filesystem::path& module_directory, RecordSet records,
                             net::Clock::duration start_delay, net::Callback on_exit)
    : loop_(loop), snapshot_(std::move(records)) {
  connection_->start({.on_frame = [](std::string_view) {}, .on_close = [](const std::string&) {}});
  start_timer_.start_once(start_delay, [this, module_directory, on_exit = std::move(on_exit)] {
    try {
      const UniqueDescriptor inherited_socket = std::move(control_.remote);
      process_.emplace(loop_, std::vector<std::string>{"worker", "--module-directory", module_directory},
                       inherited_socket.get(), [on_exit](int /*wait_status*/) { on_exit(); });
    } catch (const std::system_error& error) {
      spdlog::error("worker_start_failed error={}", error.what());
      on_exit();
      return;
    }
    send_snapshot_chunk();
  });
}

void ZygoteProcess::send_install(const pb::WorkerRequest::Install& install) {
  if (pending_requests_.empty() || pending_requests_.back().has_start_executor() ||
      pending_requests_.back().encoded_installs().size() > kChunkBytes) {
    pending_requests_.emplace_back();
  }
  install.AppendToString(pending_requests_.back().mutable_encoded_installs());
  pending_bytes_ += install.GetCachedSize();
  if (!snapshot_ && !send_timer_.is_pending()) {
    send_timer_.start_once(kInstallBatchDelay, [this] { send_pending_requests(); });
  }
}

net::ConnectionPtr ZygoteProcess::start_executor() {
  pending_requests_.emplace_back().set_start_executor(true);
  if (!snapshot_) send_pending_requests();
  return pass_new_socket();
}

net::ConnectionPtr ZygoteProcess::pass_new_socket() {
  SocketPair sockets = create_socket_pair();
  send_descriptor(control_.local.get(), sockets.remote.get());
  return net::adopt_unix_socket(loop_, sockets.local.release());
}

// Sends one chunk per loop iteration, so that the owner's other work continues.
void ZygoteProcess::send_snapshot_chunk() {
  if (connection_->get_queued_bytes() > kMaxQueuedSnapshotBytes) {
    return send_timer_.start_once(std::chrono::milliseconds(1), [this] { send_snapshot_chunk(); });
  }
  Writes& writes = *snapshot_chunk_.mutable_writes();
  writes.Clear();
  size_t byte_count = 0;
  snapshot_->scan_records({}, next_snapshot_key_, [&](std::string_view key, std::string_view value) {
    add_write(writes, key, value);
    byte_count += key.size() + value.size();
    return byte_count < kChunkBytes;
  });
  if (writes.empty()) {
    snapshot_.reset();
    snapshot_chunk_ = {};
    return send_pending_requests();
  }
  pb::WorkerRequest request;
  request.set_encoded_installs(snapshot_chunk_.SerializeAsString());
  connection_->send_message(request);
  next_snapshot_key_ = writes.rbegin()->key() + '\0';
  send_timer_.start_once({}, [this] { send_snapshot_chunk(); });
}

void ZygoteProcess::send_pending_requests() {
  for (const pb::WorkerRequest& request : pending_requests_) connection_->send_message(request);
  pending_requests_.clear();
  pending_bytes_ = 0;
}

}  // namespace clustermap
