// The traits that a dry run declares.
#include "module_support/sandboxed_map.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

std::string describe_traits(const pb::CommandTraits& traits) {
  return std::string(traits.needs_exact_epoch() ? "epoch " : "") + (traits.sets_token_lifetime() ? "lifetime " : "") +
         (traits.may_vacate_scope() ? "scope " : "");
}

std::string describe_declared_traits(SandboxedMap& map, const std::string& body) {
  const pb::InvocationResult result = map.run_operation(pb::Invocation::ADMIT, make_command(body));
  return result.has_traits() ? describe_traits(result.traits()) : "none: " + result.error().message();
}

TEST(CommandTraitsTest, TheModuleDeclaresThemAlsoIfTheDryRunIsRejected) {
  SandboxedMap map{make_small_map()};
  const std::string token = R"("name": "a", "token_sha256": ")" + std::string(64, '1') + '"';
  const std::pair<std::string, std::string_view> cases[] = {
      {R"({"type": "daemon.mark_out", "id": 0})", ""},
      {R"({"type": "daemon.mark_lost", "id": 999})", "epoch "},
      {R"({"type": "daemon.remove", "id": 0})", "epoch scope "},
      {R"({"type": "daemon.update", "id": 0, "host": "other"})", "scope "},
      {R"({"type": "token.create", "role": "reader", )" + token + "}", ""},
      {R"({"type": "token.create", "role": "reader", "ttl_seconds": 60, )" + token + "}", "lifetime "},
      {R"({"type": "token.rotate", "overlap_seconds": 60, )" + token + "}", "lifetime "},
      {R"({"type": "batch", "commands": [{"type": "host.move", "host": "a", "rack": "b"},
                                         {"type": "daemon.mark_lost", "id": 0}]})",
       "epoch scope "},
  };
  for (const auto& [body, expected_traits] : cases) {
    EXPECT_EQ(describe_declared_traits(map, body), expected_traits) << body;
  }
}

TEST(CommandTraitsTest, CommandsOnOneClientOrDaemonHaveOneSubject) {
  SandboxedMap map{make_small_map()};
  const auto get_subject = [&](const std::string& body) {
    return map.run_operation(pb::Invocation::ADMIT, make_command(body)).traits().subject_hash();
  };
  const uint32_t subject = get_subject(R"({"type": "client.revoke", "name": "a"})");
  EXPECT_NE(subject, 0);
  EXPECT_EQ(get_subject(R"({"type": "blocklist.add", "client": "a", "instance_id": "1"})"), subject);
  EXPECT_EQ(get_subject(R"({"type": "batch", "commands": [{"type": "client.revoke", "name": "a"}]})"), subject);
  EXPECT_NE(get_subject(R"({"type": "client.revoke", "name": "b"})"), subject);
  EXPECT_NE(get_subject(R"({"type": "daemon.mark_out", "id": 0})"),
            get_subject(R"({"type": "daemon.mark_out", "id": 1})"));
}

TEST(CommandTraitsTest, DeclaredTraitsDoNotDependOnTheTextOfTheBody) {
  SandboxedMap map{make_small_map()};
  EXPECT_EQ(describe_declared_traits(map, R"({"type": "daemon.mark\u005flost", "id": 0})"), "epoch ");
  EXPECT_EQ(describe_declared_traits(
                map, R"({"type": "attribute.set", "scope": "cluster", "key": "a", "value": "mark_lost"})"),
            "");
}

}  // namespace
}  // namespace clustermap::module_support
