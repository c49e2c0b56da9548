// Which members a restart needs after membership changes and after a restore.
#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

using testing::Contains;

class Restart : public TestCluster {
 protected:
  void add_member(MemberId member_id) {
    propose(find_leader(), "add", {{MembershipChange::Kind::kAdd, member_id, "address-" + std::to_string(member_id)}});
    run_for(200ms);
  }

  void remove_member(MemberId member_id) {
    propose(find_leader(), "remove", {{MembershipChange::Kind::kRemove, member_id}});
    run_for(1s);
  }

  // Gives the member the seed configuration that a server would have recorded.
  void wipe_member_with_seed(MemberId member_id, const pb::PaxosConfiguration& seed_configuration) {
    members[member_id] = {};
    members[member_id].core = std::make_unique<Core>(StartOptions{.member_id = member_id,
                                                                  .seed_configuration = seed_configuration,
                                                                  .disk_verdict = DiskVerdict::kBehind,
                                                                  .random_seed = 1000 + member_id},
                                                     StoredState());
  }
};

TEST_F(Restart, LaggingMemberLearnsOfItsNewPeersFromThem) {
  start_cluster(3);
  partition_network({{1, 2, 4}});
  start_member(4);
  add_member(4);
  remove_member(2);
  propose(find_leader(), "a");
  partition_network({{3, 4}});
  for (const MemberId id : {1, 3, 4}) start_member(id);
  run_for(10s);
  EXPECT_THAT(members[3].chosen_payloads, Contains("a"));
  EXPECT_NE(find_leader(), 0);
}

TEST_F(Restart, OnlyARestartWithoutAVotingMajorityWaitsForSuccessors) {
  settings.restart_delay = 1s;
  start_cluster(3);
  start_member(3);
  run_for(300ms);
  EXPECT_TRUE(get_core(3).has_quorum());
  for (const MemberId id : {1, 2, 3}) start_member(id);
  run_for(900ms);
  for (const MemberId id : {1, 2, 3}) EXPECT_EQ(get_core(id).get_state(), State::kRecovering);
  run_for(900ms);
  EXPECT_NE(find_leader(), 0);
}

TEST_F(Restart, CopiesOfAllVotersNeedNoLearner) {
  start_cluster();
  add_member(6);
  for (const MemberId id : {1, 2, 3, 4, 5}) start_member(id, /*is_suspect=*/true);
  run_for(2s);
  EXPECT_NE(find_leader(), 0);
}

TEST_F(Restart, HalfOfTheVotersNeedTheLearnerThatTheyMayHavePromoted) {
  start_cluster(2);
  add_member(3);
  // Member 2 answers heartbeats, but gets no further entry.
  is_delivered = [](const Packet& packet) {
    return packet.receiver_id != 2 || packet.message.accept().segment().entries().empty();
  };
  start_member(3);
  run_for(300ms);
  propose(1, "a");
  ASSERT_THAT(members[1].chosen_payloads, Contains("a"));
  ASSERT_FALSE(is_voter(get_core(2).get_configuration(), 3));
  partition_network({{1, 2}});
  wipe_member(1);
  run_for(10s);
  EXPECT_TRUE(get_core(1).is_suspect());
  heal_network();
  run_for(5s);
  EXPECT_THAT(members[1].chosen_payloads, Contains("a"));
}

TEST_F(Restart, LossOfAMajorityIsJudgedByTheConfigurationAfterALostRemoval) {
  start_cluster(4);
  partition_network({{1, 2, 3}});
  run_for(1s);
  // Member 3 is still responsive when the removal is proposed.
  partition_network({{1, 2}});
  remove_member(4);
  propose(1, "a");
  ASSERT_THAT(members[1].chosen_payloads, Contains("a"));
  const pb::PaxosConfiguration configuration = get_core(1).get_configuration();
  for (const MemberId id : {1, 2}) wipe_member_with_seed(id, configuration);
  heal_network();
  run_for(10s);
  EXPECT_EQ(find_leader(), 0);
  EXPECT_TRUE(get_core(1).has_majority_lost_data());
}

