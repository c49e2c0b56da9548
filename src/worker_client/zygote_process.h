#pragma once

#include <deque>

#include "net/child_process.h"
#include "net/connection.h"
#include "os/descriptors.h"
#include "protocol/epoch_codec.h"
#include "protocol/worker.pb.h"

namespace clustermap {

// The owner's end of a worker's zygote (see protocol/worker.proto). Destroying it kills the zygote and its executor.
class ZygoteProcess {
 public:
  // Starts the process after `start_delay`. Calls may precede that.
  ZygoteProcess(net::EventLoop& loop, const std::filesystem::path& module_directory, RecordSet records,
                net::Clock::duration start_delay, net::Callback on_exit);

  void send_install(const pb::WorkerRequest::Install& install);
  // Returns the connection, not yet started, to a new executor that holds every earlier install.
  net::ConnectionPtr start_executor();
  size_t get_queued_bytes() const { return pending_bytes_ + connection_->get_queued_bytes(); }
  // 0 before the start.
  pid_t get_process_id() const { return process_ ? process_->get_process_id() : 0; }

 private:
  net::ConnectionPtr pass_new_socket();
  void send_snapshot_chunk();
  void send_pending_requests();

  net::EventLoop& loop_;
  SocketPair control_ = create_socket_pair();
  net::ConnectionPtr connection_ = pass_new_socket();
  std::optional<RecordSet> snapshot_;  // Until its last record is sent.
  std::string next_snapshot_key_;
  pb::WorkerRequest::Install snapshot_chunk_;  // Reused, which saves five allocations per record.
  std::deque<pb::WorkerRequest> pending_requests_;
  size_t pending_bytes_ = 0;
  net::Timer start_timer_{loop_};
  net::Timer send_timer_{loop_};
  std::optional<net::ChildProcess> process_;
};

}  // namespace clustermap
