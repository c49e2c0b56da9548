#pragma once

#include <map>
#include <set>
#include <vector>

#include "controller/batch_schedule.h"
#include "controller/peer_graph.h"
#include "map/record_codec.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::controller {

// Decides which daemons have failed from their peers' reports. Where two sides of a partition report each other, it
// believes the side that still reaches other racks, or else the one that fewer others report. Reports whose senders may
// all be cut off count only against a daemon that is silent or hangs, or once the other side has had
// kContradictionTimeout to report them. Does no I/O.
class FailureReports {
 public:
  // Reports from fewer than three other racks wait this long for contradicting ones.
  static constexpr ServiceTime kShortDelay{2000};
  // The wait if a reporter may itself be cut off.
  static constexpr ServiceTime kLongDelay{10'000};
  // The further wait of reports that only the target's own report supports. It exceeds the time until a real failure,
  // which the target may be reporting, is committed.
  static constexpr ServiceTime kReciprocalDelay{4000};
  // Reports that wait for their target's silence last at least this long, which exceeds a missed beacon.
  static constexpr ServiceTime kConfirmationLifetime{16'000};
  // After the boot of an isolated daemon, its peers need a heartbeat timeout to report it again.
  static constexpr ServiceTime kResumptionDelay{60'000};
  // A daemon that is cut off is reported within this time of its own reports. It exceeds a heartbeat timeout of 60 s.
  static constexpr ServiceTime kContradictionTimeout{70'000};
  // A new leader has every daemon's status report within this time.
  static constexpr ServiceTime kStatusArrivalDelay{6000};

  static constexpr size_t kMaxReportsPerTarget = 256;

  // No reporter is doubted for longer than `max_doubt_duration`.
  FailureReports(const RecordReader& records, ServiceTime report_lifetime, ServiceTime max_doubt_duration)
      : records_(records), report_lifetime_(report_lifetime), max_doubt_duration_(max_doubt_duration) {}

  // `is_reporter_up` is false if the reporting process is marked down. Such a report does not count, and starts anew
  // when it is repeated after a boot.
  void add_report(DaemonId reporter_id, bool is_reporter_up, const pb::DaemonNotice::FailureReport& report,
                  ServiceTime now, bool is_from_rack_relay = false);
  void add_status_report(DaemonId id, const pb::DaemonNotice::StatusReport& report, ServiceTime now) {
    peers_.add_status_report(id, report, now);
  }
  void clear_reports(ServiceTime now) {
    status_arrival_time_ = now + kStatusArrivalDelay;
    targets_.clear();
    silent_ids_.clear();
    presumed_silent_ids_.clear();
    rack_suspicion_times_.clear();
    host_suspicion_times_.clear();
  }
  // Call about once per second.
  void count_daemons(const std::vector<const fb::Daemon*>& up_daemons, ServiceTime now);
  // A daemon is silent from a missed beacon until its next notice, and while its application hangs.
  void set_silent(DaemonId id, bool is_silent);
  // The daemon ignores beacon requests, but this leader does not know whether its route supports them. Until the next
  // set_silent(), its reporters are not doubted, but their relay still is.
  void presume_silent(DaemonId id) { presumed_silent_ids_.insert(id); }

  // Drops obsolete reports, and updates the answers of the functions below.
  void evaluate_reports(ServiceTime now);
  const std::vector<DaemonId>& get_failed_ids() const { return failed_ids_; }
  // The daemons whose reports count only once they are silent, because one rack's relay may have forged them, or
  // because their reporters may be cut off.
  const std::vector<DaemonId>& get_unverified_ids() const { return unverified_ids_; }
  // The number of daemons that have been reported for kLongDelay, but only by daemons that may be cut off.
  size_t get_unconfirmed_count() const { return unconfirmed_count_; }
  // It is conclusive if some daemons are reported and each of them has failed.
  BatchSchedule::Evidence get_evidence() const;
  // Returns up to `max_count` daemons whose reports against `id` count.
  std::vector<DaemonId> list_reporters(DaemonId id, size_t max_count) const;
  bool is_reported(DaemonId id) const { return reported_ids_.contains(id); }
  // The daemon is marked down, and still reports peers that the others can reach: on two hosts, or all that it has.
  bool is_isolated(DaemonId id) const { return isolated_ids_.contains(id); }

 private:
  class ReportGraph;

  struct Report {
    ServiceTime first_time{};
    ServiceTime last_time{};
    bool is_void = false;
    bool is_from_rack_relay = false;
    bool was_reporter_isolated = false;      // While the report was void.
    bool was_reporter_disconnected = false;  // Unlike its target, when the report last counted.

    bool is_distrusted(ServiceTime now) const {
      return is_void || (was_reporter_isolated && now < first_time + kResumptionDelay);
    }
  };
  struct Target {
    EpochNumber up_from_epoch = 0;
    bool has_awaited_confirmation = false;
    std::map<DaemonId, Report> reports{};  // By reporter.
  };
  struct UpCounts {
    size_t daemon_count = 0;
    size_t host_count = 0;
  };
  // By the name of a rack or host: since when its own reports suggest that it is cut off.
  using SuspicionTimes = std::map<std::string, ServiceTime, std::less<>>;

  // Also records in `graph` which racks each daemon has reported for kReciprocalDelay.
  void drop_obsolete_reports(ReportGraph& graph, ServiceTime now);
  void update_connectivity(ServiceTime now);
  std::optional<ServiceTime> find_verification_delay(DaemonId target_id, ReportGraph& graph) const;
  bool has_uncontradicted_report(DaemonId target_id, ReportGraph& graph, ServiceTime now) const;
  // The target reports one of its reporters.
  bool is_report_mutual(DaemonId target_id) const;
  bool needs_confirmation(DaemonId target_id, ReportGraph& graph, ServiceTime now) const;
  void find_isolated_daemons(ReportGraph& graph);

  const RecordReader& records_;
  ServiceTime report_lifetime_;
  ServiceTime max_doubt_duration_;
  PeerGraph peers_;
  ServiceTime next_connectivity_time_{};
  ServiceTime status_arrival_time_{};
  std::map<DaemonId, Target> targets_;
  std::map<std::string, UpCounts, std::less<>> rack_up_counts_;
  size_t up_host_count_ = 0;
  SuspicionTimes rack_suspicion_times_;
  SuspicionTimes host_suspicion_times_;
  size_t unconfirmed_count_ = 0;
  std::vector<DaemonId> failed_ids_;
  std::vector<DaemonId> unverified_ids_;
  std::set<DaemonId> reported_ids_;
  std::set<DaemonId> isolated_ids_;
  std::set<DaemonId> silent_ids_;
  std::set<DaemonId> presumed_silent_ids_;
};

}  // namespace clustermap::controller
