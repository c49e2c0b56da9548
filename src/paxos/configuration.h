#pragma once

#include <algorithm>

#include "paxos/types.h"

namespace clustermap::paxos {

// Null if `member_id` is not in `configuration`.
inline const pb::PaxosMember* find_member(const pb::PaxosConfiguration& configuration, MemberId member_id) {
  const auto member = std::ranges::find(configuration.members(), member_id, &pb::PaxosMember::id);
  return member == configuration.members().end() ? nullptr : &*member;
}

inline bool is_voter(const pb::PaxosConfiguration& configuration, MemberId member_id) {
  const pb::PaxosMember* member = find_member(configuration, member_id);
  return member != nullptr && !member->learner();
}

// Whether `predicate(member_id)` holds for more than half of the voters.
template <typename Predicate>
bool has_majority(const pb::PaxosConfiguration& configuration, const Predicate& predicate) {
  int voter_count = 0;
  int match_count = 0;
  for (const pb::PaxosMember& member : configuration.members()) {
    if (member.learner()) continue;
    ++voter_count;
    if (predicate(member.id())) ++match_count;
  }
  return match_count * 2 > voter_count;
}

// The highest index that `get_index(member_id)` reaches for more than half of the voters.
template <typename IndexGetter>
LogIndex find_majority_index(const pb::PaxosConfiguration& configuration, const IndexGetter& get_index) {
  LogIndex majority_index = 0;
  for (const pb::PaxosMember& member : configuration.members()) {
    const LogIndex index = get_index(member.id());
    if (index > majority_index &&
        has_majority(configuration, [&](MemberId voter_id) { return get_index(voter_id) >= index; })) {
      majority_index = index;
    }
  }
  return majority_index;
}

}  // namespace clustermap::paxos
