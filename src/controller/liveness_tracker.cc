#include "controller/liveness_tracker.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/backoff.h"
#include "base/encoding.h"
#include "base/features.h"
#include "controller/deferred_mark_ins.h"
#include "map/copies.h"
#include "map/flags.h"
#include "map/racks.h"
#include "map/schema.h"

namespace clustermap::controller {
namespace {

using map::to_view;
using nlohmann::json;

// In beacon timeouts: a daemon that is silent for this long goes down whatever the guards say.
constexpr int kMaxGuardTimeouts = 4;
// In beacon timeouts: the longest wait of the boots of isolated daemons that outnumber the up ones, and so may be the
// side that should serve. Other isolated daemons wait for the repair, because a boot would undo their mark-out.
constexpr int kMaxBootHoldTimeouts = 2;
// The client library relies on this limit to know when an earlier boot notice can no longer take effect.
constexpr std::chrono::seconds kBootNoticeLifetime{10};
// A daemon repeats its failure reports every second, each time after its boot notice.
constexpr ServiceTime kReportArrivalDelay{1200};
// A transition that has been due for this long is reported as blocked.
constexpr std::chrono::seconds kBlockedWarningDelay{5};
// A daemon sends a beacon every 10 s.
constexpr std::chrono::seconds kMissedBeaconAge{13};
// A daemon has missed a beacon too if it leaves this many requests unanswered. A failover of its relays takes less.
constexpr int kMaxBeaconRequestCount = 6;
constexpr ServiceTime kBeaconRequestInterval{500};
constexpr int kMaxFlapDelayFactor = 32;
// The reports of a rack that is cut off may start this much later than those against it.
constexpr ServiceTime kRackReportDelay{10'000};
constexpr size_t kMaxNamedDaemonCount = 10;
// Restarts that are further apart are not in quick succession.
constexpr ServiceTime kRestartWindow = std::chrono::minutes(10);
// A crash loop has ended once the daemon has run for this many times as long as before its last restart.
constexpr int kStableUptimeFactor = 3;
constexpr ServiceTime kMinStableUptime = std::chrono::seconds(15);

std::string format_ids(std::span<const DaemonId> ids) {
  const std::span named_ids = ids.first(std::min(ids.size(), kMaxNamedDaemonCount));
  return fmt::format("{}{}", fmt::join(named_ids, ", "), named_ids.size() < ids.size() ? ", ..." : "");
}

bool is_shutdown_of_boot(const pb::DaemonNotice& notice, const fb::Daemon& sender) {
  const EpochNumber ended_boot_epoch = notice.shutdown_up_from_epoch();
  return notice.shutdown() && (ended_boot_epoch == 0 || ended_boot_epoch == sender.up_from_epoch());
}

std::string make_boot_command(const pb::DaemonNoticeBatch::Entry& entry) {
  const pb::DaemonNotice::Boot& boot = entry.notice().boot();
  json command{{"type", "daemon.boot"},
               {"id", entry.daemon_id()},
               {"instance_id", entry.instance_id()},
               {"public_key", encode_base64(entry.public_key())},
               {"addresses", boot.addresses()},
               {"previous_up_from_epoch", boot.previous_up_from_epoch()}};
  if (boot.features() != 0) command["features"] = boot.features() & kSupportedFeatures;
  if (boot.serves_by_peering()) command["serves_by_peering"] = true;
  return command.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace

LivenessTracker::LivenessTracker(const RecordReader& records, const LivenessSettings& settings)
    : records_(records), settings_(settings), reports_(records, settings.report_lifetime) {}

void LivenessTracker::add_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now, ServiceTime age) {
  const fb::Daemon* sender = find_daemon(entry.daemon_id());
  if (sender == nullptr || to_view(sender->public_key()) != entry.public_key()) return;
  const pb::DaemonNotice& notice = entry.notice();
  const bool is_booted_process = to_view(sender->instance_id()) == entry.instance_id();
  if (is_booted_process) add_failure_evidence(*sender, entry, now, age);
  if (!sender->up() || !is_booted_process) {
    if (notice.has_boot() || (notice.has_cancel_boot() && !sender->up())) add_boot_request(*sender, entry, now);
    return;
  }
  DaemonTimers& timers = get_timers(*sender, now);
  timers.last_beacon = timers.last_notice_time = now;
  timers.beacon_request_count = 0;
  reports_.set_silent(sender->id(), false);
  if (evidence_.contains(sender->id())) get_evidence(*sender).has_beacon_timed_out = false;
  if (notice.beacon()) timers.late_shutdown_time.reset();
  if (is_shutdown_of_boot(notice, *sender)) get_evidence(*sender).is_shutting_down = true;
}

void LivenessTracker::add_late_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now) {
  const fb::Daemon* sender = find_daemon(entry.daemon_id());
  if (sender == nullptr || to_view(sender->public_key()) != entry.public_key() ||
      to_view(sender->instance_id()) != entry.instance_id()) {
    return;
  }
  if (entry.notice().failure_report().withdrawn()) add_failure_evidence(*sender, entry, now, {});
  DaemonTimers& timers = get_timers(*sender, now);
  timers.last_late_notice_time = now;
  // A daemon still sends reports during its shutdown, but no periodic beacon.
  if (entry.notice().beacon()) timers.late_shutdown_time.reset();
  if (is_shutdown_of_boot(entry.notice(), *sender)) timers.late_shutdown_time = now;
}

void LivenessTracker::add_failure_evidence(const fb::Daemon& sender, const pb::DaemonNoticeBatch::Entry& entry,
                                           ServiceTime now, ServiceTime age) {
  FailureReports::Origin origin{.sender = sender, .send_time = now - age};
  uint64_t& sequence = get_timers(sender, now).failure_report_sequence;
  if (entry.notice().has_failure_report()) {
    // A withdrawal can overtake a report when the daemon or its agent changes the relay. A current report is repeated.
    const pb::DaemonNotice::FailureReport& report = entry.notice().failure_report();
    if (report.sequence() < sequence && !report.withdrawn()) return;
    sequence = std::max(sequence, report.sequence());
    if (!entry.relay_name().empty()) {
      const fb::Relay* relay = map::find_relay(records_, entry.relay_name());
      origin.is_from_rack_relay = relay == nullptr || !to_view(relay->rack()).empty();
    }
  }
  reports_.add_notice(origin, entry.notice(), now);
}

void LivenessTracker::add_boot_request(const fb::Daemon& sender, const pb::DaemonNoticeBatch::Entry& entry,
                                       ServiceTime now) {
  DaemonTimers& timers = get_timers(sender, now);
  if (entry.notice().has_boot()) timers.last_boot_request_time = now;
  BootRequest& request = boot_requests_.try_emplace(sender.id(), BootRequest{.first_time = now}).first->second;
  if (request.entry.instance_id() != entry.instance_id() || request.entry.public_key() != entry.public_key() ||
      request.entry.notice().boot().SerializeAsString() != entry.notice().boot().SerializeAsString()) {
    request.body.clear();
  }
  request.entry = entry;
  request.time = now;
}

void LivenessTracker::clear_notices(ServiceTime now) {
  reports_.clear_notices();
  evidence_.clear();
  due_failures_.clear();
  boot_requests_.clear();
  listening_start_ = now;
}

bool LivenessTracker::detect_reported_failure(const std::vector<std::string_view>& changed_keys, ServiceTime now) {
  bool has_failure = false;
  for (const std::string_view key : changed_keys) {
    const auto* daemon = key.starts_with(map::kDaemonPrefix) ? map::find_decoded<fb::Daemon>(records_, key) : nullptr;
    if (daemon == nullptr) continue;
    const auto timers = timers_.find(daemon->id());
    const bool was_up = timers != timers_.end() && timers->second.is_up;
    has_failure |= !get_timers(*daemon, now).is_up && was_up && daemon->down_reason() == fb::DownReason::Reports;
  }
  return has_failure;
}

void LivenessTracker::scan_daemons(ServiceTime now) {
  std::vector<const fb::Daemon*> up_daemons;
  std::vector<const fb::Daemon*> down_daemons;
  std::set<std::string_view> live_racks;
  std::map<std::string_view, int> up_surpluses;
  held_ids_.noin.clear();
  std::erase_if(restarts_, [&](const auto& item) {
    return now - item.second.last_time > kRestartWindow || find_daemon(item.first) == nullptr;
  });
  records_.scan_records(map::kDaemonPrefix, "", [&](std::string_view, std::string_view value) {
    if (const auto* daemon = map::decode_record<fb::Daemon>(value)) {
      (daemon->up() ? up_daemons : down_daemons).push_back(daemon);
      up_surpluses[to_view(daemon->rack())] += daemon->up() ? 1 : -1;
      if (daemon->up()) live_racks.insert(to_view(daemon->rack()));
      if (daemon->up() && !daemon->is_in() && daemon->mark_in_on_boot() && !awaits_mark_in(records_, *daemon))
        held_ids_.noin.push_back(daemon->id());
    }
    return true;
  });
  mostly_down_racks_.clear();
  for (const auto& [rack, up_surplus] : up_surpluses) {
    if (up_surplus < 0) mostly_down_racks_.emplace(rack);
  }
  check_down_daemons(down_daemons, live_racks, now);
  reports_.count_daemons(up_daemons);
  witness_changes_ = witness_selector_.list_changes(records_, up_daemons, reports_.is_busy(), now);
  check_beacons(up_daemons, now);
  if (timers_.size() <= up_daemons.size() + down_daemons.size()) return;
  absl::erase_if(timers_, [this](const auto& item) {
    const bool is_removed = find_daemon(item.first) == nullptr;
    if (is_removed) reports_.reset_daemon(item.first);
    return is_removed;
  });
}

void LivenessTracker::check_down_daemons(const std::vector<const fb::Daemon*>& down_daemons,
                                         const std::set<std::string_view>& live_racks, ServiceTime now) {
  held_ids_.overdue_out = held_ids_.failed_out = {};
  for (const fb::Daemon* daemon : down_daemons) {
    // A new or replaced daemon is also marked in at its boot, but has had none.
    if (!daemon->is_in() && daemon->mark_in_on_boot() && (daemon->up_from_epoch() != 0 || daemon->is_imported()) &&
        daemon->down_reason() != fb::DownReason::Replaced) {
      held_ids_.failed_out.push_back(daemon->id());
    }
    // When a rack returns, each of its daemons gets the whole interval to boot.
    DaemonTimers& timers = get_timers(*daemon, now);
    if (!daemon->is_in() || !live_racks.contains(to_view(daemon->rack()))) timers.out_timer_start = now;
    if (daemon->is_in() && now - timers.state_start >= settings_.down_out_interval + kBlockedWarningDelay) {
      held_ids_.overdue_out.push_back(daemon->id());
    }
  }
}

void LivenessTracker::check_beacons(const std::vector<const fb::Daemon*>& up_daemons, ServiceTime now) {
  const ServiceTime timeout = settings_.beacon_timeout;
  const auto get_silence = [&](const fb::Daemon* daemon) {
    const DaemonTimers& timers = get_timers(*daemon, now);
    return now - std::max({listening_start_, timers.last_beacon, timers.last_late_notice_time});
  };
  // If over a third of the daemons fall silent and no peer reports them, it is probably the map service that is cut
  // off.
  const size_t late_count =
      std::ranges::count_if(up_daemons, [&](auto* late) { return get_silence(late) >= timeout / 2; });
  const bool is_mass_silence = late_count > std::max<size_t>(1, up_daemons.size() / 3);
  if (is_mass_silence) mass_silence_time_ = now;
  // The daemons do not all return at the same moment.
  const bool is_guarded = mass_silence_time_ && now - *mass_silence_time_ < timeout / 2;
  held_ids_.silent.clear();
  for (const fb::Daemon* daemon : up_daemons) {
    const ServiceTime silence = get_silence(daemon);
    if (silence >= kMissedBeaconAge) {
      reports_.set_silent(daemon->id(), true);
      // A daemon that has cancelled its shutdown would have sent a beacon, perhaps to another leader.
      if (get_timers(*daemon, now).late_shutdown_time >= listening_start_)
        get_evidence(*daemon).is_shutting_down = true;
    }
    if (silence < timeout) continue;
    const bool is_past_guards = silence >= kMaxGuardTimeouts * timeout;
    if (is_guarded && !is_past_guards && !reports_.is_reported(daemon->id())) {
      held_ids_.silent.push_back(daemon->id());
      continue;
    }
    FailureEvidence& evidence = get_evidence(*daemon);
    evidence.has_beacon_timed_out = true;
    evidence.is_past_guards = is_past_guards;
  }
}

std::vector<DaemonId> LivenessTracker::take_beacon_requests(ServiceTime now) {
  std::vector<DaemonId> ids;
  for (const DaemonId id : reports_.get_unverified_ids()) {
    const fb::Daemon* daemon = find_daemon(id);
    if (daemon == nullptr || !daemon->up()) continue;
    DaemonTimers& timers = get_timers(*daemon, now);
    if (now < timers.next_beacon_request_time) continue;
    // Only consecutive requests count.
    if (now >= timers.next_beacon_request_time + kBeaconRequestInterval) timers.beacon_request_count = 0;
    timers.next_beacon_request_time = now + kBeaconRequestInterval;
    if (timers.beacon_request_count++ >= kMaxBeaconRequestCount) reports_.set_silent(id, true);
    ids.push_back(id);
  }
  return ids;
}

CommandBodies LivenessTracker::list_failures(ServiceTime now) {
  std::erase_if(evidence_, [&](const auto& item) {
    const fb::Daemon* daemon = find_daemon(item.first);
    return daemon == nullptr || !daemon->up() || daemon->up_from_epoch() != item.second.up_from_epoch ||
           !(item.second.is_shutting_down || item.second.has_beacon_timed_out);
  });
  reports_.evaluate_reports(now);
  std::map<DaemonId, std::string_view> reasons;
  for (const auto& [id, up_from_epoch] : reports_.get_failed_boots()) {
    const fb::Daemon* daemon = find_daemon(id);
    if (daemon != nullptr && daemon->up() && daemon->up_from_epoch() == up_from_epoch) reasons[id] = "reports";
  }
  for (const auto& [id, evidence] : evidence_) {
    if (evidence.is_shutting_down) {
      reasons[id] = "shutdown";
    } else if (evidence.is_past_guards || !reasons.contains(id)) {
      reasons[id] = "beacon_timeout";
    }
  }

  CommandBodies bodies;
  auto previous_failures = std::exchange(due_failures_, {});
  for (const auto& [id, reason] : reasons) {
    const fb::Daemon& daemon = *find_daemon(id);
    const auto previous = previous_failures.find(id);
    const DueFailure& failure = due_failures_[id] =
        previous != previous_failures.end() ? std::move(previous->second)
                                            : DueFailure{now, reports_.list_reporters(id, map::kMaxDownReporterCount)};
    get_timers(daemon, now).was_reported = reason == "reports";
    if (reason != "shutdown" && is_flag_set("nodown", daemon)) continue;
    const bool is_forced = reason == "beacon_timeout" && evidence_.at(id).is_past_guards;
    const std::string reporters = reason == "reports" && !failure.reporter_ids.empty()
                                      ? fmt::format(R"("reporters":[{}],)", fmt::join(failure.reporter_ids, ","))
                                      : "";
    bodies.push_back(fmt::format(R"({{{}"id":{},"reason":"{}",{}"type":"daemon.fail","up_from_epoch":{}}})",
                                 is_forced ? R"("force":true,)" : "", id, reason, reporters, daemon.up_from_epoch()));
  }
  return bodies;
}

CommandBodies LivenessTracker::list_boots(ServiceTime now) {
  std::erase_if(boot_requests_, [&](const auto& item) {
    const fb::Daemon* daemon = find_daemon(item.first);
    const pb::DaemonNotice& notice = item.second.entry.notice();
    const EpochNumber previous_epoch =
        notice.has_boot() ? notice.boot().previous_up_from_epoch() : notice.cancel_boot();
    return daemon == nullptr || daemon->up_from_epoch() != previous_epoch ||
           now - item.second.time >= kBootNoticeLifetime;
  });
  CommandBodies bodies;
  held_ids_.noup = held_ids_.flapping = held_ids_.isolated = held_ids_.unjudged = {};
  for (auto& [id, request] : boot_requests_) {
    const fb::Daemon& daemon = *find_daemon(id);
    if (request.entry.notice().has_cancel_boot()) {
      bodies.push_back(
          json{{"type", "daemon.cancel_boot"}, {"id", id}, {"up_from_epoch", daemon.up_from_epoch()}}.dump());
      continue;
    }
    if (const bool has_flag = is_flag_set("noup", daemon); has_flag || is_boot_delayed(daemon, now)) {
      (has_flag ? held_ids_.noup : held_ids_.flapping).push_back(id);
      continue;
    }
    if (to_view(daemon.instance_id()) == request.entry.instance_id() && may_be_isolated(daemon, request, now)) {
      if (reports_.is_isolated(id)) {
        held_ids_.isolated.push_back(id);
      } else if (now - request.first_time >= kRackReportDelay + kBlockedWarningDelay) {
        held_ids_.unjudged.push_back(id);
      }
      continue;
    }
    if (request.body.empty()) request.body = make_boot_command(request.entry);
    bodies.push_back(request.body);
  }
  return bodies;
}

bool LivenessTracker::may_be_isolated(const fb::Daemon& daemon, const BootRequest& request, ServiceTime now) {
  const DaemonTimers& timers = get_timers(daemon, now);
  const ServiceTime down_duration = now - timers.state_start;
  // A daemon need not send heartbeats after a shutdown.
  if (daemon.down_reason() == fb::DownReason::Shutdown) return false;
  if (reports_.is_isolated(daemon.id()))
    return !reports_.are_more_isolated_than_up() || down_duration < kMaxBootHoldTimeouts * settings_.beacon_timeout;
  if (!timers.was_reported && daemon.down_reason() != fb::DownReason::Reports) return false;
  if (now < request.first_time + kReportArrivalDelay || reports_.is_mask_unjudged(daemon.id(), request.entry.notice()))
    return true;
  // Its own reports may start later than those against it.
  const bool is_rack_down = mostly_down_racks_.contains(to_view(daemon.rack()));
  return down_duration < (is_rack_down ? kRackReportDelay : FailureReports::kOppositionDelay);
}

bool LivenessTracker::is_boot_delayed(const fb::Daemon& daemon, ServiceTime now) {
  if (daemon.up() || daemon.recent_down_count() < map::kFlapCountThreshold) return false;
  const Backoff backoff{settings_.flap_delay, kMaxFlapDelayFactor * settings_.flap_delay};
  const auto doubling_count = static_cast<int>(daemon.recent_down_count() - map::kFlapCountThreshold);
  return now - get_timers(daemon, now).state_start < backoff.get_delay(doubling_count);
}

std::vector<PlannedCommand> LivenessTracker::list_mark_outs(ServiceTime now, bool are_all_pgs_active) const {
  std::map<DaemonId, EpochNumber> due_boots;
  for (const auto& [id, timers] : timers_) {
    if (!timers.is_up && now - timers.out_timer_start >= settings_.down_out_interval)
      due_boots[id] = timers.up_from_epoch;
  }
  std::vector<PlannedCommand> commands;
  for (const auto& [id, up_from_epoch] : due_boots) {
    const fb::Daemon* daemon = find_daemon(id);
    if (daemon == nullptr || daemon->up() || !daemon->is_in() || is_flag_set("noout", *daemon)) continue;
    if (map::is_awaited_import(*daemon) && !are_all_pgs_active) continue;
    fb::DaemonT next = map::unpack_record(*daemon);
    next.is_in = false;
    commands.push_back({json{{"type", "daemon.auto_out"}, {"id", id}, {"up_from_epoch", up_from_epoch}}.dump(),
                        fmt::to_string(id), map::make_daemon_key(id), map::encode_record(next)});
  }
  return commands;
}

std::vector<pb::ReplicaStatus::Warning> LivenessTracker::list_warnings(ServiceTime now) const {
  std::vector<pb::ReplicaStatus::Warning> warnings;
  const auto add_warning = [&](size_t daemon_count, const char* code, std::string_view condition, const char* remedy) {
    if (daemon_count == 0) return;
    pb::ReplicaStatus::Warning& warning = warnings.emplace_back();
    warning.set_code(code);
    warning.set_message(fmt::format("{} daemons {}", daemon_count, condition));
    warning.set_remedy(remedy);
  };
  const auto name_daemons = [&](const auto& ids, const char* code, std::string_view condition, const char* remedy) {
    const std::vector<DaemonId> id_list(ids.begin(), ids.end());
    add_warning(ids.size(), code, fmt::format("{}: {}", condition, format_ids(id_list)), remedy);
  };
  const auto max_silence_seconds = (kMaxGuardTimeouts * settings_.beacon_timeout).count();
  name_daemons(held_ids_.silent, "daemons_silent",
               fmt::format("fell silent together and no peer reports them, so they stay up for {} s of silence",
                           max_silence_seconds),
               "check the network between the daemons and the relays, or run `clustermapctl daemon mark-down`");
  std::vector<DaemonId> failed_ids;
  for (const auto& [id, failure] : due_failures_) {
    if (now - failure.start_time >= kBlockedWarningDelay) failed_ids.push_back(id);
  }
  name_daemons(failed_ids, "mark_down_blocked",
               fmt::format("have failed but stay up, because of the flag nodown or, for {} s of silence, because too "
                           "few would be up",
                           max_silence_seconds),
               "unset nodown, or run `clustermapctl daemon mark-down --force`");
  add_warning(reports_.get_unconfirmed_count(), "mark_down_blocked",
              "are reported but stay up, because they send beacons and the reports have no proof",
              "check the data network, and run `clustermapctl daemon mark-down` for the side that has lost it");
  name_daemons(held_ids_.isolated, "daemons_isolated",
               "are kept down because they still cannot reach the daemons that are up",
               "repair their data network; they boot when they reach the witnesses and withdraw their reports");
  name_daemons(held_ids_.noup, "boots_delayed", "ask to boot, but the flag noup applies to them",
               "see `clustermapctl flag list`, and unset it");
  name_daemons(held_ids_.flapping, "boots_delayed",
               fmt::format("have failed repeatedly, so each of their boots waits {} to {} s",
                           settings_.flap_delay.count(), (kMaxFlapDelayFactor * settings_.flap_delay).count()),
               "find the cause in their logs; `clustermapctl daemon show ID` has the reason and the reporters");
  name_daemons(held_ids_.unjudged, "boots_delayed",
               "were reported as failed, and have not yet shown that they reach the current witnesses",
               "check that they receive epochs, and send heartbeats to list_witness_daemons()");
  std::vector<DaemonId> restarting_ids;
  for (const auto& [id, restarts] : restarts_) {
    if (now < restarts.warning_end_time) restarting_ids.push_back(id);
  }
  name_daemons(restarting_ids, "daemons_restarting",
               "restart repeatedly without a shutdown or a failure report, as in a crash loop",
               "find the cause in their logs, and stop them meanwhile: each boot makes their PGs peer");
  add_warning(reports_.get_split_loser_count(), "network_split",
              "are down by a fixed rule, because the data network is split and the witnesses favor neither side",
              "repair the data network; `clustermapctl daemon list --down` shows the side that has lost");
  name_daemons(reports_.get_proofless_ids(), "reports_without_proof",
               "send failure reports without a proof, which count later or not at all",
               "make them send heartbeats to list_witness_daemons(), and pass each outcome to finish_heartbeat()");
  name_daemons(held_ids_.noin, "mark_in_blocked", "stay out, because the flag noin applied when they booted",
               "run `clustermapctl daemon mark-in`, or `clustermapctl daemon mark-out` to keep them out");
  name_daemons(held_ids_.overdue_out, "mark_out_blocked",
               "are down but stay in, because of the flag noout, because their whole rack is down, because too few "
               "would be in, because others would be too full or because PGs may need their imported data",
               "restart them, or run `clustermapctl daemon mark-out`");
  name_daemons(held_ids_.failed_out, "daemons_failed", "stayed down and were marked out automatically",
               "see `clustermapctl daemon list --down --out`, and restart, replace or remove them");
  return warnings;
}

SuspectDaemons LivenessTracker::list_suspect_daemons(ServiceTime now) const {
  // One faulty daemon may report all its peers.
  constexpr size_t kMinReporterCount = 2;
  SuspectDaemons suspects;
  for (const auto& [id, failure] : due_failures_) suspects.failed_ids.insert(id);
  records_.scan_records(map::kDaemonPrefix, "", [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr || !daemon->up()) return true;
    const DaemonId id = daemon->id();
    const ServiceTime notice_time = get_last_notice_time(*daemon);
    const bool has_notice = notice_time > listening_start_;
    const bool is_overdue = now - std::max(listening_start_, notice_time) >= kMissedBeaconAge;
    if (!has_notice && !is_overdue) suspects.awaited_ids.insert(id);
    if (!has_notice || is_overdue ||
        (reports_.is_reported(id) && reports_.list_reporters(id, kMinReporterCount).size() == kMinReporterCount)) {
      suspects.unconfirmed_ids.insert(id);
    }
    return true;
  });
  return suspects;
}

// The timers may be absent or of an earlier boot until the next scan.
ServiceTime LivenessTracker::get_last_notice_time(const fb::Daemon& daemon) const {
  const auto entry = timers_.find(daemon.id());
  if (entry == timers_.end()) return {};
  const DaemonTimers& timers = entry->second;
  return timers.up_from_epoch == daemon.up_from_epoch() ? timers.last_notice_time : timers.last_boot_request_time;
}

const fb::Daemon* LivenessTracker::find_daemon(DaemonId id) const {
  return map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(id));
}

