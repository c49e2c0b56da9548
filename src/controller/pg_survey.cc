#include "controller/pg_survey.h"

#include <fmt/format.h>

#include <algorithm>

#include "map/keys.h"
#include "map/placement.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

using PgStatus = pb::DaemonNotice::PgStatus;

// One PG. `report` is null if it is unreported, and `placement` is empty if it is not examined or has none.
struct Pg {
  const fb::Pool& pool;
  uint32_t number;
  map::Placement placement{};
  const PgReport* report = nullptr;

  bool is_active() const {
    return report != nullptr && (report->state == PgStatus::CLEAN || report->state == PgStatus::DEGRADED);
  }
};

class PgScanner {
 public:
  PgScanner(const RecordReader& records, const StatusTable& table) : records_(records), table_(table) {
    records.scan_records(map::kDaemonPrefix, {}, [this](std::string_view, std::string_view value) {
      if (const auto* daemon = map::decode_record<fb::Daemon>(value)) daemons_[daemon->id()] = daemon;
      return true;
    });
    records.scan_records(map::kPoolPrefix, {}, [this](std::string_view, std::string_view value) {
      if (const auto* pool = map::decode_record<fb::Pool>(value)) pg_count_ += pools_.emplace_back(pool)->pg_count();
      return true;
    });
  }

  const std::vector<const fb::Pool*>& get_pools() const { return pools_; }
  bool has_too_many_pgs() const { return pg_count_ > kMaxSurveyedPgCount; }

  const fb::Daemon* find_daemon(std::optional<DaemonId> id) const {
    const auto entry = id ? daemons_.find(*id) : daemons_.end();
    return entry == daemons_.end() ? nullptr : entry->second;
  }

  // A daemon that has never booted has not failed.
  bool has_failed(std::optional<DaemonId> id) const {
    const fb::Daemon* daemon = find_daemon(id);
    return daemon != nullptr && !daemon->up() && daemon->up_from_epoch() != 0;
  }

  bool has_failed_daemon() const {
    return std::ranges::any_of(daemons_, [this](const auto& entry) { return has_failed(entry.first); });
  }

  bool has_reporting_daemon() const {
    return std::ranges::any_of(daemons_,
                               [](const auto& entry) { return entry.second->fullness() != fb::Fullness::Unreported; });
  }

  // Whether `id` serves the PG with all its data. A daemon that has booted since the report may have missed writes.
  bool is_complete(const Pg& pg, std::optional<DaemonId> id) const {
    const fb::Daemon* daemon = find_daemon(id);
    return daemon != nullptr && daemon->up_from_epoch() <= pg.report->epoch &&
           std::ranges::count(pg.report->complete_ids, *id) > 0;
  }

  void visit_pgs(const fb::Pool& pool, const std::function<void(const Pg&)>& visitor) {
    const std::string_view device_class = map::to_view(pool.device_class());
    const map::Topology& topology = topologies_.try_emplace(device_class, records_, device_class).first->second;
    for (uint32_t number = 0; number < pool.pg_count(); ++number) {
      Pg pg{pool, number};
      if (auto placement = map::locate_pg(records_, topology, pool, number)) pg.placement = *std::move(placement);
      pg.report = find_report(pg);
      visitor(pg);
    }
  }

 private:
  const PgReport* find_report(const Pg& pg) const {
    const fb::Daemon* primary = find_daemon(pg.placement.primary);
    const auto daemon = primary == nullptr ? table_.get_reports().end() : table_.get_reports().find(primary->id());
    if (daemon == table_.get_reports().end() || daemon->second->up_from_epoch != primary->up_from_epoch())
      return nullptr;
    const auto entry = daemon->second->pgs.find({pg.pool.id(), pg.number});
    return entry == daemon->second->pgs.end() ? nullptr : &entry->second;
  }

  const RecordReader& records_;
  const StatusTable& table_;
  absl::flat_hash_map<uint32_t, const fb::Daemon*> daemons_;
  std::vector<const fb::Pool*> pools_;
  uint64_t pg_count_ = 0;
  std::map<std::string_view, map::Topology> topologies_;
};

// The map may have changed since the report.
bool is_clean(const PgScanner& scanner, const Pg& pg) {
  const map::DaemonList& acting = pg.placement.get_acting();
  return pg.report->state == PgStatus::CLEAN && acting == pg.placement.daemons &&
         std::ranges::all_of(acting, [&](auto id) { return scanner.is_complete(pg, id); });
}

