#include "module/queries/routes.h"

#include <charconv>

#include "base/encoding.h"
#include "module/queries/query.h"

namespace clustermap::module {
namespace {

constexpr size_t kMaxParameterCount = 16;

constexpr const Route* kRoutes[] = {
    &kDaemonList,    &kDaemonItem,     &kPoolList,       &kPoolItem,      &kClientList,  &kClientItem,
    &kBlocklistList, &kOverrideList,   &kFlagList,       &kTokenList,     &kRelayList,   &kMemberList,
    &kAgentList,     &kRevocationList, &kPlacementRoute, &kTopologyRoute, &kHealthRoute,
};

// Removes and returns the text before the first `separator`, which it also removes.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

// Percent-decodes `text` into a new member of `parameters`. '+' becomes `plus_replacement`.
Status add_parameter(JsonValue& parameters, std::string_view name, std::string_view text, char plus_replacement) {
  if (parameters.children.size() == kMaxParameterCount) {
    return make_error(kInvalidParameter, name, "the query has more than ", kMaxParameterCount, " parameters");
  }
  JsonValue& parameter = parameters.children.emplace_back();
  parameter.kind = JsonValue::Kind::kString;
  parameter.key = name;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      parameter.text += text[index] == '+' ? plus_replacement : text[index];
      continue;
    }
    const auto byte = decode_hex(text.substr(index + 1, 2));
    if (!byte || byte->empty()) return make_error(kInvalidParameter, name, name, " has an invalid percent-encoding");
    parameter.text += *byte;
    index += 2;
  }
  return {};
}

Result<JsonValue> parse_parameters(const Route& route, std::string_view path, std::string_view query_string) {
  JsonValue parameters;
  parameters.kind = JsonValue::Kind::kObject;
  if (route.path.ends_with('/')) {
    RETURN_IF_ERROR(add_parameter(parameters, route.parameters.front().name, path.substr(route.path.size()), '+'));
  }
  while (!query_string.empty()) {
    std::string_view assignment = take_until(query_string, '&');
    if (assignment.empty()) continue;
    const std::string_view name = truncate_input(take_until(assignment, '='));
    RETURN_IF_ERROR(add_parameter(parameters, name, assignment, ' '));
  }
  if (const Status status = validate_fields(parameters, route.parameters); !status) {
    return make_error(kInvalidParameter, status.error().field, status.error().message);
  }
  return parameters;
}

const Route* find_route(std::string_view path) {
  for (const Route* route : kRoutes) {
    if (route->path.ends_with('/') ? path.starts_with(route->path) : path == route->path) return route;
  }
  return nullptr;
}

}  // namespace

void convert_to_integer(JsonValue& value) {
  const char* end = value.text.data() + value.text.size();
  const auto result = std::from_chars(value.text.data(), end, value.number);
  if (result.ec == std::errc() && result.ptr == end) value.kind = JsonValue::Kind::kUnsigned;
}

Status run_query(const Request& request) {
  const HostRecords records;
  RETURN_IF_ERROR(authenticate_request(records, request));
  std::string_view target = request.body;
  const std::string_view path = take_until(target, '?');
  const Route* route = find_route(path);
  if (route == nullptr) return make_error(kNotFound, "", "no route has the path ", truncate_input(path));
  const auto parameters = parse_parameters(*route, path, target);
  RETURN_IF_ERROR(parameters);

  map::JsonWriter writer;
  writer.begin_object();
  RETURN_IF_ERROR(route->answer_query({records, *parameters, writer}));
  writer.end_object();
  write_output(abi::Channel::kResponse, writer.get_text());
  return {};
}

}  // namespace clustermap::module
