#include "controller/failure_reports.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>

#include "map/keys.h"

namespace clustermap::controller {
namespace {

using map::to_view;
using enum PeerGraph::Connectivity;

constexpr size_t kImmediateRackCount = 3;
constexpr size_t kReporterHostCount = 2;
constexpr ServiceTime kConnectivityInterval{250};

const fb::Daemon* find_daemon(const RecordReader& records, DaemonId id) {
  return map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
}

}  // namespace

// The graph of the current reports, summed by daemon and by rack.
class FailureReports::ReportGraph {
 public:
  struct Domain {
    absl::flat_hash_set<std::string_view> reported_hosts;  // Outside of it.
    // Set if its own reports suggest that it is cut off: for how long they have done so.
    std::optional<ServiceTime> suspicion_duration;

    // The reports of both sides have had the time to arrive, so they can be compared.
    bool is_comparable() const { return suspicion_duration >= kReciprocalDelay; }
  };
  struct Rack : Domain {
    std::string_view name;
    size_t up_count = 0;
    size_t up_host_count = 0;
    size_t reported_count = 0;  // Its daemons that other racks report.
    size_t target_count = 0;    // The daemons of other racks that it reports.
    size_t split_count = 0;     // Its daemons that both report and are reported by its other hosts.
    bool is_connected = false;  // One of its reported daemons has the connectivity kConnected.
    absl::flat_hash_set<std::string_view> reporting_hosts;      // Outside of it.
    absl::flat_hash_set<std::string_view> own_reporting_hosts;  // Its hosts that report other racks.
    absl::flat_hash_set<const Rack*> reporting_racks;
    absl::flat_hash_set<const Rack*> reported_racks;
    absl::flat_hash_set<std::string_view> solely_reported_hosts;  // Of the daemons whose `sole_reporting_rack` it is.

    // 0 unless most of its daemons are reported.
    size_t get_suspicion() const { return 2 * reported_count > up_count ? reporting_racks.size() : 0; }
    // Its hosts do not reach each other, as after the failure of its switch.
    bool is_split() const { return split_count >= 2 && 2 * split_count > up_count; }
  };
  struct Daemon {
    const fb::Daemon* record = nullptr;
    std::string_view host;
    Domain* host_domain = nullptr;
    Rack* rack = nullptr;
    std::vector<std::pair<Daemon*, ServiceTime>> reporters;  // With the time of each one's first report.
    size_t reporting_host_count = 0;
    size_t reporting_rack_count = 0;            // Other than its own.
    const Rack* sole_reporting_rack = nullptr;  // Set if all its reporters are in one other rack.
    // Set if one host has reported it for kLongDelay before any other did, which suggests two separate faults.
    const Domain* earlier_host = nullptr;
    PeerGraph::Connectivity connectivity = kUnknown;
    bool is_silent = false;
    bool reports_own_rack = false;
    bool is_reported_by_own_rack = false;
    // Its own rack reports it, and enough hosts do so without those that a lost network could explain.
    bool is_confirmed_by_own_rack = false;
    absl::flat_hash_set<const Rack*> reported_racks;

    bool is_up() const { return record != nullptr && record->up(); }
  };

  explicit ReportGraph(const FailureReports& reports)
      : reports_(reports), required_host_count_(reports.up_host_count_ <= 2 ? 1 : kReporterHostCount) {}

  Daemon& get_daemon(DaemonId id) {
    const auto [entry, is_new] = daemons_.try_emplace(id);
    Daemon& daemon = entry->second;
    if (!is_new) return daemon;
    daemon.record = find_daemon(reports_.records_, id);
    if (daemon.record == nullptr) return daemon;
    const std::string_view rack_name = to_view(daemon.record->rack());
    daemon.host = to_view(daemon.record->host());
    daemon.connectivity = reports_.peers_.get_connectivity(id);
    daemon.is_silent = reports_.silent_ids_.contains(id);
    daemon.host_domain = &hosts_[daemon.host];
    daemon.rack = &racks_[rack_name];
    daemon.rack->name = rack_name;
    const auto up_count = reports_.rack_up_counts_.find(rack_name);
    if (up_count != reports_.rack_up_counts_.end()) {
      daemon.rack->up_count = up_count->second.daemon_count;
      daemon.rack->up_host_count = up_count->second.host_count;
    }
    return daemon;
  }

