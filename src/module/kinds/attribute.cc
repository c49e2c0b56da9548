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

Status list_attributes(const Query& query) {
  const std::string_view key_prefix = query.parameters.get_text("prefix");
  if (!query.parameters.has_member("scope")) {
    if (!key_prefix.empty()) return make_error(kInvalidParameter, "scope", "prefix requires scope");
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
    {"scope", kAttributeScope, "Only this scope: `cluster`, `pool:NAME`, `host:NAME` or `daemon:ID`", kOptional},
    {"prefix", kKeyPrefix, "With `scope`: only keys with this prefix", kOptional},
};
constexpr Route kAttributeRoutes[] = {{"/v1/attributes", "List attributes", kAttributeParameters, list_attributes}};
constexpr RecordRules<fb::Attribute> kAttributeRules{
    .prefix = map::kAttributePrefix, .check_record = check_record, .routes = kAttributeRoutes};

}  // namespace

const RecordKind kAttributeKind = make_record_kind<fb::Attribute, kAttributeRules>();

}  // namespace clustermap::module
