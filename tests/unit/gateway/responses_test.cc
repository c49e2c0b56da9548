#include "gateway/responses.h"

#include <gmock/gmock.h>

namespace clustermap::gateway {
namespace {

TEST(ResponsesTest, ReplacesInvalidUtf8) {
  EXPECT_EQ(Json::parse(make_json_response({{"text", "a\xff\xc3"}}).body)["text"], "a\uFFFD\uFFFD");
}

TEST(ResponsesTest, MergesObjects) {
  EXPECT_EQ(merge_json_response({{"epoch", 1}}, R"({"items":[]})").body, "{\"epoch\":1,\"items\":[]}\n");
  EXPECT_EQ(merge_json_response({{"epoch", 1}}, "{}").body, "{\"epoch\":1}\n");
}

TEST(ResponsesTest, ShowsATokenHashOnlyToAnAdmin) {
  for (const std::string body :
       {R"({"type":"token.create","token_sha256":"c0ffee"})", R"({"type":"token.create","hash":"c0ffee)",
        R"({"type":"\u0074oken\u002ecreate","token_sh\u0061256":"c0ffee"})"}) {
    Json item{{"detail", body}, {"error", {{"message", body}}}};
    add_command_body(item, body, {.is_admin = true});
    EXPECT_EQ(item["body"], body);
    add_command_body(item, body, {.is_admin = false});
    EXPECT_THAT(item.dump(), testing::Not(testing::HasSubstr("c0ffee")));
  }
}

}  // namespace
}  // namespace clustermap::gateway
