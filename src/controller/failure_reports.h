#pragma once

#include <map>
#include <set>
#include <vector>

#include "controller/batch_schedule.h"
#include "map/record_codec.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::controller {

// Decides which daemons have failed from their peers' reports. Where two sides of a partition report each other, it
// believes the side that fewer others report. Does no I/O.
class FailureReports {
 public:
  // Reports from fewer than three other racks wait this long for contradicting ones.
  static constexpr ServiceTime kShortDelay{2000};
  // The wait if a reporter may itself be cut off.
  static constexpr ServiceTime kLongDelay{10'000};
  // The further wait of reports that only the target's own report supports. It exceeds the time until a real failure,
  // which the target may be reporting, is committed.
  static constexpr ServiceTime kReciprocalDelay{4000};

  static constexpr size_t kMaxReportsPerTarget = 256;

  FailureReports(const RecordReader& records, ServiceTime report_lifetime)
      : records_(records), report_lifetime_(report_lifetime) {}

  // `is_reporter_up` is false if the reporting process is marked down. Such a report never counts, even after a boot.
  void add_report(DaemonId reporter_id, bool is_reporter_up, const pb::DaemonNotice::FailureReport& report,
                  ServiceTime now, bool is_from_rack_relay = false);
  void clear_reports() {
    targets_.clear();
    silent_ids_.clear();
  }
  // Call about once per second.
  void count_daemons(const std::vector<const fb::Daemon*>& up_daemons);
  // A daemon is silent from a missed beacon until its next notice.
  void set_silent(DaemonId id, bool is_silent);

  // Drops obsolete reports, and updates the answers of the functions below.
  void evaluate_reports(ServiceTime now);
  const std::vector<DaemonId>& get_failed_ids() const { return failed_ids_; }
  // The daemons whose reports count only once they are silent, because one rack's relay may have forged them.
  const std::vector<DaemonId>& get_unverified_ids() const { return unverified_ids_; }
  // It is conclusive if some daemons are reported and each of them has failed.
  BatchSchedule::Evidence get_evidence() const;
  // Returns up to `max_count` daemons whose reports against `id` count.
  std::vector<DaemonId> list_reporters(DaemonId id, size_t max_count) const;
  bool is_reported(DaemonId id) const { return reported_ids_.contains(id); }
  // The daemon is marked down, and still reports peers on two hosts that the others can reach.
  bool is_isolated(DaemonId id) const { return isolated_ids_.contains(id); }

 private:
  class ReportGraph;

  struct Report {
    ServiceTime first_time{};
    ServiceTime last_time{};
    bool is_void = false;
    bool is_from_rack_relay = false;
  };
  struct Target {
    EpochNumber up_from_epoch = 0;
    std::map<DaemonId, Report> reports;  // By reporter.
  };

  // Also records in `graph` which racks each daemon has reported for kReciprocalDelay.
  void drop_obsolete_reports(ReportGraph& graph, ServiceTime now);
  std::optional<ServiceTime> find_verification_delay(DaemonId target_id, ReportGraph& graph) const;

  const RecordReader& records_;
  ServiceTime report_lifetime_;
  std::map<DaemonId, Target> targets_;
  std::map<std::string, size_t, std::less<>> rack_up_counts_;
  size_t up_host_count_ = 0;
  std::vector<DaemonId> failed_ids_;
  std::vector<DaemonId> unverified_ids_;
  std::set<DaemonId> reported_ids_;
  std::set<DaemonId> isolated_ids_;
  std::set<DaemonId> silent_ids_;
};

}  // namespace clustermap::controller
