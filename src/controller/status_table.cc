#include "controller/status_table.h"

#include <algorithm>

#include "map/keys.h"
#include "map/placement.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

// Returns null unless `entry` is a status report of the boot that `records` show as up.
const fb::Daemon* find_reporter(const RecordReader& records, const pb::DaemonNoticeBatch::Entry& entry) {
  if (!entry.notice().has_status_report()) return nullptr;
  const pb::DaemonNotice::StatusReport& message = entry.notice().status_report();
  const auto* sender = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(entry.daemon_id()));
  if (sender == nullptr || !sender->up() || map::to_view(sender->public_key()) != entry.public_key() ||
      map::to_view(sender->instance_id()) != entry.instance_id() || message.epoch() < sender->up_from_epoch()) {
    return nullptr;
  }
  return sender;
}

}  // namespace

void StatusTable::add_notice(const RecordReader& records, const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now) {
  const fb::Daemon* sender = find_reporter(records, entry);
  if (sender == nullptr) return;
  const pb::DaemonNotice::StatusReport& message = entry.notice().status_report();
  DaemonReport& report = edit_report(sender->id());
  // Notices can overtake each other when the daemon changes its relay or its agent.
  if (report.up_from_epoch == sender->up_from_epoch() && message.sequence() < report.sequence) return;
  report.sequence = message.sequence();
  pg_report_count_ -= report.pgs.size();
  if (std::exchange(report.up_from_epoch, sender->up_from_epoch()) != sender->up_from_epoch()) {
    report.pgs.clear();
    report.blocker_ids.clear();
  }
  report.epoch = message.epoch();
  report.used_bytes = message.used_bytes();
  report.capacity_bytes = message.capacity_bytes();
  report.time = now;
  report.oldest_pg_time = report.pgs.empty() ? now : std::min(report.oldest_pg_time, now);
  const size_t max_count = std::min(kMaxPgReportsPerDaemon, kMaxPgReportCount - pg_report_count_);
  for (const pb::DaemonNotice::PgStatus& pg : message.pgs()) {
    const auto previous = report.pgs.find({pg.pool_id(), pg.pg()});
    // Without a sequence, only the epoch orders the notices.
    if (previous == report.pgs.end() ? report.pgs.size() >= max_count : previous->second.epoch > message.epoch())
      continue;
    const auto& ids = pg.complete_daemon_ids();
    report.pgs[{pg.pool_id(), pg.pg()}] = {
        pg.state(),      {ids.begin(), ids.begin() + std::min<int>(ids.size(), map::kMaxPlacementSize)},
        pg.byte_count(), pg.last_clean_epoch(),
        message.epoch(), now};
    if (const auto& blocker_ids = pg.blocker_ids(); !blocker_ids.empty()) {
      report.blocker_ids[{pg.pool_id(), pg.pg()}].assign(
          blocker_ids.begin(), blocker_ids.begin() + std::min(blocker_ids.size(), kMaxBlockerCount));
    } else if (!report.blocker_ids.empty()) {
      report.blocker_ids.erase({pg.pool_id(), pg.pg()});
    }
  }
  pg_report_count_ += report.pgs.size();
}

void StatusTable::remove_contradicted_reports(const RecordReader& records, const pb::DaemonNoticeBatch::Entry& entry) {
  const fb::Daemon* sender = find_reporter(records, entry);
  if (sender == nullptr || !reports_.contains(sender->id())) return;
  const pb::DaemonNotice::StatusReport& message = entry.notice().status_report();
  DaemonReport& report = edit_report(sender->id());
  if (message.sequence() < report.sequence) return;
  for (const pb::DaemonNotice::PgStatus& pg : message.pgs()) {
    const auto stored = report.pgs.find({pg.pool_id(), pg.pg()});
    if (stored == report.pgs.end() || stored->second.epoch > message.epoch()) continue;
    if (stored->second.state == pg.state() && std::ranges::equal(stored->second.complete_ids, pg.complete_daemon_ids()))
      continue;
    report.blocker_ids.erase(stored->first);
    report.pgs.erase(stored);
    --pg_report_count_;
  }
}

void StatusTable::remove_expired_reports(ServiceTime now) {
  const auto is_expired = [now](const auto& entry) { return now - entry.second.time >= kReportLifetime; };
  for (const auto& [id, report] : reports_) {
    if (now - report->oldest_pg_time < kReportLifetime) continue;
    DaemonReport& edited = edit_report(id);
    pg_report_count_ -= absl::erase_if(edited.pgs, is_expired);
    absl::erase_if(edited.blocker_ids, [&](const auto& entry) { return !edited.pgs.contains(entry.first); });
    edited.oldest_pg_time = now;
    for (const auto& [key, pg] : edited.pgs) edited.oldest_pg_time = std::min(edited.oldest_pg_time, pg.time);
  }
  std::erase_if(reports_, [now](const auto& entry) { return now - entry.second->time >= kReportLifetime; });
}

DaemonReport& StatusTable::edit_report(DaemonId id) {
  std::shared_ptr<const DaemonReport>& report = reports_[id];
  if (report.use_count() != 1)
    report = report ? std::make_shared<DaemonReport>(*report) : std::make_shared<DaemonReport>();
  // Orders the coming writes after the reads of a thread that has just released its copy.
  std::atomic_thread_fence(std::memory_order_acquire);
  return const_cast<DaemonReport&>(*report);
}

}  // namespace clustermap::controller
