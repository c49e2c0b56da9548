// Leaders that stay in contact with their followers while disks or links delay the commits.
#include <deque>

#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

class OverdueLeader : public TestCluster {
 protected:
  void SetUp() override { start_cluster(); }

  // Proposes an entry every 100 ms, and calls `run_step` after each. Returns the number of leader changes.
  int run_load(Duration duration, const std::function<void()>& run_step) {
    int change_count = 0;
    for (const Duration end_time = now + duration; now < end_time; now += 100ms) {
      for (auto& [id, member] : members) {
        if (!member.core->propose("a") || member.core->get_ballot() <= leader_ballot) continue;
        if (std::exchange(leader_ballot, member.core->get_ballot()) != 0) ++change_count;
      }
      run_for(100ms);
      run_step();
    }
    return change_count;
  }

  // Each link delivers one withheld Accept per call, and the other messages in order. A leader sends three per step.
  void deliver_slowly() {
    for (Packet& packet : std::exchange(withheld_packets, {}))
      queues[{packet.sender_id, packet.receiver_id}].push_back(std::move(packet.message));
    for (auto& [link, queue] : queues) {
      for (bool is_accept = false; !is_accept && !queue.empty(); queue.pop_front()) {
        is_accept = queue.front().has_accept();
        get_core(link.second).handle_message(link.first, queue.front());
      }
    }
  }

  Duration now{};
  Ballot leader_ballot = 0;
  std::map<std::pair<MemberId, MemberId>, std::deque<pb::PaxosMessage>> queues;
};

// The parameter is the member with the stalled disk.
class StalledCommit : public OverdueLeader, public testing::WithParamInterface<MemberId> {};
INSTANTIATE_TEST_SUITE_P(Members, StalledCommit, testing::Values(1, 2));

TEST_P(StalledCommit, YieldsToAMajorityWithWorkingDisks) {
  ASSERT_TRUE(get_core(1).transfer_leadership(2));
  run_for(1s);
  // Members 4 and 5 get no Accept of the new ballot, and so cast no vote for the entries that they fetch.
  partition_network({{1, 2, 3}, {2, 3, 4, 5}});
  ASSERT_TRUE(get_core(2).transfer_leadership(1));
  run_for(1s);
  ASSERT_EQ(find_leader(), 1);
  members[GetParam()].is_disk_stalled = true;
  propose(1, "a");
  run_for(3s);
  EXPECT_THAT(members[3].chosen_payloads, testing::ElementsAre("a"));
  EXPECT_GT(find_leader(), 1);
}

TEST_P(StalledCommit, CausesNoElectionWithoutAnotherMajority) {
  const Ballot ballot = get_core(1).get_ballot();
  partition_network({{1, 2, 3}});
  members[GetParam()].is_disk_stalled = true;
  propose(1, "a");
  run_for(20s);
  EXPECT_EQ(get_core(3).get_ballot(), ballot);
}

TEST_F(OverdueLeader, SlowLinkOfTheLeaderCausesOneElection) {
  is_delivered = [](const Packet& packet) { return packet.sender_id != 1; };
  EXPECT_EQ(run_load(12s, [&] { deliver_slowly(); }), 1);
  const size_t chosen_count = members[3].chosen_payloads.size();
  EXPECT_EQ(run_load(60s, [&] { deliver_slowly(); }), 0);
  EXPECT_EQ(members[3].chosen_payloads.size(), chosen_count + 600);
}

TEST_F(OverdueLeader, SlowLinksOfTwoFollowersCauseNoElection) {
  is_delivered = [](const Packet& packet) { return packet.receiver_id < 4; };
  EXPECT_EQ(run_load(30s, [&] { deliver_slowly(); }), 0);
}

TEST_F(OverdueLeader, RepeatedSaturationOfAllLinksCausesOneElection) {
  int change_count = 0;
  for (int burst = 0; burst < 5; ++burst) {
    partition_network({});
    change_count += run_load(30s, [&] { deliver_slowly(); });
    for (int step = 0; step < 1000; ++step) deliver_slowly();
    heal_network();
    change_count += run_load(5s, [] {});
  }
  EXPECT_EQ(change_count, 1);
}

}  // namespace
}  // namespace clustermap::paxos
