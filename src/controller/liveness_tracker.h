#pragma once

#include <absl/container/node_hash_map.h>

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/failure_reports.h"
#include "controller/witness_selector.h"
#include "map/record_codec.h"
#include "protocol/local.pb.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::controller {

struct LivenessSettings {
  std::chrono::seconds report_lifetime{10};
  std::chrono::seconds beacon_timeout{300};
  std::chrono::seconds down_out_interval{600};
  // A daemon's boot waits this long after its third failure in quick succession, and twice as long after each next.
  std::chrono::seconds flap_delay{10};
};

// Decides from daemons' notices which daemons to mark up, down and out. Does no I/O.
// Each list_ function returns its commands until the records show their effect; the module checks them again.
class LivenessTracker {
 public:
  LivenessTracker(const RecordReader& records, const LivenessSettings& settings);

  // `age` is an upper bound of the time since the daemon sent the notice.
  void add_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now, ServiceTime age = {});
  // For a notice that is too old for add_notice(). It restarts the beacon timeout, and can withdraw a failure report.
  // A shutdown counts once the daemon has also missed a beacon.
  void add_late_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now);
  // For a member that is not the leader, and so receives no notices. Restarts the beacon timeouts.
  void clear_notices(ServiceTime now);
  // Returns whether the epoch that wrote `changed_keys` marked a daemon down for its peers' reports.
  bool detect_reported_failure(const std::vector<std::string_view>& changed_keys, ServiceTime now);
  // Reads every daemon record to update the timers. Call about once per second.
  void scan_daemons(ServiceTime now);

  CommandBodies list_failures(ServiceTime now);
  // Call right after list_failures().
  BatchSchedule::Evidence get_failure_evidence() const { return reports_.get_evidence(); }
  // Call after list_failures(). Returns the daemons to ask for a beacon now.
  std::vector<DaemonId> take_beacon_requests(ServiceTime now);
  // Call after list_failures().
  CommandBodies list_boots(ServiceTime now);
  // An imported disk that has not booted is listed only if `are_all_pgs_active`, which shows that no PG waits for it.
  std::vector<PlannedCommand> list_mark_outs(ServiceTime now, bool are_all_pgs_active = false) const;
  // Returns those of the last scan_daemons().
  const CommandBodies& get_witness_changes() const { return witness_changes_; }
  // Names each guard that holds a transition back. Call after the functions above.
  std::vector<pb::ReplicaStatus::Warning> list_warnings(ServiceTime now) const;
  // Reads every daemon record. An up daemon is unconfirmed until this leader has received a notice of its current boot.
  SuspectDaemons list_suspect_daemons(ServiceTime now) const;

 private:
  struct FailureEvidence {
    EpochNumber up_from_epoch = 0;
    bool is_shutting_down = false;
    bool has_beacon_timed_out = false;
    bool is_past_guards = false;
  };
  // It keeps its first reporters, so that further reports do not make it a new command.
  struct DueFailure {
    ServiceTime start_time;
    std::vector<DaemonId> reporter_ids;
  };
  struct BootRequest {
    pb::DaemonNoticeBatch::Entry entry{};
    ServiceTime time{};
    ServiceTime first_time;  // Of its uninterrupted repetitions to this leader.
    std::string body{};      // The command, once list_boots() has made it.
  };
  // Boots that replaced a process which the map showed as up: it had ended before its peers could report it.
  struct Restarts {
    int count = 0;  // In quick succession.
    ServiceTime last_time{};
    ServiceTime warning_end_time{};
  };
  // The daemons that each guard holds back, as of the last scan_daemons() or list_boots().
  struct HeldDaemons {
    std::vector<DaemonId> silent, noup, flapping, isolated, unjudged, overdue_out, failed_out, noin;
  };
  // Restarted whenever the daemon boots or goes down.
  struct DaemonTimers {
    EpochNumber up_from_epoch = 0;
    bool is_up = false;
    ServiceTime state_start{};
    ServiceTime last_beacon{};
    ServiceTime out_timer_start{};
    bool was_reported = false;     // Its peers ended this boot.
    int beacon_request_count = 0;  // Since its latest notice.
    ServiceTime next_beacon_request_time{};
    // Unlike `last_beacon`, only a received notice sets these.
    ServiceTime last_notice_time{};  // Of this boot, its request included.
    ServiceTime last_boot_request_time{};
    uint64_t failure_report_sequence = 0;  // The highest that the daemon has sent.
    ServiceTime last_late_notice_time{};   // Its arrival.
    // The arrival of a late shutdown that no beacon has followed.
    std::optional<ServiceTime> late_shutdown_time{};
    int64_t down_since_ms = 0;  // As in the daemon's record.
  };

  void add_failure_evidence(const fb::Daemon& sender, const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now,
                            ServiceTime age);
  void add_boot_request(const fb::Daemon& sender, const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now);
  const fb::Daemon* find_daemon(DaemonId id) const;
  bool is_flag_set(std::string_view flag, const fb::Daemon& daemon) const;
  DaemonTimers& get_timers(const fb::Daemon& daemon, ServiceTime now);
  void count_restart(DaemonId id, ServiceTime now);
  ServiceTime get_last_notice_time(const fb::Daemon& daemon) const;
  FailureEvidence& get_evidence(const fb::Daemon& daemon);
  void check_down_daemons(const std::vector<const fb::Daemon*>& down_daemons,
                          const std::set<std::string_view>& live_racks, ServiceTime now);
  void check_beacons(const std::vector<const fb::Daemon*>& up_daemons, ServiceTime now);
  bool may_be_isolated(const fb::Daemon& daemon, const BootRequest& request, ServiceTime now);
  bool is_boot_delayed(const fb::Daemon& daemon, ServiceTime now);

  const RecordReader& records_;
  LivenessSettings settings_;
  FailureReports reports_;
  WitnessSelector witness_selector_;
  CommandBodies witness_changes_;
  std::map<DaemonId, FailureEvidence> evidence_;
  std::map<DaemonId, BootRequest> boot_requests_;
  absl::node_hash_map<DaemonId, DaemonTimers> timers_;
  ServiceTime listening_start_{};
  std::set<std::string, std::less<>> mostly_down_racks_;
  std::optional<ServiceTime> mass_silence_time_;
  HeldDaemons held_ids_;
  std::map<DaemonId, Restarts> restarts_;
  std::map<DaemonId, DueFailure> due_failures_;
};

}  // namespace clustermap::controller
