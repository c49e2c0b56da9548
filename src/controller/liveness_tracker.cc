#include "controller/liveness_tracker.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/encoding.h"
#include "map/flags.h"

namespace clustermap::controller {
namespace {

using map::to_view;
using nlohmann::json;

constexpr size_t kMinReporterHostCount = 2;
constexpr uint32_t kFlapCountThreshold = 3;
constexpr uint32_t kMaxFlapDoublings = 5;

}  // namespace

void LivenessTracker::add_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now) {
  const fb::Daemon* sender = find_daemon(entry.daemon_id());
  if (sender == nullptr || to_view(sender->public_key()) != entry.public_key()) return;
  const pb::DaemonNotice& notice = entry.notice();
  if (!sender->up() || to_view(sender->instance_id()) != entry.instance_id()) {
    if (notice.has_boot()) boot_requests_[sender->id()] = {entry, now};
    return;
  }
  get_timers(*sender, now).last_beacon = now;
  if (evidence_.contains(sender->id())) get_evidence(*sender).has_beacon_timed_out = false;
  if (notice.shutdown()) get_evidence(*sender).is_shutting_down = true;
  if (notice.has_failure_report()) add_failure_report(sender->id(), notice.failure_report(), now);
}

void LivenessTracker::add_failure_report(DaemonId reporter_id, const pb::DaemonNotice::FailureReport& report,
                                         ServiceTime now) {
  const fb::Daemon* target = find_daemon(report.target_id());
  if (target == nullptr || !target->up() || target->id() == reporter_id ||
      target->up_from_epoch() != report.target_up_from_epoch())
    return;
  if (report.withdrawn()) {
    get_evidence(*target).report_times.erase(reporter_id);
  } else {
    get_evidence(*target).report_times[reporter_id] = now;
  }
}

void LivenessTracker::clear_notices(ServiceTime now) {
  evidence_.clear();
  boot_requests_.clear();
  listening_start_ = now;
}

void LivenessTracker::scan_daemons(ServiceTime now) {
  std::vector<const fb::Daemon*> up_daemons;
  std::vector<const fb::Daemon*> down_daemons;
  std::set<std::string_view> live_racks;
  records_.scan_records(map::kDaemonPrefix, "", [&](std::string_view, std::string_view value) {
    if (const auto* daemon = map::decode_record<fb::Daemon>(value)) {
      (daemon->up() ? up_daemons : down_daemons).push_back(daemon);
      if (daemon->up()) live_racks.insert(to_view(daemon->rack()));
    }
    return true;
  });
  for (const fb::Daemon* daemon : down_daemons) {
    // When a rack returns, each of its daemons gets the whole interval to boot.
    DaemonTimers& timers = get_timers(*daemon, now);
    if (!daemon->is_in() || !live_racks.contains(to_view(daemon->rack()))) timers.out_timer_start = now;
  }
  check_beacons(up_daemons, now);
  if (timers_.size() > up_daemons.size() + down_daemons.size()) {
    std::erase_if(timers_, [this](const auto& item) { return find_daemon(item.first) == nullptr; });
  }
}

void LivenessTracker::check_beacons(const std::vector<const fb::Daemon*>& up_daemons, ServiceTime now) {
  const ServiceTime timeout = settings_.beacon_timeout;
  size_t late_count = 0;
  std::vector<const fb::Daemon*> timed_out_daemons;
  for (const fb::Daemon* daemon : up_daemons) {
    const ServiceTime silence = now - std::max(listening_start_, get_timers(*daemon, now).last_beacon);
    if (silence >= timeout / 2) ++late_count;
    if (silence >= timeout) timed_out_daemons.push_back(daemon);
  }
  if (timed_out_daemons.empty()) return;
  // If over a third of the daemons fall silent and no peer reports them, it is the map service that is cut off.
  if (late_count > std::max<size_t>(1, up_daemons.size() / 3)) {
    listening_start_ = now;
    return;
  }
  for (const fb::Daemon* daemon : timed_out_daemons) get_evidence(*daemon).has_beacon_timed_out = true;
}

