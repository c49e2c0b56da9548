#pragma once

#include "net/connection.h"
#include "protocol/epoch.pb.h"
#include "records/shared_store.h"

namespace clustermap::net {

// Passes each generation of one StoreWriter over one Unix connection once.
class SharedEpochSender {
 public:
  // The next frame on `connection` must contain `message`, whose roots are in `generation`.
  void pass_generation(Connection& connection, const StoreGeneration& generation, SectionMask sections,
                       pb::SharedEpoch& message) {
    if (std::exchange(generation_number_, generation.get_number()) == generation.get_number()) return;
    const std::vector<int> descriptors = generation.get_descriptors(sections);
    connection.send_descriptors(descriptors);
    message.set_descriptor_count(descriptors.size());
  }

 private:
  uint64_t generation_number_ = 0;
};

}  // namespace clustermap::net
