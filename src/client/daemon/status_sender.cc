#include "client/daemon/status_sender.h"

#include <fmt/core.h>

#include <map>

#include "base/error_code.h"
#include "clustermap/clustermap.h"
#include "clustermap/error.h"

namespace clustermap::client {
namespace {

// An agent accepts requests of at most 4 KiB.
constexpr size_t kMaxNoticeBytes = 3500;
constexpr int kMaxNoticePgCount = 32;
constexpr size_t kMaxBlockerCount = 16;  // Of one PG.

void require_argument(bool condition, const std::function<std::string()>& make_message) {
  if (!condition) throw ClientError(get_name(ErrorCode::kInvalidArgument), make_message());
}

}  // namespace

StatusNotices encode_status_report(const StatusReport& report, Epoch newest_epoch,
                                   std::span<const PgBlocker> blockers) {
  require_argument(report.epoch > 0 && report.epoch <= newest_epoch, [&] {
    return fmt::format("report.epoch is {}, expected 1 to the client's epoch {}", report.epoch, newest_epoch);
  });
  require_argument(report.pgs.size() <= StatusReport::kMaxPgCount, [&] {
    return fmt::format("report.pgs has {} elements, expected at most {}", report.pgs.size(), StatusReport::kMaxPgCount);
  });
  std::map<std::pair<PoolId, uint32_t>, std::vector<DaemonId>> blocker_ids;
  for (const PgBlocker& blocker : blockers) {
    std::vector<DaemonId>& ids = blocker_ids[{blocker.pool_id, blocker.pg}];
    if (ids.size() < kMaxBlockerCount) ids.push_back(blocker.daemon_id);
  }
  pb::DaemonNotice empty_notice;
  empty_notice.mutable_status_report()->set_epoch(report.epoch);
  empty_notice.mutable_status_report()->set_used_bytes(report.used_bytes);
  empty_notice.mutable_status_report()->set_capacity_bytes(report.capacity_bytes);
  StatusNotices notices{empty_notice};
  size_t byte_count = 0;
  for (const PgStatus& pg : report.pgs) {
    require_argument(pg.complete_daemon_ids.size() <= 2 * size_t{CLUSTERMAP_MAX_POOL_SIZE} &&
                         pb::DaemonNotice::PgStatus::State_IsValid(static_cast<int>(pg.state)),
                     [&] {
                       return fmt::format("PG {} of pool {} has an unknown state, or more than {} complete_daemon_ids",
                                          pg.pg, pg.pool_id, 2 * CLUSTERMAP_MAX_POOL_SIZE);
                     });
    if (byte_count >= kMaxNoticeBytes || notices.back().status_report().pgs_size() == kMaxNoticePgCount) {
      notices.push_back(empty_notice);
      byte_count = 0;
    }
    pb::DaemonNotice::PgStatus& entry = *notices.back().mutable_status_report()->add_pgs();
    entry.set_pool_id(pg.pool_id);
    entry.set_pg(pg.pg);
    static_assert(static_cast<int>(PgState::kClean) == pb::DaemonNotice::PgStatus::CLEAN);
    entry.set_state(static_cast<pb::DaemonNotice::PgStatus::State>(pg.state));
    entry.mutable_complete_daemon_ids()->Assign(pg.complete_daemon_ids.begin(), pg.complete_daemon_ids.end());
    entry.set_byte_count(pg.byte_count);
    entry.set_last_clean_epoch(pg.last_clean_epoch);
    if (const auto ids = blocker_ids.find({pg.pool_id, pg.pg});
        ids != blocker_ids.end() && pg.state == PgState::kInactive)
      entry.mutable_blocker_ids()->Assign(ids->second.begin(), ids->second.end());
    byte_count += entry.ByteSizeLong() + 3;
  }
  return notices;
}

void StatusSender::add_report(StatusNotices notices) {
  ++report_count_;
  for (pb::DaemonNotice& notice : notices) notice.mutable_status_report()->set_sequence(report_count_);
  next_ = std::move(notices);
}

bool StatusSender::send_due_notices(const std::function<void(const pb::DaemonNotice&)>& send, feed::TimePoint now) {
  if (current_.empty() && !next_.empty() && report_bucket_.try_take_tokens(1, now)) current_.swap(next_);
  for (; !current_.empty() && notice_bucket_.try_take_tokens(1, now); current_.pop_front()) send(current_.front());
  return !current_.empty() || !next_.empty();
}

}  // namespace clustermap::client
