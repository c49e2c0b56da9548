#include "controller/status_queries.h"

#include "controller/pg_survey.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::controller {

pb::ControllerAnswer answer_status_query(const RecordReader& records, const StatusTable& table,
                                         const pb::ControllerQuery& query) {
  pb::ControllerAnswer answer;
  answer.set_query_id(query.query_id());
  if (!query.lists_usage()) {
    const auto to_set = [](const auto& ids) { return std::set<DaemonId>(ids.begin(), ids.end()); };
    const auto risks = list_risks(records, table, to_set(query.stopped_ids()), to_set(query.destroyed_ids()));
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
