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

TEST_F(Restart, CopiesOfAMajorityCountAsLostDataUntilTheyAreAdopted) {
  start_cluster();
  propose(1, "a");
  for (const MemberId id : {1, 2, 3}) start_member(id, DiskVerdict::kCopied);
  run_for(30s);
  EXPECT_EQ(find_leader(), 0);
  EXPECT_TRUE(get_core(4).has_majority_lost_data());
  start_member(1, DiskVerdict::kUnverified);
  run_for(3s);
  EXPECT_NE(find_leader(), 0);
  for (const MemberId id : {1, 2, 3}) {
    EXPECT_FALSE(get_core(id).is_suspect());
    EXPECT_THAT(members[id].chosen_payloads, Contains("a"));
  }
}

class Reboot : public Restart {
 protected:
  // Restarts members 1 to 3 of 5, and cuts off the others. Only the machine of member 1 has rebooted.
  void restart_bare_majority() {
    start_cluster();
    partition_network({{1, 2, 3}});
    start_member(1, DiskVerdict::kRebooted);
    for (const MemberId id : {2, 3}) start_member(id);
  }
};

TEST_F(Reboot, BareMajorityListensAlsoAfterARestartOfTheProcess) {
  restart_bare_majority();
  // The write of a peer's new incarnation makes the host forget the reboot.
  run_for(5s);
  start_member(1);
  run_for(settings.listening_time - 100ms);
  EXPECT_TRUE(get_core(1).is_listening());
  EXPECT_EQ(find_leader(), 0);
  run_for(1s);
  EXPECT_NE(find_leader(), 0);

  for (const MemberId id : {1, 2, 3}) start_member(id);
  run_for(3s);
  EXPECT_NE(find_leader(), 0);
}

TEST_F(Reboot, FourthMemberEndsTheListening) {
  settings.waits_for_further_member = true;
  restart_bare_majority();
  run_for(60s);
  EXPECT_EQ(find_leader(), 0);
  partition_network({{1, 2, 3, 4}});
  run_for(1s);
  EXPECT_TRUE(get_core(1).has_quorum());
}

TEST_F(Reboot, OperatorEndsTheListening) {
  settings.waits_for_further_member = true;
  restart_bare_majority();
  run_for(60s);
  get_core(1).end_listening();
  run_for(1s);
  EXPECT_NE(find_leader(), 0);
}

TEST_F(Reboot, AllMembersDoNotListen) {
  start_cluster();
  for (const MemberId id : {1, 2, 3, 4, 5}) start_member(id, DiskVerdict::kRebooted);
  run_for(500ms);
  EXPECT_NE(find_leader(), 0);
}

TEST_F(Restart, BlockedMemberAdoptsTheLogAndCastsNoVote) {
  start_cluster(3);
  get_core(2).set_recovery_blocked(true);
  propose(1, "a");
  run_for(1s);
  EXPECT_THAT(members[2].chosen_payloads, Contains("a"));
  partition_network({{1, 2}});
  run_for(5s);
  EXPECT_EQ(find_leader(), 0);
  get_core(2).set_recovery_blocked(false);
  run_for(3s);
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
      pb::SyncPosition& sync_position =
          id == 1 ? *disk.state.mutable_sync_position() : *disk.state.add_peer_sync_positions();
      sync_position.set_member_id(id);
      sync_position.set_incarnation(kSuspectIncarnationIncrement);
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
