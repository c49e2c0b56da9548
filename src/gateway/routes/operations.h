#pragma once

#include "gateway/routes/routes.h"

// What the routes of cluster operations share. The parsers throw Error.
namespace clustermap::gateway {

[[noreturn]] void throw_invalid_field(const std::string& name, std::string_view requirement);
// An empty body is an empty object.
Json parse_fields(const std::string& body, std::set<std::string> permitted_names);
// Returns false for an absent field.
bool get_switch(const Json& fields, const std::string& name);

pb::Command make_operation(pb::Command::Kind kind, const Json& description, MemberId member_id);
// Responds with the error of `status`, if it has one. But the retry of a command that has a result gets that result,
// even if its precondition no longer holds.
void submit_if_permitted(const SubmitServices& services, const ExchangePtr& exchange, const pb::Command& command,
                         const Status& status);

}  // namespace clustermap::gateway
