// The routes that run the module: commands, dry runs and queries.
#include <fmt/format.h>

#include "gateway/preconditions.h"
#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

using Verdict = pb::InvocationResult;

pb::Invocation make_invocation(pb::Invocation::Operation operation, const Exchange& exchange, std::string body) {
  pb::Invocation invocation;
  invocation.set_operation(operation);
  pb::Command& command = *invocation.mutable_command();
  command.set_principal(exchange.caller.principal);
  command.set_credential(exchange.caller.credential);
  command.set_request_id(exchange.request_id);
  command.set_body(std::move(body));
  return invocation;
}

Error make_worker_timeout_error() {
  return {ErrorCode::kWorkerTimeout,
          "no worker of this member completed the request within 10 s; retry on another member"};
}

int get_http_status(const pb::InvocationResult& result) {
  switch (result.verdict()) {
    case Verdict::OK:
      return 200;
    case Verdict::MALFORMED:
      return 400;
    case Verdict::FORBIDDEN:
      return 403;
    case Verdict::NOT_FOUND:
      return 404;
    case Verdict::CONFLICT:
      return result.error().retryable() || result.error().code() == ErrorCode::kNoModule ||
                     result.error().code() == ErrorCode::kUnsupportedModule
                 ? 503
                 : 409;
    default:
      return 422;
  }
}

int get_refusal_status(const pb::CommandError& error) {
  if (error.code() == ErrorCode::kOverloaded || error.code() == ErrorCode::kFaultRateLimited) return 429;
  return error.code() == ErrorCode::kNoQuorum || error.retryable() ? 503 : 422;
}

void send_result(const Exchange& exchange, const pb::CommandResult& result) {
  exchange.send_response(make_json_response(describe_result(result), result.has_error() ? 409 : 200));
}

void record_if_fault(Services& services, const pb::Invocation& invocation, const pb::InvocationResult& result) {
  if (result.verdict() != Verdict::FAULT) return;
  services.metrics.record_fault(result.error().fault());
  services.faults.record_fault(invocation, result.error());
}

// Sends `refusal`, unless the request id already has a recorded result.
void refuse_unless_recorded(Services& services, const ExchangePtr& exchange, std::string_view body, Response refusal) {
  if (!exchange->has_idempotency_key) return exchange->send_response(std::move(refusal));
  auto on_reply = [exchange, body_sha256 = compute_sha256({body}),
                   refusal = std::move(refusal)](const pb::ReplicaEvent& reply) {
    if (reply.results().results().empty()) return exchange->send_response(refusal);
    const pb::CommandResult& result = reply.results().results(0);
    if (result.body_sha256().empty() || result.body_sha256() == to_view(body_sha256))
      return send_result(*exchange, result);
    send_error(*exchange,
               {ErrorCode::kRequestIdReused,
                fmt::format("the request id is bound to another command, at log_index {}", result.command_index())});
  };
  auto request_result = [&services, exchange, on_reply = std::move(on_reply)](bool /*is_current*/) {
    services.replica.send_request(make_result_request(exchange->caller.principal, exchange->request_id), on_reply);
  };
  if (!exchange->is_stale) return request_result(true);
  services.quorum_gate.wait_for_read_barrier(std::move(request_result));
}

void submit_unless_limited(Services& services, const ExchangePtr& exchange, pb::Command command,
                           size_t published_bytes) {
  if (services.quorum_gate.is_quorum_lost()) {
    return refuse_unless_recorded(services, exchange, command.body(),
                                  make_error_response(*exchange, make_no_quorum_error()));
  }
  if (services.change_limiter.try_admit_command(command, published_bytes, net::Clock::now())) {
    return submit_command(services, exchange, std::move(command));
  }
  const std::string message = fmt::format(
      "the relays can deliver only {:.0f} map changes per second, and principal '{}' sends this member more than {} "
      "changes of {} bytes per second",
      services.change_limiter.get_change_rate(), command.principal(), ChangeLimiter::kGuaranteedRate,
      ChangeLimiter::kBytesPerChange);
  refuse_unless_recorded(services, exchange, command.body(),
                         make_error_response(*exchange, {ErrorCode::kOverloaded, message}));
}

void submit_if_safe(Services& services, const ExchangePtr& exchange, pb::Command command,
                    const pb::InvocationResult& result) {
  const size_t published_bytes = result.published_bytes();
  if (result.preconditions().empty())
    return submit_unless_limited(services, exchange, std::move(command), published_bytes);
  // The log may apply a request that the dry run rejected, so that one reserves its daemons too.
  check_preconditions(
      services, result.preconditions(), /*reserves_daemons=*/true,
      [&services, exchange, command = std::move(command), published_bytes](const Status& status) {
        if (status) return submit_unless_limited(services, exchange, command, published_bytes);
        // 409 is for a command that was committed.
        const int http_status =
            status.error().code == ErrorCode::kUnsafeChange ? 422 : get_http_status(status.error().code);
        refuse_unless_recorded(services, exchange, command.body(),
                               make_error_response(*exchange, http_status, encode_error(status.error())));
      });
}

