#include "controller/failure_reports.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>

#include "base/check.h"
#include "controller/opposed_reports.h"
#include "map/keys.h"

namespace clustermap::controller {
namespace {

using map::to_view;
using NameSet = absl::flat_hash_set<std::string_view>;

constexpr size_t kImmediateRackCount = 3;
// Reports without a proof from kImmediateRackCount racks count after this time, if no other rack reports their senders.
// A daemon may have peers in too few racks for a majority.
constexpr ServiceTime kUndisputedDelay{8000};
constexpr ServiceTime kUnconfirmedWarningDelay{10'000};
// For this long after a daemon is reported, its whole rack is asked for beacons. If the rack has failed, all its
// daemons then become silent together, and go down in one epoch.
constexpr ServiceTime kRackVerificationDuration{5000};
// An evaluation takes about this many per millisecond, so waiting as long bounds its share of the time.
constexpr size_t kReportsPerMillisecond = 2000;
constexpr size_t kDaemonsPerMillisecond = 500;

const fb::Daemon* find_daemon(const RecordReader& records, DaemonId id) {
  return map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
}

}  // namespace

// One application of the rules to the current reports.
class FailureReports::Evaluation {
 public:
  Evaluation(FailureReports& reports, ServiceTime now)
      : reports_(reports),
        sides_(reports.sides_),
        witnesses_(reports.read_witness_set()),
        now_(now),
        required_host_count_(reports.census_.host_count <= 2 ? 1 : 2) {}

  Verdict make_verdict() {
    load_reports();
    fail_cut_off_daemons();
    for (Daemon* target : targets_) drop_unauthorized_reports(*target);
    for (Daemon* target : targets_) {
      if (has_failed_without_proof(*target)) fail_daemon(*target);
    }
    count_complete_proofs();
    mark_accusations();
    excuse_failing_witnesses();
    // Each failure is decided before any takes effect, so the order of the targets does not matter.
    std::vector<Daemon*> failed_targets;
    std::ranges::copy_if(targets_, back_inserter(failed_targets), [this](auto* target) { return is_proven(*target); });
    for (Daemon* target : failed_targets) fail_daemon(*target);
    resolve_opposed_reports();
    find_isolated_daemons();
    summarize_targets();
    return std::move(verdict_);
  }

  // Estimates the time that make_verdict() has taken.
  ServiceTime estimate_duration() const {
    return ServiceTime(report_count_ / kReportsPerMillisecond + daemons_.size() / kDaemonsPerMillisecond);
  }

 private:
  struct Daemon;
  struct Accusation {
    Daemon* reporter;
    const Report* report;
  };
  struct Daemon {
    DaemonId id = 0;
    const fb::Daemon* record = nullptr;
    std::string_view host;
    std::string_view rack;
    bool is_outranked = false;
    PartitionSides::Durations durations;
    bool is_target = false;
    bool has_failed = false;
    // The reports against it, apart from those of daemons that are down or outranked.
    absl::InlinedVector<Accusation, 4> accusations;
    std::vector<Accusation> void_accusations;            // Of the daemons that are down.
    mutable std::optional<size_t> reporting_host_count;  // A cache.
    map::WitnessMask witness_mask = 0;                   // This and the next are set only for a target.
    NameSet reported_racks;                              // Those that it has reported for kReciprocalDelay.
    // These two concern the reports that count, between daemons that have not failed.
    std::optional<ServiceTime> first_accused_send_time;
    std::optional<ServiceTime> last_accusing_send_time;

    bool is_up() const { return record != nullptr && record->up(); }
    bool is_settled_minority() const { return durations.in_minority >= PartitionSides::kSettledDuration; }
  };

