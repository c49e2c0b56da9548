#pragma once

#include "paxos/context.h"

namespace clustermap::paxos {

// Adopts the most advanced log among the reachable peers, one window of segments at a time. Phase 1 and recovery both
// obtain accepted values this way. Adoption needs no quorum: a log that is ahead of this one contains every entry that
// this member's acceptance has helped, or can help, to choose.
class LogFetcher {
 public:
  explicit LogFetcher(Context& context) : context_(context) {}

  // Sends a Fetch if a reachable peer is ahead and no request is outstanding.
  void request_segment();
  void handle_fetch(MemberId sender_id, const pb::PaxosMessage& message);
  // Returns whether the segment was merged into the log.
  bool handle_fetch_reply(MemberId sender_id, pb::PaxosMessage& message);
  void handle_partial_message(MemberId peer_id);
  void handle_disconnection(MemberId peer_id);

 private:
  struct Probe {
    MemberId peer_id = 0;
    Duration request_time = kDistantPast;
    bool has_succeeded = false;
  };

  pb::PaxosMessage::Fetch& queue_fetch(MemberId peer_id);
  Duration get_partial_reply_timeout() const;
  bool is_window_arriving() const;
  // If a segment is slow, tests once whether another peer with the source's log is faster. The slow link may be this
  // member's, so that peer is asked for no whole window.
  void probe_other_source();
  // Sizes the next window by the rate of the one that has just ended.
  void resize_window();

  Context& context_;
  MemberId source_id_ = 0;
  Duration request_time_ = kDistantPast;
  bool is_window_expected_ = false;
  Duration partial_reply_time_ = kDistantPast;  // When bytes of the requested window last arrived.
  Duration window_request_time_{};
  size_t received_window_bytes_ = 0;
  // A window cannot be cancelled, so a repeated Fetch costs a slow link as much time as a window takes.
  size_t max_window_bytes_ = 0;
  Duration slow_window_time_{};  // That the previous window took, or 0 if it was fast.
  uint64_t nonce_ = 0;  // Changes with every merged window, so that a duplicate reply causes no further request.
  pb::PaxosPosition cursor_;
  Duration segment_start_time_{};  // Of the wait for the next segment.
  Duration last_fetch_time_{};     // When a window was last requested or arriving.
  Probe probe_;
};

}  // namespace clustermap::paxos
