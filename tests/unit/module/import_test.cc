#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class ImportTest : public ModuleTest {
 protected:
  std::string advance_import(json step, std::string_view principal = "operator", json commands = json::array()) {
    step["id"] = "a";
    if (!step.contains("if_version")) step["if_version"] = get_item("/v1/checkpoints/a")["version"];
    json batch = make_batch(std::move(commands));
    batch["import"] = std::move(step);
    return apply_json(batch, principal);
  }
};

TEST_F(ImportTest, BatchThatAnotherHasOvertakenIsRejected) {
  ASSERT_EQ(advance_import({{"if_version", 0}, {"command_digests", "aaaaaaaa"}}), "applied");
  EXPECT_EQ(advance_import({{"if_version", 0}}), "version_mismatch import.if_version");
  EXPECT_EQ(advance_import({{"command_digests", "short"}}), "invalid_argument import.command_digests");
  EXPECT_EQ(
      advance_import({{"command_digests", "bbbbbbbb"}}, "operator", R"([{"type": "daemon.mark_in", "id": 99}])"_json),
      "not_found id");
  EXPECT_EQ(get_item("/v1/checkpoints/a")["command_digests"], "aaaaaaaa");
  EXPECT_EQ(apply_json(make_batch(json::array())), "invalid_argument commands");
}

TEST_F(ImportTest, DigestsAreKeptInOrderAcrossRecords) {
  ASSERT_EQ(advance_import({{"if_version", 0}}), "applied");
  std::string expected;
  for (const size_t count : {1, 249, 1000, 7}) {
    std::string digests;
    for (size_t index = 0; index < count; ++index) digests += fmt::format("{:08}", expected.size() + index);
    ASSERT_EQ(advance_import({{"command_digests", digests}}), "applied");
    expected += digests;
  }
  EXPECT_EQ(get_item("/v1/checkpoints/a")["command_digests"], expected);
  ASSERT_EQ(advance_import({{"closed", true}}), "applied");
  EXPECT_EQ(list_field("/v1/checkpoints?closed=true", "applied_count"), json{1257});
  EXPECT_EQ(list_field("/v1/checkpoints?closed=false", "id"), json::array());
}

TEST_F(ImportTest, OperatorContinuesTheImportOfALowerRoleOnlyOnRequest) {
  EXPECT_EQ(advance_import({{"if_version", 0}}, "reader"), "forbidden import");
  ASSERT_EQ(advance_import({{"if_version", 0}}, "orchestrator"), "applied");
  EXPECT_EQ(advance_import(json::object(), "operator"), "failed_precondition import.id");
  EXPECT_EQ(advance_import({{"takes_over", true}}, "operator"), "applied");
  EXPECT_EQ(advance_import({{"takes_over", true}}, "orchestrator"), "failed_precondition import.id");
  EXPECT_EQ(advance_import(json::object(), "admin"), "applied");
}

}  // namespace
}  // namespace clustermap::module_support
