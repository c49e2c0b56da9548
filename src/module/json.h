#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace clustermap::module {

// A node of a request. Unlike nlohmann::json, it keeps duplicate keys, which validation refuses.
struct JsonValue {
  // kReal is any number other than an unsigned 64-bit integer.
  enum class Kind : uint8_t { kNull, kBoolean, kUnsigned, kReal, kString, kArray, kObject };

  const JsonValue* find_member(std::string_view name) const;
  bool has_member(std::string_view name) const { return find_member(name) != nullptr; }
  // The member must exist.
  const JsonValue& get_member(std::string_view name) const { return *find_member(name); }
  std::string_view get_text(std::string_view name, std::string_view fallback = {}) const;
  uint64_t get_number(std::string_view name, uint64_t fallback = 0) const;

  uint64_t number = 0;  // For kUnsigned and kBoolean.
  double real = 0;      // For kUnsigned and kReal.
  std::string key;      // For a member of an object.
  std::string text;
  std::vector<JsonValue> children;
  Kind kind = Kind::kNull;
};

// Parses `body` in bounded depth, memory and fuel. An exceeded limit is `invalid_argument` with the field at which
// parsing stopped; if that field is in a batch, calls set_batch_index().
Result<JsonValue> parse_json(std::string_view body);

}  // namespace clustermap::module
