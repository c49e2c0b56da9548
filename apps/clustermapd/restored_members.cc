#include "restored_members.h"

#include <fmt/ranges.h>

#include "map/keys.h"
#include "map/record_codec.h"
#include "replica/server/member_files.h"

namespace clustermap::server {
namespace {

using Members = std::map<MemberId, net::Endpoint>;

void add_member(Members& members, const NodeConfig& config, MemberId id, std::string_view address) {
  const auto endpoint = net::parse_endpoint(address);
  if (!endpoint) throw std::runtime_error(fmt::format("the address of member {}: {}", id, endpoint.error().message));
  members[id] = config.members.contains(id) ? config.members.at(id) : *endpoint;
}

void reject_removed_members(const NodeConfig& config, const MemberEvidence& evidence) {
  for (const auto& [id, endpoint] : config.members) {
    if (!evidence.removed_ids.contains(id)) continue;
    std::vector<std::string> voters;
    for (const auto& [other_id, member] : evidence.members) {
      if (!evidence.removed_ids.contains(other_id) && member.is_voter != false)
        voters.push_back(fmt::format("{} = {:?}", other_id, member.address));
    }
    throw std::runtime_error(
        fmt::format("{} lists member {}, which was removed; correct [members] on every member. The last known are {}",
                    config.file.string(), id, fmt::join(voters, ", ")));
  }
}

// Adds the `candidates` that no map shows, and whose ids exceed every recorded one.
void add_successors(Members& members, const Members& candidates, const pb::RecordedMembers& recorded,
                    const MemberEvidence& evidence) {
  for (const auto& entry : candidates) {
    const auto is_older = [&](const pb::PaxosMember& member) { return member.id() < entry.first; };
    if (!evidence.members.contains(entry.first) && !evidence.removed_ids.contains(entry.first) &&
        std::ranges::all_of(recorded.members(), is_older))
      members.insert(entry);
  }
}

// Adds the members that only config.toml shows. `join` lists a member before its addition, so the list counts only if
// it lacks every removed member, which shows that `update-members` wrote it after the replacement.
void add_configured_successors(Members& members, const NodeConfig& config, const pb::RecordedMembers& recorded,
                               const MemberEvidence& evidence) {
  if (std::ranges::any_of(evidence.removed_ids, [&](MemberId id) { return config.members.contains(id); })) return;
  add_successors(members, config.members, recorded, evidence);
}

}  // namespace

void MemberEvidence::add_members(const RecordSet& records, const std::set<MemberId>* voter_ids) {
  records.scan_records(map::kMemberPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* record = map::decode_record<fb::Member>(value);
    if (record == nullptr) return true;
    Member& member = members[record->id()];
    if (record->version() >= member.version) member = {record->version(), record->address()->str(), member.is_voter};
    if (voter_ids != nullptr) member.is_voter = member.is_voter == true || voter_ids->contains(record->id());
    return true;
  });
}

Members choose_restored_members(const NodeConfig& config, const MemberEvidence& evidence) {
  if (evidence.removed_ids.contains(config.member_id)) {
    throw std::runtime_error(
        fmt::format("member {} was removed, and an id is never reused; restore on another member", config.member_id));
  }
  const auto recorded = replica::read_recorded_members(config);
  if (!recorded) {
    reject_removed_members(config, evidence);
    return config.members;
  }
  Members members{*config.members.find(config.member_id)};
  for (const pb::PaxosMember& member : recorded->members()) {
    if (!member.learner()) add_member(members, config, member.id(), member.address());
  }
  const bool has_missed_removal =
      std::erase_if(members, [&](const auto& entry) { return evidence.removed_ids.contains(entry.first); }) > 0;
  const auto counters = store::read_counters(replica::get_data_directory(config).get_counters_file());
  for (const auto& [id, member] : evidence.members) {
    if (members.contains(id) || evidence.removed_ids.contains(id)) continue;
    const bool is_recorded_learner =
        std::ranges::find(recorded->members(), id, &pb::PaxosMember::id) != recorded->members().end();
    // If this member has seen the addition and does not list that member, it has also seen the removal. Its store
    // would show that.
    const bool has_seen_removal = !is_recorded_learner && !has_missed_removal && !evidence.has_own_store && counters &&
                                  counters->command_index > member.version;
    if (member.is_voter.value_or(!is_recorded_learner) && !has_seen_removal)
      add_member(members, config, id, member.address);
  }
  if (has_missed_removal) {
    add_configured_successors(members, config, *recorded, evidence);
    add_successors(members, evidence.directory_members, *recorded, evidence);
  }
  return members;
}

}  // namespace clustermap::server
