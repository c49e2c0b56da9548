#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "feed/freshness.h"
#include "map/witnesses.h"

namespace clustermap::feed {

// Holds the outcomes of a daemon's own heartbeats, and derives the proofs of its failure reports from them. It does no
// I/O and is thread-safe. `records` is always the daemon's current map.
//
// A proof against a peer is this sequence, in which each step begins after the previous one has ended: an unanswered
// heartbeat to the peer, answers from a majority of the witnesses, a second unanswered heartbeat, and a majority again.
// An interruption of the daemon's own network that explains both unanswered heartbeats also covers the majority between
// them, so it yields no proof, however short it is.
class HeartbeatLog {
 public:
  // An answer counts for this long from the sending of its heartbeat.
  static constexpr Duration kAnswerLifetime = std::chrono::seconds(2);
  // A proof counts for this long from the end of its second unanswered heartbeat. With one heartbeat per second and a
  // timeout of 1 s, its renewal takes at most 4 s.
  static constexpr Duration kProofLifetime = std::chrono::seconds(5);

  // A witness is unreachable once heartbeats to it have been unanswered for kMinUnansweredDuration, and until none has
  // ended for kMaxHeartbeatGap. With one heartbeat per second, that begins when its last answer expires.
  static constexpr Duration kMinUnansweredDuration = std::chrono::seconds(1);
  static constexpr Duration kMaxHeartbeatGap = std::chrono::milliseconds(1500);

  // Consecutive daemons of a witness are on different hosts, so one failed host costs one round of heartbeats.
  static constexpr size_t kFailoverDaemonCount = 3;
  static constexpr size_t kPanelSize = 3;
  static constexpr size_t kMaxListedDaemonCount = map::kMaxWitnessCount * (kFailoverDaemonCount + kPanelSize);

  explicit HeartbeatLog(DaemonId own_id) : own_id_(own_id) {}

  // Returns one daemon of each witness, or up to three of a witness whose last heartbeat was unanswered, and for a
  // daemon that serves by peering also the panels. The choice depends on `own_id`, which spreads the fleet's heartbeats
  // evenly.
  std::vector<DaemonId> list_witness_daemons(const RecordReader& records);
  // Records a heartbeat that was sent at `send_time` and has ended at `now`. Returns true if the controller should be
  // told at once: a proof has become valid, or the daemon has gained or lost the majority, or still lacks it.
  bool record_heartbeat(const RecordReader& records, DaemonId peer_id, TimePoint send_time, bool is_answered,
                        TimePoint now);

  // Returns nullopt if no heartbeat was ever recorded, or if the map has no witnesses.
  std::optional<map::WitnessStatus> get_witness_status(const RecordReader& records, TimePoint now) const;
  bool reaches_majority(const RecordReader& records, TimePoint now) const;
  // Whether, in a majority of the witnesses, most of this daemon's *panel* has answered within kAnswerLifetime. A panel
  // is three daemons that only the map and `own_id` determine. Any daemon that answers would not do: an acting set that
  // is cut off has a daemon in each of several racks, and would find them. For the same reason a witness with one
  // daemon never counts. Witnesses with under nine daemons in all give no lease.
  bool has_lease(const RecordReader& records, TimePoint now) const;
  // Returns the witnesses that have answered since the first unanswered heartbeat of the proof against the boot
  // `up_from_epoch` of `peer_id`, or 0 if there is no valid proof.
  map::WitnessMask get_proof_mask(const RecordReader& records, DaemonId peer_id, EpochNumber up_from_epoch,
                                  TimePoint now) const;

 private:
  struct Witness {
    TimePoint answer_time = TimePoint::min();  // When the latest answered heartbeat was sent.
    // When the first of the uninterrupted unanswered heartbeats was sent, and when the last has ended.
    TimePoint unanswered_start_time{};
    TimePoint unanswered_end_time = TimePoint::min();
    size_t offset = 0;  // From this daemon's default index in the witness's daemons.
    bool is_answering = true;
    std::vector<std::pair<DaemonId, size_t>> listed_daemons;  // With their offsets.
  };
  // A peer whose latest heartbeats were unanswered. Each time but `majority_time` is the end of such a heartbeat.
  struct UnansweredPeer {
    EpochNumber up_from_epoch = 0;
    TimePoint last_time{};
    std::optional<TimePoint> pending_time{};    // No majority has answered since.
    std::optional<TimePoint> confirmed_time{};  // A majority has answered since, and was complete at `majority_time`.
    TimePoint majority_time = TimePoint::min();
    TimePoint proof_start_time{};
    TimePoint proof_end_time = TimePoint::min();
  };

  // The caller of these functions holds `mutex_`.
  Witness& get_witness(std::string_view scope);
  map::WitnessMask get_mask_since(const RecordReader& records, const map::WitnessSet& set, TimePoint start_time) const;
  void update_witnesses(const map::WitnessSet& set, const fb::Daemon& peer, TimePoint send_time, bool is_answered,
                        TimePoint now);
  // Returns whether a proof has become valid.
  bool confirm_unanswered_peers(const RecordReader& records, const map::WitnessSet& set, TimePoint now);

  const DaemonId own_id_;
  mutable std::mutex mutex_;
  std::optional<TimePoint> last_heartbeat_time_;
  bool had_majority_ = false;
  TimePoint next_minority_notice_time_{};
  std::map<std::string, Witness, std::less<>> witnesses_;  // By scope.
  std::map<DaemonId, TimePoint> answer_times_;  // As in Witness, for each daemon of a witness that has answered.
  std::map<DaemonId, UnansweredPeer> unanswered_peers_;
};

}  // namespace clustermap::feed