TEST_F(Restart, LossOfAMajorityIsJudgedByTheConfigurationAfterALostReplacement) {
  start_cluster(3);
  partition_network({{1, 2, 4}});
  start_member(4);
  add_member(4);
  remove_member(2);
  const pb::PaxosConfiguration configuration = get_core(1).get_configuration();
  for (const MemberId id : {1, 4}) wipe_member_with_seed(id, configuration);
  partition_network({{1, 3, 4}});
  run_for(10s);
  EXPECT_EQ(find_leader(), 0);
  EXPECT_TRUE(get_core(1).has_majority_lost_data());
}

TEST_F(Restart, LossOfAMajorityIsJudgedByTheConfigurationAfterALostPromotion) {
  start_cluster(4);
  add_member(5);
  is_delivered = [](const Packet& packet) {
    return packet.receiver_id <= 2 || packet.receiver_id == 5 || packet.message.accept().segment().entries().empty();
  };
  start_member(5);
  run_for(300ms);
  propose(1, "a");
  ASSERT_THAT(members[1].chosen_payloads, Contains("a"));
  ASSERT_FALSE(is_voter(get_core(3).get_configuration(), 5));
  for (const MemberId id : {1, 2, 5}) wipe_member(id);
  heal_network();
  run_for(10s);
  EXPECT_EQ(find_leader(), 0);
  EXPECT_TRUE(get_core(1).has_majority_lost_data());
}

// Member 1 is restored, and the others are empty.
class RestartAfterRestore : public TestCluster {
 protected:
  void SetUp() override {
    add_seed_members(5);
    StoredState& disk = members[1].disk;
    disk.checkpoint.mutable_position()->set_index(10);
    disk.state.set_restored_index(10);
    for (MemberId id = 1; id <= 5; ++id) {
      disk.checkpoint.mutable_configuration()->add_members()->set_id(id);
      pb::ProgressMark& mark = id == 1 ? *disk.state.mutable_mark() : *disk.state.add_peer_marks();
      mark.set_member_id(id);
      mark.set_incarnation(kSuspectIncarnationIncrement);
    }
    restored_disk = disk;
    for (MemberId id = 1; id <= 5; ++id) start_with_snapshot(id);
  }

  void start_with_snapshot(MemberId member_id) {
    if (member_id != 1) members[member_id].disk = {.checkpoint = restored_disk.checkpoint};
    start_member(member_id);
  }

  StoredState restored_disk;
};

TEST_F(RestartAfterRestore, MajorityWithTheRestoredMemberElectsALeader) {
  partition_network({{1, 2, 3}});
  run_for(5s);
  EXPECT_NE(find_leader(), 0);
}

TEST_F(RestartAfterRestore, WipedMemberFormsNoQuorumWithThoseThatNeverVoted) {
  partition_network({{1, 2, 3}});
  run_for(5s);
  ASSERT_NE(find_leader(), 0);
  start_with_snapshot(3);
  partition_network({{3, 4, 5}});
  run_for(10s);
  for (const MemberId id : {3, 4, 5}) EXPECT_TRUE(get_core(id).is_suspect());
}

TEST_F(RestartAfterRestore, CopyOfTheRestoredDiskFormsNoSecondQuorum) {
  partition_network({{1, 2, 3}});
  run_for(5s);
  ASSERT_NE(find_leader(), 0);
  members[1].disk = restored_disk;
  start_member(1, /*is_suspect=*/true);
  partition_network({{1, 4, 5}});
  for (int start_count = 0; start_count < 2; ++start_count) {
    run_for(10s);
    for (const MemberId id : {1, 4, 5}) EXPECT_TRUE(get_core(id).is_suspect());
    start_member(1);
  }
}

}  // namespace
}  // namespace clustermap::paxos
