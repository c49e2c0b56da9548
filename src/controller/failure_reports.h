#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>
#include <span>
#include <vector>

#include "controller/batch_schedule.h"
#include "controller/partition_sides.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::controller {

// Decides which daemons have failed, from their peers' reports and the witnesses that each reaches. Does no I/O, and
// reads only daemon records and the witness set, so its work does not depend on the number of PGs.
//
// Invariant: a report counts only if the partition of its reporter cannot explain it. That is so if it has a proof (see
// feed::HeartbeatLog), if enough racks whose own daemons are less suspect make it, or if its target is silent to the
// service too. Therefore, while only one side of a partition reaches a majority of the witnesses, no daemon of that
// side that answers beacon requests fails, however late or incomplete that side's own reports are. The exception is
// reporters that probe no witnesses, while the reports against them are missing. Where several sides make reports that
// count, select_losers() fails only one.
class FailureReports {
 public:
  // Unless three other racks agree, reports wait this long for opposing ones.
  static constexpr ServiceTime kOppositionDelay{2000};
  // The wait of reports without a proof, and of reports that only the target's own report supports. It
  // exceeds the time until a real failure, which the target may be reporting, is committed.
  static constexpr ServiceTime kReciprocalDelay{4000};
  static constexpr size_t kMaxReportsPerTarget = 256;

  // How a notice reached the controller.
  struct Origin {
    const fb::Daemon& sender;  // The reports of a daemon that is down are void, and start anew after its boot.
    bool is_from_rack_relay = false;
    ServiceTime send_time{};
  };

  FailureReports(const RecordReader& records, ServiceTime report_lifetime)
      : records_(records), report_lifetime_(report_lifetime) {}

  // Takes the failure report and the witness status of `notice`, if it has them.
  void add_notice(const Origin& origin, const pb::DaemonNotice& notice, ServiceTime now);
  void clear_notices();
  // Call it when the daemon has booted or gone down.
  void reset_daemon(DaemonId id);
  // Call it about once per second.
  void count_daemons(std::span<const fb::Daemon* const> up_daemons);
  // A daemon is silent from a missed beacon until its next notice.
  void set_silent(DaemonId id, bool is_silent);

  // Drops obsolete reports, and updates the answers of the functions below. With many reports it skips calls, so the
  // answers may name a daemon that has since gone down, booted or been removed.
  void evaluate_reports(ServiceTime now);

  // By id, with the `up_from_epoch` of the boot that has failed.
  const std::map<DaemonId, EpochNumber>& get_failed_boots() const { return verdict_.failed_boots; }
  // The daemons whose silence would decide reports, or is likely to soon.
  const std::vector<DaemonId>& get_unverified_ids() const { return verdict_.unverified_ids; }
  // The number of daemons that two hosts have reported for 10 s, without effect.
  size_t get_unconfirmed_count() const { return verdict_.unconfirmed_count; }
  // The number of daemons that fail or stay down because the fixed rule has chosen another side.
  size_t get_split_loser_count() const { return verdict_.split_loser_count; }
  // It is conclusive if some daemons are reported and each of them has failed.
  const BatchSchedule::Evidence& get_evidence() const { return verdict_.evidence; }
  bool is_reported(DaemonId id) const { return verdict_.reported_ids.contains(id); }
  // The daemon is marked down, and still cannot reach the daemons that are up.
  bool is_isolated(DaemonId id) const { return verdict_.isolated_ids.contains(id); }
  bool are_more_isolated_than_up() const { return verdict_.isolated_ids.size() > census_.daemon_count; }
  // Whether `notice` of daemon `id` may show it as cut off, but is_isolated() cannot tell yet.
  bool is_mask_unjudged(DaemonId id, const pb::DaemonNotice& notice) const;
  // Some up daemon is reported or lacks a majority of the witnesses.
  bool is_busy() const { return verdict_.is_busy; }
  // Returns up to `max_count` up daemons that report `id`.
  std::vector<DaemonId> list_reporters(DaemonId id, size_t max_count) const;
  // The daemons that have made a report in their current boot, but send no heartbeats to the witnesses.
  const std::set<DaemonId>& get_proofless_ids() const { return proofless_ids_; }

 private:
  class Evaluation;

  struct Report {
    ServiceTime first_time{};  // These two are arrival times.
    ServiceTime last_time{};
    ServiceTime last_send_time{};
    map::WitnessMask proof_mask = 0;  // 0 without a proof.
    ServiceTime proof_time{};         // The first arrival with a proof, and when that notice was sent.
    ServiceTime proof_send_time{};
    bool is_void = false;
    bool is_from_rack_relay = false;
    bool has_witness_status = false;
  };
  struct Target {
    EpochNumber up_from_epoch = 0;
    std::map<DaemonId, Report> reports{};  // By reporter.
  };
  struct Verdict {
    std::map<DaemonId, EpochNumber> failed_boots;
    std::vector<DaemonId> unverified_ids;
    absl::flat_hash_set<DaemonId> reported_ids;
    absl::flat_hash_set<DaemonId> isolated_ids;
    BatchSchedule::Evidence evidence{};
    size_t unconfirmed_count = 0;
    size_t split_loser_count = 0;
    bool is_busy = false;
  };
  // Of the up daemons.
  struct Census {
    std::map<std::string, std::vector<DaemonId>, std::less<>> rack_daemon_ids;
    size_t daemon_count = 0;
    size_t host_count = 0;
    std::string first_rack;  // These two have the daemon with the lowest id.
    std::string first_host;
  };

  void add_report(const Origin& origin, const pb::DaemonNotice::FailureReport& report, bool has_witness_status,
                  map::WitnessMask proof_mask, ServiceTime now);
  // Forgets the masks of an earlier sequence.
  map::WitnessSet read_witness_set();

  const RecordReader& records_;
  ServiceTime report_lifetime_;
  std::map<DaemonId, Target> targets_;
  PartitionSides sides_;
  uint64_t witness_sequence_ = 0;
  absl::flat_hash_set<DaemonId> silent_ids_;
  std::set<DaemonId> proofless_ids_;
  Census census_;
  Verdict verdict_;
  ServiceTime next_evaluation_time_{};
};

}  // namespace clustermap::controller
