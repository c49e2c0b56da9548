#pragma once

#include <map>
#include <optional>

#include "protocol/generation.pb.h"
#include "replica/context.h"

// Members of different generations never form one quorum or copy each other's state. Each connection between members
// carries the sender's stamp, and the receiver drops every message of another generation before consensus sees it.
//
// Only a restore starts a new log. The first start and a finalization add their generation to a log that members are
// already following, so a member without a generation is compatible with any generation that is not a restore's.
namespace clustermap::replica {

// The results up to some log entry. The controller's do not count, because it repeats its commands by itself.
struct ResultPosition {
  CommandIndex command_index = 0;  // Of the last one that counts.
  EpochNumber epoch = 0;           // The last one that can hold their writes.
  std::string chain_hash{};        // After the entry.
};

// What the rule needs to know about this member.
struct GenerationFacts {
  pb::GenerationStamp stamp{};
  pb::MapPosition position{};  // Its newest sealed epoch.
  bool is_bound = false;       // It has stored `stamp`, because it is copying that generation into an empty store.
  bool is_restoring = false;
  bool has_log = false;
  bool has_voted = false;  // Otherwise its store is only a copy of what its peers have.
  // It reaches a voting majority of its generation, or has started too recently to know.
  bool may_reach_majority = false;
  // The rule needs the remaining fields only without `may_reach_majority`.
  ResultPosition installed_results{};
  std::optional<ResultPosition> pending_results{};  // Accepted, and perhaps acknowledged by another member.
  std::pair<uint64_t, uint64_t> last_position{};    // The ballot and the index of its last log entry.
};

enum class PeerRelation : uint8_t {
  kCompatible,
  kAdoptable,    // This member is empty, and binds itself to the peer's generation.
  kForeign,      // Each ignores the other.
  kSuperseding,  // This member sets its store aside, and recovers in the peer's generation.
};

// A member that has voted gives way only to a restore that has its epoch and results, so nothing is lost by that, and
// only if its own generation has no majority, so a restore by mistake stops no cluster. A generation that is still
// restoring has served nobody, and gives way to any later restore, because `restore status` may ask for one.
PeerRelation relate_peer(const GenerationFacts& own, const pb::GenerationStamp& peer);

// Applies relate_peer() to the messages of one Node.
class GenerationGuard {
 public:
  // `adopted_stamp` is the result of get_superseding_stamp() for the previous store. The store must then be empty.
  GenerationGuard(const Context& context, store::WriteBuffer& buffer,
                  const std::optional<pb::GenerationStamp>& adopted_stamp);

  // Call it after each change of the installed records that is not a map command's.
  void update_stamp();
  // The peers must receive a changed stamp before the replies to the message that has changed it.
  const pb::GenerationStamp& get_stamp() const { return stamp_; }
  // Returns false if `message` must be dropped.
  bool admit_message(MemberId sender_id, const pb::GenerationStamp& sender_stamp, const pb::PeerMessage& message);
  // Once it is present, the owner archives the store and starts a new Node.
  const std::optional<pb::GenerationStamp>& get_superseding_stamp() const { return superseding_stamp_; }
  void add_warnings(pb::ReplicaStatus& status) const;

 private:
  struct ForeignPeer {
    std::string generation;
    Duration message_time;
  };

  GenerationFacts collect_facts() const;
  void bind_store(const pb::GenerationStamp& stamp);

  const Context& context_;
  store::WriteBuffer& buffer_;
  pb::GenerationStamp stamp_;
  bool is_bound_ = false;
  std::optional<pb::GenerationStamp> superseding_stamp_;
  std::map<MemberId, ForeignPeer> foreign_peers_;
};

}  // namespace clustermap::replica
