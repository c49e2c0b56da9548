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
  EXPECT_LE(entry_count, 22);
  deliver_withheld_messages(2, 3);
  deliver_withheld_messages(1, 3);
  EXPECT_EQ(members[3].chosen_payloads.size(), 20);
}

}  // namespace
}  // namespace clustermap::paxos
