#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/features.h"
#include "base/record_reader.h"
#include "feed/heartbeat_log.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::feed {

// A daemon process, as its own map shows it.
struct DaemonState {
  enum class Phase {
    kDown,  // No boot was requested, or the shutdown is complete.
    kBooting,
    kUp,
    kShuttingDown,  // Still up, or an earlier boot notice can still take effect.
    kMarkedDown,    // By the cluster, while the automatic boot is off. A new boot request ends it.
    kReplaced,      // Another process has booted with this id. A new boot request takes the id back.
  };
  enum class BootBlocker {
    kNone,
    kNoupFlag,
    kFlapDamping,
    kIsolated,  // Marked down, and still reporting up daemons on two hosts or lacking a majority of the witnesses.
    kNotInMap,
    kNamespacesDisabled,  // The map requires that feature, and the program has not enabled it.
  };

  Phase phase = Phase::kDown;
  BootBlocker boot_blocker = BootBlocker::kNone;  // Only with kBooting.
  std::string other_instance_id{};                // Only with kReplaced.

  bool operator==(const DaemonState&) const = default;
};

// Decides, without I/O, which notices a daemon sends. `records` is always the daemon's current map.
class DaemonNotices {
 public:
  using Sender = std::function<void(const pb::DaemonNotice&)>;
  static constexpr Duration kRepeatInterval = std::chrono::seconds(1);
  static constexpr int kRepeatsPerBeacon = 10;
  // A withdrawal has no effect on the map that could end its repetition.
  static constexpr int kWithdrawalSendCount = 3;
  // A daemon that is down or lacks a majority of the witnesses may report all its peers, which rarely counts against
  // them. So each repetition has only its reports against so many hosts.
  static constexpr size_t kMaxRepeatedHostsWhileIsolated = 8;
  // So many up daemons of each witness send a beacon with every repetition, so the controller always knows whether some
  // side has a majority.
  static constexpr size_t kFrequentBeaconDaemonCount = 4;
  // The controller acts on a boot notice for only 10 s, which also ends a boot that cannot be cancelled.
  static constexpr Duration kBootNoticeLifetime = std::chrono::seconds(13);

  DaemonNotices(DaemonId daemon_id, std::string instance_id, Sender sender);

  // `confirmation_time` is that of `records`.
  DaemonState get_state(const RecordReader& records, TimePoint confirmation_time) const;
  bool is_up(const RecordReader& records) const;
  // Unlike the rest of this class, it is thread-safe. Call send_witness_changes() when record_heartbeat() returns true.
  HeartbeatLog& get_heartbeats() { return heartbeats_; }

  // Each of these six changes what repeat_notices() sends. The last two also send their notice at once.

  // Boots with `addresses` (IP:PORT), and sends beacons while up.
  void request_boot(std::vector<std::string> addresses);
  // A pending boot is first completed or, if it is blocked, cancelled.
  void request_shutdown();
  // Whether the daemon boots again after it is marked down; on by default. It does not recall a notice.
  void set_automatic_boot(bool is_enabled) { boots_automatically_ = is_enabled; }
  // Declared by the following boots.
  // Applies to the following boots. `feature` is one of kApplicationFeatures.
  void enable_feature(Feature feature) { features_ |= to_mask(feature); }
  void set_serves_by_peering(bool serves_by_peering) { serves_by_peering_ = serves_by_peering; }
  void report_failure(const RecordReader& records, DaemonId target_id, TimePoint now);
  void withdraw_report(DaemonId target_id);

  // Sends each report that has gained a proof, and a beacon if the daemon lacks or has regained the majority.
  void send_witness_changes(const RecordReader& records, TimePoint now);

  // Sends each notice whose effect `records` does not show. While the map has caught up, call it every kRepeatInterval
  // and after each of the first three functions above. `now` is on the clock of the confirmation time.
  // The first notice of a requested boot waits until `are_records_fresh`, because two earlier boots that `records` lack
  // would later look like this process's own boot and its replacement.
  void repeat_notices(const RecordReader& records, TimePoint now, bool are_records_fresh = true);
  // Whether the last repeat_notices() has withheld that notice.
  bool is_boot_deferred() const { return is_boot_deferred_; }

 private:
  enum class Goal { kNone, kUp, kDown };
  struct Report {
    EpochNumber target_up_from_epoch = 0;
    int withdrawal_count = 0;  // The number of withdrawals sent.
    bool has_sent_proof = false;
  };
  struct BootNotice {
    EpochNumber previous_up_from_epoch;
    TimePoint time;
  };

  DaemonState::BootBlocker find_boot_blocker(const RecordReader& records) const;
  void repeat_own_state(const RecordReader& records, TimePoint now);
  void repeat_reports(const RecordReader& records, TimePoint now);
  void add_boot(pb::DaemonNotice& notice, EpochNumber previous_up_from_epoch, TimePoint now);
  bool is_beacon_due(const RecordReader& records, TimePoint now);
  void send_report(const RecordReader& records, DaemonId target_id, Report& report, TimePoint now);
  pb::DaemonNotice make_report(DaemonId target_id, const Report& report) const;
  // Adds the witness status to `notice`.
  void send_notice(const RecordReader& records, pb::DaemonNotice notice, TimePoint now);

  DaemonId daemon_id_;
  std::string instance_id_;
  Sender sender_;
  HeartbeatLog heartbeats_;
  bool lacks_majority_ = false;    // By the last witness status that was sent.
  int majority_beacon_count_ = 0;  // The further beacons that announce a regained majority.
  Goal goal_ = Goal::kNone;
  bool boots_automatically_ = true;
  bool serves_by_peering_ = false;
  FeatureMask features_ = kSupportedFeatures & ~kApplicationFeatures;
  bool is_boot_requested_ = false;  // By the application, and not yet seen in the map.
  bool has_sent_requested_boot_ = false;
  bool is_boot_deferred_ = false;
  EpochNumber request_up_from_epoch_ = 0;  // The record's, at the first notice of the requested boot.
  // It applies for as long as the record keeps its `up_from_epoch`.
  std::optional<BootNotice> last_boot_notice_;
  // This instance replaces another only if that has a lower `up_from_epoch`: any until its own boot, then an earlier
  // one, which a restored map can name, and none once it has been replaced itself.
  EpochNumber replacement_epoch_limit_ = 0;
  int repeats_since_beacon_ = 0;
  std::vector<std::string> addresses_;
  std::map<DaemonId, Report> reports_;
  DaemonId last_repeated_target_id_ = 0;
  uint64_t report_sequence_ = 0;
};

}  // namespace clustermap::feed
