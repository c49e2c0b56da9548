#include "controller/status_queries.h"

#include "controller/pg_survey.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::controller {

std::set<DaemonId> StatusQueries::list_reserved_ids(const RecordReader& records) {
  std::erase_if(reservations_, [&, now = std::chrono::steady_clock::now()](const auto& entry) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(entry.first));
    return daemon == nullptr || daemon->up_from_epoch() != entry.second.up_from_epoch ||
           now >= entry.second.expiry_time;
  });
  std::set<DaemonId> ids;
  for (const auto& [id, reservation] : reservations_) ids.insert(id);
  return ids;
}

void StatusQueries::reserve_daemons(const RecordReader& records, const std::set<DaemonId>& ids) {
  const auto expiry_time = std::chrono::steady_clock::now() + kReservationLifetime;
  for (const DaemonId id : ids) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
    if (daemon != nullptr) reservations_[id] = {daemon->up_from_epoch(), expiry_time};
  }
}

pb::ControllerAnswer StatusQueries::answer_query(const RecordReader& records, const StatusTable& table,
                                                 const pb::ControllerQuery& query) {
  pb::ControllerAnswer answer;
  answer.set_query_id(query.query_id());
  if (!query.lists_usage()) {
    const std::set<DaemonId> stopped_ids(query.stopped_ids().begin(), query.stopped_ids().end());
    const std::set<DaemonId> destroyed_ids(query.destroyed_ids().begin(), query.destroyed_ids().end());
    const auto risks = list_risks(records, table, stopped_ids, destroyed_ids, list_reserved_ids(records));
    if (risks.empty() && query.reserves_daemons()) {
      reserve_daemons(records, stopped_ids);
      reserve_daemons(records, destroyed_ids);
    }
    answer.mutable_risks()->Assign(risks.begin(), risks.end());
    return answer;
  }
  PgSurvey survey = survey_pgs(records, table);
  answer.set_expects_reports(survey.expects_reports);
  for (auto& [id, pool] : survey.pools) *answer.add_pools() = std::move(pool.usage);
  for (const auto& [id, report] : table.get_reports()) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
    if (daemon == nullptr || daemon->up_from_epoch() != report->up_from_epoch) continue;
    pb::DaemonUsage& usage = *answer.add_daemons();
    usage.set_id(id);
    usage.set_used_bytes(report->used_bytes);
    usage.set_capacity_bytes(report->capacity_bytes);
    usage.set_is_full(daemon->fullness() == fb::Fullness::Full);
  }
  return answer;
}

}  // namespace clustermap::controller