  // Call once for each target, after its `reporters` are set.
  void count_reporters(Daemon& target) const {
    absl::flat_hash_set<std::string_view> hosts;
    absl::flat_hash_set<Rack*> other_racks;
    for (const auto& [reporter, time] : target.reporters) {
      if (required_host_count_ > 1 || reporter->host != target.host) hosts.insert(reporter->host);
      if (reporter->host != target.host) reporter->host_domain->reported_hosts.insert(target.host);
      if (reporter->rack != target.rack) {
        other_racks.insert(reporter->rack);
        target.rack->reporting_hosts.insert(reporter->host);
        reporter->rack->own_reporting_hosts.insert(reporter->host);
      } else if (reporter->host != target.host) {
        reporter->reports_own_rack = target.is_reported_by_own_rack = true;
      }
    }
    target.earlier_host = find_earlier_host(target);
    target.reporting_host_count = hosts.size();
    target.reporting_rack_count = other_racks.size();
    target.rack->is_connected |= target.connectivity == kConnected;
    if (!other_racks.empty()) ++target.rack->reported_count;
    for (Rack* rack : other_racks) {
      ++rack->target_count;
      rack->reported_hosts.insert(target.host);
      if (other_racks.size() == 1 && !target.is_reported_by_own_rack) {
        target.sole_reporting_rack = rack;
        rack->solely_reported_hosts.insert(target.host);
      }
      rack->reported_racks.insert(target.rack);
      target.rack->reporting_racks.insert(rack);
    }
  }

  // Call after count_reporters(). Finds the racks and hosts that may be cut off, and updates both arguments.
  void find_suspects(SuspicionTimes& rack_times, SuspicionTimes& host_times, ServiceTime now) {
    for (auto& [id, daemon] : daemons_) {
      if (!daemon.is_reported_by_own_rack) continue;
      if (daemon.reports_own_rack) ++daemon.rack->split_count;
      daemon.is_confirmed_by_own_rack = count_credible_hosts(daemon) >= required_host_count_;
    }
    update_suspicions(racks_, rack_times, now, [this](const Rack& rack) {
      return reports_most_racks(rack) || is_only_reporter_of_racks(rack) || reports_only_other_rack(rack) ||
             (rack.is_split() && rack.target_count > 0);
    });
    update_suspicions(hosts_, host_times, now, [this](const Domain& host) {
      return host.reported_hosts.size() >= 2 && 2 * host.reported_hosts.size() >= reports_.up_host_count_;
    });
  }

  // `daemon` has lost every link to other racks, and `peer` has not.
  static bool is_cut_off_from(const Daemon& daemon, const Daemon& peer) {
    return daemon.connectivity == kDisconnected && peer.connectivity == kConnected;
  }

  // The reporter's own reports suggest that it is cut off, and those of the target's side do not, or not yet.
  bool is_report_doubtful(const Daemon& reporter, const Daemon& target) const {
    const Rack& destination = *target.rack;
    if (is_cut_off_from(target, reporter) && target.reported_racks.contains(reporter.rack)) return false;
    // Its report had no effect alone, so the later ones decide whether the doubt ends.
    if (reporter.host_domain == target.earlier_host) return true;
    if (is_cut_off_from(reporter, target) && target.reporting_rack_count < kImmediateRackCount) return true;
    // No loss of a rack's network explains a report against a healthy daemon of the same rack. It is doubted only if
    // the reports of its host would leave under 30% of the hosts up.
    if (reporter.rack == target.rack && target.is_confirmed_by_own_rack &&
        10 * reporter.host_domain->reported_hosts.size() <= 7 * reports_.up_host_count_) {
      return false;
    }
    if (may_be_only_peer(reporter, target)) return true;
    // Failures that are scattered over the racks make each of them report most others.
    const bool is_scattered = destination.suspicion_duration && destination.get_suspicion() == 0;
    if (reporter.rack != target.rack && reporter.rack->suspicion_duration && !destination.is_comparable() &&
        !is_scattered) {
      return true;
    }
    // If the target's rack has most hosts, every healthy host reports most hosts. The racks are compared instead.
    if (reporter.rack != target.rack &&
        destination.get_suspicion() > std::max<size_t>(1, reporter.rack->get_suspicion()) &&
        (destination.is_comparable() || target.reported_racks.contains(reporter.rack))) {
      return false;
    }
    return reporter.host_domain->suspicion_duration && !target.host_domain->is_comparable() &&
           target.reporting_rack_count < kImmediateRackCount && !is_reported_by_other_half(reporter, target);
  }

