#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

void apply_write(const Write& write, StoredState& disk) {
  if (write.checkpoint) disk.checkpoint = *write.checkpoint;
  std::erase_if(disk.entries, [&](const EntryPointer& entry) {
    return entry->index() >= write.truncate_from.value_or(UINT64_MAX) ||
           entry->index() <= disk.checkpoint.position().index();
  });
  disk.entries.insert(disk.entries.end(), write.entries.begin(), write.entries.end());
  disk.state = write.state;
}

}  // namespace

void TestCluster::add_seed_members(MemberId member_count) {
  for (MemberId id = 1; id <= member_count; ++id) seed_configuration_.add_members()->set_id(id);
}

void TestCluster::start_cluster(MemberId member_count) {
  add_seed_members(member_count);
  for (MemberId id = 1; id <= member_count; ++id) start_member(id);
  run_for(500ms);
  ASSERT_TRUE(get_core(find_leader()).transfer_leadership(1));
  run_for(500ms);
  ASSERT_EQ(find_leader(), 1);
}

void TestCluster::start_member(MemberId member_id, DiskVerdict disk_verdict) {
  Member& member = members[member_id];
  member = {.disk = member.disk};
  const StartOptions options{.member_id = member_id,
                             .seed_configuration = seed_configuration_,
                             .applied_index = member.disk.checkpoint.position().index(),
                             .disk_verdict = disk_verdict,
                             .random_seed = ++start_count_,
                             .settings = settings};
  member.core = std::make_unique<Core>(options, member.disk);
}

void TestCluster::wipe_member(MemberId member_id) {
  members[member_id].disk = {};
  start_member(member_id);
}

MemberId TestCluster::find_leader() {
  std::pair<Ballot, MemberId> leader{};
  for (const auto& [id, member] : members) {
    if (member.core->get_state() == State::kLeader && member.core->has_quorum()) {
      leader = std::max(leader, std::pair(member.core->get_ballot(), id));
    }
  }
  return leader.second;
}

void TestCluster::partition_network(const std::vector<std::set<MemberId>>& groups) {
  is_delivered = [groups](const Packet& packet) {
    return std::ranges::any_of(groups, [&](const std::set<MemberId>& group) {
      return group.contains(packet.sender_id) && group.contains(packet.receiver_id);
    });
  };
}

void TestCluster::heal_network() {
  is_delivered = [](const Packet&) { return true; };
}

bool TestCluster::handle_effects(MemberId member_id, Member& member) {
  Effects effects = member.core->take_effects();
  for (OutgoingMessage& outgoing : effects.messages) {
    Packet packet{member_id, outgoing.receiver_id, std::move(outgoing.message)};
    if (members.contains(packet.receiver_id) && is_delivered(packet)) {
      get_core(packet.receiver_id).handle_message(member_id, std::move(packet.message));
    } else {
      withheld_packets.push_back(std::move(packet));
    }
  }
  for (const EntryPointer& entry : effects.chosen_entries) {
    if (!entry->payload().empty()) member.chosen_payloads.push_back(entry->payload());
  }
  member.confirmed_ticket = effects.confirmed_read_ticket.value_or(member.confirmed_ticket);
  if (effects.snapshot_source_id) member.snapshot_source_id = effects.snapshot_source_id;
  if (effects.write) member.unsynced_writes.push_back(std::move(*effects.write));
  if (member.is_disk_stalled || member.unsynced_writes.empty()) return !effects.messages.empty();
  for (const Write& write : std::exchange(member.unsynced_writes, {})) {
    apply_write(write, member.disk);
    ++member.write_count;
    member.core->report_synced(write.sequence);
  }
  return true;
}

void TestCluster::deliver_messages() {
  for (bool has_effects = true; std::exchange(has_effects, false);) {
    for (auto& [id, member] : members) has_effects = handle_effects(id, member) || has_effects;
  }
}

void TestCluster::deliver_withheld_messages(MemberId sender_id, MemberId receiver_id) {
  for (const Packet& packet : withheld_packets) {
    if (packet.sender_id == sender_id && packet.receiver_id == receiver_id) {
      get_core(receiver_id).handle_message(sender_id, packet.message);
    }
  }
  deliver_messages();
}

void TestCluster::run_for(Duration duration) {
  for (; duration > 0ms; duration -= 10ms) {
    for (auto& [id, member] : members) member.core->advance_time(10ms);
    deliver_messages();
  }
}

void TestCluster::propose(MemberId leader_id, const std::string& payload,
                          const std::optional<MembershipChange>& change) {
  const Result<LogIndex> index = get_core(leader_id).propose(payload, change);
  ASSERT_TRUE(index) << index.error().message;
  deliver_messages();
}

}  // namespace clustermap::paxos
