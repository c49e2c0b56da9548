#include "protocol/shared_epoch_codec.h"

namespace clustermap {

Result<EpochState> SharedEpochDecoder::open_epoch(const pb::SharedEpoch& message,
                                                  std::span<const UniqueDescriptor> descriptors) {
  if (message.descriptor_count() > 0 || !reader_) {
    auto reader = StoreReader::open_generation(
        get_numbers(descriptors), sections_,
        {.previous = reader_ ? &*reader_ : nullptr, .keeps_descriptors = keeps_descriptors_});
    if (!reader) return reader.error();
    reader_ = *std::move(reader);
  }
  Result<EpochState> state = reader_->open_epoch(message.roots());
  if (state) state->proof = message.proof();
  return state;
}

}  // namespace clustermap
