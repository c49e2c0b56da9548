// Leaders that stay in contact with their followers while disks or links delay the commits.
#include <gtest/gtest-spi.h>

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

  // Delivers each withheld packet `latency` after its step.
  void deliver_with_latency(Duration latency) {
    for (Packet& packet : std::exchange(withheld_packets, {})) delayed_packets.emplace_back(now, std::move(packet));
    for (; !delayed_packets.empty() && delayed_packets.front().first + latency <= now; delayed_packets.pop_front()) {
      const Packet& packet = delayed_packets.front().second;
      get_core(packet.receiver_id).handle_message(packet.sender_id, packet.message);
    }
  }

  Duration now{};
  std::deque<std::pair<Duration, Packet>> delayed_packets;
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

// The parameter is the round trip. From 0.5 s, a follower's reads may time out.
class LastingLatency : public OverdueLeader, public testing::WithParamInterface<Duration> {
 protected:
  // Returns the number of leader changes. The latency grows gradually, so that no member seems silent.
  int run_with_latency(Duration duration) {
    return run_load(duration, [&] { deliver_with_latency(latency = std::min<Duration>(latency + 20ms, GetParam())); });
  }

  Duration latency{};
};
INSTANTIATE_TEST_SUITE_P(RoundTrips, LastingLatency, testing::Values(500ms, 800ms, 950ms, 1200ms, 2500ms, 4500ms));

TEST_P(LastingLatency, OfTheLeaderCausesOneElection) {
  is_delivered = [](const Packet& packet) { return packet.sender_id != 1; };
  EXPECT_EQ(run_with_latency(20s), 1);
  EXPECT_EQ(run_with_latency(120s), 0);
  const ReadTicket ticket = get_core(3).request_read();
  run_for(100ms);
  EXPECT_EQ(members[3].confirmed_ticket, ticket);
}

TEST_P(LastingLatency, OfTwoFollowersCausesNoElection) {
  is_delivered = [](const Packet& packet) { return packet.sender_id < 4; };
  EXPECT_EQ(run_with_latency(60s), 0);
}

TEST_P(LastingLatency, OfAllMembersCausesNoElection) {
  partition_network({});
  // Withholding adds a step in each direction. Together with the first latency, that would equal the election timeout.
  EXPECT_EQ(run_load(1s, [&] { deliver_with_latency(0s); }), 0);
  EXPECT_EQ(run_load(60s, [&] { deliver_with_latency(latency = std::min<Duration>(latency + 10ms, GetParam() / 2)); }),
            0);
  EXPECT_EQ(find_leader(), 1);
  EXPECT_GT(members[3].chosen_payloads.size(), 550);
}

// The first step of latency equals the election timeout, so the leader may step down.
TEST_P(LastingLatency, OfAllMembersAfterASuddenStepCausesAtMostOneElection) {
  partition_network({});
  EXPECT_LE(run_load(60s, [&] { deliver_with_latency(latency = std::min<Duration>(latency + 10ms, GetParam() / 2)); }),
            1);
  EXPECT_NE(find_leader(), 0);
  EXPECT_GT(members[3].chosen_payloads.size(), 450);
}

// The round trip between any two members exceeds the election timeout, and that of member 1 exceeds 1 s.
class SlowMajority : public OverdueLeader {
 protected:
  // The latency grows gradually, so that no member seems silent. Drops the packets that `is_dropped` selects.
  void run_with_latency(Duration duration, const std::function<bool(const Packet&)>& is_dropped = nullptr) {
    partition_network({});
    run_load(duration, [&] {
      for (Packet& packet : std::exchange(withheld_packets, {})) {
        if (is_dropped && is_dropped(packet)) continue;
        const Duration max_latency = get_max_latency(packet.sender_id, packet.receiver_id);
        packets_by_due_time.emplace(now + std::min<Duration>(now / 10, max_latency), std::move(packet));
      }
      while (!packets_by_due_time.empty() && packets_by_due_time.begin()->first <= now) {
        const Packet packet = std::move(packets_by_due_time.extract(packets_by_due_time.begin()).mapped());
        get_core(packet.receiver_id).handle_message(packet.sender_id, packet.message);
      }
    });
  }

  // Cuts the links between member 1 and `follower_ids`. Returns the number of entries chosen 30 to 40 s later.
  size_t count_entries_after_cut(const std::set<MemberId>& follower_ids) {
    const auto is_dropped = [&](const Packet& packet) {
      return (packet.sender_id == 1 && follower_ids.contains(packet.receiver_id)) ||
             (packet.receiver_id == 1 && follower_ids.contains(packet.sender_id));
    };
    run_with_latency(30s);
    run_with_latency(30s, is_dropped);
    const size_t previous_count = members[3].chosen_payloads.size();
    run_with_latency(10s, is_dropped);
    return members[3].chosen_payloads.size() - previous_count;
  }

