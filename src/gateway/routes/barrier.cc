// The route /v1/barrier.
#include <fmt/format.h>

#include "gateway/routes/routes.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

Response render_outcome(const EpochState& state, EpochNumber epoch, std::chrono::milliseconds timeout,
                        const BarrierTable::Outcome& outcome) {
  Json body = describe_state(state, false);
  body.update({{"barrier_epoch", epoch},
               {"reached", outcome.obstacle.empty()},
               {"pending_daemons", outcome.pending_ids},
               {"unconfirmed_down_daemons", outcome.stopping_ids},
               {"pending_pgs", Json::array()}});
  if (outcome.obstacle.empty()) return make_json_response(body);
  for (const auto& pg : outcome.pending_pgs) body["pending_pgs"].push_back({{"pool", pg.pool()}, {"pg", pg.pg()}});
  body["error"] = {
      {"code", "barrier_timeout"},
      {"message", fmt::format("epoch {} is not enforced after {} ms: {}", epoch, timeout.count(), outcome.obstacle)},
      {"retryable", true}};
  return make_json_response(body, 504);
}

void start_barrier(const BarrierServices& services, const ExchangePtr& exchange, EpochNumber epoch,
                   const BarrierScope& scope, std::chrono::milliseconds timeout) {
  // The coverage of a fence may depend on later assignments and revocations, which the daemons must hold too.
  if (!scope.locations.empty()) epoch = services.replica.get_state().epoch;
  services.barriers.add_barrier(epoch, scope, timeout, [=, &services](const BarrierTable::Outcome& outcome) {
    exchange->send_response(render_outcome(services.replica.get_state(), epoch, timeout, outcome));
  });
}

BarrierScope parse_scope(const RecordReader& records, std::string_view target) {
  BarrierScope scope{.client_names = list_parameter_values(target, "client")};
  for (const std::string& name : scope.client_names) {
    if (!map::is_valid_name(name)) throw_invalid_parameter("client", fmt::format("must be a name, not {:.64?}", name));
  }
  for (const std::string kind : {"host", "site"}) {
    for (const std::string& name : list_parameter_values(target, kind)) {
      if (!map::is_valid_name(name)) throw_invalid_parameter(kind, fmt::format("must be a name, not {:.64?}", name));
      scope.locations.push_back(fmt::format("{}:{}", kind, name));
    }
  }
  const std::vector<std::string> names = list_parameter_values(target, "pool");
  std::set<std::string_view> missing_names(names.begin(), names.end());
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* pool = missing_names.empty() ? nullptr : map::decode_record<fb::Pool>(value);
    if (pool != nullptr && missing_names.erase(map::to_view(pool->name())) > 0) scope.pool_ids.insert(pool->id());
    return !missing_names.empty();
  });
  if (missing_names.empty()) return scope;
  throw Error{ErrorCode::kNotFound, fmt::format("pool {:.64?} does not exist", *missing_names.begin()), "pool"};
}

}  // namespace

void handle_barrier(const BarrierServices& services, const ExchangePtr& exchange) {
  // On a stale map, daemons that are up could be missing.
  if (exchange->is_stale) throw make_no_quorum_error();
  const EpochState& state = services.replica.get_state();
  if (!exchange->parameters.contains("epoch")) throw_invalid_parameter("epoch", "is required");
  const EpochNumber epoch = parse_integer("epoch", exchange->parameters["epoch"], 0, state.epoch);
  const std::chrono::milliseconds timeout(find_integer(exchange->parameters, "timeout_ms", 1, 60'000).value_or(10'000));
  const BarrierScope scope = parse_scope(state.records, exchange->target);
  // Reads no delta. It fails with `recovering` if the member is still downloading the child of `epoch`.
  services.replica.send_request(make_epochs_request(epoch == 0 ? kMaxInteger : epoch + 1, /*limit=*/0),
                                [&services, exchange, epoch, scope, timeout](const pb::ReplicaEvent& reply) {
                                  if (reply.has_error())
                                    return exchange->send_response(make_error_response(*exchange, 503, reply.error()));
                                  // An epoch before the parent of the oldest one may belong to a branch that a restore
                                  // discarded.
                                  const EpochNumber oldest_epoch = reply.epochs().oldest_epoch();
                                  if (epoch != 0 && epoch + 1 < oldest_epoch)
                                    return exchange->send_response(make_trimmed_response(epoch, oldest_epoch));
                                  start_barrier(services, exchange, epoch, scope, timeout);
                                });
}

}  // namespace clustermap::gateway
