#include "client/session_notices.h"

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::client {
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
    : daemon_id_(daemon_id), instance_id_(std::move(instance_id)), sender_(std::move(sender)) {}

bool DaemonNotices::is_up(const RecordReader& records) const {
  const fb::Daemon* daemon = find_daemon(records, daemon_id_);
  return daemon != nullptr && daemon->up() && map::to_view(daemon->instance_id()) == instance_id_;
}

void DaemonNotices::request_boot(std::vector<std::string> addresses) {
  goal_ = Goal::kUp;
  replacement_epoch_limit_ = UINT64_MAX;
  addresses_ = std::move(addresses);
}

void DaemonNotices::request_shutdown() { goal_ = Goal::kDown; }

void DaemonNotices::report_failure(const RecordReader& records, DaemonId target_id) {
  const fb::Daemon* target = find_daemon(records, target_id);
  if (target != nullptr) send_report(target_id, reports_[target_id] = {target->up_from_epoch()});
}

void DaemonNotices::withdraw_report(DaemonId target_id) {
  const auto entry = reports_.find(target_id);
  if (entry == reports_.end()) return;
  entry->second.withdrawal_count = 1;
  send_report(target_id, entry->second);
}

void DaemonNotices::repeat_notices(const RecordReader& records) {
  repeat_own_state(records);
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.second.withdrawal_count == kWithdrawalSendCount ||
           entry.second.target_up_from_epoch != get_current_boot(records, entry.first);
  });
  for (auto& [target_id, report] : reports_) {
    if (report.withdrawal_count > 0) ++report.withdrawal_count;
    send_report(target_id, report);
  }
}

void DaemonNotices::repeat_own_state(const RecordReader& records) {
  const fb::Daemon* daemon = find_daemon(records, daemon_id_);
  if (goal_ == Goal::kNone || daemon == nullptr) return;
  const bool is_own_boot = map::to_view(daemon->instance_id()) == instance_id_;
  const bool is_running = is_own_boot && daemon->up();
  if (is_own_boot) {
    replacement_epoch_limit_ = daemon->up_from_epoch();
  } else if (daemon->up_from_epoch() >= replacement_epoch_limit_) {
    replacement_epoch_limit_ = 0;
  }

  pb::DaemonNotice notice;
  if (goal_ == Goal::kDown) {
    if (is_running) notice.set_shutdown(true);
  } else if (is_running) {
    repeats_since_beacon_ = (repeats_since_beacon_ + 1) % kRepeatsPerBeacon;
    if (repeats_since_beacon_ == 0) notice.set_beacon(true);
  } else if (is_own_boot || daemon->up_from_epoch() < replacement_epoch_limit_) {
    notice.mutable_boot()->mutable_addresses()->Assign(addresses_.begin(), addresses_.end());
    notice.mutable_boot()->set_previous_up_from_epoch(daemon->up_from_epoch());
  }
  if (notice.body_case() != pb::DaemonNotice::BODY_NOT_SET) sender_(notice);
}

void DaemonNotices::send_report(DaemonId target_id, const Report& report) const {
  pb::DaemonNotice notice;
  notice.mutable_failure_report()->set_target_id(target_id);
  notice.mutable_failure_report()->set_target_up_from_epoch(report.target_up_from_epoch);
  notice.mutable_failure_report()->set_withdrawn(report.withdrawal_count > 0);
  sender_(notice);
}

}  // namespace clustermap::client
