#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "map/record_codec.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::controller {

// The time for which this process has run with quorum. An outage, a pause or a clock step does not advance it.
using ServiceTime = std::chrono::milliseconds;
// JSON bodies of internal commands.
using CommandBodies = std::vector<std::string>;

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
  LivenessTracker(const RecordReader& records, const LivenessSettings& settings)
      : records_(records), settings_(settings) {}

  void add_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now);
  // For a member that is not the leader, and so receives no notices. Restarts the beacon timeouts.
  void clear_notices(ServiceTime now);
  // Reads every daemon record to update the timers. Call about once per second.
  void scan_daemons(ServiceTime now);

  CommandBodies list_failures(ServiceTime now);
  CommandBodies list_boots(ServiceTime now);
  CommandBodies list_mark_outs(ServiceTime now) const;

 private:
  struct FailureEvidence {
    EpochNumber up_from_epoch = 0;
    std::map<DaemonId, ServiceTime> report_times;
    bool is_shutting_down = false;
    bool has_beacon_timed_out = false;
  };
  struct BootRequest {
    pb::DaemonNoticeBatch::Entry entry;
    ServiceTime time;
  };
  // Restarted whenever the daemon boots or goes down.
  struct DaemonTimers {
    EpochNumber up_from_epoch = 0;
    bool is_up = false;
    ServiceTime state_start{};
    ServiceTime last_beacon{};
    ServiceTime out_timer_start{};
  };

  const fb::Daemon* find_daemon(DaemonId id) const;
  bool is_flag_set(std::string_view flag, const fb::Daemon& daemon) const;
  DaemonTimers& get_timers(const fb::Daemon& daemon, ServiceTime now);
  FailureEvidence& get_evidence(const fb::Daemon& daemon);
  void add_failure_report(DaemonId reporter_id, const pb::DaemonNotice::FailureReport& report, ServiceTime now);
  void check_beacons(const std::vector<const fb::Daemon*>& up_daemons, ServiceTime now);
  // Returns nullptr if the evidence does not suffice.
  const char* find_failure_reason(const FailureEvidence& evidence) const;
  bool is_boot_delayed(const fb::Daemon& daemon, ServiceTime now);

  const RecordReader& records_;
  LivenessSettings settings_;
  std::map<DaemonId, FailureEvidence> evidence_;
  std::map<DaemonId, BootRequest> boot_requests_;
  std::map<DaemonId, DaemonTimers> timers_;
  ServiceTime listening_start_{};
};

}  // namespace clustermap::controller
