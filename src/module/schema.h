#pragma once

#include <span>
#include <string_view>

#include "map/schema.h"
#include "module/errors.h"
#include "module/json.h"
#include "module/map_limits.h"

// Validation that needs no map. It also normalizes each value, so a handler reads only checked data: the `number` of a
// choice is its index.
namespace clustermap::module {

using map::Documentation, map::Field, map::ValueType, map::kRequired, map::kOptional;
using map::kBoolean, map::kInteger, map::kList, map::kString, map::kUnsigned;

// Refuses unknown, duplicate, missing and invalid members. The two lists have at most 64 fields in all.
Status validate_fields(JsonValue& object, std::span<const Field> fields, std::span<const Field> common_fields = {});
// The message of an error is a predicate, such as "must be a string".
Status validate_value(JsonValue& value, const ValueType& type);

Error make_value_error(const auto&... expectation) {
  return make_error(kInvalidArgument, "", "must be ", expectation...);
}

// A string with a syntax of its own.
consteval ValueType make_string_type(Documentation syntax, Status (*validate_string)(JsonValue&)) {
  return {.kind = ValueType::Kind::kString, .syntax = syntax, .validate_value = validate_string};
}

Status validate_name(JsonValue& value);
Status validate_name_or_empty(JsonValue& value);
// Sets `text`, also for an integer.
Status validate_instance_id(JsonValue& value);
// Sets `text` to the decoded key.
Status validate_public_key(JsonValue& value);

inline constexpr ValueType kName{
    .kind = ValueType::Kind::kString,
    .name = "Name",
    .syntax = "1 to 128 characters from `A-Z a-z 0-9 _ . - : @ +`; the first is a letter, a digit or `_`. Case matters",
    .pattern = "^[A-Za-z0-9_][A-Za-z0-9_.:@+-]*$",
    .minimum = 1,
    .maximum = map::kMaxNameBytes,
    .validate_value = validate_name};
inline constexpr ValueType kNameOrEmpty = make_string_type("A [name](#values), or `\"\"`", validate_name_or_empty);
inline constexpr ValueType kInstanceId{.kind = ValueType::Kind::kString,
                                       .name = "InstanceId",
                                       .syntax = "A name, or an unsigned integer that stands for its decimal text",
                                       .validate_value = validate_instance_id,
                                       .accepts_integer = true};
inline constexpr ValueType kPublicKey{.kind = ValueType::Kind::kString,
                                      .name = "PublicKey",
                                      .syntax =
                                          "The 32 bytes of an Ed25519 key in base64. A point of small order, such as "
                                          "all zeros, is refused, and one that is already stored authenticates no one",
                                      .validate_value = validate_public_key};
inline constexpr ValueType kDaemonId{.kind = ValueType::Kind::kInteger, .name = "DaemonId", .maximum = kMaxDaemonId};
inline constexpr ValueType kSeconds{
    .kind = ValueType::Kind::kInteger, .name = "Seconds", .minimum = 1, .maximum = kMaxTtlSeconds};
inline constexpr const ValueType& kPgNumber = kInteger<0, kMaxPgCount - 1>;

}  // namespace clustermap::module
