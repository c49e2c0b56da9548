// The routes that run the module: commands, dry runs and queries.
#include <absl/random/random.h>
#include <fmt/core.h>

#include "gateway/commands/command_admission.h"
#include "gateway/commands/feature_check.h"
#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

using Verdict = pb::InvocationResult;

pb::Command add_caller(pb::Command command, const Exchange& exchange) {
  command.set_principal(exchange.caller.principal);
  command.set_credential(exchange.caller.credential);
  command.set_token_expires_at_ms(exchange.caller.expires_at_ms);
  command.set_request_id(exchange.request_id);
  return command;
}

int get_http_status(pb::InvocationResult::Verdict verdict) {
  switch (verdict) {
    case Verdict::MALFORMED:
      return 400;
    case Verdict::FORBIDDEN:
      return 403;
    case Verdict::NOT_FOUND:
      return 404;
    case Verdict::CONFLICT:
      return 503;  // The module is missing or migrating. Any other conflict is a command's result.
    default:
      return 422;
  }
}

// 409 is for a command that was committed.
int get_refusal_status(const pb::CommandError& error) {
  if (error.code() == ErrorCode::kOverloaded || error.code() == ErrorCode::kFaultRateLimited) return 429;
  if (error.code() == ErrorCode::kUnauthorized) return 401;
  return error.code() == ErrorCode::kNoQuorum || error.retryable() ? 503 : 422;
}

void send_answer(const Exchange& exchange, const pb::SubmitAnswer& answer) {
  if (answer.has_refused()) {
    return exchange.send_response(
        make_error_response(exchange, get_refusal_status(answer.refused()), answer.refused()));
  }
  const pb::CommandResult& result = answer.result();
  Response response = answer.has_result() ? make_result_response(result, result.has_error() ? 409 : 200)
                                          : make_error_response(exchange, 504, answer.unknown());
  response.is_outcome = true;
  exchange.send_response(std::move(response));
}

void record_if_fault(Metrics& metrics, FaultTracker& faults, const pb::Invocation& invocation,
                     const pb::InvocationResult* result) {
  if (result == nullptr || result->verdict() != Verdict::FAULT) return;
  metrics.record_fault(result->error().fault());
  faults.record_fault(invocation, result->error());
}

void record_if_fault(Metrics& metrics, const pb::SubmitAnswer& answer) {
  if (answer.result().error().has_fault()) metrics.record_fault(answer.result().error().fault());
}

// Performs the effects of one CommandAdmission. The pending callback owns it.
class AdmissionDriver : public std::enable_shared_from_this<AdmissionDriver> {
 public:
  AdmissionDriver(const CommandServices& services, ExchangePtr exchange)
      : services_(services),
        exchange_(std::move(exchange)),
        is_preview_(get_boolean(exchange_->parameters, "dry_run")),
        admission_({.is_preview = is_preview_,
                    .is_current = !exchange_->is_stale,
                    .may_be_retry = exchange_->has_idempotency_key},
                   net::Clock::now()) {}

  void start_admission() {
    pb::Command command = add_caller({}, *exchange_);
    command.set_body(std::move(exchange_->body));
    command.set_is_priority(exchange_->is_priority);
    if (const auto checked_index = find_integer(exchange_->parameters, "if_no_conflict_after")) {
      command.mutable_order_condition()->set_checked_index(*checked_index);
    }
    dispatch_effect(admission_.start(std::move(command)));
  }

 private:
  void dispatch_effect(CommandAdmission::Effect effect) {
    std::visit([this](auto& alternative) { perform_effect(alternative); }, effect);
  }

  void perform_effect(CommandAdmission::WaitForReadBarrier&) {
    services_.router.authenticate_after_barrier(exchange_, [this, owner = shared_from_this()](const Status& status) {
      dispatch_effect(admission_.handle_read_barrier(status));
    });
  }

  void perform_effect(CommandAdmission::RunDryRun& effect) {
    services_.workers.invoke(
        std::move(effect.invocation),
        [this, owner = shared_from_this()](pb::Invocation& invocation, const pb::InvocationResult* result,
                                           const EpochState& state) {
          if (admission_.is_current()) record_if_fault(services_.metrics, services_.faults, invocation, result);
          if (is_preview_) preview_state_ = describe_state(state, false);
          dispatch_effect(admission_.handle_dry_run(invocation, result));
        });
  }

  void perform_effect(CommandAdmission::FindFeatureGap& effect) {
    find_feature_gap(services_.relays, services_.replica, exchange_->caller.principal, effect.features,
                     [this, owner = shared_from_this()](Result<std::string> gap) {
                       // The gap may name any client.
                       if (exchange_->caller.read_scope && gap && !gap->empty())
                         *gap = "a subscriber or a relay lacks the feature that this command requires";
                       dispatch_effect(admission_.handle_feature_gap(gap));
                     });
  }

  void perform_effect(CommandAdmission::QueryController& effect) {
    services_.controller.start_query(std::move(effect.query),
                                     [this, owner = shared_from_this()](const Result<pb::ControllerAnswer>& answer) {
                                       dispatch_effect(admission_.handle_controller_answer(answer));
                                     });
  }