PoolSurvey survey_pool(PgScanner& scanner, const fb::Pool& pool, EpochNumber& oldest_needed_epoch) {
  PoolSurvey survey{.clean_epoch = UINT64_MAX};
  pb::PoolUsage& usage = survey.usage;
  scanner.visit_pgs(pool, [&](const Pg& pg) {
    const size_t up_count = std::ranges::count_if(pg.placement.get_acting(), [](auto id) { return id.has_value(); });
    if (up_count < pool.min_size() &&
        std::ranges::any_of(pg.placement.daemons, [&](auto id) { return scanner.has_failed(id); })) {
      usage.set_below_min_size_count(usage.below_min_size_count() + 1);
    }
    if (pg.report == nullptr) return;
    usage.set_byte_count(usage.byte_count() + std::min(pg.report->byte_count, UINT64_MAX - usage.byte_count()));
    if (is_clean(scanner, pg)) {
      usage.set_clean_count(usage.clean_count() + 1);
      survey.clean_epoch = std::min(survey.clean_epoch, pg.report->epoch);
      return;
    }
    const EpochNumber last_clean_epoch =
        pg.report->state == PgStatus::CLEAN ? pg.report->epoch : pg.report->last_clean_epoch;
    oldest_needed_epoch = std::min(oldest_needed_epoch, std::max<EpochNumber>(last_clean_epoch, 1));
    if (pg.is_active()) return usage.set_degraded_count(usage.degraded_count() + 1);
    usage.set_inactive_count(usage.inactive_count() + 1);
  });
  if (usage.clean_count() < pool.pg_count()) survey.clean_epoch = 0;
  return survey;
}

// Counts the PGs with one risk, and names the first.
struct Risk {
  std::string_view description;
  size_t pg_count = 0;
  std::string example{};

  void add_pg(const Pg& pg) {
    if (pg_count++ == 0) example = fmt::format("PG {} of pool {}", pg.number, map::to_view(pg.pool.name()));
  }
};

struct RiskCounter {
  const PgScanner& scanner;
  const std::set<DaemonId>& stopped_ids;
  const std::set<DaemonId>& destroyed_ids;
  const std::set<DaemonId>& reserved_ids;
  Risk unreported{"no current status report"};
  Risk inactive{"not active"};
  Risk below_min_size{"fewer than min_size complete copies on the other daemons"};
  Risk reserved{"fewer than min_size complete copies after another command that is in progress"};

  void judge_pg(const Pg& pg) {
    // Stopping a daemon that is down changes nothing.
    const auto is_withdrawn = [&](std::optional<DaemonId> id) {
      const fb::Daemon* daemon = scanner.find_daemon(id);
      return daemon != nullptr && (destroyed_ids.contains(*id) || (daemon->up() && stopped_ids.contains(*id)));
    };
    const map::DaemonList& acting = pg.placement.get_acting();
    const bool is_affected = std::ranges::any_of(acting, is_withdrawn) ||
                             std::ranges::any_of(pg.placement.daemons, is_withdrawn) ||
                             (pg.report != nullptr && std::ranges::any_of(pg.report->complete_ids, is_withdrawn));
    if (!pg.is_active()) {
      if (is_affected || !destroyed_ids.empty()) (pg.report == nullptr ? unreported : inactive).add_pg(pg);
      return;
    }
    const auto remains = [&](auto id) { return scanner.is_complete(pg, id) && !is_withdrawn(id); };
    const auto remains_unreserved = [&](auto id) { return remains(id) && !reserved_ids.contains(*id); };
    if (!is_affected || std::ranges::count_if(acting, remains_unreserved) >= pg.pool.min_size()) return;
    (std::ranges::count_if(acting, remains) < pg.pool.min_size() ? below_min_size : reserved).add_pg(pg);
  }
};

}  // namespace

PgSurvey survey_pgs(const RecordReader& records, const StatusTable& table) {
  PgScanner scanner(records, table);
  const bool has_reports = !table.get_reports().empty();
  const bool examines_pgs = !scanner.has_too_many_pgs() && (has_reports || scanner.has_failed_daemon());
  PgSurvey survey{.expects_reports = has_reports || scanner.has_reporting_daemon()};
  for (const fb::Pool* pool : scanner.get_pools()) {
    PoolSurvey& entry = survey.pools[pool->id()];
    if (examines_pgs) entry = survey_pool(scanner, *pool, survey.oldest_needed_epoch);
    pb::PoolUsage& usage = entry.usage;
    usage.set_name(pool->name()->str());
    usage.set_quota_bytes(pool->quota_bytes());
    usage.set_is_full(pool->is_full());
    usage.set_unreported_count(pool->pg_count() - usage.clean_count() - usage.degraded_count() -
                               usage.inactive_count());
    if (survey.expects_reports && usage.unreported_count() > 0) survey.oldest_needed_epoch = 1;
  }
  return survey;
}

std::vector<std::string> list_risks(const RecordReader& records, const StatusTable& table,
                                    const std::set<DaemonId>& stopped_ids, const std::set<DaemonId>& destroyed_ids,
                                    const std::set<DaemonId>& reserved_ids) {
  PgScanner scanner(records, table);
  if (scanner.has_too_many_pgs()) return {fmt::format("the pools have more than {} PGs", kMaxSurveyedPgCount)};
  RiskCounter counter{scanner, stopped_ids, destroyed_ids, reserved_ids};
  for (const fb::Pool* pool : scanner.get_pools())
    scanner.visit_pgs(*pool, [&](const Pg& pg) { counter.judge_pg(pg); });
  std::vector<std::string> reasons;
  for (const Risk& risk : {counter.below_min_size, counter.reserved, counter.inactive, counter.unreported}) {
    if (risk.pg_count == 0) continue;
    reasons.push_back(risk.pg_count == 1
                          ? fmt::format("{}: {}", risk.example, risk.description)
                          : fmt::format("{} and {} more: {}", risk.example, risk.pg_count - 1, risk.description));
  }
  return reasons;
}

}  // namespace clustermap::controller
