#include "controller/status_monitor.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "controller/copy_guard.h"
#include "controller/join_names.h"
#include "map/capacity_thresholds.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

using nlohmann::json;

// After an analysis, those for readers and for health wait this many times its duration, but at most a second.
constexpr int kIdleTimeFactor = 3;
// Of commands, and again of readers, so that no reader can displace a command.
constexpr ptrdiff_t kMaxQueryCount = 1024;
constexpr ServiceTime kReportArrivalTime = StatusTable::kReportArrivalTime;
constexpr ServiceTime kReadRetryDelay{5000};

}  // namespace

void StatusMonitor::clear_notices() {
  queries_.clear();
  pg_reader_.clear_queries();
  if (!std::exchange(listening_start_, std::nullopt) && table_.get_reports().empty()) return;
  table_ = {};
  analysis_ = {};
  analysis_listening_time_ = {};
  ++term_;
  background_.run_task([this] { return (analyzer_ = {}, unpeered_pgs_ = {}, true); }, [](bool) {});
}

void StatusMonitor::scan_reports(ServiceTime now) {
  table_.remove_expired_reports(now);
  is_analysis_due_ = true;
  check_deleted_pools();
}

void StatusMonitor::check_deleted_pools() {
  if (is_suspended_ || std::exchange(is_checking_deleted_pools_, true)) return;
  background_.run_task(
      [this, records = state_.records, table = table_] {
        return unpeered_pgs_.select_stopped_pools(table, records, map::list_deleted_pools(records));
      },
      [this](std::vector<fb::DeletedPoolT> pools) {
        is_checking_deleted_pools_ = false;
        stopped_pools_ = std::move(pools);
      });
}

CommandBodies StatusMonitor::list_forgettable_pools() const {
  CommandBodies bodies;
  for (const fb::DeletedPoolT& pool : stopped_pools_) {
    if (records_.find_record(map::make_deleted_pool_key(pool.pool_id, pool.epoch)))
      bodies.push_back(json{{"type", "pool.forget"}, {"id", pool.pool_id}, {"epoch", pool.epoch}}.dump());
  }
  return bodies;
}

void StatusMonitor::advance_time(ServiceTime now) {
  now_ = now;
  if (!listening_start_) listening_start_ = now;
  start_analysis();
}

void StatusMonitor::track_unpeered_pgs(std::span<const PlacementVersion> versions) {
  if (analyzer_.has_peering_daemon()) unpeered_pgs_.update_pgs(analyzer_.get_table(), versions);
}

