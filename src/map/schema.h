#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/result.h"
#include "map/json_value.h"

// Declarations of the fields of commands, read parameters and items. The module validates input and writes items by
// them, and scripts/generate-api derives the OpenAPI document, the Python types, clustermapctl and the reference.
namespace clustermap::map {

// Text for the generator. WebAssembly omits it, so that it adds to no instance's memory.
#ifdef __wasm__
struct Documentation {
  constexpr Documentation() = default;
  consteval Documentation(const char*) {}
};
#else
using Documentation = std::string_view;
#endif

struct Field;

struct ValueType {
  // A kChoice is a string from `choices`, and a kDictionary is an object with arbitrary keys.
  enum class Kind : uint8_t { kBoolean, kInteger, kNumber, kString, kChoice, kList, kDictionary, kObject };

  Kind kind;
  // Of its OpenAPI schema and its Python type. clustermapctl selects a parser by it.
  Documentation name;
  Documentation syntax;
  Documentation pattern;
  // Bound a number, the bytes of a string, or the element count. `maximum` 0 means no bounds.
  uint64_t minimum = 0;
  uint64_t maximum = 0;
  std::span<const std::string_view> choices;
  const ValueType* element = nullptr;
  std::span<const Field> fields;
  // Replaces the validation of `kind`, and may normalize the value. Its error message is a predicate, such as
  // "must be a string", to which the caller prepends the field's name.
  Status (*validate_value)(JsonValue& value) = nullptr;
  bool accepts_integer = false;  // For a kString.
  bool is_secret = false;        // Only an admin sees the body of a command that has such a field.
};

// In an item, a kOptional field is omitted and a kNullable one is null if its value is zero or empty.
enum Presence : uint8_t { kRequired, kOptional, kNullable };

struct Field {
  std::string_view name;
  const ValueType& type;
  Documentation description = {};
  Presence presence = kRequired;
};

inline constexpr ValueType kBoolean{.kind = ValueType::Kind::kBoolean};
inline constexpr ValueType kNumber{.kind = ValueType::Kind::kNumber};
inline constexpr ValueType kString{.kind = ValueType::Kind::kString};
template <uint64_t kMinimum, uint64_t kMaximum>
inline constexpr ValueType kInteger{.kind = ValueType::Kind::kInteger, .minimum = kMinimum, .maximum = kMaximum};
inline constexpr const ValueType& kUnsigned = kInteger<0, INT64_MAX>;
// The elements of a list in a command are distinct.
template <const ValueType& kElement, size_t kMaxCount = 0, size_t kMinCount = 1>
inline constexpr ValueType kList{
    .kind = ValueType::Kind::kList, .minimum = kMinCount, .maximum = kMaxCount, .element = &kElement};

consteval ValueType make_choice_type(Documentation name, std::span<const std::string_view> choices) {
  return {.kind = ValueType::Kind::kChoice, .name = name, .choices = choices};
}

// Indexed by fb::Role, fb::FailureDomain, fb::Grant::access - 1 and Section.
inline constexpr std::array<std::string_view, 6> kRoleNames = {"reader", "orchestrator", "operator",
                                                               "admin",  "enroller",     "backup"};
inline constexpr std::array<std::string_view, 3> kFailureDomainNames = {"host", "rack", "site"};
inline constexpr std::array<std::string_view, 3> kAccessNames = {"r", "w", "rw"};
inline constexpr std::array<std::string_view, 3> kSectionNames = {"topology", "pools", "access"};
inline constexpr std::array<std::string_view, 8> kFlagNames = {"noout", "nodown",     "noup",      "noin",
                                                               "pause", "nobackfill", "norecover", "autobalance"};

// Indexed by fb::DownReason.
inline constexpr std::array<std::string_view, 7> kDownReasonNames = {
    "unknown", "reports", "beacon_timeout", "shutdown", "marked_down", "replaced", "never_booted"};
inline constexpr size_t kMaxDownReporterCount = 4;

inline constexpr ValueType kDownReasonChoice = make_choice_type("DownReason", kDownReasonNames);
// Indexed by fb::ObjectHash.
inline constexpr std::array<std::string_view, 2> kObjectHashNames = {"xxh64", "rjenkins"};
inline constexpr ValueType kObjectHashChoice = make_choice_type("ObjectHash", kObjectHashNames);
inline constexpr ValueType kRoleChoice = make_choice_type("Role", kRoleNames);
inline constexpr ValueType kFailureDomainChoice = make_choice_type("FailureDomain", kFailureDomainNames);
inline constexpr ValueType kAccessChoice = make_choice_type("Access", kAccessNames);
inline constexpr ValueType kSectionChoice = make_choice_type("SectionName", kSectionNames);
inline constexpr ValueType kFlagChoice = make_choice_type("FlagName", kFlagNames);

inline constexpr uint32_t kMaxErasureK = 24;
inline constexpr uint32_t kMaxErasureM = 8;
inline constexpr Field kErasureFields[] = {{"k", kInteger<2, kMaxErasureK>, "The number of data shards"},
                                           {"m", kInteger<1, kMaxErasureM>, "The number of parity shards"}};
inline constexpr ValueType kErasure{.kind = ValueType::Kind::kObject, .name = "Erasure", .fields = kErasureFields};

}  // namespace clustermap::map