  Daemon& get_daemon(DaemonId id) {
    const auto [entry, is_new] = daemons_.try_emplace(id);
    Daemon& daemon = entry->second;
    if (!is_new) return daemon;
    daemon.id = id;
    daemon.record = find_daemon(reports_.records_, id);
    if (daemon.record == nullptr) return daemon;
    daemon.host = to_view(daemon.record->host());
    daemon.rack = to_view(daemon.record->rack());
    daemon.is_outranked = sides_.is_outranked(id);
    daemon.durations = sides_.get_durations(id);
    return daemon;
  }

  void fail_daemon(Daemon& daemon) {
    CHECK_INVARIANT(daemon.is_up());
    daemon.has_failed = true;
    verdict_.failed_boots[daemon.id] = daemon.record->up_from_epoch();
  }

  bool is_silent(const Daemon& daemon) const { return reports_.silent_ids_.contains(daemon.id); }

  // Whether the reporters that `is_selected` accepts are on two hosts, or on the other host if there are only two.
  bool has_enough_hosts(const Daemon& target, const auto& is_selected) const {
    std::optional<std::string_view> first_host;
    if (required_host_count_ == 1) first_host = target.host;
    for (const Accusation& accusation : target.accusations) {
      if (!is_selected(accusation)) continue;
      if (first_host && accusation.reporter->host != *first_host) return true;
      first_host = accusation.reporter->host;
    }
    return false;
  }

  bool has_enough_hosts(const Daemon& target) const {
    return has_enough_hosts(target, [](const Accusation&) { return true; });
  }

  static size_t count_reporting_hosts(const Daemon& target) {
    if (target.reporting_host_count) return *target.reporting_host_count;
    NameSet hosts;
    for (const Accusation& accusation : target.accusations) hosts.insert(accusation.reporter->host);
    return target.reporting_host_count.emplace(hosts.size());
  }

  void load_reports() {
    for (auto& [id, stored] : reports_.targets_) {
      std::erase_if(stored.reports,
                    [&](const auto& item) { return now_ - item.second.last_time >= reports_.report_lifetime_; });
    }
    std::erase_if(reports_.targets_, [this](const auto& item) {
      const Daemon& target = get_daemon(item.first);
      return item.second.reports.empty() || !target.is_up() ||
             target.record->up_from_epoch() != item.second.up_from_epoch;
    });
    for (const auto& [id, stored] : reports_.targets_) targets_.emplace_back(&get_daemon(id))->is_target = true;
    for (auto& [id, stored] : reports_.targets_) {
      Daemon& target = get_daemon(id);
      target.witness_mask = witnesses_.get_mask(*target.record);
      target.accusations.reserve(stored.reports.size());
      report_count_ += stored.reports.size();
      for (auto& [reporter_id, report] : stored.reports) {
        Daemon& reporter = get_daemon(reporter_id);
        report.is_void |= !reporter.is_up();
        if (report.is_void) {
          target.void_accusations.push_back({&reporter, &report});
          continue;
        }
        if (reporter.is_target && now_ >= report.first_time + kReciprocalDelay)
          reporter.reported_racks.insert(target.rack);
        if (!reporter.is_outranked) target.accusations.push_back({&reporter, &report});
      }
    }
  }

  void fail_cut_off_daemons() {
    for (const DaemonId id : sides_.list_minority_ids()) {
      Daemon& daemon = get_daemon(id);
      if (daemon.is_up() && sides_.is_cut_off(*daemon.record)) fail_daemon(daemon);
      if (!daemon.is_up() && daemon.is_outranked) verdict_.isolated_ids.insert(id);
      verdict_.is_busy |= daemon.is_up() &&
                          (daemon.is_outranked || daemon.durations.without_majority < PartitionSides::kSettledDuration);
      const bool is_loser = daemon.has_failed || verdict_.isolated_ids.contains(id);
      if (is_loser && !sides_.has_majority_side()) split_loser_ids_.insert(id);
    }
  }

