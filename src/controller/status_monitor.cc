#include "controller/status_monitor.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "controller/guarded_records.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

using nlohmann::json;

// Surveys take at most this share of a core.
constexpr int kSurveyIntervalFactor = 25;
constexpr size_t kMaxQueryCount = 16;
constexpr size_t kMaxNamedCount = 5;

std::string join_names(const std::vector<std::string>& names) {
  const size_t count = std::min(names.size(), kMaxNamedCount);
  const std::string text = fmt::format("{}", fmt::join(std::span(names).first(count), ", "));
  return count == names.size() ? text : fmt::format("{} and {} more", text, names.size() - count);
}

}  // namespace

void StatusMonitor::clear_notices() {
  reservation_wait_end_.reset();
  if (!std::exchange(listening_start_, std::nullopt) && table_.get_reports().empty()) return;
  table_ = {};
  survey_ = {};
  survey_listening_time_ = next_survey_time_ = {};
  ++term_;
}

// Only a daemon that has reported can have been reserved, so the first leader of a cluster does not wait.
void StatusMonitor::start_reservation_wait() {
  if (reservation_wait_end_) return;
  bool has_reporting_daemon = false;
  records_.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    has_reporting_daemon = daemon != nullptr && daemon->fullness() != fb::Fullness::Unreported;
    return !has_reporting_daemon;
  });
  reservation_wait_end_ =
      net::Clock::now() + (has_reporting_daemon ? StatusQueries::kReservationLifetime : std::chrono::seconds{0});
}

void StatusMonitor::scan_reports(ServiceTime now) {
  start_reservation_wait();
  if (!listening_start_) listening_start_ = now;
  table_.remove_expired_reports(now);
  if (now < next_survey_time_) return;
  next_survey_time_ = ServiceTime::max();
  background_.run_task(
      [records = state_.records, table = table_] {
        const auto start_time = net::Clock::now();
        PgSurvey survey = survey_pgs(GuardedRecords(records), table);
        return std::pair(std::move(survey), net::Clock::now() - start_time);
      },
      [this, now, term = term_](auto result) {
        if (term != term_) return;
        net::Clock::duration duration;
        std::tie(survey_, duration) = std::move(result);
        survey_listening_time_ = now - *listening_start_;
        next_survey_time_ = now + std::chrono::duration_cast<ServiceTime>(kSurveyIntervalFactor * duration);
      });
}

bool StatusMonitor::is_pool_clean(PoolId pool_id, EpochNumber min_epoch) const {
  const auto pool = survey_.pools.find(pool_id);
  return pool != survey_.pools.end() && pool->second.clean_epoch >= std::max<EpochNumber>(min_epoch, 1);
}

std::optional<EpochNumber> StatusMonitor::get_oldest_needed_epoch() const {
  return has_listened_long_enough() ? std::optional(survey_.oldest_needed_epoch) : std::nullopt;
}

// An unreported PG may hold any amount, so it can keep a pool full but never make it so.
std::optional<bool> StatusMonitor::judge_pool_fullness(const fb::Pool& pool, const pb::PoolUsage& usage) const {
  if (pool.quota_bytes() != 0 && usage.byte_count() >= pool.quota_bytes()) return true;
  return pool.quota_bytes() == 0 || usage.unreported_count() == 0 ? std::optional(false) : std::nullopt;
}

CommandBodies StatusMonitor::list_fullness_changes() const {
  CommandBodies bodies;
  for (const auto& [id, report] : table_.get_reports()) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(id));
    if (daemon == nullptr || !daemon->up() || daemon->up_from_epoch() != report->up_from_epoch) continue;
    const bool was_full = daemon->fullness() == fb::Fullness::Full;
    const bool is_full = report->get_used_ratio() >= (was_full ? kAvailableRatio : kFullRatio);
    if (is_full == was_full && daemon->fullness() != fb::Fullness::Unreported) continue;
    bodies.push_back(
        json{{"type", "daemon.set_full"}, {"id", id}, {"up_from_epoch", daemon->up_from_epoch()}, {"full", is_full}}
            .dump());
  }
  for (const auto& [id, survey] : survey_.pools) {
    const auto* pool = map::find_decoded<fb::Pool>(records_, map::make_pool_key(id));
    const std::optional<bool> is_full = pool == nullptr ? std::nullopt : judge_pool_fullness(*pool, survey.usage);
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
    for (const auto& [id, pool] : survey_.pools) {
      const uint32_t count = (pool.usage.*get_count)();
      if (count > 0) names.push_back(fmt::format("{} in pool {}", count, pool.usage.name()));
    }
    return names;
  };
  add_warning("pgs_below_min_size", "PGs have fewer than min_size up daemons",
              list_pg_counts(&pb::PoolUsage::below_min_size_count),
              "restart the daemons of `clustermapctl daemon list --down`");
  add_warning("pgs_inactive", "PGs serve no requests", list_pg_counts(&pb::PoolUsage::inactive_count),
              "if this lasts, restart the daemons of `clustermapctl daemon list --down`");
  add_warning("pgs_degraded", "PGs lack a copy or are moving", list_pg_counts(&pb::PoolUsage::degraded_count),
              "wait for their recovery; `clustermapctl usage` shows its progress");
  if (survey_.expects_reports && has_listened_long_enough()) {
    add_warning("pgs_unreported", "PGs have no current status report", list_pg_counts(&pb::PoolUsage::unreported_count),
                "check their primaries; until they report, `clustermapctl safe-to-stop` answers no");
  }
  std::vector<std::string> full_ids;
  std::vector<std::string> nearly_full_ids;
  for (const auto& [id, report] : table_.get_reports()) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(id));
    if (daemon == nullptr || report->get_used_ratio() < kNearlyFullRatio) continue;
    (daemon->fullness() == fb::Fullness::Full ? full_ids : nearly_full_ids).push_back(fmt::to_string(id));
  }
  const char* capacity_remedy = "add capacity, or lower their weight with `clustermapctl daemon reweight`";
  add_warning("daemons_full", "daemons are full", full_ids, capacity_remedy);
  add_warning("daemons_nearly_full", "daemons are over 85% full", nearly_full_ids, capacity_remedy);
  std::vector<std::string> full_pools;
  for (const auto& [id, pool] : survey_.pools) {
    if (pool.usage.is_full()) full_pools.push_back(pool.usage.name());
  }
  add_warning("pools_full", "pools have reached their quota", full_pools,
              "delete data, or raise the quota with `clustermapctl pool update`");
  return warnings;
}

void StatusMonitor::answer_query(const pb::ControllerQuery& query,
                                 std::function<void(pb::ControllerAnswer)> on_answer) {
  if (state_.epoch < query.min_epoch() || waiting_query_ids_.size() >= kMaxQueryCount) return;
  start_reservation_wait();
  if (query.reserves_daemons() && net::Clock::now() < reservation_wait_end_) return;
  if (!waiting_query_ids_.insert(query.query_id()).second) return;
  background_.run_task([this, query, records = state_.records,
                        table = table_] { return queries_.answer_query(GuardedRecords(records), table, query); },
                       [this, on_answer = std::move(on_answer)](pb::ControllerAnswer answer) {
                         waiting_query_ids_.erase(answer.query_id());
                         on_answer(std::move(answer));
                       });
}

}  // namespace clustermap::controller
