#include "feed/daemon_notices.h"

#include <set>
#include <utility>

#include "base/features.h"
#include "map/flags.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::feed {
namespace {

const fb::Daemon* find_daemon(const RecordReader& records, DaemonId id) {
  return map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
}

// Returns 0 unless the daemon is up.
EpochNumber get_current_boot(const RecordReader& records, DaemonId id) {
  const fb::Daemon* daemon = find_daemon(records, id);
  return daemon != nullptr && daemon->up() ? daemon->up_from_epoch() : 0;
}

}  // namespace

DaemonNotices::DaemonNotices(DaemonId daemon_id, std::string instance_id, Sender sender)
    : daemon_id_(daemon_id), instance_id_(std::move(instance_id)), sender_(std::move(sender)), heartbeats_(daemon_id) {}

DaemonState DaemonNotices::get_state(const RecordReader& records, TimePoint confirmation_time) const {
  using enum DaemonState::Phase;
  const fb::Daemon* daemon = find_daemon(records, daemon_id_);
  if (daemon == nullptr) return goal_ == Goal::kUp ? DaemonState{kBooting, find_boot_blocker(records)} : DaemonState();
  const bool is_own_boot = map::to_view(daemon->instance_id()) == instance_id_;
  if (is_own_boot && daemon->up()) return {goal_ == Goal::kDown ? kShuttingDown : kUp};
  const bool is_notice_current =
      last_boot_notice_ && last_boot_notice_->previous_up_from_epoch == daemon->up_from_epoch();
  if (goal_ != Goal::kUp) {
    if (!is_notice_current) return {kDown};
    // While another process is up, the boot cannot be cancelled either.
    return {daemon->up() || confirmation_time < last_boot_notice_->time + kBootNoticeLifetime ? kShuttingDown : kDown};
  }
  // A process that was paused or cut off may have skipped every epoch that shows its own boot. One other boot since the
  // request may be the late one of its predecessor, but not two.
  const bool has_missed_own_boot =
      is_boot_requested_ && has_sent_requested_boot_ && daemon->replaced_up_from_epoch() > request_up_from_epoch_;
  if (!is_own_boot && (has_missed_own_boot || daemon->up_from_epoch() >= replacement_epoch_limit_)) {
    return {.phase = kReplaced, .other_instance_id = std::string(map::to_view(daemon->instance_id()))};
  }
  const bool has_booted = !is_boot_requested_ || (is_own_boot && has_sent_requested_boot_ && !is_notice_current);
  if (has_booted && !boots_automatically_) return {kMarkedDown};
  return {kBooting, find_boot_blocker(records)};
}

bool DaemonNotices::is_up(const RecordReader& records) const {
  const fb::Daemon* daemon = find_daemon(records, daemon_id_);
  return daemon != nullptr && daemon->up() && map::to_view(daemon->instance_id()) == instance_id_;
}

void DaemonNotices::request_boot(std::vector<std::string> addresses) {
  goal_ = Goal::kUp;
  is_boot_requested_ = true;
  has_sent_requested_boot_ = false;
  replacement_epoch_limit_ = UINT64_MAX;
  addresses_ = std::move(addresses);
}

void DaemonNotices::request_shutdown() { goal_ = Goal::kDown; }

void DaemonNotices::report_failure(const RecordReader& records, DaemonId target_id, TimePoint now) {
  const fb::Daemon* target = find_daemon(records, target_id);
  if (target != nullptr) send_report(records, target_id, reports_[target_id] = {target->up_from_epoch()}, now);
}

void DaemonNotices::withdraw_report(DaemonId target_id) {
  const auto entry = reports_.find(target_id);
  if (entry == reports_.end()) return;
  entry->second.withdrawal_count = 1;
  ++report_sequence_;
  sender_(make_report(target_id, entry->second));
}

void DaemonNotices::send_witness_changes(const RecordReader& records, TimePoint now) {
  for (auto& [target_id, report] : reports_) {
    if (report.has_sent_proof || report.withdrawal_count > 0) continue;
    if (heartbeats_.get_proof_mask(records, target_id, report.target_up_from_epoch, now) != 0)
      send_report(records, target_id, report, now);
  }
  if (goal_ != Goal::kUp || !is_up(records) || (!lacks_majority_ && heartbeats_.reaches_majority(records, now))) return;
  pb::DaemonNotice notice;
  notice.set_beacon(true);
  send_notice(records, std::move(notice), now);
}