  // A rack's relay could forge the reports of its own daemons, proofs included. If it could have written all reports
  // against a daemon of another rack, they count only if that daemon is silent or cannot reach that rack either.
  void drop_unauthorized_reports(Daemon& target) {
    if (target.accusations.empty() || is_silent(target)) return;
    const std::string_view rack = target.accusations.front().reporter->rack;
    const bool has_one_source = std::ranges::all_of(target.accusations, [&](const Accusation& accusation) {
      return accusation.report->is_from_rack_relay && accusation.reporter->rack == rack;
    });
    if (!has_one_source || rack == target.rack || target.reported_racks.contains(rack)) return;
    request_verification(target);
    target.accusations.clear();
  }

  bool has_failed_without_proof(const Daemon& target) const {
    if (is_silent(target) &&
        std::ranges::any_of(target.accusations, [](auto& item) { return item.report->proof_mask; }))
      return true;
    if (!has_enough_hosts(target)) return false;
    if (is_silent(target)) return true;
    // With fewer than three racks, the hosts vote instead.
    const Census& census = reports_.census_;
    const bool counts_racks = census.rack_daemon_ids.size() >= kImmediateRackCount;
    const size_t domain_count = counts_racks ? census.rack_daemon_ids.size() : census.host_count;
    NameSet domains;
    NameSet undisputed_racks;
    for (const auto& [reporter, report] : target.accusations) {
      if (!is_vote(*reporter, *report, target)) continue;
      domains.insert(counts_racks ? reporter->rack : reporter->host);
      if (now_ >= report->first_time + kUndisputedDelay && reporter->rack != target.rack &&
          is_reported_only_by_rack(*reporter, target.rack))
        undisputed_racks.insert(reporter->rack);
    }
    if (2 * domains.size() > domain_count || undisputed_racks.size() >= kImmediateRackCount) return true;
    // Of two halves, only one has the first rack or host.
    return 2 * domains.size() == domain_count && domains.contains(counts_racks ? census.first_rack : census.first_host);
  }

  static bool is_reported_only_by_rack(const Daemon& daemon, std::string_view rack) {
    return std::ranges::all_of(daemon.accusations, [&](const Accusation& item) { return item.reporter->rack == rack; });
  }

  // Whether a report counts toward a majority of the racks. A daemon that probes the witnesses soon sends a proof or
  // loses its majority, so its report is a vote only if it has done neither, as when the target answers heartbeats.
  bool is_vote(const Daemon& reporter, const Report& report, const Daemon& target) const {
    // If the reporter is the one that is cut off, the reports against it have arrived by then.
    if (reporter.host == target.host || now_ < report.first_time + kReciprocalDelay) return false;
    if (report.has_witness_status && (report.proof_mask != 0 || sides_.lacks_majority(reporter.id) ||
                                      report.last_time < report.first_time + kReciprocalDelay)) {
      return false;
    }
    // A reporter that more hosts report than its target is the likelier one to be cut off.
    return count_reporting_hosts(reporter) <= count_reporting_hosts(target);
  }

  // Where no side has a majority, nobody has a proof. The reports between daemons that no side outranks take its place.
  // An outranked target cannot oppose them, and may only seem outranked while masks are in transit, so it is left to
  // PartitionSides::is_cut_off(). A stalled target may be on any side, so the reporter's own must be known to be the
  // highest.
  static bool is_counted(const Accusation& accusation, const Daemon& target) {
    const Daemon& reporter = *accusation.reporter;
    if (reporter.has_failed || target.has_failed) return false;
    if (accusation.report->proof_mask != 0) return true;
    if (target.durations.stalled >= PartitionSides::kSettledDuration)
      return reporter.durations.in_minority >= PartitionSides::kMaskLifetime;
    return reporter.is_settled_minority() && target.is_settled_minority() && !target.is_outranked;
  }

  ServiceTime get_counted_duration(const Report& report) const {
    return now_ - (report.proof_mask != 0 ? report.proof_time : report.first_time);
  }