  std::function<Duration(MemberId, MemberId)> get_max_latency = [](MemberId sender_id, MemberId receiver_id) {
    return sender_id == 1 || receiver_id == 1 ? 700ms : 200ms;
  };
  std::multimap<Duration, Packet> packets_by_due_time;
};

// The sites are {1}, {2, 3} and {4, 5}. The duration exceeds the lifetime of the backoff.
TEST_F(SlowMajority, ThreeDistantSitesKeepTheLeader) {
  get_max_latency = [](MemberId sender_id, MemberId receiver_id) {
    return sender_id / 2 == receiver_id / 2 ? 0ms : 200ms;
  };
  const Ballot ballot = get_core(1).get_ballot();
  run_with_latency(11min);
  EXPECT_EQ(get_core(3).get_ballot(), ballot);
}

// A candidate would depose the leader and then fail.
TEST_F(SlowMajority, FollowersWithTooSlowLinksForAnElectionKeepTheLeader) {
  const Ballot ballot = get_core(1).get_ballot();
  run_with_latency(60s);
  EXPECT_EQ(get_core(3).get_ballot(), ballot);
  EXPECT_GT(members[3].chosen_payloads.size(), 550);
}

// The other followers grant its pre-vote, which has no deadline.
TEST_F(SlowMajority, WritesSucceedIfOneFollowerIsCutOffFromTheLeader) { EXPECT_EQ(count_entries_after_cut({5}), 100); }

TEST_F(SlowMajority, WritesSucceedAfterTheLossOfTheLeader) { EXPECT_EQ(count_entries_after_cut({2, 3, 4, 5}), 100); }

TEST_F(SlowMajority, HigherElectionTimeoutPermitsAnElectionAfterTheLossOfTheLeader) {
  settings.election_timeout = 1s;
  for (MemberId id = 1; id <= 5; ++id) start_member(id);
  run_for(3s);
  ASSERT_NE(find_leader(), 0);
  if (find_leader() != 1) {
    ASSERT_TRUE(get_core(find_leader()).transfer_leadership(1));
  }
  run_for(1s);
  ASSERT_EQ(find_leader(), 1);
  EXPECT_EQ(count_entries_after_cut({2, 3, 4, 5}), 100);
}

TEST_F(OverdueLeader, RepeatedSecondsOfLatencyCauseOneElection) {
  is_delivered = [](const Packet& packet) { return packet.sender_id != 1; };
  EXPECT_EQ(run_load(120s, [&] { deliver_with_latency(now % 10s / 4); }), 1);
}

class SaturatedLink : public OverdueLeader {
 protected:
  // Saturates the links that `is_delivered` excludes for 60 s. A write that is proposed then must be chosen in 10 s.
  void expect_timely_write() {
    const auto run_step = [&] { deliver_slowly(); };
    run_load(60s, run_step);
    ASSERT_NE(find_leader(), 0);
    propose(find_leader(), "last");
    run_load(10s, run_step);
    const bool is_chosen = std::ranges::count(members[3].chosen_payloads, "last") > 0;
    EXPECT_TRUE(is_chosen);
  }

  void saturate_links_of_member(MemberId id) {
    is_delivered = [id](const Packet& packet) { return packet.sender_id != id && packet.receiver_id != id; };
  }
};

TEST_F(SaturatedLink, WritesSucceedIfTheLinksOfTheLeaderAreSaturated) {
  saturate_links_of_member(1);
  expect_timely_write();
}

TEST_F(SaturatedLink, WritesSucceedIfTheLinksIntoTheLeaderAreSaturated) {
  is_delivered = [](const Packet& packet) { return packet.receiver_id != 1; };
  // The queues drain at a third of the rate at which they fill.
  const auto run_step = [&] { deliver_with_latency(now * 2 / 3); };
  EXPECT_EQ(run_load(60s, run_step), 1);
  propose(find_leader(), "last");
  run_load(1s, run_step);
  EXPECT_EQ(std::ranges::count(members[3].chosen_payloads, "last"), 1);
}

// Known issue K40: every leader admits more entries than its links carry.
TEST_F(SaturatedLink, WritesSucceedIfAllLinksAreSaturated) {
  partition_network({});
  EXPECT_NONFATAL_FAILURE(expect_timely_write(), "is_chosen");
}

}  // namespace
}  // namespace clustermap::paxos
