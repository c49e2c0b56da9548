#include "gateway/commands/command_declarations.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace clustermap::gateway {
namespace {

using nlohmann::json;

#include "gateway/commands/command_declarations.inc"

constexpr size_t kMaxPriorityBodyBytes = 1024;

bool contains_name(const auto& names, std::string_view name) {
  return std::ranges::find(names, name) != std::end(names);
}

// Sees every key, also a repeated one, and builds no document.
// NOLINTBEGIN(readability-identifier-naming): the names are those of nlohmann::json.
struct RequestScanner final : json::json_sax_t {
  bool key(string_t& name) override {
    is_type_next = name == "type";
    has_secret |= contains_name(kSecretFieldNames, name);
    return true;
  }
  bool string(string_t& text) override {
    if (!std::exchange(is_type_next, false) || text == "batch") return true;
    (contains_name(kPriorityCommandNames, text) ? has_priority_command : has_other_command) = true;
    has_secret |= contains_name(kSecretCommandNames, text);
    return true;
  }
  bool null() override { return true; }
  bool boolean(bool) override { return true; }
  bool number_integer(number_integer_t) override { return true; }
  bool number_unsigned(number_unsigned_t) override { return true; }
  bool number_float(number_float_t, const string_t&) override { return true; }
  bool binary(binary_t&) override { return true; }
  bool start_object(size_t) override { return true; }
  bool end_object() override { return true; }
  bool start_array(size_t) override { return true; }
  bool end_array() override { return true; }
  bool parse_error(size_t, const std::string&, const json::exception&) override { return false; }

  bool is_type_next = false;
  bool has_priority_command = false;
  bool has_other_command = false;
  bool has_secret = false;
};
// NOLINTEND(readability-identifier-naming)

}  // namespace

bool is_priority_request(std::string_view body) {
  RequestScanner scanner;
  return body.size() <= kMaxPriorityBodyBytes && json::sax_parse(body, &scanner) && scanner.has_priority_command &&
         !scanner.has_other_command;
}

bool may_contain_secret(std::string_view body) {
  RequestScanner scanner;
  return !body.empty() && (!json::sax_parse(body, &scanner) || scanner.has_secret);
}

}  // namespace clustermap::gateway
