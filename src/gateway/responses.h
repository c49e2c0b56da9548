#pragma once

#include <nlohmann/json.hpp>

#include "gateway/http/exchange.h"
#include "protocol/command.pb.h"
#include "records/epoch_state.h"

// The JSON forms that several routes share.
namespace clustermap::gateway {

using Json = nlohmann::ordered_json;

// Returns 32 random hexadecimal digits.
std::string generate_id();

// Replaces invalid UTF-8 with U+FFFD.
Response make_json_response(const Json& body, int status = 200);
// Returns the members of `fields`, which must not be empty, and then those of the JSON object `object_text`.
Response merge_json_response(const Json& fields, std::string_view object_text);

// {"epoch", "hash", "stale"}.
Json describe_state(const EpochState& state, bool is_stale);
Json describe_error(const pb::CommandError& error);
// The result of a command: `applied` or `rejected`.
Json describe_result(const pb::CommandResult& result);
// The same as an answer, which is `final` for its request id.
Response make_result_response(const pb::CommandResult& result, int status = 200);
// Adds the command `body` to `item`. If `body` may contain a token hash and `caller` is not an admin, withholds it and
// the error texts of `item`, which may quote it.
void add_command_body(Json& item, const std::string& body, const Caller& caller);

// The response to a write also has its `request_id` and the status `refused`, or `unknown` with HTTP status 504. It is
// `final` only if no attempt with that id can take effect.
Response make_error_response(const Exchange& exchange, int status, const pb::CommandError& error);
Response make_error_response(const Exchange& exchange, const Error& error);
// For an error that describes this member's data. With `is_stale`, a client asks the other members too.
Response make_lookup_error_response(const Error& error, bool is_stale);
pb::CommandError encode_error(const Error& error);
void send_error(const Exchange& exchange, const Error& error);

Error make_no_quorum_error();

}  // namespace clustermap::gateway