  // Nobody reports `reporter` or most of its rack, and both report under two thirds of the hosts. Beyond that, a fault
  // of only their outgoing connections is a likelier cause.
  bool is_uncontradicted(const Daemon& reporter) const {
    const size_t host_count =
        std::max(reporter.host_domain->reported_hosts.size(), reporter.rack->reported_hosts.size());
    return reporter.reporters.empty() && reporter.rack->get_suspicion() == 0 &&
           3 * host_count < 2 * reports_.up_host_count_;
  }

  size_t get_required_host_count() const { return required_host_count_; }

  bool has_failed(const Daemon& target, ServiceTime now) const {
    if (has_lost_all_links(target, now)) return true;
    if (target.reporting_host_count < required_host_count_) return false;
    absl::flat_hash_set<const Rack*> other_racks;
    absl::flat_hash_set<std::string_view> hosts;
    absl::flat_hash_set<std::string_view> confirmed_hosts;
    for (const auto& [reporter, time] : target.reporters) {
      const std::optional<ServiceTime> delay = get_delay(*reporter, target);
      if (!delay || (required_host_count_ == 1 && reporter->host == target.host)) continue;
      if (now - time >= *delay) confirmed_hosts.insert(reporter->host);
      if (*delay == kLongDelay) continue;
      hosts.insert(reporter->host);
      if (reporter->rack != target.rack) other_racks.insert(reporter->rack);
    }
    // The second term keeps the daemons of a failed rack in few epochs, whichever racks report each one.
    return other_racks.size() >= kImmediateRackCount ||
           (target.rack->get_suspicion() >= kImmediateRackCount && hosts.size() >= required_host_count_) ||
           confirmed_hosts.size() >= required_host_count_;
  }

 private:
  static const Domain* find_earlier_host(const Daemon& target) {
    if (target.reporters.empty()) return nullptr;
    const auto [first, first_time] = std::ranges::min(target.reporters, {}, &std::pair<Daemon*, ServiceTime>::second);
    bool has_other_host = false;
    for (const auto& [reporter, time] : target.reporters) {
      if (reporter->host == first->host) continue;
      if (time < first_time + kLongDelay) return nullptr;
      has_other_host = true;
    }
    return has_other_host ? first->host_domain : nullptr;
  }

  // Counts the hosts of the reporters that nobody reports. One outside the rack of `target` must reach another rack,
  // and its report must not be much later than that rack's, which would suggest a second fault.
  static size_t count_credible_hosts(const Daemon& target) {
    ServiceTime own_rack_time{};
    for (const auto& [reporter, time] : target.reporters) {
      if (reporter->rack == target.rack) own_rack_time = std::max(own_rack_time, time);
    }
    absl::flat_hash_set<std::string_view> hosts;
    for (const auto& [reporter, time] : target.reporters) {
      if (!reporter->reporters.empty() || time > own_rack_time + kReciprocalDelay) continue;
      if (reporter->rack == target.rack || reporter->connectivity == kConnected) hosts.insert(reporter->host);
    }
    return hosts.size();
  }