  void mark_accusations() {
    for (auto& [id, daemon] : daemons_) daemon.first_accused_send_time = daemon.last_accusing_send_time = std::nullopt;

    for (Daemon* target : targets_) {
      for (const Accusation& accusation : target->accusations) {
        const auto& [reporter, report] = accusation;

        if (!is_counted(accusation, *target)) continue;
        const ServiceTime send_time = report->proof_mask != 0 ? report->proof_send_time : report->first_time;
        target->first_accused_send_time = std::min(send_time, target->first_accused_send_time.value_or(send_time));
        reporter->last_accusing_send_time =
            std::max<std::optional<ServiceTime>>(reporter->last_accusing_send_time, report->last_send_time);
      }
    }
  }

  void count_complete_proofs() {
    for (const Daemon* target : targets_) {
      NameSet& racks = complete_proof_racks_[target->rack];
      for (const auto& [reporter, report] : target->accusations) {
        if (racks.size() >= kImmediateRackCount) break;
        if (has_complete_proof(*report, *target) && reporter->rack != target->rack) racks.insert(reporter->rack);
      }
    }
  }

  // A witness that goes down at once need not be reached for a complete proof against another rack. Those would
  // otherwise count only after its last daemon has gone down, and miss the third batch of the burst.
  void excuse_failing_witnesses() {
    map::WitnessMask failing_mask = 0;
    map::WitnessMask opposing_mask = 0;
    for (const Daemon* target : targets_) {
      if (complete_proof_racks_[target->rack].size() >= kImmediateRackCount) failing_mask |= target->witness_mask;
      if (target->last_accusing_send_time) opposing_mask |= target->witness_mask;
    }
    if (!up_witness_mask_ || (failing_mask & ~opposing_mask) == 0) return;
    *up_witness_mask_ &= ~failing_mask | opposing_mask;
    count_complete_proofs();
  }

  // The reporter reaches every witness that is up, apart from the target's own. So the target is not part of a larger
  // side, such as a site, whose opposing reports may still come.
  bool has_complete_proof(const Report& report, const Daemon& target) {
    if (report.proof_mask == 0) return false;
    if (!up_witness_mask_) up_witness_mask_ = find_up_witnesses();
    return (*up_witness_mask_ & ~report.proof_mask & ~target.witness_mask) == 0;
  }

  map::WitnessMask find_up_witnesses() {
    map::WitnessMask mask = 0;
    for (size_t index = 0; index < witnesses_.get_count(); ++index) {
      const auto& ids = witnesses_.get_daemon_ids(index);
      if (std::any_of(ids.begin(), ids.end(), [this](DaemonId id) { return get_daemon(id).is_up(); }))
        mask |= map::WitnessMask{1} << index;
    }
    return mask;
  }

  // Whether the reports that count and that nothing opposes suffice.
  bool is_proven(const Daemon& target) {
    if (target.has_failed || target.last_accusing_send_time) return false;
    const auto is_unopposed = [&](const Accusation& accusation) {
      return is_counted(accusation, target) && !accusation.reporter->first_accused_send_time;
    };
    const auto is_complete = [&](const Accusation& accusation) {
      return is_unopposed(accusation) && has_complete_proof(*accusation.report, target);
    };
    // The racks are counted for the target's rack, so a failed rack goes down whichever racks report each daemon.
    if (complete_proof_racks_[target.rack].size() >= kImmediateRackCount && has_enough_hosts(target, is_complete))
      return true;
    return has_enough_hosts(target, [&](const Accusation& accusation) {
      return get_counted_duration(*accusation.report) >= kOppositionDelay && is_unopposed(accusation);
    });
  }

  // Returns OpposedDaemon::win_count by host.
  absl::flat_hash_map<std::string_view, size_t> count_wins() const {
    absl::flat_hash_map<std::string_view, size_t> win_counts;
    for (const Daemon* target : targets_) {
      win_counts[target->host] += target->void_accusations.size();
      if (!target->has_failed) continue;
      for (const auto& [reporter, report] : target->accusations) ++win_counts[reporter->host];
    }
    return win_counts;
  }

