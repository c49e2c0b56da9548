#include "module/attributes.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords& records, std::string_view key, const fb::Attribute& attribute,
                    const fb::Attribute*) {
  const auto scope = map::parse_attribute_scope(to_view(attribute.scope()));
  REQUIRE(scope && key == map::make_attribute_key(*scope, to_view(attribute.key())));
  REQUIRE(map::is_valid_attribute_key(to_view(attribute.key())));
  REQUIRE(to_view(attribute.value()).size() <= map::kMaxAttributeValueBytes);
  REQUIRE(has_scope(records, *scope));
  return {};
}

Status list_effective_attributes(const Query& query) {
  if (query.parameters.has_member("scope"))
    return make_error(kInvalidParameter, "daemon", "scope and daemon exclude each other");
  const DaemonId id = query.parameters.get_number("daemon");
  const auto* daemon = map::find_decoded<fb::Daemon>(query.records, map::make_daemon_key(id));
  if (daemon == nullptr) return make_error(kNotFound, "daemon", "daemon ", id, " does not exist");
  return list_selected_records(
      query, map::list_effective_attribute_keys(query.records, *daemon, query.parameters.get_text("prefix")));
}

Status list_attributes(const Query& query) {
  if (query.parameters.has_member("daemon")) return list_effective_attributes(query);
  const std::string_view key_prefix = query.parameters.get_text("prefix");
  if (!query.parameters.has_member("scope")) {
    if (!key_prefix.empty()) return make_error(kInvalidParameter, "scope", "prefix requires scope or daemon");
    return list_records(query, map::kAttributePrefix);
  }
  const auto scope = resolve_scope(query.records, query.parameters.get_text("scope"));
  RETURN_IF_ERROR(scope);
  return list_records(query, map::make_attribute_key(*scope, key_prefix));
}

constexpr ValueType kKeyPrefix{.kind = ValueType::Kind::kString, .minimum = 1, .maximum = map::kMaxNameBytes};
constexpr Field kAttributeParameters[] = {
    kLimit,
    kCursor,
    {"scope", kAttributeScope, "Only this scope, as in `attribute.set`", kOptional},
    {"daemon", kDaemonId, "Only those in effect for this daemon, each with the scope that it is inherited from",
     kOptional},
    {"prefix", kKeyPrefix, "With `scope` or `daemon`: only keys with this prefix", kOptional},
};
constexpr Route kAttributeRoutes[] = {{"/v1/attributes", "List attributes", kAttributeParameters, list_attributes}};
constexpr RecordRules<fb::Attribute> kAttributeRules{
    .prefix = map::kAttributePrefix, .check_record = check_record, .routes = kAttributeRoutes};

}  // namespace

const RecordKind kAttributeKind = make_record_kind<fb::Attribute, kAttributeRules>();

}  // namespace clustermap::module
