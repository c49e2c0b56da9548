#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "module_support/command_generator.h"

namespace clustermap::module_support {

// Returns "applied", or "CODE FIELD".
inline std::string describe_result(const pb::InvocationResult& result) {
  if (!result.has_error()) return "applied";
  return result.error().code() + (result.error().field().empty() ? "" : " ") + result.error().field();
}

// Starts from make_small_map(), and checks the whole map after each test.
class ModuleTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(map.check_map().error().message(), ""); }

  std::string apply_text(std::string_view body, std::string_view principal = "admin") {
    return describe_result(map.run_operation(abi::Operation::kApply, make_command(body, principal)));
  }
  std::string apply_json(const json& body, std::string_view principal = "admin") {
    return apply_text(body.dump(), principal);
  }
  json get_item(std::string_view path) { return map.run_query(path)["item"]; }
  // Returns `field` of each element of the response's array `list`.
  json list_field(std::string_view target, const std::string& field, const std::string& list = "items") {
    json values = json::array();
    for (const json response = map.run_query(target); const json& item : response.at(list))
      values.push_back(item.at(field));
    return values;
  }
  // Expects `unsafe_change` on `field` without force, and success with it.
  void expect_force_required(json body, const std::string& field) {
    EXPECT_EQ(apply_json(body), "unsafe_change " + field) << body;
    body["force"] = true;
    EXPECT_EQ(apply_json(body), "applied") << body;
  }

  TestMap map = make_small_map();
};

// Matches a JSON object that has each member of the JSON text `expected`.
MATCHER_P(has_members, expected, "") {
  const json members = json::parse(expected);
  return std::ranges::all_of(members.get_ref<const json::object_t&>(), [&](const auto& member) {
    return arg.contains(member.first) && arg[member.first] == member.second;
  });
}

}  // namespace clustermap::module_support
