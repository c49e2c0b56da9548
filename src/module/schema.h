#pragma once

#include <span>
#include <string_view>

#include "module/errors.h"
#include "module/json.h"
#include "module/map_limits.h"

// Validation that needs no map. A validator also normalizes its value, so a handler reads only checked data.
// Its error message is a predicate, such as "must be a string", to which validate_fields prepends the field name.
namespace clustermap::module {

using Validator = Status (*)(JsonValue& value);

enum Presence : uint8_t { kRequired, kOptional };

struct Field {
  std::string_view name;
  Validator validate_value;
  Presence presence = kRequired;
};

// Refuses unknown, duplicate, missing and invalid members. The two lists have at most 64 fields in all.
Status validate_fields(JsonValue& object, std::span<const Field> fields, std::span<const Field> common_fields = {});

Error make_value_error(const auto&... expectation) {
  return make_error(kInvalidArgument, "", "must be ", expectation...);
}

Status validate_range(JsonValue& value, uint64_t minimum, uint64_t maximum);
template <uint64_t kMinimum, uint64_t kMaximum>
Status validate_integer(JsonValue& value) {
  return validate_range(value, kMinimum, kMaximum);
}
inline constexpr Validator validate_unsigned = validate_integer<0, INT64_MAX>;
inline constexpr Validator validate_daemon_id = validate_integer<0, kMaxDaemonId>;

// Sets `number` to the index of the text in `choices`.
Status match_choice(JsonValue& value, std::span<const std::string_view> choices);
template <const auto& kChoices>
Status validate_choice(JsonValue& value) {
  return match_choice(value, kChoices);
}

// Requires from 1 to `max_count` distinct elements.
Status validate_elements(JsonValue& value, Validator validate_element, size_t max_count);
template <Validator kValidateElement, size_t kMaxCount>
Status validate_list(JsonValue& value) {
  return validate_elements(value, kValidateElement, kMaxCount);
}

Status validate_boolean(JsonValue& value);
Status validate_string(JsonValue& value);
Status validate_name(JsonValue& value);
// Sets `text`, also for an integer.
Status validate_instance_id(JsonValue& value);
// Sets `text` to the decoded key.
Status validate_public_key(JsonValue& value);

}  // namespace clustermap::module
