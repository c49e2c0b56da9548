#pragma once

#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace clustermap::map {

// Streams JSON text without building a document, whose nodes would exceed the module's memory limit.
// The caller balances the begin and end calls.
class JsonWriter {
 public:
  void begin_object() { begin_container('{'); }
  void end_object() { end_container('}'); }
  void begin_array() { begin_container('['); }
  void end_array() { end_container(']'); }
  JsonWriter& write_key(std::string_view key);

  // Writes each control character, and each byte that is not valid UTF-8, as \u00XX, so any bytes give valid JSON.
  void write_value(std::string_view text);
  void write_value(std::nullopt_t) { write_literal("null"); }
  template <std::integral Integer>
  void write_value(Integer value) {
    if constexpr (std::same_as<Integer, bool>) {
      write_literal(value ? "true" : "false");
    } else {
      write_literal(std::to_string(value));
    }
  }
  template <typename Value>
  void write_value(const std::optional<Value>& value) {
    value ? write_value(*value) : write_value(std::nullopt);
  }
  // Writes `millionths` / 1,000,000 exactly.
  void write_decimal(uint64_t millionths);

  template <typename Value>
  void write_field(std::string_view key, const Value& value) {
    write_key(key).write_value(value);
  }
  // Writes null if `value` is zero or empty.
  template <typename Value>
  void write_nullable_field(std::string_view key, const Value& value) {
    value == Value() ? write_field(key, std::nullopt) : write_field(key, value);
  }

  const std::string& get_text() const { return text_; }

 private:
  void begin_container(char bracket);
  void end_container(char bracket);
  void begin_value();
  void write_literal(std::string_view literal);

  std::string text_;
  bool needs_comma_ = false;
};

}  // namespace clustermap::map
