// Input: SnapshotChunk frames. Each completed snapshot must have the records that its hash names.
#include "fuzz/fuzz_support.h"
#include "protocol/epoch_codec.h"
#include "protocol/framing.h"

namespace clustermap::fuzz {

std::string generate_valid_input(uint32_t seed) {
  EpochState state{.epoch = seed % 3 + 1};
  for (uint32_t index = 0; index < seed % 11; ++index) {
    state.records.put_record("tpa"[index % 3] + std::to_string(index), std::string(seed % 37, 'v'));
  }
  state.digests = get_published_digests(state.records);
  state.hash = compute_epoch_hash(state.epoch, state.digests);
  std::string stream;
  SnapshotEncoder encoder(state, seed % 2 == 0 ? kPublishedSections : to_mask(Section::kPools));
  while (!encoder.is_done()) append_frame(stream, encoder.encode_next_chunk());
  return stream;
}

void test_input(std::string_view input) {
  SnapshotDecoder decoder(kPublishedSections);
  SnapshotDecoder partial_decoder(to_mask(Section::kPools));
  pb::SnapshotChunk chunk;
  for (auto frame = take_frame(input); frame && *frame && parse_message(**frame, chunk); frame = take_frame(input)) {
    std::ignore = partial_decoder.add_chunk(chunk);
    const auto result = decoder.add_chunk(chunk);
    if (!result || !*result) continue;
    const EpochState& state = **result;
    const bool is_empty = state.epoch == 0 && state.records.get_record_count() == 0;
    require_condition(is_empty ||
                      compute_epoch_hash(state.epoch, get_published_digests(state.records)) == chunk.hash());
  }
}

}  // namespace clustermap::fuzz
