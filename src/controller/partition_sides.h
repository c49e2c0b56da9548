#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "controller/types.h"
#include "map/witnesses.h"

namespace clustermap::controller {

// Tells the sides of a partition apart by the witnesses that each daemon reaches. Does no I/O.
//
// All daemons that reach a majority form one side. Any other side is the daemons that have the same mask. The sides
// have a fixed order: more witnesses rank higher, and among equally many, the side that has the first witness in which
// they differ. A side *outranks* a daemon without a majority if it has a majority, or if it ranks higher and the daemon
// reaches at most half of its witnesses. Nothing outranks the highest side, so it is never marked down here.
//
// A missing answer proves nothing if no heartbeat was sent. So a daemon forms a side, and has a say, only by the
// witnesses that have answered, but is cut off only if it would be outranked even if all its unknown witnesses
// answered.
class PartitionSides {
 public:
  // After a change of the network, every mask shows it within this time, given one heartbeat per second.
  static constexpr ServiceTime kMaskSettleTime{1500};

  // After this time without a majority, the masks of all sides have settled.
  static constexpr ServiceTime kSettledDuration = 2 * kMaskSettleTime;
  // A daemon without a majority sends its mask every second. Each may take 3 s to arrive, and some may be lost. So
  // after this time without a majority, the settled masks of all sides have also arrived, and is_outranked() is final.
  static constexpr ServiceTime kMaskLifetime{6000};

  // For how long a daemon's masks have shown each state without interruption, up to its latest.
  struct Durations {
    ServiceTime without_majority{};  // No majority has answered.
    ServiceTime in_minority{};       // Moreover, its unanswered heartbeats rule a majority out.
    ServiceTime stalled{};
  };

  // `status` is of the current sequence of `set`. `send_time` is when `sender` sent it. Only an up daemon forms a side.
  void add_mask(const map::WitnessSet& set, const fb::Daemon& sender, const map::WitnessStatus& status,
                ServiceTime send_time);
  void clear_masks();
  void drop_expired_masks(ServiceTime now);

  std::vector<DaemonId> list_minority_ids() const;
  bool has_majority_side() const { return side_times_.contains(kMajoritySide); }
  bool lacks_majority(DaemonId id) const { return minority_daemons_.contains(id); }
  // Each is 0 if the daemon reaches a majority.
  Durations get_durations(DaemonId id) const;
  bool is_outranked(DaemonId id) const;
  // Some mask outranks all that the daemon has sent from kMaskSettleTime before it until at least as long after it. So
  // a failure of witnesses, or a failure or a repair of the whole network, which daemons notice at different times,
  // cuts none off. A stalled daemon is cut off only by a majority that has answered during its stall. The masks of an
  // earlier boot do not count.
  bool is_cut_off(const fb::Daemon& record) const;

 private:
  static constexpr map::WitnessMask kMajoritySide = ~map::WitnessMask{0};

  struct MaskChange {
    map::WitnessMask answered_mask;
    map::WitnessMask possible_mask;  // With the unknown witnesses, or kMajoritySide.
    ServiceTime send_time;
  };
  // A daemon's uninterrupted masks without a majority, with the send times of the first and the last.
  struct MinorityDaemon {
    EpochNumber up_from_epoch = 0;
    ServiceTime first_time{};
    ServiceTime last_time{};
    std::optional<ServiceTime> minority_time{};  // The starts of the other Durations.
    std::optional<ServiceTime> stall_time{};
    std::vector<MaskChange> changes{};  // The recent ones, oldest first. It is never empty.
  };

  static bool outranks(map::WitnessMask side, map::WitnessMask mask);
  // Returns the send time from which `side` outranks every `mask` of `daemon`, or nullopt if not even the latest.
  static std::optional<ServiceTime> find_outranked_time(map::WitnessMask side, const MinorityDaemon& daemon,
                                                        map::WitnessMask MaskChange::* mask);
  // Whether one of `times` is at least kMaskSettleTime after `start_time` and before the daemon's latest mask.
  static bool has_bracketed_time(const std::set<ServiceTime>& times, ServiceTime start_time,
                                 const MinorityDaemon& daemon);

  std::map<DaemonId, MinorityDaemon> minority_daemons_;
  std::map<map::WitnessMask, std::set<ServiceTime>> side_times_;  // The recent send times of each side's masks.
};

}  // namespace clustermap::controller
