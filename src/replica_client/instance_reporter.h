#pragma once

#include "protocol/relay_control.pb.h"
#include "replica_client/replica_client.h"

namespace clustermap {

// Tells every gateway which client instances a relay has served, so that a fence of an unknown one can be reported.
class InstanceReporter {
 public:
  InstanceReporter(net::EventLoop& loop, ReplicaClient& replica) : replica_(replica), flush_timer_(loop) {}

  // Call when a client's session starts, and again when it ends: a report may be lost, and a gateway forgets the
  // least recently reported instances first.
  void record_instance(std::string_view client_name, std::string_view instance_id, std::string_view misplaced_host);

 private:
  void flush_batch();

  ReplicaClient& replica_;
  net::Timer flush_timer_;
  pb::GatewayMessage message_;
};

}  // namespace clustermap
