#pragma once

#include "base/result.h"
#include "gateway/queries/instance_table.h"
#include "net/background_thread.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::gateway {

// The client instances that this member has heard of. It uses its InstanceTable on a thread of its own, so that a slow
// disk does not stall `loop`.
class InstanceRegistry {
 public:
  InstanceRegistry(net::EventLoop& loop, std::filesystem::path path) : table_(std::move(path)), thread_(loop) {}

  // Drops `batch` if too many instances wait for the disk.
  void add_instances(pb::InstanceBatch batch);
  // `on_done` receives whether the instance is known, or the error `io_error`.
  void find_instance(std::string client_name, std::string instance_id,
                     std::function<void(const Result<bool>&)> on_done);

 private:
  InstanceTable table_;
  size_t queued_instance_count_ = 0;
  net::BackgroundThread thread_;
};

}  // namespace clustermap::gateway
