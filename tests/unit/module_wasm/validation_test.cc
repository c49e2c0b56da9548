#include "module_support/sandboxed_map.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

constexpr size_t kMaxBodyBytes = 1 << 20;
constexpr std::string_view kPlaceholder = R"("PLACEHOLDER")";

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

// JSON texts that no field accepts.
std::vector<std::string> make_bad_values() {
  return {R"("")",
          "[]",
          "null",
          "-1",
          "-0.5",
          "-9223372036854775809",
          "9223372036854775808",
          "18446744073709551616",
          "1e308",
          "1e999",
          "1e-320",
          R"("a\u0000b")",
          R"("\u0000")",
          R"("192.0.2.7\u0000")",
          R"("a/b")",
          R"("\u00e9 ")",
          "[null]",
          "[[1]]",
          R"({"": null})",
          R"({"a\u0000": "r"})",
          repeat_text("9", 500'000),
          '"' + repeat_text("a", 500'000) + '"',
          "[" + repeat_text("1,", 250'000) + "1]",
          repeat_text("[", 250'000) + repeat_text("]", 250'000)};
}

// The few fields for which one of those values is valid.
bool is_exception(const json& type, std::string_view path, std::string_view value) {
  const bool is_unsigned = value == "9223372036854775808";
  if (path == "/instance_id" || path.starts_with("/instance_ids/")) return is_unsigned;
  if (path == "/instance_ids") return value == "[]";
  if (path.starts_with("/instance_keys/")) return value == R"("")";
  if (path == "/rack") return value == R"("")" && (type == "relay.add" || type == "agent.add");
  if (path == "/site" && type == "rack.move") return value == R"("")";
  if (path == "/sites") return value == "[]";
  if (path.starts_with("/daemons/") && (type == "override.set" || type == "override.balance")) return value == "-1";
  if (path == "/key") return value == R"("a/b")";
  if (path == "/value") return is_unsigned || (value.starts_with('"') && value.size() < 100);
  if (path == "/rack" && type == "relay.add") return value == R"("")";
  return path == "/device_class" && value == R"("")" && (type == "daemon.update" || type == "pool.update");
}

// Returns the path of each field, and of each value inside one.
std::set<std::string> list_paths(const json& body) {
  std::set<std::string> paths = {"/force", "/if_version", "/inject"};
  for (const auto& member : body.items()) paths.insert("/" + member.key());
  for (const json leaves = body.flatten(); const auto& leaf : leaves.items()) paths.insert(leaf.key());
  return paths;
}

class ValidationTest : public testing::Test {
 protected:
  pb::InvocationResult admit_text(std::string_view body, std::string_view principal = "admin") {
    return sandboxed_map.run_operation(pb::Invocation::ADMIT, make_command(body, principal));
  }

  // Expects an error that names `field`, for `body` alone and after `sample` in a batch.
  void expect_invalid_field(const SampleCommand& sample, const std::string& body, const std::string& field) {
    const std::string batch = fmt::format(R"({{"type": "batch", "commands": [{}, {}]}})", sample.body.dump(), body);
    for (const bool is_batch : {false, true}) {
      const auto result = admit_text(is_batch ? batch : body, sample.principal);
      const pb::CommandError& error = result.error();
      SCOPED_TRACE(body.substr(0, 200) + " -> " + error.message());
      EXPECT_EQ(result.verdict(), pb::InvocationResult::INVALID);
      EXPECT_EQ(error.field().substr(0, error.field().find('.')), field);
      EXPECT_THAT(error.message(), testing::HasSubstr(field));
      EXPECT_EQ(error.has_command_index() && error.command_index() == 1, is_batch);
    }
  }

  SandboxedMap sandboxed_map{make_small_map()};
};

TEST_F(ValidationTest, BadValueInAnyFieldNamesThatField) {
  const std::vector<std::string> bad_values = make_bad_values();
  for (const SampleCommand& sample : make_sample_commands()) {
    for (const std::string& path : list_paths(sample.body)) {
      json body = sample.body;
      json& value = body[json::json_pointer(path)];
      const char* mistyped_value = value.is_string() ? "true" : R"("1")";
      value = json::parse(kPlaceholder);
      const auto expect_invalid_value = [&](std::string_view bad_value) {
        if (is_exception(sample.body["type"], path, bad_value)) return;
        std::string text = body.dump();
        text.replace(text.find(kPlaceholder), kPlaceholder.size(), bad_value);
        expect_invalid_field(sample, text, path.substr(1, path.find('/', 1) - 1));
      };
      expect_invalid_value(mistyped_value);
      std::ranges::for_each(bad_values, expect_invalid_value);
    }
  }
}

TEST_F(ValidationTest, UnknownAndDuplicateFieldsAreNamed) {
  for (const SampleCommand& sample : make_sample_commands()) {
    const std::string members = sample.body.dump().substr(1);
    expect_invalid_field(sample, R"({"comment": 1,)" + members, "comment");
    for (const auto& [field, value] : sample.body.items()) {
      expect_invalid_field(sample, fmt::format(R"({{"{}": {},{})", field, value.dump(), members), field);
    }
  }
  const std::string grant = fmt::format(R"({{"type": "client.grant", "name": "a", "public_keys": ["{}"],
                                             "pools": {{"volumes": "r", "volumes": "rw"}}}})",
                                        make_public_key(0));
  EXPECT_EQ(describe_result(admit_text(grant)), "invalid_argument pools");
}

