// The routes that are answered from the daemons' status reports.
#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "gateway/routes/routes.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

// `name` is `daemons`, `host`, `rack` or `site`.
std::vector<uint32_t> select_daemons(const RecordReader& records, const std::string& name, const std::string& value) {
  std::vector<uint32_t> ids;
  if (name == "daemons") {
    std::vector<std::string> parts;
    for (const std::string& part :
         boost::split(parts, boost::trim_copy(value), boost::is_any_of(", "), boost::token_compress_on)) {
      ids.push_back(parse_integer(name, part, 0, UINT32_MAX));
      if (!records.find_record(map::make_daemon_key(ids.back()))) {
        throw Error{ErrorCode::kNotFound, fmt::format("daemon {} does not exist", ids.back()), name};
      }
    }
    return ids;
  }
  const auto get_name = name == "host" ? &fb::Daemon::host : name == "rack" ? &fb::Daemon::rack : &fb::Daemon::site;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view record) {
    const auto* daemon = map::decode_record<fb::Daemon>(record);
    if (daemon != nullptr && !value.empty() && map::to_view((daemon->*get_name)()) == value)
      ids.push_back(daemon->id());
    return true;
  });
  if (ids.empty()) throw Error{ErrorCode::kNotFound, fmt::format("{} {:.128?} has no daemon", name, value), name};
  return ids;
}

Json describe_usage(const pb::ControllerAnswer& answer) {
  Json::array_t pools;
  for (const pb::PoolUsage& pool : answer.pools()) {
    pools.push_back({{"name", pool.name()},
                     {"used_bytes", pool.byte_count()},
                     {"copy_bytes", pool.copy_bytes()},
                     {"quota_bytes", pool.quota_bytes()},
                     {"full", pool.is_full()},
                     {"clean_pg_count", pool.clean_count()},
                     {"degraded_pg_count", pool.degraded_count()},
                     {"inactive_pg_count", pool.inactive_count()},
                     {"unreported_pg_count", pool.unreported_count()},
                     {"unplaced_pg_count", pool.unplaced_count()},
                     {"below_min_size_pg_count", pool.below_min_size_count()}});
  }
  Json::array_t daemons;
  for (const pb::DaemonUsage& daemon : answer.daemons()) {
    daemons.push_back({{"id", daemon.id()},
                       {"used_bytes", daemon.used_bytes()},
                       {"capacity_bytes", daemon.capacity_bytes()},
                       {"projected_bytes", daemon.projected_bytes()},
                       {"full", daemon.is_full()}});
  }
  return {{"has_reports", answer.expects_reports()}, {"pools", std::move(pools)}, {"daemons", std::move(daemons)}};
}

void respond_from_controller(const UsageServices& services, const ExchangePtr& exchange, pb::ControllerQuery query,
                             std::function<Json(const pb::ControllerAnswer&)> describe_answer) {
  // The reports of a former leader, or a stale map, could hide a risk.
  if (exchange->is_stale) throw make_no_quorum_error();
  services.controller.start_query(std::move(query), [&services, exchange, describe_answer = std::move(describe_answer)](
                                                        Result<pb::ControllerAnswer> answer) {
    if (!answer) return send_error(*exchange, answer.error());
    services.background.run_task(
        [fields = describe_state(services.replica.get_state(), false), answer = *std::move(answer),
         describe_answer]() mutable {
          fields.update(describe_answer(answer));
          return make_json_response(fields);
        },
        exchange->send_response);
  });
}

}  // namespace

void handle_safe_to_stop(const UsageServices& services, const ExchangePtr& exchange) {
  const Parameters& parameters = exchange->parameters;
  constexpr std::array kSelectors{"daemons", "host", "rack", "site"};
  const auto is_given = [&](const char* name) { return parameters.contains(name); };
  if (std::ranges::count_if(kSelectors, is_given) != 1) {
    throw_invalid_parameter("daemons", "or host, rack or site is required, and only one of them");
  }
  const std::string name = *std::ranges::find_if(kSelectors, is_given);
  const std::vector<uint32_t> ids = select_daemons(services.replica.get_state().records, name, parameters.at(name));
  pb::ControllerQuery query;
  auto& selected_ids = get_boolean(parameters, "erase") ? *query.mutable_destroyed_ids() : *query.mutable_stopped_ids();
  selected_ids.Assign(ids.begin(), ids.end());
  respond_from_controller(services, exchange, std::move(query), [ids](const pb::ControllerAnswer& answer) {
    return Json{{"is_safe", answer.risks().empty()}, {"reasons", answer.risks()}, {"daemons", ids}};
  });
}

void handle_get_usage(const UsageServices& services, const ExchangePtr& exchange) {
  pb::ControllerQuery query;
  query.set_lists_usage(true);
  respond_from_controller(services, exchange, std::move(query), describe_usage);
}

}  // namespace clustermap::gateway
