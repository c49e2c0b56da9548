#pragma once

#include <optional>

#include "protocol/epoch.pb.h"
#include "records/shared_store.h"

namespace clustermap {

// Opens the epochs that arrive on one Unix socket.
class SharedEpochDecoder {
 public:
  // `keeps_descriptors` is that of StoreReader::Options.
  SharedEpochDecoder(SectionMask sections, bool keeps_descriptors)
      : sections_(sections), keeps_descriptors_(keeps_descriptors) {}

  // `descriptors` are the `message.descriptor_count()` next ones from the socket. Errors are those of StoreReader.
  Result<EpochState> open_epoch(const pb::SharedEpoch& message, std::span<const UniqueDescriptor> descriptors);

 private:
  SectionMask sections_;
  bool keeps_descriptors_;
  std::optional<StoreReader> reader_;
};

}  // namespace clustermap
