// The routes that show and end the restoring state. restore/judgement.h has the rules.
#include "feed/position_table.h"
#include "gateway/routes/operations.h"
#include "map/keys.h"
#include "restore/judgement.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxListedDaemonCount = 100;
// By pb::RestoreState::Outcome.
constexpr std::array<std::string_view, 4> kOutcomeNames{"pending", "complete", "loss_accepted", "keys_removed"};

// Calls its handler with the union of what the members' relay processes have collected. A silent process can only
// make the restore less complete, because each reports a daemon together with its position.
class PositionCollector final : public RelayQueries::Collector {
 public:
  using Handler = std::function<void(const pb::PositionReport&)>;

  PositionCollector(const RestoreServices& services, Handler on_report)
      : services_(services),
        generation_(encode_generation(read_generation(services.replica.get_state().records))),
        ancestry_(read_ancestry(services.replica.get_state().records)),
        on_report_(std::move(on_report)) {}

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    if (answer.positions().restoring_generation() != generation_ || !process_ids_.insert(process_id).second)
      return false;
    counter_.add_answer(process_id.first, answer);
    table_.add_report(answer.positions(), ancestry_);
    return false;
  }

  bool check_completion(net::Clock::duration elapsed_time) override {
    const bool has_all_answers =
        !process_ids_.empty() && counter_.list_silent_members(services_.replica.get_status()).empty();
    if (!has_all_answers && elapsed_time < 1s) return false;
    pb::PositionReport report;
    table_.append_to_report(report);
    on_report_(report);
    return true;
  }

 private:
  const RestoreServices& services_;
  std::string generation_;
  pb::Ancestry ancestry_;
  Handler on_report_;
  std::set<RelayQueries::ProcessId> process_ids_;
  RelayProcessCounter counter_;
  feed::PositionTable table_;
};

void collect_positions(const RestoreServices& services, const ExchangePtr& exchange,
                       PositionCollector::Handler on_report) {
  pb::RelayQuery query;
  query.set_positions(true);
  const Status status = services.relays.start_query(
      exchange->caller.principal, query, std::make_unique<PositionCollector>(services, std::move(on_report)));
  if (!status) send_error(*exchange, status.error());
}

Json describe_conflicts(const restore::Judgement& judgement) {
  Json items = Json::array();
  for (const pb::PositionReport::Answer& answer : judgement.conflicts) {
    items.push_back({{"subscriber", answer.subscriber()},
                     {"host", answer.host()},
                     {"is_known", !answer.is_unknown()},
                     {"generation", describe_generation(*decode_generation(answer.position().generation()))},
                     {"epoch", answer.position().epoch()}});
  }
  return items;
}

std::vector<restore::Step> list_steps_after_restore(const RecordReader& records) {
  if (!records.find_record(kAncestryKey) || !records.find_record(map::make_flag_key("pause", "cluster"))) return {};
  return {{"clustermapctl flag unset pause", "resumes I/O; first repeat the changes that the restore may have lost"}};
}

// `judgement` is null unless the generation is restoring.
Response describe_restore(const EpochState& state, bool is_stale, const restore::Judgement* judgement) {
  const pb::RestoreState restore_state = read_restore_state(state.records);
  const pb::Ancestry ancestry = read_ancestry(state.records);
  Json body = describe_state(state, is_stale);
  body.update({{"generation", describe_generation(read_generation(state.records))},
               {"restoring", judgement != nullptr},
               {"summary", "no restore is in progress"}});
  if (!ancestry.sources().empty()) {
    const auto generation = decode_generation(ancestry.sources().rbegin()->generation());
    body["source"] = {{"generation", describe_generation(generation.value_or(Generation()))},
                      {"epoch", restore_state.source_epoch()},
                      {"time_ms", restore_state.source_time_ms()}};
    body["outcome"] = kOutcomeNames.at(restore_state.outcome());
  }
  if (judgement != nullptr) {
    const std::span<const DaemonId> ids = judgement->missing_daemon_ids;
    body.update({{"summary", restore::describe_judgement(*judgement)},
                 {"complete", judgement->is_complete()},
                 {"up_daemon_count", restore_state.up_daemon_ids_size()},
                 {"missing_daemon_count", ids.size()},
                 {"missing_daemons", ids.first(std::min(ids.size(), kMaxListedDaemonCount))},
                 {"conflicts", describe_conflicts(*judgement)}});
  }
  body["steps"] = Json::array();
  for (const restore::Step& step :
       judgement != nullptr ? restore::list_next_steps(*judgement) : list_steps_after_restore(state.records)) {
    body["steps"].push_back({{"command", step.command}, {"effect", step.effect}});
  }
  body["next_command"] = body["steps"].empty() ? Json() : body["steps"][0]["command"];
  return make_json_response(body);
}

restore::FinishRequest parse_finish_request(const Json& fields) {
  restore::FinishRequest request{.is_forced = get_switch(fields, "force")};
  const Json epoch = fields.value("discard_through", Json(0U));
  if (!epoch.is_number_unsigned()) throw_invalid_field("discard_through", "must be an epoch");
  request.discarded_epoch = epoch.get<uint64_t>();
  if (!fields.contains("incomplete")) return request;
  for (const auto outcome : {pb::RestoreState::LOSS_ACCEPTED, pb::RestoreState::KEYS_REMOVED}) {
    if (fields["incomplete"] == Json(kOutcomeNames[outcome])) request.incomplete_outcome = outcome;
  }
  if (request.incomplete_outcome == pb::RestoreState::PENDING)
    throw_invalid_field("incomplete", "must be loss_accepted or keys_removed");
  return request;
}

}  // namespace

Json describe_generation(const Generation& generation) {
  return generation ? Json{{"number", generation.number}, {"id", generation.id}} : Json();
}

void handle_get_restore(const RestoreServices& services, const ExchangePtr& exchange) {
  const EpochState state = services.replica.get_state();
  if (!is_restoring(state.records))
    return exchange->send_response(describe_restore(state, exchange->is_stale, nullptr));
  collect_positions(services, exchange, [exchange, state](const pb::PositionReport& report) {
    const restore::Judgement judgement = restore::judge_restore(state.records, report);
    exchange->send_response(describe_restore(state, exchange->is_stale, &judgement));
  });
}

void handle_finish_restore(const RestoreServices& services, const ExchangePtr& exchange) {
  const Json fields = parse_fields(exchange->body, {"discard_through", "incomplete", "force"});
  const restore::FinishRequest request = parse_finish_request(fields);
  Json description{{"type", "restore.finish"}};
  description.update(fields);
  const auto submit_plan = [&services, exchange, description](const Result<pb::WriteSet>& plan) {
    pb::Command command = make_operation(pb::Command::FINISH_RESTORE, description, 0);
    if (plan) command.set_body(plan->SerializeAsString());
    submit_if_permitted(services, exchange, command, plan ? Status() : plan.error());
  };
  // The barrier shows this member the removal of keys that another one has acknowledged.
  services.replica.wait_for_read_barrier([&services, exchange, request, submit_plan](bool is_current) {
    if (!is_current) return submit_plan(make_no_quorum_error());
    const RecordSet records = services.replica.get_state().records;
    if (!is_restoring(records)) return submit_plan(Error{ErrorCode::kFailedPrecondition, "no restore is in progress"});
    collect_positions(services, exchange, [records, request, submit_plan](const pb::PositionReport& report) {
      submit_plan(restore::plan_finish(records, restore::judge_restore(records, report), request));
    });
  });
}

}  // namespace clustermap::gateway