  void resolve_opposed_reports() {
    const auto is_accusing = [](const Daemon* target) { return target->last_accusing_send_time.has_value(); };
    if (std::ranges::none_of(targets_, is_accusing)) return;
    mark_accusations();
    std::map<DaemonId, OpposedDaemon> opposed_daemons;
    absl::flat_hash_map<DaemonId, ServiceTime> opposed_durations;
    absl::flat_hash_map<std::string_view, size_t> win_counts = count_wins();
    const auto add_opponent = [&](const Daemon& daemon, const Daemon& opponent, const Report& report) {
      OpposedDaemon& opposed = opposed_daemons[daemon.id];
      opposed.opponent_ids.push_back(opponent.id);
      opposed.host = daemon.host;
      opposed.win_count = win_counts[daemon.host];
      // A daemon that has died leaves its last reports behind, and must not win by them.
      opposed.is_running = daemon.last_accusing_send_time >= daemon.first_accused_send_time;
      opposed_durations[daemon.id] = std::max(opposed_durations[daemon.id], get_counted_duration(report));
    };
    for (const Daemon* target : targets_) {
      const auto is_target_counted = [&](const Accusation& accusation) { return is_counted(accusation, *target); };
      const bool has_two_hosts = has_enough_hosts(*target, is_target_counted);
      for (const Accusation& accusation : target->accusations) {
        const bool is_target_accusing = is_accusing(target);
        const bool is_reporter_accused = accusation.reporter->first_accused_send_time.has_value();
        const bool is_opposed =
            has_two_hosts ? is_target_accusing || is_reporter_accused : is_target_accusing && is_reporter_accused;
        if (!is_opposed || !is_target_counted(accusation)) continue;
        add_opponent(*target, *accusation.reporter, *accusation.report);
        add_opponent(*accusation.reporter, *target, *accusation.report);
      }
    }
    for (const auto& [id, opposed] : opposed_daemons) opposed_ids_.insert(id);
    // A daemon without a recent report has died, or its side's reports are late, and would then change the outcome.
    const bool are_all_running =
        std::ranges::all_of(opposed_daemons, [](auto& item) { return item.second.is_running; });
    for (const DaemonId id : select_losers(opposed_daemons)) {
      if (opposed_durations[id] < (are_all_running ? kOppositionDelay : kReciprocalDelay)) continue;
      fail_daemon(get_daemon(id));
      if (opposed_daemons[id].is_running) split_loser_ids_.insert(id);
    }
  }

  void find_isolated_daemons() {
    absl::flat_hash_map<DaemonId, std::string_view> first_reported_hosts;
    for (const Daemon* target : targets_) {
      if (target->has_failed) continue;
      const bool lacks_majority = target->durations.without_majority >= PartitionSides::kSettledDuration;
      for (const auto& [reporter, report] : target->void_accusations) {
        // It is the target that is isolated. The reporter's boot lets its side form, which then cuts the target off.
        if (lacks_majority && report->has_witness_status && !sides_.lacks_majority(reporter->id)) continue;
        const bool has_proof = report->proof_mask != 0 || (reporter->is_settled_minority() && !reporter->is_outranked);
        const std::string_view first_host = first_reported_hosts.try_emplace(reporter->id, target->host).first->second;
        if (has_proof || first_host != target->host || required_host_count_ == 1)
          verdict_.isolated_ids.insert(reporter->id);
        if (has_proof) split_loser_ids_.insert(reporter->id);
      }
    }
    verdict_.split_loser_count = split_loser_ids_.size();
  }

  void request_verification(const Daemon& target) {
    unverified_ids_.insert(target.id);
    const bool is_recent = std::ranges::all_of(target.accusations, [&](const Accusation& accusation) {
      return now_ < accusation.report->first_time + kRackVerificationDuration;
    });
    const auto rack = reports_.census_.rack_daemon_ids.find(target.rack);
    if (is_recent && rack != reports_.census_.rack_daemon_ids.end() && verified_racks_.insert(target.rack).second)
      unverified_ids_.insert(rack->second.begin(), rack->second.end());
  }

