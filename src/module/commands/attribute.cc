#include "module/attributes.h"
#include "module/commands/table.h"

namespace clustermap::module {
namespace {

Status set_attribute(Transaction& transaction, const Command& command) {
  const auto scope = resolve_scope(transaction, command.fields.get_text("scope"));
  RETURN_IF_ERROR(scope);
  fb::AttributeT attribute;
  attribute.scope = map::format_stored_scope(*scope);
  attribute.key = command.fields.get_text("key");
  attribute.value = command.fields.get_text("value");
  const std::string key = map::make_attribute_key(*scope, attribute.key);
  RETURN_IF_ERROR(check_record_version<fb::Attribute>(transaction, command, key));
  if (!transaction.find_record(key) &&
      HostRecords::count_keys(map::make_attribute_key(*scope), kMaxAttributeCount) == kMaxAttributeCount) {
    return make_error(kLimitExceeded, "key", "scope ", command.fields.get_text("scope"), " already has the maximum of ",
                      kMaxAttributeCount, " attributes");
  }
  return transaction.put_record(key, attribute);
}

Status remove_attribute(Transaction& transaction, const Command& command) {
  const std::string_view scope_text = command.fields.get_text("scope");
  const std::string_view key = command.fields.get_text("key");
  const auto scope = resolve_scope(transaction, scope_text);
  RETURN_IF_ERROR(scope);
  return delete_existing_record<fb::Attribute>(transaction, command, map::make_attribute_key(*scope, key), "key",
                                               "attribute ", key, " of scope ", scope_text);
}

// Provides for counting a full scope, without counting it twice.
void estimate_attribute_fuel(const RecordReader&, const JsonValue&, FuelEstimate& estimate) {
  constexpr size_t kSeeksPerReference = 16;
  estimate.add_references(kMaxAttributeCount / kSeeksPerReference);
}

Status validate_attribute_key(JsonValue& value) {
  if (map::is_valid_attribute_key(value.text)) return {};
  return make_value_error("a string of 1 to ", map::kMaxNameBytes,
                          " characters from A-Z a-z 0-9 _ . - : @ + / that starts with a letter, a digit or _");
}

// Sets `text`, also for an integer.
Status validate_attribute_value(JsonValue& value) {
  if (value.kind == JsonValue::Kind::kUnsigned) {
    value.text = std::to_string(value.number);
  } else if (value.kind != JsonValue::Kind::kString || value.text.size() > map::kMaxAttributeValueBytes) {
    return make_value_error("a string of at most ", map::kMaxAttributeValueBytes, " bytes");
  }
  return {};
}

constexpr ValueType kAttributeKey =
    make_string_type("A [name](#values), which may also contain `/`", validate_attribute_key);
constexpr ValueType kAttributeValue{
    .kind = ValueType::Kind::kString,
    .syntax = "A string of up to 4,096 bytes, or an unsigned integer that stands for its decimal text",
    .maximum = map::kMaxAttributeValueBytes,
    .validate_value = validate_attribute_value,
    .accepts_integer = true};
constexpr Field kAttributeFields[] = {
    {"scope", kAttributeScope,
     "What it belongs to: `cluster`, `pool:NAME`, `device_class:NAME`, `site:NAME`, `rack:NAME`, `host:NAME` or "
     "`daemon:ID`"},
    {"key", kAttributeKey, "The attribute's name"},
    {"value", kAttributeValue, "The value, which every subscriber can read"},
};

constexpr CommandType kAttributeTypes[] = {
    {.name = "attribute.set",
     .role = Role::kOperator,
     .summary = "Set an attribute of the cluster, a pool, a device class, a site, a rack, a host or a daemon",
     .details = "A scope has at most 256, which are deleted with it. A daemon "
                "[inherits](snapshots-and-attributes.md#inherited-attributes) those of its scopes",
     .fields = kAttributeFields,
     .example = R"({"scope": "pool:volumes", "key": "compression/mode", "value": "none"})",
     .apply_command = set_attribute,
     .estimate_fuel = estimate_attribute_fuel},
    {.name = "attribute.remove",
     .role = Role::kOperator,
     .summary = "Delete an attribute",
     .fields = std::span(kAttributeFields).first(2),
     .example = R"({"scope": "pool:volumes", "key": "compression/mode"})",
     .apply_command = remove_attribute},
};

}  // namespace

const CommandFamily kAttributeCommands{"Attributes", kAttributeTypes};

}  // namespace clustermap::module