TEST_F(ValidationTest, OmittedFieldIsOptionalOrNamed) {
  for (const SampleCommand& sample : make_sample_commands()) {
    for (const auto& member : sample.body.items()) {
      json body = sample.body;
      body.erase(member.key());
      const auto result = admit_text(body.dump(), sample.principal);
      EXPECT_NE(result.verdict(), pb::InvocationResult::FAULT) << body;
      if (result.verdict() != pb::InvocationResult::INVALID) continue;
      EXPECT_THAT(result.error().message(), testing::HasSubstr(member.key()));
    }
  }
}

TEST_F(ValidationTest, SyntaxErrorsAreMalformed) {
  const std::string valid_body = R"({"type": "daemon.mark_in", "id": 0})";
  for (const std::string& body :
       {std::string(), std::string("{'type': 1}"), std::string("\"\xff\""), valid_body + ",", valid_body + '\0' + "x",
        valid_body.substr(0, 20), '"' + std::string(kMaxBodyBytes - 1, 'a'), std::string(kMaxBodyBytes, '\n')}) {
    EXPECT_EQ(describe_result(admit_text(body)), "malformed_json") << body.substr(0, 50);
  }
  EXPECT_EQ(describe_result(admit_text("\xef\xbb\xbf\r\n" + valid_body + "\r\n")), "applied");
}

TEST_F(ValidationTest, BatchHoldsOneToAThousandPlainCommands) {
  const json command = R"({"type": "daemon.mark_in", "id": 0})"_json;
  const auto admit_batch = [this](const json& commands) {
    return describe_result(admit_text(make_batch(commands).dump()));
  };
  EXPECT_EQ(admit_batch(json(1000, command)), "applied");
  EXPECT_EQ(admit_batch(json(1001, command)), "invalid_argument commands");
  EXPECT_EQ(admit_batch(json::array()), "invalid_argument commands");
  EXPECT_EQ(admit_batch({command, 1}), "invalid_argument commands");
  EXPECT_EQ(admit_batch({command, make_batch({command, command})}), "invalid_argument commands");
}

TEST_F(ValidationTest, NoRepeatedValueExhaustsFuelOrMemory) {
  for (const std::string value : {"0", "0.1", "1e9", "1e-9", "[]", R"("")", R"({"":0})"}) {
    const std::string row = "[" + repeat_text(value + ",", 999) + "0]";
    for (const size_t row_count : {size_t{0}, kMaxBodyBytes / (row.size() + 1) - 2}) {
      const auto result = admit_text(fmt::format(R"({{"id": [{}{}]}})", repeat_text(row + ",", row_count), row));
      EXPECT_EQ(result.error().code(), "invalid_argument") << value << " " << result.error().message();
    }
  }
}

}  // namespace
}  // namespace clustermap::module_support