// One analysis answers every query about usage, and one about risks, a command's if there is one.
void StatusMonitor::start_analysis() {
  if (is_analysis_running_ || is_suspended_ || !listening_start_) return;
  std::vector<std::pair<uint64_t, bool>> usage_query_ids;  // With `lists_pg_bytes`.
  const pb::ControllerQuery* risk_query = nullptr;
  for (const auto& [query, on_answer] : queries_) {
    if (query.min_epoch() > state_.epoch) continue;
    if (query.lists_usage()) {
      usage_query_ids.emplace_back(query.query_id(), query.lists_pg_bytes());
    } else if (risk_query == nullptr || (query.needs_evidence() && !risk_query->needs_evidence())) {
      risk_query = &query;
    }
  }
  const bool is_needed = is_analysis_due_ || risk_query != nullptr || !usage_query_ids.empty();
  if (!is_needed || (now_ < resume_time_ && (risk_query == nullptr || !risk_query->needs_evidence()))) return;
  is_analysis_due_ = false;
  is_analysis_running_ = true;
  const ServiceTime listening_time = now_ - *listening_start_;
  const auto query = risk_query == nullptr ? std::nullopt : std::optional(*risk_query);
  const bool are_reports_pending = listening_time < kReportArrivalTime;
  SuspectDaemons suspects = list_suspects_();
  CopyGuardContext context{
      .epoch = state_.epoch,
      .versions = history_.copy_versions(),
      .unconfirmed_ids = std::move(suspects.unconfirmed_ids),
      .awaited_ids = std::move(suspects.awaited_ids),
      .are_reports_pending = are_reports_pending,
      .has_skipped_epochs = now_ - snapshot_time_ < kReportArrivalTime,
      .reported_epoch = history_.find_epoch_after(now_ - kReportArrivalTime).value_or(state_.epoch + 1) - 1};
  background_.run_task(
      [this, records = state_.records, table = table_, query, failed_ids = std::move(suspects.failed_ids),
       context = std::move(context)] {
        analyzer_.set_inputs(records, table, context.epoch, failed_ids);
        track_unpeered_pgs(context.versions);
        auto answer = query ? check_copies(analyzer_, *query, context) : std::nullopt;
        return std::pair(analyzer_.compute_analysis(context.are_reports_pending), std::move(answer));
      },
      [this, usage_query_ids, query, listening_time, term = term_, start_time = now_,
       epoch = state_.epoch](auto result) {
        is_analysis_running_ = false;
        if (term != term_) return;
        analysis_ = std::move(result.first);
        analysis_listening_time_ = listening_time;
        pg_reader_.set_analysis(analysis_, epoch, map::read_capacity_thresholds(records_).full_percent / 100.0);
        resume_time_ = now_ + std::min<ServiceTime>(kIdleTimeFactor * (now_ - start_time), std::chrono::seconds(1));
        if (query) send_answer(query->query_id(), std::move(result.second));
        for (const auto& [id, lists_pg_bytes] : usage_query_ids) answer_usage_query(id, lists_pg_bytes);
        start_analysis();
      });
}

void StatusMonitor::answer_usage_query(uint64_t query_id, bool lists_pg_bytes) {
  // A plan waits for the reports that a new leader lacks.
  const bool has_sizes = analysis_.usage_model == nullptr || analysis_.usage_model->is_complete;
  send_answer(query_id, lists_pg_bytes && !has_sizes ? std::nullopt
                                                     : std::optional(make_usage_answer(analysis_, lists_pg_bytes)));
}

void StatusMonitor::send_answer(uint64_t query_id, std::optional<pb::ControllerAnswer> answer) {
  const auto query = std::ranges::find(queries_, query_id, [](const Query& entry) { return entry.message.query_id(); });
  if (query == queries_.end()) return;
  const auto on_answer = std::move(query->on_answer);
  queries_.erase(query);
  if (!answer) return;
  answer->set_query_id(query_id);
  on_answer(*std::move(answer));
}

bool StatusMonitor::is_pool_clean(PoolId pool_id, EpochNumber min_epoch) const {
  const auto pool = analysis_.pools.find(pool_id);
  return pool != analysis_.pools.end() && pool->second.clean_epoch >= std::max<EpochNumber>(min_epoch, 1);
}

std::optional<EpochNumber> StatusMonitor::get_oldest_needed_epoch() const {
  if (is_suspended_) return 1;  // Any PG may be unclean.
  return has_listened_long_enough() ? std::optional(analysis_.oldest_needed_epoch) : std::nullopt;
}

// An unreported or inactive PG may hold any amount, so it can keep a pool full but never make it so.
std::optional<bool> StatusMonitor::evaluate_pool_fullness(const fb::Pool& pool, const pb::PoolUsage& usage) const {
  if (pool.quota_bytes() != 0 && usage.byte_count() >= pool.quota_bytes()) return true;
  const bool is_size_known = usage.unreported_count() == 0 && usage.inactive_count() == 0;
  return pool.quota_bytes() == 0 || is_size_known ? std::optional(false) : std::nullopt;
}