CommandBodies LivenessTracker::list_failures(ServiceTime now) {
  CommandBodies bodies;
  for (auto item = evidence_.begin(); item != evidence_.end();) {
    auto& [id, evidence] = *item;
    std::erase_if(evidence.report_times,
                  [&](const auto& report) { return now - report.second >= settings_.report_lifetime; });
    const fb::Daemon* daemon = find_daemon(id);
    const char* reason = find_failure_reason(evidence);
    const bool concerns_current_boot =
        daemon != nullptr && daemon->up() && daemon->up_from_epoch() == evidence.up_from_epoch;
    if (!concerns_current_boot || (reason == nullptr && evidence.report_times.empty())) {
      item = evidence_.erase(item);
      continue;
    }
    if (reason != nullptr && (evidence.is_shutting_down || !is_flag_set("nodown", *daemon))) {
      bodies.push_back(
          json{{"type", "daemon.fail"}, {"id", id}, {"up_from_epoch", evidence.up_from_epoch}, {"reason", reason}}
              .dump());
    }
    ++item;
  }
  return bodies;
}

const char* LivenessTracker::find_failure_reason(const FailureEvidence& evidence) const {
  if (evidence.is_shutting_down) return "shutdown";
  std::set<std::string_view> reporter_hosts;
  for (const auto& [reporter_id, time] : evidence.report_times) {
    const fb::Daemon* reporter = find_daemon(reporter_id);
    if (reporter != nullptr && reporter->up()) reporter_hosts.insert(to_view(reporter->host()));
    if (reporter_hosts.size() == kMinReporterHostCount) return "reports";
  }
  return evidence.has_beacon_timed_out ? "beacon_timeout" : nullptr;
}

CommandBodies LivenessTracker::list_boots(ServiceTime now) {
  std::erase_if(boot_requests_, [&](const auto& item) {
    const fb::Daemon* daemon = find_daemon(item.first);
    return daemon == nullptr || daemon->up_from_epoch() != item.second.entry.notice().boot().previous_up_from_epoch() ||
           now - item.second.time >= settings_.report_lifetime;
  });
  CommandBodies bodies;
  for (const auto& [id, request] : boot_requests_) {
    const fb::Daemon& daemon = *find_daemon(id);
    if (is_flag_set("noup", daemon) || is_boot_delayed(daemon, now)) continue;
    const pb::DaemonNotice::Boot& boot = request.entry.notice().boot();
    bodies.push_back(json{{"type", "daemon.boot"},
                          {"id", id},
                          {"instance_id", request.entry.instance_id()},
                          {"public_key", encode_base64(request.entry.public_key())},
                          {"addresses", boot.addresses()},
                          {"previous_up_from_epoch", boot.previous_up_from_epoch()}}
                         .dump(-1, ' ', false, json::error_handler_t::replace));
  }
  return bodies;
}

bool LivenessTracker::is_boot_delayed(const fb::Daemon& daemon, ServiceTime now) {
  if (daemon.up() || daemon.recent_down_count() < kFlapCountThreshold) return false;
  const uint32_t doubling_count = std::min(daemon.recent_down_count() - kFlapCountThreshold, kMaxFlapDoublings);
  return now - get_timers(daemon, now).state_start < settings_.flap_delay * (1 << doubling_count);
}

CommandBodies LivenessTracker::list_mark_outs(ServiceTime now) const {
  CommandBodies bodies;
  for (const auto& [id, timers] : timers_) {
    if (timers.is_up || now - timers.out_timer_start < settings_.down_out_interval) continue;
    const fb::Daemon* daemon = find_daemon(id);
    if (daemon == nullptr || daemon->up() || !daemon->is_in() || is_flag_set("noout", *daemon)) continue;
    bodies.push_back(json{{"type", "daemon.auto_out"}, {"id", id}, {"up_from_epoch", timers.up_from_epoch}}.dump());
  }
  return bodies;
}

const fb::Daemon* LivenessTracker::find_daemon(DaemonId id) const {
  return map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(id));
}

bool LivenessTracker::is_flag_set(std::string_view flag, const fb::Daemon& daemon) const {
  return map::is_flag_set(records_, flag, to_view(daemon.host()), to_view(daemon.rack()));
}

LivenessTracker::DaemonTimers& LivenessTracker::get_timers(const fb::Daemon& daemon, ServiceTime now) {
  const DaemonTimers restarted{daemon.up_from_epoch(), daemon.up(), now, now, now};
  DaemonTimers& timers = timers_.try_emplace(daemon.id(), restarted).first->second;
  if (timers.up_from_epoch != daemon.up_from_epoch() || timers.is_up != daemon.up()) timers = restarted;
  return timers;
}

LivenessTracker::FailureEvidence& LivenessTracker::get_evidence(const fb::Daemon& daemon) {
  FailureEvidence& evidence = evidence_[daemon.id()];
  if (evidence.up_from_epoch != daemon.up_from_epoch()) evidence = {.up_from_epoch = daemon.up_from_epoch()};
  return evidence;
}

}  // namespace clustermap::controller