  void perform_effect(CommandAdmission::SubmitCommand& effect) {
    services_.submitter.submit_command(std::move(effect.command),
                                       [this, owner = shared_from_this()](const pb::SubmitAnswer& answer) {
                                         record_if_fault(services_.metrics, answer);
                                         dispatch_effect(admission_.handle_submit_answer(answer, net::Clock::now()));
                                       });
  }

  void perform_effect(CommandAdmission::StartTimer& effect) {
    const net::Clock::duration delay(absl::Uniform<int64_t>(absl::BitGen(), 0, effect.max_delay.count()));
    const auto timer = std::make_shared<net::Timer>(services_.loop);
    timer->start_once(delay, [this, owner = shared_from_this(), timer] { dispatch_effect(admission_.handle_timer()); });
  }

  void perform_effect(CommandAdmission::FindResult&) {
    const auto request_result = [this, owner = shared_from_this()](bool /*is_current*/) {
      services_.history.send_lookup(
          exchange_->caller.principal, make_result_request(exchange_->caller.principal, exchange_->request_id),
          [this, owner](const pb::ReplicaEvent& reply) {
            const auto& results = reply.results().results();
            auto outcome = std::get<CommandAdmission::Finish>(
                admission_.handle_recorded_result(results.empty() ? nullptr : &results.Get(0)));
            if (reply.has_error() && outcome.answer.has_refused() && !outcome.answer.refused().retryable()) {
              return send_lookup_error(*exchange_, reply.error(), outcome.answer.refused().message());
            }
            perform_effect(outcome);
          });
    };
    exchange_->is_stale ? services_.quorum_gate.wait_for_read_barrier(request_result) : request_result(true);
  }

  void perform_effect(CommandAdmission::Finish& effect) {
    const pb::SubmitAnswer& answer = effect.answer;
    if (answer.has_refused() && effect.verdict != Verdict::OK) {
      return exchange_->send_response(
          make_error_response(*exchange_, get_http_status(effect.verdict), answer.refused()));
    }
    if (!is_preview_ || !answer.has_result()) return send_answer(*exchange_, answer);
    Json fields{{"status", "dry_run"}, {"request_id", exchange_->request_id}};
    fields.update(preview_state_);
    if (!answer.result().has_error())
      return exchange_->send_response(merge_json_response(fields, answer.result().response()));
    fields["error"] = describe_error(answer.result().error());
    exchange_->send_response(make_json_response(fields, 409));
  }

  const CommandServices& services_;
  const ExchangePtr exchange_;
  const bool is_preview_;
  CommandAdmission admission_;
  Json preview_state_;  // The epoch that the dry run read.
};

void send_query_result(const Exchange& exchange, const pb::InvocationResult* result, const EpochState& state) {
  if (result == nullptr) return send_error(exchange, make_worker_timeout_error());
  Json fields = describe_state(state, exchange.is_stale);
  if (result->verdict() == Verdict::OK) return exchange.send_response(merge_json_response(fields, result->response()));
  fields["error"] = describe_error(result->error());
  const int status = is_map_conflict(*result) ? 409 : get_http_status(result->verdict());
  exchange.send_response(make_json_response(fields, result->verdict() == Verdict::FAULT ? 500 : status));
}

}  // namespace

void submit_command(const SubmitServices& services, const ExchangePtr& exchange, pb::Command command) {
  services.submitter.submit_command(add_caller(std::move(command), *exchange),
                                    [&services, exchange](const pb::SubmitAnswer& answer) {
                                      send_answer(*exchange, answer);
                                      record_if_fault(services.metrics, answer);
                                    });
}

void send_lookup_error(const Exchange& exchange, pb::CommandError lookup_error, std::string_view refusal_message) {
  lookup_error.set_message(
      fmt::format("cannot look up the request id: {}; retry on another member. Without a recorded result, the request "
                  "is refused: {}",
                  lookup_error.message(), refusal_message));
  exchange.send_response(make_error_response(exchange, 503, lookup_error));
}

void handle_command(const CommandServices& services, const ExchangePtr& exchange) {
  std::make_shared<AdmissionDriver>(services, exchange)->start_admission();
}

void handle_cancel(const SubmitServices& services, const ExchangePtr& exchange) {
  check_request_id(exchange->request_id);
  pb::Command command;
  command.set_kind(pb::Command::CANCEL);
  submit_command(services, exchange, std::move(command));
}

void handle_query(const QueryServices& services, const ExchangePtr& exchange) {
  pb::Invocation query;
  query.set_operation(pb::Invocation::QUERY);
  *query.mutable_command() = add_caller({}, *exchange);
  query.mutable_command()->set_body(make_module_target(exchange->target));
  services.workers.invoke(std::move(query),
                          [&services, exchange](const pb::Invocation& invocation, const pb::InvocationResult* result,
                                                const EpochState& state) {
                            record_if_fault(services.metrics, services.faults, invocation, result);
                            send_query_result(*exchange, result, state);
                          });
}

}  // namespace clustermap::gateway