  void summarize_targets() {
    bool is_conclusive = !verdict_.failed_boots.empty();
    for (const Daemon* target : targets_) {
      if (target->accusations.empty()) continue;
      verdict_.reported_ids.insert(target->id);
      verdict_.is_busy = true;
      ServiceTime first_time = now_;
      for (const auto& [reporter, report] : target->accusations)
        first_time = std::min(first_time, report->proof_mask != 0 ? report->proof_time : report->first_time);
      if (target->has_failed) {
        // A daemon that is cut off has waited for its masks, and not in a burst of reports.
        if (sides_.is_cut_off(*target->record)) continue;
        verdict_.evidence.first_report_time = std::min(first_time, verdict_.evidence.first_report_time.value_or(now_));
        continue;
      }
      is_conclusive = false;
      request_verification(*target);
      verdict_.unconfirmed_count += has_enough_hosts(*target) && !opposed_ids_.contains(target->id) &&
                                    now_ >= first_time + kUnconfirmedWarningDelay;
    }
    verdict_.evidence.is_conclusive = is_conclusive;
    verdict_.unverified_ids.assign(unverified_ids_.begin(), unverified_ids_.end());
  }

  FailureReports& reports_;
  const PartitionSides& sides_;
  const map::WitnessSet witnesses_;
  const ServiceTime now_;
  const size_t required_host_count_;
  absl::node_hash_map<DaemonId, Daemon> daemons_;
  std::vector<Daemon*> targets_;
  size_t report_count_ = 0;
  std::optional<map::WitnessMask> up_witness_mask_;
  // By the rack of a target: the other racks that report it with a complete proof.
  absl::flat_hash_map<std::string_view, NameSet> complete_proof_racks_;
  NameSet verified_racks_;
  std::set<DaemonId> unverified_ids_;
  absl::flat_hash_set<DaemonId> opposed_ids_;
  absl::flat_hash_set<DaemonId> split_loser_ids_;
  Verdict verdict_;
};

void FailureReports::add_notice(const Origin& origin, const pb::DaemonNotice& notice, ServiceTime now) {
  const bool has_status = notice.has_witness_status();
  const bool is_report = notice.has_failure_report();
  if (!has_status && !is_report) return;
  const map::WitnessSet set = read_witness_set();
  const bool is_current = has_status && set.get_count() > 0 && notice.witness_status().sequence() == witness_sequence_;
  if (is_current) {
    const pb::DaemonNotice::WitnessStatus& status = notice.witness_status();
    sides_.add_mask(set, origin.sender, {status.answered_mask(), status.unknown_mask(), status.is_stalled()},
                    origin.send_time);
  }
  if (has_status) {
    proofless_ids_.erase(origin.sender.id());
  } else if (set.get_count() > 0 && origin.sender.up() && !notice.failure_report().withdrawn()) {
    proofless_ids_.insert(origin.sender.id());
  }
  if (!is_report) return;
  const map::WitnessMask proof_mask = notice.failure_report().proof_mask();
  add_report(origin, notice.failure_report(), has_status, is_current && set.is_majority(proof_mask) ? proof_mask : 0,
             now);
}

void FailureReports::add_report(const Origin& origin, const pb::DaemonNotice::FailureReport& report,
                                bool has_witness_status, map::WitnessMask proof_mask, ServiceTime now) {
  const fb::Daemon* daemon = find_daemon(records_, report.target_id());
  if (daemon == nullptr || !daemon->up() || daemon->id() == origin.sender.id() ||
      daemon->up_from_epoch() != report.target_up_from_epoch()) {
    return;
  }
  Target& target = targets_[daemon->id()];
  if (target.up_from_epoch != daemon->up_from_epoch()) target = {.up_from_epoch = daemon->up_from_epoch()};
  if (report.withdrawn()) {
    target.reports.erase(origin.sender.id());
    return;
  }
  if (target.reports.size() >= kMaxReportsPerTarget && !target.reports.contains(origin.sender.id())) {
    // A report displaces those that are worth less, so that a side that is cut off cannot crowd out the other.
    const auto is_weaker = [&](const auto& item) {
      return item.second.is_void || (proof_mask != 0 && item.second.proof_mask == 0);
    };
    if (!origin.sender.up() || std::erase_if(target.reports, is_weaker) == 0) return;
  }
  Report& stored = target.reports.try_emplace(origin.sender.id(), Report{.first_time = now}).first->second;
  if (stored.is_void && origin.sender.up()) stored = {.first_time = now};
  if (stored.proof_mask == 0) {
    stored.proof_time = now;
    stored.proof_send_time = origin.send_time;
  }
  stored.proof_mask = proof_mask;
  stored.last_time = now;
  stored.last_send_time = origin.send_time;
  stored.is_void = !origin.sender.up();
  stored.is_from_rack_relay = origin.is_from_rack_relay;
  stored.has_witness_status = has_witness_status;
}

map::WitnessSet FailureReports::read_witness_set() {
  const map::WitnessSet set(records_);
  if (std::exchange(witness_sequence_, set.get_sequence()) == set.get_sequence()) return set;
  sides_.clear_masks();
  for (auto& [id, target] : targets_) {
    for (auto& [reporter_id, report] : target.reports) report.proof_mask = 0;
  }
  return set;
}

bool FailureReports::is_mask_unjudged(DaemonId id, const pb::DaemonNotice& notice) const {
  if (!notice.has_witness_status()) return false;
  const map::WitnessSet set(records_);
  if (notice.witness_status().sequence() != set.get_sequence()) return true;
  return !set.is_majority(notice.witness_status().answered_mask()) &&
         sides_.get_durations(id).without_majority < PartitionSides::kMaskLifetime;
}

void FailureReports::clear_notices() {
  targets_.clear();
  sides_.clear_masks();
  silent_ids_.clear();
  proofless_ids_.clear();
  verdict_ = {};
}

void FailureReports::reset_daemon(DaemonId id) {
  silent_ids_.erase(id);
  proofless_ids_.erase(id);
}

void FailureReports::count_daemons(std::span<const fb::Daemon* const> up_daemons) {
  census_ = {};
  NameSet hosts;
  for (const fb::Daemon* daemon : up_daemons) {
    census_.rack_daemon_ids[daemon->rack()->str()].push_back(daemon->id());
    hosts.insert(to_view(daemon->host()));
  }
  census_.daemon_count = up_daemons.size();
  census_.host_count = hosts.size();
  if (up_daemons.empty()) return;
  census_.first_rack = to_view(up_daemons.front()->rack());
  census_.first_host = to_view(up_daemons.front()->host());
}

void FailureReports::set_silent(DaemonId id, bool is_silent) {
  if (is_silent) {
    silent_ids_.insert(id);
  } else {
    silent_ids_.erase(id);
  }
}

void FailureReports::evaluate_reports(ServiceTime now) {
  if (now < next_evaluation_time_) return;
  sides_.drop_expired_masks(now);
  Evaluation evaluation(*this, now);
  verdict_ = evaluation.make_verdict();
  next_evaluation_time_ = now + evaluation.estimate_duration();
}

std::vector<DaemonId> FailureReports::list_reporters(DaemonId id, size_t max_count) const {
  std::vector<DaemonId> reporter_ids;
  const auto target = targets_.find(id);
  if (target == targets_.end()) return reporter_ids;
  for (const auto& [reporter_id, report] : target->second.reports) {
    if (!report.is_void && reporter_ids.size() < max_count) reporter_ids.push_back(reporter_id);
  }
  return reporter_ids;
}

}  // namespace clustermap::controller