  // This needs no comparison of the racks, and no second reporter, which a daemon with one peer host would never get.
  static bool has_lost_all_links(const Daemon& target, ServiceTime now) {
    return std::ranges::any_of(target.reporters, [&](const auto& item) {
      const auto& [reporter, time] = item;
      return is_cut_off_from(target, *reporter) && target.reported_racks.contains(reporter->rack) &&
             now - time >= kLongDelay;
    });
  }

  // One rack alone reports several hosts, from at least half of its own. They may be all the peers of a rack that is
  // cut off, whose own reports are late.
  static bool may_be_only_peer(const Daemon& reporter, const Daemon& target) {
    return target.sole_reporting_rack == reporter.rack && reporter.rack->solely_reported_hosts.size() >= 2 &&
           2 * reporter.rack->own_reporting_hosts.size() >= reporter.rack->up_host_count &&
           target.rack->get_suspicion() <= 1 && !target.reported_racks.contains(reporter.rack);
  }

  // Half of the hosts report `target`, and `reporter` reaches as many, so later reports cannot outnumber them. The
  // hosts of a single other rack may still have lost their uplink.
  bool is_reported_by_other_half(const Daemon& reporter, const Daemon& target) const {
    return target.sole_reporting_rack == nullptr && 2 * target.reporting_host_count >= reports_.up_host_count_ &&
           2 * reporter.host_domain->reported_hosts.size() <= reports_.up_host_count_;
  }

  // A host that is cut off reports most daemons of every other rack, while most of its own rack stays unreported.
  static bool is_more_suspect(const Rack& source, const Daemon& target) {
    const size_t host_count = source.reporting_hosts.size();
    const bool has_fewer_reporters =
        source.get_suspicion() < target.reporting_rack_count ||
        (host_count < target.reporting_host_count && source.reported_hosts.size() <= host_count);
    return source.get_suspicion() > target.rack->get_suspicion() && !has_fewer_reporters;
  }

  // After two faults at once, a healthy rack can be as suspect as one that is cut off. Their daemons still differ.
  static bool is_more_widely_reported(const Daemon& reporter, const Daemon& target) {
    if (reporter.reporting_rack_count < 2) return false;
    if (reporter.reporting_rack_count != target.reporting_rack_count)
      return reporter.reporting_rack_count > target.reporting_rack_count;
    return reporter.reporting_host_count > target.reporting_host_count;
  }

  static void update_suspicions(auto& domains, SuspicionTimes& times, ServiceTime now, const auto& is_suspect) {
    const SuspicionTimes previous_times = std::exchange(times, {});
    for (auto& [name, domain] : domains) {
      if (!is_suspect(domain)) continue;
      const auto previous = previous_times.find(name);
      const ServiceTime start_time = previous == previous_times.end() ? now : previous->second;
      times.emplace(name, start_time);
      domain.suspicion_duration = now - start_time;
    }
  }

  // Returns how long a report must stand before it counts, or nullopt if the reporter is more suspect than the target.
  std::optional<ServiceTime> get_delay(const Daemon& reporter, const Daemon& target) const {
    const Rack& source = *reporter.rack;
    const Rack& destination = *target.rack;
    if (&source != &destination) {
      if (is_more_suspect(source, target) || is_more_widely_reported(reporter, target)) return std::nullopt;
      if (source.get_suspicion() > 0 && source.get_suspicion() == destination.get_suspicion()) {
        if (source.is_split() != destination.is_split()) return break_tie(destination.is_split());
        if (source.is_connected != destination.is_connected) return break_tie(source.is_connected);
        return break_tie(std::pair(source.up_count, source.name) > std::pair(destination.up_count, destination.name));
      }
      // The reports against a rack that is cut off may arrive seconds after its own.
      if (!target.is_silent && !target.is_confirmed_by_own_rack && destination.get_suspicion() < kImmediateRackCount &&
          reports_most_racks(source)) {
        return kLongDelay;
      }
      if (destination.get_suspicion() > 0) return kShortDelay;
    }
    if (reporter.reporting_host_count < required_host_count_) return kShortDelay;
    if (reporter.reporting_host_count > target.reporting_host_count) return std::nullopt;
    if (reporter.reporting_host_count < target.reporting_host_count) return kShortDelay;
    return break_tie(reporter.host > target.host);
  }