void DaemonNotices::repeat_notices(const RecordReader& records, TimePoint now, bool are_records_fresh) {
  is_boot_deferred_ = goal_ == Goal::kUp && !has_sent_requested_boot_ && !are_records_fresh && !is_up(records);
  repeat_own_state(records, now);
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.second.withdrawal_count == kWithdrawalSendCount ||
           entry.second.target_up_from_epoch != get_current_boot(records, entry.first);
  });
  repeat_reports(records, now);
}

void DaemonNotices::repeat_reports(const RecordReader& records, TimePoint now) {
  const bool is_down = !is_up(records);
  std::set<std::string_view> reported_hosts;
  // An up daemon's reports take turns, because each may count against its target.
  auto entry = reports_.upper_bound(last_repeated_target_id_);
  if (is_down || !lacks_majority_) entry = reports_.begin();
  for (size_t count = 0; count < reports_.size(); ++count, ++entry) {
    if (entry == reports_.end()) entry = reports_.begin();
    auto& [target_id, report] = *entry;
    if (report.withdrawal_count > 0) {
      ++report.withdrawal_count;
    } else if (is_down || lacks_majority_) {
      if (reported_hosts.size() == kMaxRepeatedHostsWhileIsolated) continue;
      if (const fb::Daemon* target = find_daemon(records, target_id))
        reported_hosts.insert(map::to_view(target->host()));
      last_repeated_target_id_ = target_id;
    }
    send_report(records, target_id, report, now);
  }
}

DaemonState::BootBlocker DaemonNotices::find_boot_blocker(const RecordReader& records) const {
  using enum DaemonState::BootBlocker;
  const fb::Daemon* daemon = find_daemon(records, daemon_id_);
  if (daemon == nullptr) return kNotInMap;
  if ((features_ & to_mask(Feature::kNamespaces)) == 0 && is_feature_required(records, Feature::kNamespaces))
    return kNamespacesDisabled;
  if (map::is_flag_set(records, "noup", map::to_view(daemon->host()), map::to_view(daemon->rack()))) return kNoupFlag;
  if (daemon->up()) return kNone;
  std::set<std::string_view> reported_hosts;
  for (const auto& [target_id, report] : reports_) {
    if (report.withdrawal_count > 0 || report.target_up_from_epoch != get_current_boot(records, target_id)) continue;
    if (const fb::Daemon* target = find_daemon(records, target_id)) reported_hosts.insert(map::to_view(target->host()));
  }
  if ((reported_hosts.size() >= 2 || lacks_majority_) && map::to_view(daemon->instance_id()) == instance_id_)
    return kIsolated;
  return daemon->recent_down_count() >= map::kFlapCountThreshold ? kFlapDamping : kNone;
}

void DaemonNotices::repeat_own_state(const RecordReader& records, TimePoint now) {
  const fb::Daemon* daemon = find_daemon(records, daemon_id_);
  if (goal_ == Goal::kNone || daemon == nullptr) return;
  const bool is_own_boot = map::to_view(daemon->instance_id()) == instance_id_;
  if (last_boot_notice_ && last_boot_notice_->previous_up_from_epoch != daemon->up_from_epoch()) {
    last_boot_notice_.reset();
    if (is_own_boot && has_sent_requested_boot_) is_boot_requested_ = false;
  }
  if (is_own_boot) replacement_epoch_limit_ = daemon->up_from_epoch();
  const DaemonState::Phase phase = get_state(records, kNeverConfirmed).phase;
  const DaemonState::BootBlocker blocker = find_boot_blocker(records);
  const bool is_running = is_own_boot && daemon->up();

  pb::DaemonNotice notice;
  if (phase == DaemonState::Phase::kReplaced) {
    replacement_epoch_limit_ = 0;
  } else if (phase == DaemonState::Phase::kUp) {
    is_boot_requested_ = false;
    if (is_beacon_due(records, now)) notice.set_beacon(true);
  } else if (phase == DaemonState::Phase::kBooting) {
    // Without a notice under `noup` or without the feature, a shutdown has nothing to wait for.
    if (!is_boot_deferred_ && blocker != DaemonState::BootBlocker::kNoupFlag &&
        blocker != DaemonState::BootBlocker::kNamespacesDisabled)
      add_boot(notice, daemon->up_from_epoch(), now);
  } else if (phase == DaemonState::Phase::kShuttingDown) {
    if (is_running) {
      notice.set_shutdown(true);
      notice.set_shutdown_up_from_epoch(daemon->up_from_epoch());
    } else if (blocker == DaemonState::BootBlocker::kNone &&
               (daemon->up() || now < last_boot_notice_->time + kBootNoticeLifetime)) {
      add_boot(notice, daemon->up_from_epoch(), now);
    } else {
      notice.set_cancel_boot(daemon->up_from_epoch());
    }
  }
  if (notice.body_case() != pb::DaemonNotice::BODY_NOT_SET) send_notice(records, std::move(notice), now);
}

