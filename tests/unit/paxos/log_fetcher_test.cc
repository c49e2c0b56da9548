// A member without a leader fetches the log from a peer with a slow link.
#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

class SlowFetch : public TestCluster {
 protected:
  // Member 3 restarts without the last 2 MB of the log, and its first window is withheld.
  void SetUp() override {
    start_cluster(3);
    partition_network({{1, 2}});
    for (int count = 0; count < 20; ++count) propose(1, std::string(100'000, 'a'));
    start_member(3);
    withheld_packets.clear();
    is_delivered = [](const Packet& packet) { return !packet.message.has_fetch_reply(); };
    receive_partial_window(1s);
  }

  void receive_partial_window(Duration duration) {
    for (; duration > 0ms; duration -= 100ms) {
      run_for(100ms);
      get_core(3).report_partial_message(1);
    }
  }
};

TEST_F(SlowFetch, ContinuesFromAFasterPeer) {
  is_delivered = [](const Packet& packet) { return !packet.message.has_fetch_reply() || packet.sender_id == 2; };
  receive_partial_window(5s);
  EXPECT_EQ(members[3].chosen_payloads.size(), 20);
}

TEST_F(SlowFetch, KeepsItsSourceIfAllLinksAreSlow) {
  receive_partial_window(60s);
  int entry_count = 0;
  for (const Packet& packet : withheld_packets) entry_count += packet.message.fetch_reply().segment().entries_size();
  // The first window has 11 entries, and the probe 2.
  EXPECT_LE(entry_count, 13);
  deliver_withheld_messages(2, 3);
  for (int count = 0; count < 2; ++count) deliver_withheld_messages(1, 3);
  EXPECT_EQ(members[3].chosen_payloads.size(), 20);
}

class FetchWindow : public TestCluster {
 protected:
  // Member 3 restarts without the last 20 entries of 1 MiB, and its first window is withheld.
  void SetUp() override {
    start_cluster(3);
    partition_network({{1, 2}});
    for (int count = 0; count < 20; ++count) propose(1, std::string(1 << 20, 'a'));
    start_member(3);
    withheld_packets.clear();
    is_delivered = [this](const Packet& packet) {
      if (packet.message.fetch().is_probe()) return false;
      fetch_count += packet.message.has_fetch();
      return !packet.message.has_fetch_reply();
    };
    run_for(100ms);
  }

  // Delivers the withheld window after `duration`, and returns its number of segments.
  size_t receive_window(Duration duration) {
    for (; duration > 0ms; duration -= 100ms) {
      get_core(3).report_partial_message(1);
      run_for(100ms);
    }
    std::erase_if(withheld_packets, [](const Packet& packet) { return !packet.message.has_fetch_reply(); });
    const std::vector<Packet> replies = std::exchange(withheld_packets, {});
    for (const Packet& reply : replies) get_core(3).handle_message(reply.sender_id, reply.message);
    deliver_messages();
    return replies.size();
  }

  int fetch_count = 0;
};

TEST_F(FetchWindow, FollowsTheRateOfTheLink) {
  EXPECT_EQ(receive_window(8s), 1);
  EXPECT_EQ(receive_window(500ms), 1);
  EXPECT_EQ(receive_window(16s), 8);
  EXPECT_EQ(receive_window(0s), 2);
  EXPECT_EQ(receive_window(0s), 8);
  EXPECT_EQ(members[3].chosen_payloads.size(), 20);
}

TEST_F(FetchWindow, IsRequestedAgainOnlyAfterHalfTheTimeOfASlowWindow) {
  receive_window(12s);
  run_for(5900ms);
  EXPECT_EQ(fetch_count, 2);
  run_for(200ms);
  EXPECT_EQ(fetch_count, 3);
  run_for(2s);
  EXPECT_EQ(fetch_count, 3);
}

TEST_F(FetchWindow, IsNotRequestedFromADisconnectedPeer) {
  get_core(3).report_disconnected(1);
  std::vector<MemberId> source_ids;
  for (const OutgoingMessage& outgoing : get_core(3).take_effects().messages) {
    if (outgoing.message.has_fetch()) source_ids.push_back(outgoing.receiver_id);
  }
  EXPECT_THAT(source_ids, testing::ElementsAre(2));
}

TEST_F(FetchWindow, MayPauseForAtMostEightSeconds) {
  for (int count = 0; count < 300; ++count) {
    run_for(100ms);
    get_core(3).report_partial_message(1);
  }
  run_for(7900ms);
  EXPECT_EQ(fetch_count, 1);
  run_for(200ms);
  EXPECT_EQ(fetch_count, 2);
}

TEST_F(FetchWindow, RateIsMeasuredFromTheFirstRequest) {
  get_core(3).report_partial_message(1);
  run_for(3050ms);
  ASSERT_EQ(fetch_count, 2);
  EXPECT_EQ(receive_window(0s), 2);
  EXPECT_EQ(receive_window(0s), 2);
}

}  // namespace
}  // namespace clustermap::paxos
