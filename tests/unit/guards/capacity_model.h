#pragma once

#include <random>
#include <ranges>

#include "controller/pg_analysis.h"
#include "unit/guards/storage_model.h"

namespace clustermap::module_support {

// The true contents of the disks of a map, and the status reports that they cause. Shares no code with the guard.
class DiskModel {
 public:
  using PgId = StorageModel::PgId;
  using Percents = std::map<DaemonId, double>;
  static constexpr double kOverheadFactor = 1.25;

  // PG sizes are uneven, and three disks have other data. The fullest disk starts at `max_percent`.
  DiskModel(const RecordSet& records, double max_percent, std::mt19937& random) : random_(random) {
    StorageModel::visit_pgs(records, [&](const fb::Pool& pool, const map::Placement& placement) {
      const uint64_t shard_bytes = (1 + random_() % 3) << 20;
      pgs_[{pool.id(), placement.pg}] = {shard_bytes, shard_bytes * std::max(pool.erasure_k(), 1U),
                                         list_ids(placement)};
    });
    for (const DaemonId id : {2, 11, 23}) other_bytes_[id] = (1 + random_() % 8) << 20;
    const Percents percents = compute_percents(records);
    const double percent = std::ranges::max(percents | std::views::values);
    capacity_bytes_ = static_cast<uint64_t>(static_cast<double>(capacity_bytes_) * percent / max_percent);
  }

  // Once all moves have ended or, with `keeps_held_copies`, before any copy is deleted.
  Percents compute_percents(const RecordSet& records, bool keeps_held_copies = false) const {
    std::map<DaemonId, double> used_bytes(other_bytes_.begin(), other_bytes_.end());
    StorageModel::visit_pgs(records, [&](const fb::Pool& pool, const map::Placement& placement) {
      const Pg& pg = pgs_.at({pool.id(), placement.pg});
      std::set<DaemonId> ids = list_ids(placement);
      if (keeps_held_copies) ids.insert(pg.holder_ids.begin(), pg.holder_ids.end());
      for (const DaemonId id : ids) used_bytes[id] += kOverheadFactor * static_cast<double>(pg.shard_bytes);
    });
    for (auto& [id, byte_count] : used_bytes) byte_count *= 100 / static_cast<double>(capacity_bytes_);
    return used_bytes;
  }

  // Ends each move with a probability of `percent`.
  void recover_pgs(const RecordSet& records, uint32_t percent) {
    StorageModel::visit_pgs(records, [&](const fb::Pool& pool, const map::Placement& placement) {
      if (random_() % 100 < percent) pgs_.at({pool.id(), placement.pg}).holder_ids = list_ids(placement);
    });
  }

  // A moving PG is peering with a probability of `peering_percent`, and has otherwise arrived in part.
  std::vector<pb::DaemonNoticeBatch::Entry> make_reports(const RecordSet& records, EpochNumber epoch,
                                                         uint32_t peering_percent) {
    using PgStatus = pb::DaemonNotice::PgStatus;
    std::map<DaemonId, pb::DaemonNotice::StatusReport> reports;
    std::map<DaemonId, double> copy_bytes;
    StorageModel::visit_pgs(records, [&](const fb::Pool& pool, const map::Placement& placement) {
      const Pg& pg = pgs_.at({pool.id(), placement.pg});
      const std::set<DaemonId> placed_ids = list_ids(placement);
      const bool is_peering = placed_ids != pg.holder_ids && random_() % 100 < peering_percent;
      for (const DaemonId id : pg.holder_ids) copy_bytes[id] += static_cast<double>(pg.shard_bytes);
      for (const DaemonId id : placed_ids) {
        const uint64_t copied_bytes = pg.shard_bytes / 4 * (id % 4);
        if (!pg.holder_ids.contains(id) && !is_peering) copy_bytes[id] += static_cast<double>(copied_bytes);
      }
      if (!placement.primary) return;
      PgStatus& status = *reports[*placement.primary].add_pgs();
      status.set_pool_id(pool.id());
      status.set_pg(placement.pg);
      status.set_state(is_peering                    ? PgStatus::INACTIVE
                       : placed_ids == pg.holder_ids ? PgStatus::CLEAN
                                                     : PgStatus::DEGRADED);
      if (is_peering) return;
      status.set_byte_count(pg.byte_count);
      status.mutable_complete_daemon_ids()->Assign(pg.holder_ids.begin(), pg.holder_ids.end());
    });
    std::vector<pb::DaemonNoticeBatch::Entry> entries;
    records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
      const fb::Daemon& daemon = *map::decode_record<fb::Daemon>(value);
      pb::DaemonNoticeBatch::Entry& entry = entries.emplace_back();
      entry.set_daemon_id(daemon.id());
      entry.set_instance_id(std::string(map::to_view(daemon.instance_id())));
      entry.set_public_key(std::string(map::to_view(daemon.public_key())));
      auto& report = *entry.mutable_notice()->mutable_status_report() = reports[daemon.id()];
      report.set_epoch(epoch);
      report.set_capacity_bytes(capacity_bytes_);
      report.set_used_bytes(other_bytes_[daemon.id()] +
                            static_cast<uint64_t>(kOverheadFactor * copy_bytes[daemon.id()]));
      return true;
    });
    return entries;
  }

 private:
  struct Pg {
    uint64_t shard_bytes;
    uint64_t byte_count;
    std::set<DaemonId> holder_ids;
  };

  static std::set<DaemonId> list_ids(const map::Placement& placement) {
    std::set<DaemonId> ids;
    for (const std::optional<DaemonId> id : placement.daemons) {
      if (id) ids.insert(*id);
    }
    return ids;
  }

  std::mt19937& random_;
  std::map<PgId, Pg> pgs_;
  std::map<DaemonId, uint64_t> other_bytes_;
  uint64_t capacity_bytes_ = 1 << 30;
};

}  // namespace clustermap::module_support
