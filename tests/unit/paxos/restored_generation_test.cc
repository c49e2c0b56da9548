#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

constexpr LogIndex kRestoredIndex = 10;
constexpr uint64_t kRestoredRound = 2000;

class RestoredGeneration : public TestCluster {
 protected:
  // Gives every member of `member_ids` the store that a restore in the ballot of `round` writes, and starts them.
  void start_generation(const std::vector<MemberId>& member_ids, uint64_t round, LogIndex index, uint64_t incarnation) {
    StoredState disk;
    pb::PaxosPosition& first = *disk.checkpoint.add_ballot_starts();
    first.set_index(1);
    first.set_ballot(round * (kMaxMemberId + 1));
    first.set_hash(round);
    *disk.checkpoint.mutable_position() = first;
    disk.checkpoint.mutable_position()->set_index(index);
    disk.state.set_promised_ballot(first.ballot());
    disk.state.set_intact(true);
    disk.state.mutable_sync_position()->set_incarnation(incarnation);
    for (const MemberId id : {1, 2, 3}) disk.checkpoint.mutable_configuration()->add_members()->set_id(id);
    for (const MemberId id : member_ids) {
      members[id].disk = disk;
      start_member(id);
    }
    run_for(5s);
    ASSERT_NE(find_leader(), 0);
  }

  // Member 3 keeps a longer log with higher sync positions, and its messages arrive before it receives any.
  void check_old_member_halts(uint64_t old_round, bool sends_restore_hash) {
    start_generation({1, 2, 3}, old_round, 10 * kRestoredIndex, 100 * kSuspectIncarnationIncrement);
    start_member(3);
    partition_network({{1, 2}});
    start_generation({1, 2}, kRestoredRound, kRestoredIndex, kSuspectIncarnationIncrement);
    const MemberId leader_id = find_leader();
    const Ballot ballot = get_core(leader_id).get_ballot();
    for (Packet packet : std::exchange(withheld_packets, {})) {
      if (packet.sender_id != 3) continue;
      if (!sends_restore_hash) packet.message.clear_restore_hash();
      get_core(packet.receiver_id).handle_message(3, std::move(packet.message));
    }
    heal_network();
    run_for(5s);
    ASSERT_EQ(find_leader(), leader_id);
    EXPECT_EQ(get_core(leader_id).get_ballot(), ballot);
    EXPECT_EQ(get_core(3).get_state(), State::kHalted);
    propose(leader_id, "a");
    EXPECT_THAT(members[leader_id].chosen_payloads, testing::ElementsAre("a"));
  }
};

TEST_F(RestoredGeneration, IgnoresALongerLogOfALowerBallot) {
  check_old_member_halts(kRestoredRound / 2, /*sends_restore_hash=*/false);
}

TEST_F(RestoredGeneration, IgnoresALongerLogOfAnotherRestoreWithAHigherBallot) {
  check_old_member_halts(kRestoredRound * 2, /*sends_restore_hash=*/true);
}

}  // namespace
}  // namespace clustermap::paxos