CommandBodies StatusMonitor::list_fullness_changes() const {
  const fb::CapacityThresholdsT thresholds = map::read_capacity_thresholds(records_);
  CommandBodies bodies;
  for (const auto& [id, report] : table_.get_reports()) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(id));
    if (daemon == nullptr || !daemon->up() || daemon->up_from_epoch() != report->up_from_epoch) continue;
    const bool was_full = daemon->fullness() == fb::Fullness::Full;
    // A flag that earlier thresholds have set is judged anew.
    const uint32_t hysteresis_percent =
        was_full && daemon->version() > thresholds.version ? map::kFullHysteresisPercent : 0;
    const bool is_full = report->get_used_ratio() >= (thresholds.full_percent - hysteresis_percent) / 100.0;
    if (is_full == was_full && daemon->fullness() != fb::Fullness::Unreported) continue;
    bodies.push_back(fmt::format(R"({{"type":"daemon.set_full","id":{},"up_from_epoch":{},"full":{}}})", id,
                                 daemon->up_from_epoch(), is_full));
  }
  for (const auto& [id, analysis] : analysis_.pools) {
    const auto* pool = map::find_decoded<fb::Pool>(records_, map::make_pool_key(id));
    const std::optional<bool> is_full = pool == nullptr ? std::nullopt : evaluate_pool_fullness(*pool, analysis.usage);
    if (!is_full || pool->is_full() == *is_full) continue;
    bodies.push_back(json{
        {"type", "pool.set_full"}, {"name", pool->name()->str()}, {"full", *is_full}, {"if_version", pool->version()}}
                         .dump());
  }
  return bodies;
}

std::vector<pb::ReplicaStatus::Warning> StatusMonitor::list_warnings() const {
  std::vector<pb::ReplicaStatus::Warning> warnings;
  const auto add_warning = [&](const char* code, std::string_view condition, const std::vector<std::string>& names,
                               const char* remedy) {
    if (names.empty()) return;
    pb::ReplicaStatus::Warning& warning = warnings.emplace_back();
    warning.set_code(code);
    warning.set_message(fmt::format("{}: {}", condition, join_names(names)));
    warning.set_remedy(remedy);
  };
  const auto list_pg_counts = [this](uint32_t (pb::PoolUsage::*get_count)() const) {
    std::vector<std::string> names;
    for (const auto& [id, pool] : analysis_.pools) {
      const uint32_t count = (pool.usage.*get_count)();
      if (count > 0) names.push_back(fmt::format("{} in pool {}", count, pool.usage.name()));
    }
    return names;
  };
  add_warning("pgs_below_min_size", "PGs have fewer than min_size up daemons",
              list_pg_counts(&pb::PoolUsage::below_min_size_count),
              "restart the daemons that `clustermapctl pg list --state below_min_size` names");
  add_warning("pgs_inactive", "PGs serve no requests", list_pg_counts(&pb::PoolUsage::inactive_count),
              "if this lasts, restart the daemons that `clustermapctl pg list --state inactive` names");
  add_warning("pgs_degraded", "PGs lack a copy or are moving", list_pg_counts(&pb::PoolUsage::degraded_count),
              "wait for their recovery; `clustermapctl pg list --state degraded` shows what each waits for");
  if (analysis_.expects_reports && has_listened_long_enough()) {
    uint64_t unreported_count = 0;
    for (const auto& [id, pool] : analysis_.pools) unreported_count += pool.usage.unreported_count();
    add_warning("pgs_unreported",
                unreported_count > kMaxAnalyzedPgCount
                    ? fmt::format("no PG is examined, because the pools have more than {} PGs", kMaxAnalyzedPgCount)
                    : "PGs have no current status report",
                list_pg_counts(&pb::PoolUsage::unreported_count),
                "check their primaries; until they report, `clustermapctl safe-to-stop` answers no");
  }
  const uint32_t nearly_full_percent = map::read_capacity_thresholds(records_).nearly_full_percent;
  std::vector<std::string> full_ids;
  std::vector<std::string> nearly_full_ids;
  for (const auto& [id, report] : table_.get_reports()) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(id));
    const bool is_full = daemon != nullptr && daemon->fullness() == fb::Fullness::Full;
    if (is_full || (daemon != nullptr && report->get_used_ratio() >= nearly_full_percent / 100.0))
      (is_full ? full_ids : nearly_full_ids).push_back(fmt::to_string(id));
  }
  const char* capacity_remedy = "add capacity, or lower their weight with `clustermapctl daemon reweight`";
  add_warning("daemons_full", "daemons are full", full_ids, capacity_remedy);
  add_warning("daemons_nearly_full", fmt::format("daemons are over {}% full", nearly_full_percent), nearly_full_ids,
              capacity_remedy);
  add_warning("weight_mismatch", "weights contradict the reported capacities", analysis_.weight_mismatches,
              "correct them with `clustermapctl daemon fill ID --weight TIB`");
  std::vector<std::string> full_pools;
  for (const auto& [id, pool] : analysis_.pools) {
    if (pool.usage.is_full()) full_pools.push_back(pool.usage.name());
  }
  add_warning("pools_full", "pools have reached their quota", full_pools,
              "delete data, or raise the quota with `clustermapctl pool update`");
  return warnings;
}

