#include "replica/chunk_fragments.h"

#include <gtest/gtest.h>

#include <random>

namespace clustermap::replica {
namespace {

pb::TransferChunk make_random_chunk(unsigned seed) {
  std::mt19937 random(seed);
  pb::TransferChunk chunk;
  std::string& row = *chunk.add_series()->add_rows();
  while (row.size() < 10'000) row += static_cast<char>(random());
  return chunk;
}

TEST(ChunkFragmentsTest, AssemblesTheChunkOfTheLastSenderFromBoundedReplies) {
  ChunkAssembler assembler;
  std::array<ChunkSplitter, 2> splitters;
  for (uint64_t number = 1; number < 30; ++number) {
    const unsigned sender_index = number < 5 ? 0 : 1;
    pb::TransferRequest request;
    request.set_request_number(number);
    request.set_max_chunk_bytes(1000);
    assembler.fill_request(request);
    auto reply = splitters.at(sender_index).find_next_fragment(request);
    if (!reply) splitters.at(sender_index).split_chunk(request, reply.emplace(make_random_chunk(sender_index)));
    EXPECT_LT(reply->ByteSizeLong(), 1100);
    const bool is_lost = number % 3 == 0;
    if (is_lost || !assembler.assemble_chunk(*reply)) continue;
    EXPECT_EQ(reply->SerializeAsString(), make_random_chunk(1).SerializeAsString());
    return;
  }
  FAIL() << "the chunk is incomplete";
}

TEST(ChunkFragmentsTest, RequestWithoutALimitGetsTheWholeChunk) {
  pb::TransferChunk chunk = make_random_chunk(0);
  ChunkSplitter().split_chunk({}, chunk);
  EXPECT_FALSE(chunk.has_fragment());
}

}  // namespace
}  // namespace clustermap::replica
