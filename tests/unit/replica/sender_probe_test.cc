#include "replica/sender_probe.h"

#include <gtest/gtest.h>

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;
using Duration = SenderProbe::Duration;

// Each chunk is transmitted for 500 ms, after `idle_time`. Returns the size of the probe that is then due.
std::optional<uint32_t> receive_chunks(SenderProbe& probe, int chunk_count, uint32_t chunk_bytes, Duration idle_time) {
  Duration now{};
  for (int count = 0; count < chunk_count; ++count) {
    probe.record_partial_message(now += idle_time);
    probe.record_chunk(now += 500ms, chunk_bytes);
  }
  return probe.find_probe_bytes(chunk_bytes);
}

TEST(SenderProbeTest, ProbeHasASecondOfTheLinkRateWhateverTheLatency) {
  for (const Duration idle_time : {1ms, 900ms, 5000ms}) {
    SenderProbe probe;
    EXPECT_EQ(receive_chunks(probe, 7, 100'000, idle_time), std::nullopt);
    EXPECT_EQ(receive_chunks(probe, 1, 100'000, idle_time), 250'000);
  }
}

TEST(SenderProbeTest, FastLinkCausesNoProbeUntilItTurnsSlow) {
  SenderProbe probe;
  for (int count = 0; count < 96; ++count) ASSERT_EQ(receive_chunks(probe, 1, 2 << 20, 1ms), std::nullopt);
  EXPECT_EQ(receive_chunks(probe, 8, 4096, 1ms), 32 << 10);
}

TEST(SenderProbeTest, OutageDuringAChunkCausesNoProbe) {
  SenderProbe probe;
  probe.record_partial_message(0s);
  probe.record_partial_message(8s);
  EXPECT_EQ(probe.find_probe_bytes(4096), std::nullopt);
}

TEST(SenderProbeTest, OnlyAnEarlyReplyOfTheProbedPeerSucceeds) {
  SenderProbe probe;
  ASSERT_TRUE(receive_chunks(probe, 8, 100'000, 0s));
  probe.record_probe(2, 4s);
  EXPECT_EQ(probe.find_probe_bytes(100'000), std::nullopt);
  EXPECT_TRUE(probe.has_probed(2));
  EXPECT_TRUE(probe.is_faster(2, 4250ms));
  EXPECT_FALSE(probe.is_faster(2, 4251ms));
  EXPECT_FALSE(probe.is_faster(3, 4001ms));
}

}  // namespace
}  // namespace clustermap::replica
