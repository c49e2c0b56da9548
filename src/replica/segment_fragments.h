#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "paxos/context.h"
#include "protocol/peer.pb.h"

// A closed connection loses the message in transit, and a segment of the log may need longer than any connection of a
// lossy link lasts. A member that has seen a slow or interrupted message therefore requests segments in fragments, and
// keeps them across connections and senders. The Paxos core sees only whole messages.
namespace clustermap::replica {

class SegmentSplitter {
 public:
  // Call for each received message.
  void record_request(MemberId peer_id, const pb::PeerMessage& message);
  // The next process of `peer_id` has no fragments.
  void handle_disconnection(MemberId peer_id) { requests_.erase(peer_id); }
  // If `peer_id` requests fragments, removes the entries of a large segment from `message`. Returns the fragments that
  // the peer lacks, which must be sent before `message`.
  std::vector<pb::PeerMessage> split_segment(MemberId peer_id, pb::PeerMessage& message) const;

 private:
  std::map<MemberId, pb::FragmentRequest> requests_;
};

class SegmentAssembler {
 public:
  using Duration = paxos::Duration;

  // A fragment counts as part of a message.
  void handle_partial_message(MemberId peer_id, Duration now);
  void handle_disconnection(MemberId peer_id, Duration now);
  void add_fragment(const pb::SegmentFragment& fragment, paxos::LogIndex commit_index, Duration now);
  // Call for each received message but a fragment. Restores the entries that were sent as fragments. Returns false if
  // some are missing, so that `message` must be treated as lost.
  bool assemble_message(MemberId peer_id, pb::PeerMessage& message, Duration now);
  // Call for each outgoing Paxos message.
  void add_request(pb::PeerMessage& message, Duration now);

 private:
  // The index and the hash of the entry before a segment.
  using SegmentKey = std::pair<uint64_t, uint64_t>;
  struct Buffer {
    std::string bytes;
    // Another sender may still be sending a segment with the same key.
    bool is_assembled = false;
  };

  void evict_buffer(paxos::LogIndex commit_index);

  std::map<SegmentKey, Buffer> buffers_;
  std::map<MemberId, Duration> message_start_times_;  // Of the messages that have arrived in part.
  Duration slow_message_time_ = paxos::kDistantPast;
  Duration fragment_time_ = paxos::kDistantPast;
};

}  // namespace clustermap::replica
