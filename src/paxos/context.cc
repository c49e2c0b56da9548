#include "paxos/context.h"

#include <algorithm>

#include "base/leader_priority.h"

namespace clustermap::paxos {

Context::Context(const StartOptions& options, StoredState stored)
    : member_id(options.member_id),
      settings(options.settings),
      seed_configuration(options.seed_configuration),
      random(options.random_seed),
      acceptor(options, std::move(stored)) {}

const pb::PaxosConfiguration& Context::get_configuration() const {
  const pb::PaxosConfiguration& configuration = get_log().get_configuration(get_log().get_last_index());
  return configuration.members().empty() ? seed_configuration : configuration;
}

std::vector<pb::PaxosMember> Context::get_peers() const {
  std::vector<pb::PaxosMember> members;
  const auto add_members = [&](const pb::PaxosConfiguration& configuration) {
    for (const pb::PaxosMember& member : configuration.members()) {
      if (member.id() != member_id && std::ranges::count(members, member.id(), &pb::PaxosMember::id) == 0) {
        members.push_back(member);
      }
    }
  };
  members.reserve(get_configuration().members_size());
  add_members(get_configuration());
  add_members(get_log().get_configuration(acceptor.get_commit_index()));
  if (!is_recovering) return members;
  // A partly copied log may end in an old configuration whose members no longer exist.
  add_members(seed_configuration);
  // After a restore, a removed member may still offer the old generation, which an empty log would not contradict.
  if (get_log().get_last_index() == 0) return members;
  // Only members that were added later may have the entries that add them. They connect, so no address is needed.
  pb::PaxosConfiguration advanced_peers;
  for (const auto& [peer_id, peer] : peers) {
    if (is_reachable(peer_id) && is_ahead(peer.last_position, get_log().get_last_position())) {
      advanced_peers.add_members()->set_id(peer_id);
    }
  }
  add_members(advanced_peers);
  return members;
}

bool Context::has_majority_lost_data(const std::function<bool(MemberId)>& has_lost_data) const {
  const pb::PaxosConfiguration& configuration = get_configuration();
  if (has_majority(configuration, has_lost_data)) return true;
  // Half of the voters can promote a learner or remove another voter, and those entries may be lost too.
  const bool has_half_lost_data = !has_majority(configuration, std::not_fn(has_lost_data));
  const auto is_lost_learner = [&](const pb::PaxosMember& member) {
    return member.learner() && has_lost_data(member.id());
  };
  if (has_half_lost_data && std::ranges::any_of(configuration.members(), is_lost_learner)) return true;
  if (has_half_lost_data && is_voter(configuration, departing_member_id) && !has_lost_data(departing_member_id))
    return true;
  if (!acceptor.has_lost_data() || !has_majority(seed_configuration, has_lost_data)) return false;
  // Ids increase, so a lost addition shows as a higher id.
  const auto get_last_id = [](const pb::PaxosConfiguration& members) {
    return std::ranges::max_element(members.members(), {}, &pb::PaxosMember::id)->id();
  };
  return has_half_lost_data || get_last_id(seed_configuration) > get_last_id(configuration);
}

bool Context::poll_heartbeat(Duration& last_time) const {
  if (now - last_time < settings.heartbeat_interval) return false;
  last_time = now;
  return true;
}

void Context::record_contact(MemberId sender_id, const pb::PaxosMessage& message) {
  PeerState& peer = peers[sender_id];
  failure_detector.record_contact(sender_id, now);
  if (message.has_recover_reply() || message.has_pre_vote_reply() || message.has_promise()) peer.reply_time = now;
  peer.is_recovering = message.recovering();
  peer.has_lost_data = message.lost_data();
  peer.is_of_other_branch = false;
  peer.last_position = message.last_position();
  if (message.has_accepted()) peer.durable_index = message.accepted().durable_index();
}

bool Context::is_reachable(MemberId peer_id) const {
  return peer_id == member_id || failure_detector.is_reachable(peer_id, now);
}

const pb::MemberHealth& Context::get_health(MemberId id) const {
  static const pb::MemberHealth unknown_health = [] {
    pb::MemberHealth health;
    health.set_leader_priority(kDefaultLeaderPriority);
    return health;
  }();
  const auto health = healths.find(id);
  return health == healths.end() ? unknown_health : health->second;
}

bool Context::has_precedence(MemberId peer_id) const {
  return std::pair(get_health(peer_id).leader_priority(), member_id) >
         std::pair(get_health(member_id).leader_priority(), peer_id);
}

LogIndex Context::find_common_index(const pb::PaxosMessage& message) const {
  const pb::PaxosPosition& last = message.last_position();
  if (get_log().contains(last.index(), last.hash())) return last.index();
  return std::min<LogIndex>(message.commit_position().index(), get_log().get_last_index());
}

pb::PaxosMessage& Context::queue_message(MemberId receiver_id) {
  OutgoingMessage& outgoing = effects.messages.emplace_back();
  outgoing.receiver_id = receiver_id;
  outgoing.message.set_recovering(is_recovering);
  outgoing.message.set_elected_ballot(elected_ballot);
  acceptor.fill_header(outgoing.message);
  return outgoing.message;
}

void Context::request_snapshot(MemberId source_id, const pb::PaxosMessage::Segment& segment) {
  if (segment.needs_snapshot() && segment.previous_index() > acceptor.get_commit_index()) {
    effects.snapshot_source_id = source_id;
  }
}

}  // namespace clustermap::paxos
