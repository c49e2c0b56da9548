#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace clustermap::map {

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

inline const JsonValue* JsonValue::find_member(std::string_view name) const {
  for (const JsonValue& member : children) {
    if (member.key == name) return &member;
  }
  return nullptr;
}

inline std::string_view JsonValue::get_text(std::string_view name, std::string_view fallback) const {
  const JsonValue* member = find_member(name);
  return member == nullptr ? fallback : member->text;
}

inline uint64_t JsonValue::get_number(std::string_view name, uint64_t fallback) const {
  const JsonValue* member = find_member(name);
  return member == nullptr ? fallback : member->number;
}

}  // namespace clustermap::map