bool DaemonNotices::is_beacon_due(const RecordReader& records, TimePoint now) {
  repeats_since_beacon_ = (repeats_since_beacon_ + 1) % kRepeatsPerBeacon;
  if (repeats_since_beacon_ == 0) return true;
  const std::optional<map::WitnessStatus> status = heartbeats_.get_witness_status(records, now);
  if (!status) return false;
  const map::WitnessSet set(records);
  if (lacks_majority_ || !set.is_majority(status->answered_mask)) return true;
  if (majority_beacon_count_ > 0) {
    --majority_beacon_count_;
    return true;
  }
  const map::WitnessMask own_mask = set.get_mask(*find_daemon(records, daemon_id_));
  if (own_mask == 0) return false;
  size_t preceding_count = 0;
  for (const DaemonId id : set.get_daemon_ids(std::countr_zero(own_mask))) {
    if (id == daemon_id_) return true;
    if (get_current_boot(records, id) != 0 && ++preceding_count == kFrequentBeaconDaemonCount) break;
  }
  return false;
}

void DaemonNotices::add_boot(pb::DaemonNotice& notice, EpochNumber previous_up_from_epoch, TimePoint now) {
  notice.mutable_boot()->mutable_addresses()->Assign(addresses_.begin(), addresses_.end());
  notice.mutable_boot()->set_previous_up_from_epoch(previous_up_from_epoch);
  notice.mutable_boot()->set_features(features_);
  notice.mutable_boot()->set_serves_by_peering(serves_by_peering_);
  if (!std::exchange(has_sent_requested_boot_, true)) request_up_from_epoch_ = previous_up_from_epoch;
  last_boot_notice_ = {previous_up_from_epoch, now};
}

void DaemonNotices::send_report(const RecordReader& records, DaemonId target_id, Report& report, TimePoint now) {
  pb::DaemonNotice notice = make_report(target_id, report);
  if (report.withdrawal_count > 0) return sender_(notice);
  const map::WitnessMask proof_mask = heartbeats_.get_proof_mask(records, target_id, report.target_up_from_epoch, now);
  notice.mutable_failure_report()->set_proof_mask(proof_mask);
  report.has_sent_proof = proof_mask != 0;
  send_notice(records, std::move(notice), now);
}

void DaemonNotices::send_notice(const RecordReader& records, pb::DaemonNotice notice, TimePoint now) {
  if (const std::optional<map::WitnessStatus> status = heartbeats_.get_witness_status(records, now)) {
    const map::WitnessSet set(records);
    notice.mutable_witness_status()->set_sequence(set.get_sequence());
    notice.mutable_witness_status()->set_answered_mask(status->answered_mask);
    notice.mutable_witness_status()->set_unknown_mask(status->unknown_mask);
    notice.mutable_witness_status()->set_is_stalled(status->is_stalled);
    lacks_majority_ = !set.is_majority(status->answered_mask);
    if (lacks_majority_) majority_beacon_count_ = kWithdrawalSendCount;
  }
  sender_(notice);
}

pb::DaemonNotice DaemonNotices::make_report(DaemonId target_id, const Report& report) const {
  pb::DaemonNotice notice;
  notice.mutable_failure_report()->set_target_id(target_id);
  notice.mutable_failure_report()->set_target_up_from_epoch(report.target_up_from_epoch);
  notice.mutable_failure_report()->set_withdrawn(report.withdrawal_count > 0);
  notice.mutable_failure_report()->set_sequence(report_sequence_);
  return notice;
}

}  // namespace clustermap::feed
