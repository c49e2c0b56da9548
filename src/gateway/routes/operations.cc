#include "gateway/routes/operations.h"

#include <fmt/format.h>

namespace clustermap::gateway {
namespace {

constexpr size_t kMaxOperationBytes = 4096;

}  // namespace

void throw_invalid_field(const std::string& name, std::string_view requirement) {
  throw Error{ErrorCode::kInvalidArgument, fmt::format("field '{}' {}", name, requirement), name};
}

Json parse_fields(const std::string& body, std::set<std::string> permitted_names) {
  if (body.empty()) return Json::object();
  if (body.size() > kMaxOperationBytes) {
    throw Error{ErrorCode::kBodyTooLarge,
                fmt::format("the body of a cluster operation exceeds {} bytes", kMaxOperationBytes)};
  }
  const auto check_event = [&](int depth, Json::parse_event_t event, const Json& value) {
    if (event == Json::parse_event_t::key && depth == 1 && permitted_names.erase(value) == 0) {
      throw_invalid_field(value, "is unknown or repeated");
    }
    return true;
  };
  Json fields = Json::parse(body, check_event, false);
  if (!fields.is_object()) throw Error{ErrorCode::kMalformedJson, "the request body must be a JSON object"};
  return fields;
}

bool get_switch(const Json& fields, const std::string& name) {
  const Json value = fields.value(name, Json(false));
  if (!value.is_boolean()) throw_invalid_field(name, "must be true or false");
  return value;
}

pb::Command make_operation(pb::Command::Kind kind, const Json& description, MemberId member_id) {
  pb::Command command;
  command.set_kind(kind);
  command.set_description(description.dump());
  command.set_member_id(member_id);
  return command;
}

void submit_if_permitted(const SubmitServices& services, const ExchangePtr& exchange, const pb::Command& command,
                         const Status& status) {
  if (status) return submit_command(services, exchange, command);
  if (!exchange->has_idempotency_key) return send_error(*exchange, status.error());
  const std::string& principal = exchange->caller.principal;
  services.history.send_lookup(principal, make_result_request(principal, exchange->request_id),
                               [&services, exchange, command, status](const pb::ReplicaEvent& reply) {
                                 if (reply.has_error() && !is_retryable(status.error().code)) {
                                   return send_lookup_error(*exchange, reply.error(), status.error().message);
                                 }
                                 if (reply.results().results().empty()) return send_error(*exchange, status.error());
                                 submit_command(services, exchange, command);
                               });
}

}  // namespace clustermap::gateway
