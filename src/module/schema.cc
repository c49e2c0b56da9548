#include "module/schema.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/encoding.h"
#include "map/access.h"

namespace clustermap::module {
namespace {

// Prepends `name` to the field and to the message, which already starts with the field if there is one.
Error qualify_error(std::string_view name, const Error& error) {
  if (error.field.empty()) return make_error(error.code, name, name, " ", error.message);
  return make_error(error.code, concatenate_text(name, ".", error.field), name, ".", error.message);
}

Error make_unknown_field_error(std::string_view name, std::span<const Field> fields) {
  std::string names;
  for (const Field& field : fields) names.append(names.empty() ? "; expected " : ", ").append(field.name);
  return make_error(kInvalidArgument, name, name, " is an unknown field", names);
}

Status validate_range(JsonValue& value, uint64_t minimum, uint64_t maximum) {
  // Accepts 4096.0 and 1e12, where the conversion to double was exact.
  if (value.kind == JsonValue::Kind::kReal && value.real >= 0 && value.real < 0x1p53 &&
      value.real == std::floor(value.real)) {
    value.kind = JsonValue::Kind::kUnsigned;
    value.number = static_cast<uint64_t>(value.real);
  }
  if (value.kind == JsonValue::Kind::kUnsigned && value.number >= minimum && value.number <= maximum) return {};
  return make_value_error("an integer from ", minimum, " to ", maximum);
}

Status match_choice(JsonValue& value, std::span<const std::string_view> choices) {
  value.number = std::ranges::find(choices, value.text) - choices.begin();
  if (value.number < choices.size()) return {};
  std::string names;
  for (const std::string_view choice : choices) names.append(names.empty() ? "" : ", ").append(choice);
  return make_value_error("one of ", names);
}

Status validate_elements(JsonValue& value, const ValueType& type) {
  auto& elements = value.children;
  if (value.kind != JsonValue::Kind::kArray || elements.size() < type.minimum || elements.size() > type.maximum) {
    return make_value_error("a list of ", type.minimum, " to ", type.maximum, " elements");
  }
  for (size_t index = 0; index < elements.size(); ++index) {
    JsonValue& element = elements[index];
    if (const Status status = validate_value(element, *type.element); !status) {
      return make_error(kInvalidArgument, "", "element ", index, " ", status.error().message);
    }
    for (const JsonValue& earlier : std::span(elements).first(index)) {
      if (earlier.number == element.number && earlier.text == element.text) {
        return make_error(kInvalidArgument, "", "element ", index, " is a duplicate");
      }
    }
  }
  return {};
}

Status validate_string(const JsonValue& value, const ValueType& type) {
  if (value.kind != JsonValue::Kind::kString) return make_value_error("a string");
  if (type.maximum == 0 || (value.text.size() >= type.minimum && value.text.size() <= type.maximum)) return {};
  return make_value_error("a string of ", type.minimum, " to ", type.maximum, " bytes, but has ", value.text.size());
}

}  // namespace

Status validate_fields(JsonValue& object, std::span<const Field> fields, std::span<const Field> common_fields) {
  if (object.kind != JsonValue::Kind::kObject) return make_value_error("an object");
  const size_t field_count = fields.size() + common_fields.size();
  const auto get_field = [&](size_t index) -> const Field& {
    return index < fields.size() ? fields[index] : common_fields[index - fields.size()];
  };
  uint64_t present_mask = 0;
  for (JsonValue& member : object.children) {
    size_t index = 0;
    while (index < field_count && get_field(index).name != member.key) ++index;
    if (index == field_count) return make_unknown_field_error(truncate_input(member.key), fields);
    if ((present_mask >> index & 1) != 0) return make_error(kInvalidArgument, member.key, member.key, " is duplicated");
    present_mask |= uint64_t{1} << index;
    const Status status = validate_value(member, get_field(index).type);
    if (!status) return qualify_error(member.key, status.error());
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    if (fields[index].presence == kRequired && (present_mask >> index & 1) == 0) {
      return make_error(kInvalidArgument, fields[index].name, fields[index].name, " is required");
    }
  }
  return {};
}

Status validate_value(JsonValue& value, const ValueType& type) {
  if (type.validate_value != nullptr) return type.validate_value(value);
  switch (type.kind) {
    case ValueType::Kind::kBoolean:
      return value.kind == JsonValue::Kind::kBoolean ? Status() : make_value_error("true or false");
    case ValueType::Kind::kInteger:
      return validate_range(value, type.minimum, type.maximum);
    case ValueType::Kind::kString:
      return validate_string(value, type);
    case ValueType::Kind::kChoice:
      return match_choice(value, type.choices);
    case ValueType::Kind::kList:
      return validate_elements(value, type);
    case ValueType::Kind::kObject:
      return validate_fields(value, type.fields);
    default:
      return make_error(kInvalidArgument, "", "has a type without a validator");
  }
}

Status validate_name(JsonValue& value) {
  if (map::is_valid_name(value.text)) return {};
  return make_value_error("a string of 1 to ", map::kMaxNameBytes,
                          " characters from A-Z a-z 0-9 _ . - : @ + that starts with a letter, a digit or _");
}

Status validate_name_or_empty(JsonValue& value) {
  return value.kind == JsonValue::Kind::kString && value.text.empty() ? Status() : validate_name(value);
}

Status validate_instance_id(JsonValue& value) {
  if (value.kind == JsonValue::Kind::kUnsigned) value.text = std::to_string(std::exchange(value.number, 0));
  return validate_name(value);
}

Status validate_public_key(JsonValue& value) {
  auto key = decode_base64(value.text);
  if (!key || key->size() != map::kPublicKeySize) return make_value_error("a 32-byte Ed25519 public key in base64");
  if (map::has_small_order(*key)) {
    return make_error(kInvalidArgument, "", "is an Ed25519 point of small order, for which anyone can sign");
  }
  value.text = std::move(*key);
  return {};
}

}  // namespace clustermap::module
