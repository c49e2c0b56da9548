// Prints the module's declarations as JSON, for __main__.py.
#include <iostream>
#include <nlohmann/json.hpp>

#include "module/batch_conditions.h"
#include "module/commands/table.h"
#include "module/imports.h"
#include "module/kinds/record_kind.h"

namespace clustermap::module {
namespace {

using Json = nlohmann::ordered_json;

// Indexed by ValueType::Kind and Presence.
constexpr std::array kKindNames = {"boolean", "integer", "number", "string", "choice", "list", "dictionary", "object"};
constexpr std::array kPresenceNames = {"required", "optional", "nullable"};

Json describe_fields(std::span<const Field> fields);

Json describe_type(const ValueType& type) {
  return {{"kind", kKindNames.at(static_cast<size_t>(type.kind))},
          {"name", type.name},
          {"syntax", type.syntax},
          {"pattern", type.pattern},
          {"minimum", type.minimum},
          {"maximum", type.maximum},
          {"choices", type.choices},
          {"element", type.element == nullptr ? Json() : describe_type(*type.element)},
          {"fields", describe_fields(type.fields)},
          {"accepts_integer", type.accepts_integer},
          {"is_secret", type.is_secret}};
}

Json describe_fields(std::span<const Field> fields) {
  Json::array_t descriptions;
  for (const Field& field : fields) {
    descriptions.push_back({{"name", field.name},
                            {"type", describe_type(field.type)},
                            {"description", field.description},
                            {"presence", kPresenceNames.at(field.presence)}});
  }
  return descriptions;
}

Json describe_command(const CommandFamily& family, const CommandType& type) {
  return {{"name", type.name},
          {"family", family.title},
          {"role", type.role == Role::kController ? "controller" : map::kRoleNames.at(static_cast<size_t>(type.role))},
          {"summary", type.summary},
          {"details", type.details},
          {"consequence", type.consequence},
          {"fields", describe_fields(type.fields)},
          {"alternatives", type.alternatives},
          {"needs_optional_field", type.needs_optional_field},
          {"example", type.example},
          {"is_priority", type.is_priority}};
}

Json describe_route(const Route& route, const map::ItemType* item_type) {
  Json description = {{"path", route.path},
                      {"summary", route.summary},
                      {"parameters", describe_fields(route.parameters)},
                      {"response_schema", route.response_schema},
                      {"item", nullptr}};
  if (item_type == nullptr) return description;
  description["item"] = {{"kind", item_type->kind},
                         {"name", item_type->schema_name},
                         {"fields", describe_fields(item_type->list_fields())}};
  return description;
}

Json describe_module() {
  Json::array_t commands, routes;
  for (const CommandFamily* family : kCommandFamilies) {
    for (const CommandType& type : family->types) commands.push_back(describe_command(*family, type));
  }
  for (const RecordKind* kind : kRecordKinds) {
    for (const Route& route : kind->routes) routes.push_back(describe_route(route, map::find_item_type(kind->prefix)));
  }
  for (const Route* route : kComputedRoutes) {
    if (!route->response_schema.empty()) routes.push_back(describe_route(*route, nullptr));
  }
  return {{"commands", commands},
          {"common_fields", describe_fields(kCommonFields)},
          {"batch_fields",
           describe_fields(std::array{kChangesCondition, kCheckpointField, kCheckpointCondition, kImportField})},
          {"max_batch_size", kMaxBatchSize},
          {"routes", routes}};
}

}  // namespace
}  // namespace clustermap::module

int main() { std::cout << clustermap::module::describe_module() << '\n'; }