  // Exactly one of two equally suspect sides must go down.
  static std::optional<ServiceTime> break_tie(bool is_reporter_preferred) {
    return is_reporter_preferred ? std::optional(kLongDelay) : std::nullopt;
  }

  bool reports_most_racks(const Rack& rack) const {
    const size_t rack_count = rack.reported_racks.size();
    return rack_count >= 2 && 2 * rack_count >= reports_.rack_up_counts_.size() && rack.target_count > rack.up_count;
  }

  // No other rack reports two of the racks that `rack` reports. They may be its only peers, however many racks exist.
  static bool is_only_reporter_of_racks(const Rack& rack) {
    return std::ranges::count(rack.reported_racks, size_t{1}, &Rack::get_suspicion) >= 2;
  }

  // In a cluster of two racks. A single failed host, or a rack of under half the size, is a likelier cause than `rack`.
  bool reports_only_other_rack(const Rack& rack) const {
    return reports_.rack_up_counts_.size() == 2 && rack.reported_hosts.size() >= 2 &&
           2 * rack.target_count > rack.up_count && (*rack.reported_racks.begin())->get_suspicion() > 0;
  }

  const FailureReports& reports_;
  size_t required_host_count_;
  absl::node_hash_map<DaemonId, Daemon> daemons_;
  absl::node_hash_map<std::string_view, Rack> racks_;
  absl::node_hash_map<std::string_view, Domain> hosts_;
};

void FailureReports::add_report(DaemonId reporter_id, bool is_reporter_up,
                                const pb::DaemonNotice::FailureReport& report, ServiceTime now,
                                bool is_from_rack_relay) {
  const fb::Daemon* daemon = find_daemon(records_, report.target_id());
  if (daemon == nullptr || !daemon->up() || daemon->id() == reporter_id ||
      daemon->up_from_epoch() != report.target_up_from_epoch()) {
    return;
  }
  Target& target = targets_[daemon->id()];
  if (target.up_from_epoch != daemon->up_from_epoch()) target = {.up_from_epoch = daemon->up_from_epoch()};
  if (report.withdrawn()) {
    target.reports.erase(reporter_id);
  } else if (target.reports.size() < kMaxReportsPerTarget || target.reports.contains(reporter_id) ||
             (is_reporter_up && std::erase_if(target.reports, [](const auto& item) { return item.second.is_void; }))) {
    Report& stored = target.reports.try_emplace(reporter_id, Report{.first_time = now}).first->second;
    if (stored.is_void && is_reporter_up) stored.first_time = now;
    stored.last_time = now;
    stored.is_from_rack_relay = is_from_rack_relay;
    stored.is_void = !is_reporter_up;
  }
}

void FailureReports::count_daemons(const std::vector<const fb::Daemon*>& up_daemons, ServiceTime now) {
  peers_.set_up_daemons(up_daemons, now);
  absl::flat_hash_set<std::string_view> hosts;
  rack_up_counts_.clear();
  for (const fb::Daemon* daemon : up_daemons) {
    UpCounts& counts = rack_up_counts_[std::string(to_view(daemon->rack()))];
    ++counts.daemon_count;
    counts.host_count += hosts.insert(to_view(daemon->host())).second ? 1 : 0;
  }
  up_host_count_ = hosts.size();
}

void FailureReports::set_silent(DaemonId id, bool is_silent) {
  presumed_silent_ids_.erase(id);
  if (is_silent) {
    silent_ids_.insert(id);
  } else {
    silent_ids_.erase(id);
  }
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

BatchSchedule::Evidence FailureReports::get_evidence() const {
  BatchSchedule::Evidence evidence{.is_conclusive = !failed_ids_.empty() && failed_ids_.size() == reported_ids_.size()};
  for (const DaemonId id : failed_ids_) {
    for (const auto& [reporter_id, report] : targets_.at(id).reports) {
      evidence.first_report_time = std::min(report.first_time, evidence.first_report_time.value_or(report.first_time));
    }
  }
  return evidence;
}

void FailureReports::update_connectivity(ServiceTime now) {
  if (now < next_connectivity_time_) return;
  next_connectivity_time_ = now + kConnectivityInterval;
  std::vector<PeerGraph::FailedLink> links;
  for (const auto& [target_id, target] : targets_) {
    for (const auto& [reporter_id, report] : target.reports) links.push_back({reporter_id, target_id});
  }
  peers_.update_connectivity(links);
}

// If the relay of one rack could have written all reports against a daemon of another, they count only if the daemon
// supports them: it has missed a beacon, or cannot reach that rack either. Returns nullopt if they do not count.
std::optional<ServiceTime> FailureReports::find_verification_delay(DaemonId target_id, ReportGraph& graph) const {
  const ReportGraph::Daemon& target = graph.get_daemon(target_id);
  const ReportGraph::Rack* source = nullptr;
  for (const auto& [reporter_id, report] : targets_.at(target_id).reports) {
    if (report.is_void) continue;
    const ReportGraph::Rack* rack = graph.get_daemon(reporter_id).rack;
    if (!report.is_from_rack_relay || rack == target.rack || (source != nullptr && rack != source))
      return ServiceTime();
    source = rack;
  }
  if (source == nullptr || target.is_silent) return ServiceTime();
  return target.reported_racks.contains(source) ? std::optional(kReciprocalDelay) : std::nullopt;
}

// A daemon that hangs may send beacons forever. Unlike the healthy side of a partition, it never reports its reporters.
bool FailureReports::has_uncontradicted_report(DaemonId target_id, ReportGraph& graph, ServiceTime now) const {
  const std::map<DaemonId, Report>& reports = targets_.at(target_id).reports;
  absl::flat_hash_set<const ReportGraph::Rack*> isolated_racks;
  for (const auto& [reporter_id, report] : reports) {
    if (report.is_distrusted(now) && report.was_reporter_isolated)
      isolated_racks.insert(graph.get_daemon(reporter_id).rack);
  }
  const ReportGraph::Domain* earlier_host = graph.get_daemon(target_id).earlier_host;
  return std::ranges::any_of(reports, [&](const auto& item) {
    const auto& [reporter_id, report] = item;
    const ReportGraph::Daemon& reporter = graph.get_daemon(reporter_id);
    const ServiceTime timeout = graph.is_uncontradicted(reporter) ? kContradictionTimeout : max_doubt_duration_;
    return !report.is_void && report.last_time >= report.first_time + timeout && reporter.host_domain != earlier_host &&
           !isolated_racks.contains(reporter.rack);
  });
}

bool FailureReports::is_report_mutual(DaemonId target_id) const {
  return std::ranges::any_of(targets_.at(target_id).reports, [&](const auto& item) {
    const auto reporter = targets_.find(item.first);
    return reporter != targets_.end() && reporter->second.reports.contains(target_id);
  });
}

// No delay can tell a late report of the other side from a missing one, but a daemon that has died is also silent.
bool FailureReports::needs_confirmation(DaemonId target_id, ReportGraph& graph, ServiceTime now) const {
  const ReportGraph::Daemon& target = graph.get_daemon(target_id);
  if (target.reporting_host_count < graph.get_required_host_count() || target.is_silent) return false;
  if (presumed_silent_ids_.contains(target_id) || has_uncontradicted_report(target_id, graph, now)) return false;
  // Only status reports show whether the target is the only peer of that rack.
  if (now < status_arrival_time_ && target.sole_reporting_rack != nullptr &&
      target.record->fullness() != fb::Fullness::Unreported && is_report_mutual(target_id)) {
    return true;
  }
  return std::ranges::all_of(targets_.at(target_id).reports, [&](const auto& item) {
    const auto& [reporter_id, report] = item;
    return report.is_distrusted(now) || graph.is_report_doubtful(graph.get_daemon(reporter_id), target);
  });
}

void FailureReports::drop_obsolete_reports(ReportGraph& graph, ServiceTime now) {
  for (auto item = targets_.begin(); item != targets_.end();) {
    auto& [id, target] = *item;
    ReportGraph::Daemon& daemon = graph.get_daemon(id);
    const ServiceTime lifetime =
        std::max(report_lifetime_, target.has_awaited_confirmation ? kConfirmationLifetime : ServiceTime());
    std::erase_if(target.reports, [&](const auto& report) {
      return now - report.second.last_time >= (report.second.is_void ? report_lifetime_ : lifetime);
    });
    if (!daemon.is_up()) peers_.remove_daemon(id);
    if (target.reports.empty() || !daemon.is_up() || daemon.record->up_from_epoch() != target.up_from_epoch) {
      item = targets_.erase(item);
      continue;
    }
    for (auto& [reporter_id, report] : target.reports) {
      ReportGraph::Daemon& reporter = graph.get_daemon(reporter_id);
      report.is_void |= !reporter.is_up();
      if (!report.is_void && now >= report.first_time + kReciprocalDelay) reporter.reported_racks.insert(daemon.rack);
    }
    ++item;
  }
}

void FailureReports::evaluate_reports(ServiceTime now) {
  update_connectivity(now);
  ReportGraph graph(*this);
  drop_obsolete_reports(graph, now);
  unverified_ids_.clear();
  for (const auto& [id, target] : targets_) {
    const std::optional<ServiceTime> delay = find_verification_delay(id, graph);
    if (delay != ServiceTime()) unverified_ids_.push_back(id);
    if (!delay) continue;
    ReportGraph::Daemon& daemon = graph.get_daemon(id);
    for (const auto& [reporter_id, report] : target.reports) {
      const ServiceTime start_time = report.first_time + *delay;
      if (!report.is_void && start_time <= now)
        daemon.reporters.emplace_back(&graph.get_daemon(reporter_id), start_time);
    }
    graph.count_reporters(daemon);
  }
  graph.find_suspects(rack_suspicion_times_, host_suspicion_times_, now);

  failed_ids_.clear();
  reported_ids_.clear();
  unconfirmed_count_ = 0;
  for (auto& [id, target] : targets_) {
    const ReportGraph::Daemon& daemon = graph.get_daemon(id);
    if (!daemon.reporters.empty()) reported_ids_.insert(id);
    if (needs_confirmation(id, graph, now)) {
      target.has_awaited_confirmation = true;
      unverified_ids_.push_back(id);
      unconfirmed_count_ +=
          std::ranges::any_of(daemon.reporters, [&](auto& item) { return now - item.second >= kLongDelay; });
    } else if (graph.has_failed(daemon, now)) {
      failed_ids_.push_back(id);
    }
  }
  find_isolated_daemons(graph);
}

void FailureReports::find_isolated_daemons(ReportGraph& graph) {
  isolated_ids_.clear();
  absl::node_hash_map<DaemonId, std::string_view> first_unreachable_hosts;
  for (auto& [id, target] : targets_) {
    if (std::ranges::binary_search(failed_ids_, id)) continue;
    const ReportGraph::Daemon& daemon = graph.get_daemon(id);
    for (auto& [reporter_id, report] : target.reports) {
      if (!report.is_void) {
        report.was_reporter_disconnected = ReportGraph::is_cut_off_from(graph.get_daemon(reporter_id), daemon);
        continue;
      }
      const std::string_view first_host = first_unreachable_hosts.try_emplace(reporter_id, daemon.host).first->second;
      if (first_host != daemon.host || graph.get_required_host_count() == 1 || report.was_reporter_disconnected)
        isolated_ids_.insert(reporter_id);
    }
  }
  for (auto& [id, target] : targets_) {
    for (auto& [reporter_id, report] : target.reports) {
      report.was_reporter_isolated |= report.is_void && isolated_ids_.contains(reporter_id);
    }
  }
}

}  // namespace clustermap::controller
