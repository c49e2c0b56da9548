#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <set>

#include "paxos/core.h"

namespace clustermap::paxos {

using namespace std::chrono_literals;

struct Packet {
  MemberId sender_id = 0;
  MemberId receiver_id = 0;
  pb::PaxosMessage message;
};

// Cores with instant disks and links, in which a test withholds exactly the messages and syncs that it chooses.
class TestCluster : public testing::Test {
 protected:
  struct Member {
    std::unique_ptr<Core> core;
    StoredState disk;
    bool is_disk_stalled = false;
    std::vector<Write> unsynced_writes;
    int write_count = 0;
    std::vector<std::string> chosen_payloads;  // Since the last start, without the empty ones.
    ReadTicket confirmed_ticket = 0;
    std::optional<MemberId> snapshot_source_id;
  };

  // Starts members 1 to `member_count` and makes member 1 the leader.
  void start_cluster(MemberId member_count = 5);
  void add_seed_members(MemberId member_count);
  // Starts or restarts a member from its `disk`.
  void start_member(MemberId member_id, bool is_suspect = false) {
    start_member(member_id, is_suspect ? DiskVerdict::kUnverified : DiskVerdict::kCurrent);
  }
  void start_member(MemberId member_id, DiskVerdict disk_verdict);
  void wipe_member(MemberId member_id);
  Core& get_core(MemberId member_id) { return *members.at(member_id).core; }
  // The member with a quorum that leads the highest ballot, or 0.
  MemberId find_leader();

  // Withholds every message unless its sender and its receiver are in one of `groups`.
  void partition_network(const std::vector<std::set<MemberId>>& groups);
  void heal_network();
  // Exchanges messages until there are none, without advancing time.
  void deliver_messages();
  void deliver_withheld_messages(MemberId sender_id, MemberId receiver_id);
  void run_for(Duration duration);
  void propose(MemberId leader_id, const std::string& payload, const std::optional<MembershipChange>& change = {});

  Settings settings;
  std::map<MemberId, Member> members;
  std::function<bool(const Packet&)> is_delivered = [](const Packet&) { return true; };
  std::vector<Packet> withheld_packets;

 private:
  // Returns whether there was anything to do.
  bool handle_effects(MemberId member_id, Member& member);

  pb::PaxosConfiguration seed_configuration_;
  uint64_t start_count_ = 0;
};

}  // namespace clustermap::paxos
