#pragma once

#include <algorithm>

#include "paxos/core.h"
#include "replica/cluster_clock.h"
#include "replica/member_table.h"
#include "replica/sequencer.h"
#include "replica/settings.h"

namespace clustermap::replica {

// The parts of a Node that its other parts share.
struct Context {
  MemberId member_id;
  const Settings& settings;
  Host& host;
  paxos::Core& core;
  const Sequencer& sequencer;
  const MemberTable& members;
  const ClusterClock& clock;
  Duration now{};
  // Added to the timeouts that wait for a disk. It is 0 unless every majority has a steadily slow disk.
  Duration slow_disk_margin{};

  bool is_reachable(MemberId id) const { return id == member_id || members.is_reachable(id, now); }

  // Null unless `id` is in the latest configuration.
  const pb::PaxosMember* find_member(MemberId id) const {
    const auto& configured = core.get_configuration().members();
    const auto member = std::ranges::find(configured, id, &pb::PaxosMember::id);
    return member == configured.end() ? nullptr : &*member;
  }

  // One member's permit suffices, because a first start needs every member, and so shows that none has data.
  bool is_start_permitted() const {
    return std::ranges::any_of(core.get_configuration().members(), [this](const pb::PaxosMember& member) {
      return is_reachable(member.id()) && members.get_status(member.id()).has_start_permit();
    });
  }

  size_t get_majority_size() const {
    return std::ranges::count(core.get_configuration().members(), false, &pb::PaxosMember::learner) / 2 + 1;
  }
};

}  // namespace clustermap::replica