void admit_command(Services& services, const ExchangePtr& exchange, pb::Invocation admission) {
  services.workers.invoke(
      std::move(admission),
      [&services, exchange](pb::Invocation& invocation, const pb::InvocationResult* result, const EpochState&) {
        if (result == nullptr) return send_error(*exchange, make_worker_timeout_error());
        const int status = get_http_status(*result);
        // This member's records may lag, so the log decides a conflict.
        const bool may_lack_preconditions = exchange->is_stale && needs_current_records(result->preconditions()) &&
                                            !services.quorum_gate.is_quorum_lost();
        if ((status == 200 || status == 409) && !may_lack_preconditions) {
          invocation.mutable_command()->set_is_priority(result->is_priority());
          invocation.mutable_command()->set_fuel_limit(result->fuel_limit());
          return submit_if_safe(services, exchange, std::move(*invocation.mutable_command()), *result);
        }
        // A newer epoch may have another role for the caller, another module, or records on which nothing traps.
        if (exchange->is_stale) {
          return authenticate_after_barrier(services, exchange,
                                            [&services, exchange, invocation = std::move(invocation)]() mutable {
                                              admit_command(services, exchange, std::move(invocation));
                                            });
        }
        record_if_fault(services, invocation, *result);
        refuse_unless_recorded(services, exchange, invocation.command().body(),
                               make_error_response(*exchange, status, result->error()));
      });
}

void send_preview(Services& services, const ExchangePtr& exchange, const Json& fields,
                  const pb::InvocationResult& result) {
  const auto send_conflict = [exchange, fields](const pb::CommandError& error) {
    Json body = fields;
    body["error"] = describe_error(error);
    exchange->send_response(make_json_response(body, 409));
  };
  if (result.verdict() != Verdict::OK) return send_conflict(result.error());
  check_preconditions(
      services, result.preconditions(), /*reserves_daemons=*/false,
      [exchange, send_conflict, response = merge_json_response(fields, result.response())](const Status& status) {
        if (status) return exchange->send_response(response);
        if (status.error().code != ErrorCode::kUnsafeChange) return send_error(*exchange, status.error());
        send_conflict(encode_error(status.error()));
      });
}

void preview_command(Services& services, const ExchangePtr& exchange) {
  services.workers.invoke(make_invocation(pb::Invocation::PREVIEW, *exchange, std::move(exchange->body)),
                          [&services, exchange](const pb::Invocation& invocation, const pb::InvocationResult* result,
                                                const EpochState& state) {
                            if (result == nullptr) return send_error(*exchange, make_worker_timeout_error());
                            record_if_fault(services, invocation, *result);
                            const int status = get_http_status(*result);
                            if (status != 200 && status != 409) {
                              return exchange->send_response(make_error_response(*exchange, status, result->error()));
                            }
                            Json fields{{"status", "dry_run"}, {"request_id", exchange->request_id}};
                            fields.update(describe_state(state, false));
                            send_preview(services, exchange, fields, *result);
                          });
}

}  // namespace

void submit_command(Services& services, const ExchangePtr& exchange, pb::Command command) {
  command.set_principal(exchange->caller.principal);
  command.set_credential(exchange->caller.credential);
  command.set_request_id(exchange->request_id);
  services.submitter.submit_command(std::move(command), [&services, exchange](const pb::SubmitAnswer& answer) {
    if (answer.has_refused()) {
      return exchange->send_response(
          make_error_response(*exchange, get_refusal_status(answer.refused()), answer.refused()));
    }
    if (!answer.has_result()) return exchange->send_response(make_error_response(*exchange, 504, answer.unknown()));
    send_result(*exchange, answer.result());
    if (answer.result().error().has_fault()) services.metrics.record_fault(answer.result().error().fault());
  });
}

void handle_command(Services& services, const ExchangePtr& exchange) {
  if (get_boolean(exchange->parameters, "dry_run")) {
    return authenticate_after_barrier(services, exchange,
                                      [&services, exchange] { preview_command(services, exchange); });
  }
  admit_command(services, exchange, make_invocation(pb::Invocation::ADMIT, *exchange, std::move(exchange->body)));
}

void handle_cancel(Services& services, const ExchangePtr& exchange) {
  check_request_id(exchange->request_id);
  pb::Command command;
  command.set_kind(pb::Command::CANCEL);
  submit_command(services, exchange, std::move(command));
}

void handle_query(Services& services, const ExchangePtr& exchange) {
  services.workers.invoke(make_invocation(pb::Invocation::QUERY, *exchange, make_module_target(exchange->target)),
                          [&services, exchange](const pb::Invocation& invocation, const pb::InvocationResult* result,
                                                const EpochState& state) {
                            if (result == nullptr) return send_error(*exchange, make_worker_timeout_error());
                            record_if_fault(services, invocation, *result);
                            Json fields = describe_state(state, exchange->is_stale);
                            if (result->verdict() == Verdict::OK)
                              return exchange->send_response(merge_json_response(fields, result->response()));
                            fields["error"] = describe_error(result->error());
                            exchange->send_response(make_json_response(
                                fields, result->verdict() == Verdict::FAULT ? 500 : get_http_status(*result)));
                          });
}

}  // namespace clustermap::gateway
