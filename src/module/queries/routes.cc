#include "module/queries/routes.h"

#include <charconv>

#include "base/encoding.h"
#include "module/kinds/record_kind.h"
#include "module/queries/scoped_records.h"
#include "module/token_scope.h"

namespace clustermap::module {
namespace {

constexpr size_t kMaxParameterCount = 16;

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

// Converts the text of `parameter` to an integer or a boolean if `type` is one and the text has its syntax.
void convert_parameter(JsonValue& parameter, const ValueType& type) {
  if (type.kind == ValueType::Kind::kBoolean && (parameter.text == "true" || parameter.text == "false")) {
    parameter.kind = JsonValue::Kind::kBoolean;
    parameter.number = parameter.text == "true" ? 1 : 0;
  } else if (type.kind == ValueType::Kind::kInteger) {
    const char* end = parameter.text.data() + parameter.text.size();
    const auto result = std::from_chars(parameter.text.data(), end, parameter.number);
    if (result.ec == std::errc() && result.ptr == end) parameter.kind = JsonValue::Kind::kUnsigned;
  }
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
  for (JsonValue& parameter : parameters.children) {
    const auto field = std::ranges::find(route.parameters, parameter.key, &Field::name);
    if (field != route.parameters.end()) convert_parameter(parameter, field->type);
  }
  if (const Status status = validate_fields(parameters, route.parameters); !status) {
    return make_error(kInvalidParameter, status.error().field, status.error().message);
  }
  return parameters;
}

const Route* find_route(std::string_view path) {
  const auto matches_path = [path](const Route& route) {
    return route.path.ends_with('/') ? path.starts_with(route.path) : path == route.path;
  };
  for (const RecordKind* kind : kRecordKinds) {
    if (const auto route = std::ranges::find_if(kind->routes, matches_path); route != kind->routes.end())
      return &*route;
  }
  for (const Route* route : kComputedRoutes) {
    if (matches_path(*route)) return route;
  }
  return nullptr;
}

}  // namespace

Status run_query(const Request& request) {
  const HostRecords records;
  const auto caller = authenticate_request(records, request);
  RETURN_IF_ERROR(caller);
  std::optional<ScopedRecords> scoped_records;
  if (auto scope = find_read_scope(*caller)) scoped_records.emplace(*std::move(scope));
  std::string_view target = request.body;
  const std::string_view path = take_until(target, '?');
  const Route* route = find_route(path);
  if (route == nullptr) return make_error(kNotFound, "", "no route has the path ", truncate_input(path));
  const auto parameters = parse_parameters(*route, path, target);
  RETURN_IF_ERROR(parameters);

  map::JsonWriter writer;
  writer.begin_object();
  RETURN_IF_ERROR(route->answer_query({scoped_records ? *scoped_records : records, *parameters, writer}));
  writer.end_object();
  write_output(abi::Channel::kResponse, writer.get_text());
  return {};
}

}  // namespace clustermap::module
