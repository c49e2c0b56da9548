// The route /v1/barrier.
#include "gateway/barrier/barrier.h"

#include <fmt/format.h>

#include "base/generation.h"
#include "gateway/barrier/barrier_scope.h"
#include "gateway/routes/routes.h"
#include "map/alive_epochs.h"
#include "map/keys.h"

namespace clustermap::gateway {
namespace {

using UnpeeredPgs = pb::ControllerAnswer::UnpeeredPgs;

// Gathers the evidence for a Barrier from the relays and the controller.
class BarrierCollector final : public RelayQueries::Collector {
 public:
  BarrierCollector(const BarrierServices& services, ExchangePtr exchange, EpochNumber epoch, BarrierScope scope,
                   std::chrono::milliseconds timeout)
      : services_(services),
        exchange_(std::move(exchange)),
        epoch_(epoch),
        scope_(std::move(scope)),
        timeout_(timeout),
        barrier_(services.daemon_processes, os::BootClock::now()) {}

  bool add_answer(const RelayQueries::ProcessId& /*process_id*/, const pb::RelayAnswer& answer) override {
    const feed::TimePoint now = os::BootClock::now();
    for (const pb::RelayAnswer::Session& session : answer.sessions()) {
      barrier_.record_confirmation(session.daemon_id(), session.instance_id(), now);
    }
    services_.daemon_processes.record_held_epochs(answer, now);
    return !barrier_.has_pending_daemons() && try_respond(/*has_timed_out=*/false);
  }

  bool check_completion(net::Clock::duration elapsed_time) override { return try_respond(elapsed_time >= timeout_); }

 private:
  // The controller's latest answer. Its callback may outlive the collector.
  struct PeeringCheck {
    std::string encoded_query;
    bool is_waiting = false;
    std::optional<UnpeeredPgs> answer;
  };

  bool try_respond(bool has_timed_out) {
    barrier_.update_processes();
    const std::string obstacle = find_obstacle();
    if (!obstacle.empty() && !has_timed_out) return false;
    std::set<DaemonId> pending_ids = barrier_.list_pending_daemons();
    pending_ids.merge(barrier_.list_daemons_without_declaration());
    Json body = describe_state(services_.replica.get_state(), false);
    body.update({{"barrier_epoch", epoch_},
                 {"reached", obstacle.empty()},
                 {"pending_daemons", pending_ids},
                 {"unconfirmed_down_daemons", barrier_.list_stopping_daemons()},
                 {"pending_pgs", Json::array()}});
    if (!obstacle.empty()) {
      for (const UnpeeredPgs::Pg& pg :
           check_->answer ? check_->answer->first_pgs() : UnpeeredPgs::default_instance().first_pgs()) {
        body["pending_pgs"].push_back({{"pool", pg.pool()}, {"pg", pg.pg()}});
      }
      body["error"] = {
          {"code", "barrier_timeout"},
          {"message", fmt::format("epoch {} is not enforced after {} ms: {}", epoch_, timeout_.count(), obstacle)},
          {"retryable", true}};
    }
    exchange_->send_response(make_json_response(body, obstacle.empty() ? 200 : 504));
    return true;
  }

  // Returns an empty string if the barrier is reached.
  std::string find_obstacle() {
    // Daemons that the restored map lacks or shows as down may still serve, and another restore may replace this one.
    if (is_restoring(services_.replica.get_state().records))
      return "the cluster feeds no subscriber until `clustermapctl restore finish`";
    if (barrier_.has_pending_daemons()) {
      return fmt::format("{} up daemons did not confirm it", barrier_.list_pending_daemons().size());
    }
    if (std::string obstacle = check_peering(); !obstacle.empty()) return obstacle;
    if (const size_t count = barrier_.list_daemons_without_declaration().size(); count > 0) {
      return fmt::format("{} up daemons did not confirm epoch {}, which declares a daemon stopped", count,
                         services_.daemon_processes.get_pending_declarations().epoch);
    }
    if (os::BootClock::now() >= barrier_.get_stop_time()) return "";
    return "a process that was just marked down or replaced may serve for up to 3 s";
  }

  // A process serves only once it holds its boot, and confirms as alive only an epoch that it holds.
  EpochNumber find_min_held_epoch(const pb::ControllerQuery::Peering& query) const {
    const EpochState& state = services_.replica.get_state();
    EpochNumber epoch = state.epoch;
    for (const DaemonId id : query.unconfirmed_ids()) {
      const auto* daemon = map::find_decoded<fb::Daemon>(state.records, map::make_daemon_key(id));
      const uint64_t boot_epoch = daemon == nullptr ? 0 : daemon->up_from_epoch();
      epoch =
          std::min<uint64_t>(epoch, std::max<uint64_t>(boot_epoch, map::find_alive_through_epoch(state.records, id)));
    }
    return epoch;
  }

  std::string check_peering() {
    pb::ControllerQuery query;
    *query.mutable_peering() = barrier_.make_peering_query(services_.replica.get_state().records);
    const EpochNumber held_epoch = find_min_held_epoch(query.peering());
    if (const auto pool_ids = scope_.find_pools(services_.grant_history, epoch_, held_epoch)) {
      auto& ids = *query.mutable_peering()->mutable_pool_ids();
      ids.erase(std::remove_if(ids.begin(), ids.end(), [&](PoolId id) { return !pool_ids->contains(id); }), ids.end());
    } else if (check_->answer && check_->answer->count() > 0 && scope_.has_clients()) {
      services_.grant_history.extend_to_epoch(held_epoch);
    }
    if (std::string encoded = query.SerializeAsString(); encoded != check_->encoded_query) {
      check_ = std::make_shared<PeeringCheck>(PeeringCheck{.encoded_query = std::move(encoded)});
    }
    if (query.peering().pool_ids().empty()) check_->answer.emplace();
    if (check_->answer && check_->answer->count() == 0) {
      barrier_.record_peering(query.peering());
      const bool may_have_lease =
          check_->answer->has_leased_pg() && os::BootClock::now() < barrier_.get_lease_expiry_time();
      return may_have_lease ? "a down daemon may serve a PG that has not peered for up to 3 s" : "";
    }
    if (!std::exchange(check_->is_waiting, true)) {
      services_.controller.start_query(query, [check = check_](const Result<pb::ControllerAnswer>& answer) {
        check->is_waiting = false;
        if (answer && answer->has_unpeered_pgs()) check->answer = answer->unpeered_pgs();
      });
    }
    if (!check_->answer) return "the leader's controller has not answered which PGs have peered";
    const UnpeeredPgs::Pg& pg = check_->answer->first_pgs(0);
    return fmt::format(
        "PG {} of pool {} ({} PGs in all) has not peered, so down daemons may still serve it; start them, or make sure "
        "that they have stopped and run `clustermapctl daemon confirm-stopped`",
        pg.pg(), pg.pool(), check_->answer->count());
  }

  const BarrierServices& services_;
  ExchangePtr exchange_;
  EpochNumber epoch_;
  BarrierScope scope_;
  std::chrono::milliseconds timeout_;
  Barrier barrier_;
  std::shared_ptr<PeeringCheck> check_ = std::make_shared<PeeringCheck>();
};

void start_barrier(const BarrierServices& services, const ExchangePtr& exchange, EpochNumber epoch,
                   const BarrierScope& scope, std::chrono::milliseconds timeout) {
  pb::RelayQuery query;
  query.set_barrier_epoch(epoch);
  const Status status = services.relays.start_query(
      exchange->caller.principal, query, std::make_unique<BarrierCollector>(services, exchange, epoch, scope, timeout));
  if (!status) send_error(*exchange, status.error());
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