bool LivenessTracker::is_flag_set(std::string_view flag, const fb::Daemon& daemon) const {
  return map::is_flag_set(records_, flag, to_view(daemon.host()), to_view(daemon.rack()));
}

LivenessTracker::DaemonTimers& LivenessTracker::get_timers(const fb::Daemon& daemon, ServiceTime now) {
  DaemonTimers restarted{daemon.up_from_epoch(), daemon.up(), now, now, now};
  restarted.down_since_ms = daemon.down_since_ms();
  DaemonTimers& timers = timers_.try_emplace(daemon.id(), restarted).first->second;
  const bool is_same_boot = timers.up_from_epoch == daemon.up_from_epoch();
  if (is_same_boot && timers.is_up == daemon.up()) return timers;
  if (timers.is_up && daemon.up() && timers.down_since_ms == daemon.down_since_ms()) count_restart(daemon.id(), now);
  restarted.was_reported = is_same_boot && timers.was_reported;
  restarted.last_notice_time = restarted.last_boot_request_time = timers.last_boot_request_time;
  reports_.reset_daemon(daemon.id());
  return timers = restarted;
}

void LivenessTracker::count_restart(DaemonId id, ServiceTime now) {
  Restarts& restarts = restarts_[id];
  const ServiceTime uptime = now - std::exchange(restarts.last_time, now);
  if (++restarts.count >= static_cast<int>(map::kFlapCountThreshold))
    restarts.warning_end_time = now + std::max(kMinStableUptime, kStableUptimeFactor * uptime);
}

LivenessTracker::FailureEvidence& LivenessTracker::get_evidence(const fb::Daemon& daemon) {
  FailureEvidence& evidence = evidence_[daemon.id()];
  if (evidence.up_from_epoch != daemon.up_from_epoch()) evidence = {.up_from_epoch = daemon.up_from_epoch()};
  return evidence;
}

}  // namespace clustermap::controller