// It places only the unpeered PGs, so a barrier does not wait for the next analysis.
void StatusMonitor::answer_peering_query(const pb::ControllerQuery& query,
                                         std::function<void(pb::ControllerAnswer)> on_answer) {
  if (state_.epoch < query.min_epoch() || peering_query_count_ >= kMaxQueryCount) return;
  ++peering_query_count_;
  const bool are_reports_pending = now_ - listening_start_.value_or(now_) < kReportArrivalTime;
  background_.run_task(
      [this, query, versions = history_.copy_versions(), table = table_, are_reports_pending,
       deleted_pools = map::list_deleted_pools(state_.records)] {
        return unpeered_pgs_.find_unpeered_pgs(table, versions, query.peering(), are_reports_pending, deleted_pools);
      },
      [this, query_id = query.query_id(), on_answer = std::move(on_answer)](UnpeeredPgTracker::Answer result) {
        --peering_query_count_;
        pb::ControllerAnswer answer;
        answer.set_query_id(query_id);
        *answer.mutable_unpeered_pgs() = std::move(result.pgs);
        on_answer(std::move(answer));
        read_histories(std::move(result.missing_histories));
      });
}

// A barrier repeats its query until no PG remains.
void StatusMonitor::read_histories(std::map<PoolId, std::vector<PgSinceEpoch>> pgs) {
  if (pgs.empty() || now_ < next_read_time_) return;
  next_read_time_ = ServiceTime::max();
  acting_set_reader_.read_acting_sets(state_, std::move(pgs), [this](std::optional<ActingSetHistories> histories) {
    next_read_time_ = histories ? now_ : now_ + kReadRetryDelay;
    if (!histories) return;
    background_.run_task(
        [this, added = *std::move(histories)]() mutable {
          return (unpeered_pgs_.add_histories(std::move(added)), true);
        },
        [](bool) {});
  });
}

void StatusMonitor::answer_query(const pb::ControllerQuery& query,
                                 std::function<void(pb::ControllerAnswer)> on_answer) {
  if (query.has_peering()) return answer_peering_query(query, std::move(on_answer));
  if (PgReader::is_own_query(query)) return pg_reader_.add_query(query, std::move(on_answer));
  const auto has_same_id = [&](const Query& other) { return other.message.query_id() == query.query_id(); };
  const auto has_same_kind = [&](const Query& other) {
    return other.message.needs_evidence() == query.needs_evidence();
  };
  if (std::ranges::any_of(queries_, has_same_id) || std::ranges::count_if(queries_, has_same_kind) >= kMaxQueryCount)
    return;
  queries_.push_back({query, std::move(on_answer)});
  start_analysis();
}

}  // namespace clustermap::controller
