#include "replica/chunk_timer.h"

#include <gtest/gtest.h>

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;
using Duration = ChunkTimer::Duration;

constexpr int64_t kPacketBytes = 1500;

// Returns the chunk size after 20 chunks on a lossless link.
uint32_t measure_chunk_bytes(Duration round_trip_time, int64_t bytes_per_second) {
  ChunkTimer timer;
  Duration now{};
  const auto compute_arrival_time = [&](int64_t byte_count) {
    return now + round_trip_time + Duration(1s) * byte_count / bytes_per_second;
  };
  for (int count = 0; count < 20; ++count) {
    timer.record_request(now);
    timer.record_partial_message(compute_arrival_time(kPacketBytes));
    timer.record_partial_message(compute_arrival_time(timer.get_chunk_bytes() - kPacketBytes));
    now = compute_arrival_time(timer.get_chunk_bytes());
    timer.record_chunk(now, timer.get_chunk_bytes());
  }
  return timer.get_chunk_bytes();
}

TEST(ChunkTimerTest, LatencyDoesNotShrinkChunks) {
  for (const Duration round_trip_time : {1ms, 300ms, 520ms, 1500ms}) {
    EXPECT_EQ(measure_chunk_bytes(round_trip_time, 100'000'000), store::kMaxTransferChunkBytes) << round_trip_time;
  }
}

TEST(ChunkTimerTest, LowBandwidthShrinksChunks) {
  EXPECT_EQ(measure_chunk_bytes(1ms, 12'500), 4 << 10);
  EXPECT_EQ(measure_chunk_bytes(1ms, 125'000), 32 << 10);
}

TEST(ChunkTimerTest, SmallReplyDoesNotEnlargeChunks) {
  ChunkTimer timer;
  timer.record_request(0s);
  timer.record_chunk(1ms, 100);
  EXPECT_EQ(timer.get_chunk_bytes(), ChunkTimer().get_chunk_bytes());
}

TEST(ChunkTimerTest, RepeatsARequestLaterAfterASlowChunk) {
  ChunkTimer timer;
  timer.record_request(0s);
  timer.record_chunk(10s, timer.get_chunk_bytes());
  timer.record_request(10s);
  EXPECT_FALSE(timer.is_request_due(14s));
  EXPECT_TRUE(timer.is_request_due(15s));
  timer.record_partial_message(49s);
  EXPECT_FALSE(timer.is_request_due(49s));
  EXPECT_TRUE(timer.is_request_due(50s));
}

}  // namespace
}  // namespace clustermap::replica
