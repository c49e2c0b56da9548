#include "gateway/responses.h"

#include <absl/random/random.h>
#include <fmt/format.h>

#include "base/encoding.h"
#include "gateway/commands/command_declarations.h"

namespace clustermap::gateway {
namespace {

std::string serialize_json(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

}  // namespace

std::string generate_id() {
  static thread_local absl::BitGen generator;
  return fmt::format("{:016x}{:016x}", generator(), generator());
}

Response make_json_response(const Json& body, int status) { return {status, serialize_json(body) + '\n'}; }

Response merge_json_response(const Json& fields, std::string_view object_text) {
  if (object_text.size() <= 2) return make_json_response(fields);
  std::string body = serialize_json(fields);
  body.back() = ',';
  body.reserve(body.size() + object_text.size());
  body.append(object_text.substr(1)).push_back('\n');
  return {200, std::move(body)};
}

Json describe_state(const EpochState& state, bool is_stale) {
  return {{"epoch", state.epoch}, {"hash", encode_hex(state.hash)}, {"stale", is_stale}};
}

Json describe_error(const pb::CommandError& error) {
  Json json{{"code", error.code()}, {"message", error.message()}, {"retryable", error.retryable()}};
  if (!error.field().empty()) json["field"] = error.field();
  if (error.has_command_index()) json["command_index"] = error.command_index();
  if (error.has_fault()) {
    json["stage"] = error.fault().stage();
    json["fault"] = error.fault().kind();
  }
  return json;
}

Response make_result_response(const pb::CommandResult& result, int status) {
  Json body = describe_result(result);
  body["final"] = true;
  return make_json_response(body, status);
}

Json describe_result(const pb::CommandResult& result) {
  Json json;
  json["status"] = result.has_error() ? "rejected" : "applied";
  json["request_id"] = result.request_id();
  json["log_index"] = result.command_index();
  if (result.has_error()) {
    json["error"] = describe_error(result.error());
  } else {
    json["epoch"] = result.epoch();
    if (result.response().empty()) return json;
    if (const Json fields = Json::parse(result.response(), nullptr, false); fields.is_object()) {
      for (const auto& [name, value] : fields.items()) json.emplace(name, Json(value));
    }
  }
  return json;
}

void add_command_body(Json& item, const std::string& body, const Caller& caller) {
  constexpr std::string_view kRedacted = "[redacted: requires the admin role]";
  if (caller.is_admin || !may_contain_secret(body)) {
    item["body"] = body;
    return;
  }
  item["body"] = kRedacted;
  if (const Json request = item.contains("error") ? Json() : Json::parse(body, nullptr, false); request.is_object()) {
    Json& commands = item["unredacted_commands"] = Json::array();
    for (const Json& command : request.value("commands", Json::array())) {
      if (!may_contain_secret(serialize_json(command))) commands.push_back(command);
    }
  }
  if (item.contains("detail")) item["detail"] = kRedacted;
  if (item.contains("error")) item["error"]["message"] = kRedacted;
}

Response make_error_response(const Exchange& exchange, int status, const pb::CommandError& error) {
  Json body;
  if (exchange.is_write()) {
    body["status"] = status == 504 ? "unknown" : "refused";
    body["request_id"] = exchange.request_id;
    // HTTP clients and proxies repeat requests silently, so only a generated id is known to have no other attempt.
    body["final"] = status != 504 && exchange.is_request_id_generated;
  }
  body["error"] = describe_error(error);
  const bool is_temporary = status == 408 || status == 429 || status == 503 || status == 504;
  if (is_temporary) body["error"]["retryable"] = true;
  Response response = make_json_response(body, status);
  if (is_temporary)
    response.extra_headers = "Retry-After: " + std::to_string(std::max(error.retry_after_seconds(), 1U)) + "\r\n";
  if (status == 401) response.extra_headers = "WWW-Authenticate: Bearer\r\n";
  return response;
}

pb::CommandError encode_error(const Error& error) {
  pb::CommandError encoded;
  encoded.set_code(get_name(error.code));
  encoded.set_message(error.message);
  encoded.set_field(error.field);
  return encoded;
}

Response make_lookup_error_response(const Error& error, bool is_stale) {
  return make_json_response({{"stale", is_stale}, {"error", describe_error(encode_error(error))}},
                            get_http_status(error.code));
}

Response make_error_response(const Exchange& exchange, const Error& error) {
  if (exchange.method == "GET" && error.code == ErrorCode::kNotFound) {
    return make_lookup_error_response(error, exchange.is_stale);
  }
  const int status = get_http_status(error.code);
  // For a write, 409 means that the command was committed.
  return make_error_response(exchange, exchange.is_write() && status == 409 ? 422 : status, encode_error(error));
}

void send_error(const Exchange& exchange, const Error& error) {
  exchange.send_response(make_error_response(exchange, error));
}

Error make_no_quorum_error() {
  return {ErrorCode::kNoQuorum,
          "this member is not in contact with a majority of the members; retry on another member"};
}

}  // namespace clustermap::gateway
