#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class TokenScopeTest : public ModuleTest {
 protected:
  std::string create_token(const char* name, const json& fields = json::object()) {
    json command{
        {"type", "token.create"}, {"name", name}, {"role", "orchestrator"}, {"token_sha256", make_token_hash(name)}};
    command.update(fields);
    return apply_json(command);
  }

  std::string grant_client(const char* principal, const char* name, const char* pool = "volumes") {
    return apply_json({{"type", "client.grant"},
                       {"name", name},
                       {"public_keys", {make_public_key(map.command_index)}},
                       {"pools", {{pool, "rw"}}}},
                      principal);
  }

  std::string revoke_client(const char* principal, const char* name) {
    return apply_json({{"type", "client.revoke"}, {"name", name}}, principal);
  }

  std::string fence_client(const char* principal, const char* name, const char* type = "blocklist.add") {
    return apply_json({{"type", type}, {"client", name}, {"instance_id", "1"}}, principal);
  }
};

TEST_F(TokenScopeTest, AnOrchestratorCannotChangeTheClientOfAnother) {
  ASSERT_EQ(create_token("other"), "applied");
  ASSERT_EQ(grant_client("orchestrator", "vm-a"), "applied");
  EXPECT_EQ(grant_client("other", "vm-a"), "forbidden name");
  EXPECT_EQ(revoke_client("other", "vm-a"), "forbidden name");
  EXPECT_EQ(fence_client("other", "vm-a"), "applied");
  EXPECT_EQ(grant_client("operator", "vm-a"), "applied");
  EXPECT_EQ(get_item("/v1/clients/vm-a")["owner"], "orchestrator");
  EXPECT_EQ(grant_client("orchestrator", "vm-a"), "applied");
}

TEST_F(TokenScopeTest, AnOrchestratorCannotRemoveOrShortenAFenceOfTheClientOfAnother) {
  ASSERT_EQ(create_token("other"), "applied");
  ASSERT_EQ(grant_client("orchestrator", "vm-a"), "applied");
  const json short_fence{
      {"type", "blocklist.add"}, {"client", "vm-a"}, {"instance_id", "1"}, {"ttl_seconds", 1}, {"force", true}};
  EXPECT_EQ(apply_json(short_fence, "other"), "applied");
  EXPECT_EQ(fence_client("other", "vm-a"), "applied");
  EXPECT_EQ(apply_json(short_fence, "other"), "forbidden client");
  EXPECT_EQ(fence_client("other", "vm-a", "blocklist.remove"), "forbidden client");
  EXPECT_EQ(apply_json(short_fence, "orchestrator"), "applied");
  EXPECT_EQ(fence_client("orchestrator", "vm-a", "blocklist.remove"), "applied");
}

TEST_F(TokenScopeTest, OwnershipEndsWithTheTokenAndAClientWithoutOwnerStaysShared) {
  ASSERT_EQ(create_token("other"), "applied");
  ASSERT_EQ(create_token("third"), "applied");
  EXPECT_EQ(grant_client("other", "vm-0"), "applied");
  EXPECT_EQ(grant_client("third", "vm-0"), "applied");
  ASSERT_EQ(grant_client("orchestrator", "vm-a"), "applied");
  ASSERT_EQ(apply_text(R"({"type": "token.revoke", "name": "orchestrator"})"), "applied");
  EXPECT_EQ(grant_client("other", "vm-a"), "applied");
  EXPECT_EQ(grant_client("third", "vm-a"), "forbidden name");
}

TEST_F(TokenScopeTest, ATokenOwnsTheClientsThatNamedItBeforeItsCreation) {
  ASSERT_EQ(apply_json({{"type", "client.grant"},
                        {"name", "vm-a"},
                        {"public_keys", {make_public_key(1)}},
                        {"pools", json::object()},
                        {"owner", "later"}}),
            "applied");
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(create_token("later"), "applied");
    ASSERT_EQ(fence_client("later", "vm-a"), "applied");
    EXPECT_EQ(fence_client("orchestrator", "vm-a", "blocklist.remove"), "forbidden client");
    EXPECT_EQ(revoke_client("orchestrator", "vm-a"), "forbidden name");
    ASSERT_EQ(apply_text(R"({"type": "token.revoke", "name": "later"})"), "applied");
  }
}

TEST_F(TokenScopeTest, AFinalizationStartsTheOwnershipThatAnEarlierReleaseOmitted) {
  ASSERT_EQ(create_token("other"), "applied");
  ASSERT_EQ(grant_client("other", "vm-a"), "applied");
  map.records.delete_record("s/owner/other");
  map.records = *map.migrate_records();
  EXPECT_EQ(revoke_client("orchestrator", "vm-a"), "forbidden name");
}

TEST_F(TokenScopeTest, TheFencesOfARevokedClientKeepTheirOwner) {
  ASSERT_EQ(create_token("other"), "applied");
  ASSERT_EQ(grant_client("other", "vm-a"), "applied");
  ASSERT_EQ(fence_client("orchestrator", "vm-a"), "applied");
  ASSERT_EQ(revoke_client("operator", "vm-a"), "applied");
  const json short_fence{
      {"type", "blocklist.add"}, {"client", "vm-a"}, {"instance_id", "1"}, {"ttl_seconds", 1}, {"force", true}};
  EXPECT_EQ(apply_json(short_fence, "orchestrator"), "forbidden client");
  EXPECT_EQ(fence_client("orchestrator", "vm-a", "blocklist.remove"), "forbidden client");
  EXPECT_EQ(fence_client("other", "vm-a", "blocklist.remove"), "applied");
  EXPECT_FALSE(map.records.find_record("s/fence-owner/vm-a"));

  // A fence that follows the revocation.
  ASSERT_EQ(fence_client("other", "vm-a"), "applied");
  EXPECT_EQ(fence_client("orchestrator", "vm-a", "blocklist.remove"), "forbidden client");
  // The name is free, and its fences go to the next owner.
  EXPECT_EQ(grant_client("orchestrator", "vm-a"), "applied");
  EXPECT_FALSE(map.records.find_record("s/fence-owner/vm-a"));
  EXPECT_EQ(fence_client("other", "vm-a", "blocklist.remove"), "forbidden client");
}

TEST_F(TokenScopeTest, AFinalizationDeletesTheFenceOwnersThatAnEarlierReleaseLeft) {
  ASSERT_EQ(create_token("other"), "applied");
  for (const char* name : {"granted", "revoked"}) {
    ASSERT_EQ(grant_client("operator", name), "applied");
    ASSERT_EQ(fence_client("operator", name), "applied");
  }
  ASSERT_EQ(revoke_client("operator", "revoked"), "applied");
  const std::string pools(*map.records.find_record("s/fence-pools/revoked"));
  for (const std::string name : {"granted", "lifted", "revoked"}) {
    map.records.put_record("s/fence-owner/" + name, "other");
    map.records.put_record("s/fence-pools/" + name, pools);
  }
  map.records = *map.migrate_records();
  for (const std::string prefix : {"s/fence-owner/", "s/fence-pools/"}) {
    EXPECT_FALSE(map.records.find_record(prefix + "granted"));
    EXPECT_FALSE(map.records.find_record(prefix + "lifted"));
    EXPECT_TRUE(map.records.find_record(prefix + "revoked"));
  }
  ASSERT_EQ(revoke_client("operator", "granted"), "applied");
  EXPECT_EQ(fence_client("orchestrator", "granted", "blocklist.remove"), "applied");
}

TEST_F(TokenScopeTest, AFinalizationReservesTheFencesThatMayHaveChangedTheirOwnerSinceTheRollback) {
  ASSERT_EQ(create_token("other"), "applied");
  for (const char* name : {"unchanged", "granted", "replaced"}) {
    ASSERT_EQ(grant_client("other", name), "applied");
    ASSERT_EQ(fence_client("other", name), "applied");
    ASSERT_EQ(revoke_client("other", name), "applied");
  }
  const std::string pools(*map.records.find_record("s/fence-pools/granted"));
  // As a rollback from release 0.5 to 0.4 has done.
  map.records.put_record("s/fence-scope-index", std::to_string(map.command_index));
  ASSERT_EQ(create_token("third"), "applied");
  ASSERT_EQ(grant_client("third", "granted"), "applied");
  ASSERT_EQ(revoke_client("third", "granted"), "applied");
  ASSERT_EQ(fence_client("operator", "replaced", "blocklist.remove"), "applied");
  ASSERT_EQ(fence_client("third", "replaced"), "applied");
  // The module of release 0.4 would have kept these.
  for (const std::string name : {"granted", "replaced"}) {
    map.records.put_record("s/fence-owner/" + name, "other");
    map.records.put_record("s/fence-pools/" + name, pools);
  }
  map.records = *map.migrate_records({3, 5});
  for (const char* name : {"granted", "replaced"}) {
    EXPECT_FALSE(map.records.find_record(std::string("s/fence-pools/") + name));
    EXPECT_EQ(fence_client("other", name, "blocklist.remove"), "forbidden client");
    EXPECT_EQ(fence_client("orchestrator", name, "blocklist.remove"), "forbidden client");
    EXPECT_EQ(fence_client("operator", name, "blocklist.remove"), "applied");
  }
  EXPECT_TRUE(map.records.find_record("s/fence-pools/unchanged"));
  EXPECT_EQ(fence_client("third", "unchanged", "blocklist.remove"), "forbidden client");
  EXPECT_EQ(fence_client("other", "unchanged", "blocklist.remove"), "applied");
}

TEST_F(TokenScopeTest, AnEnrollerCannotChangeTheRackOfAnAgent) {
  ASSERT_EQ(create_token("installer", {{"role", "enroller"}}), "applied");
  json command{{"type", "agent.add"}, {"host", "hypervisor"}, {"public_key", make_public_key(1)}, {"rack", "first"}};
  EXPECT_EQ(apply_json(command, "installer"), "applied");
  EXPECT_EQ(apply_json(command, "installer"), "applied");
  for (const char* rack : {"second", ""}) {
    command["rack"] = rack;
    EXPECT_EQ(apply_json(command, "installer"), "forbidden host");
  }
  command.erase("rack");
  EXPECT_EQ(apply_json(command, "installer"), "applied");
}

TEST_F(TokenScopeTest, TheTokenLimitCountsNamesAndExemptsTheLocalAdministrator) {
  for (size_t count = list_field("/v1/tokens", "name").size(); count < 500; ++count) {
    const std::string name = fmt::format("token{}", count);
    ASSERT_EQ(create_token(name.c_str()), "applied") << name;
    const json rotation{{"type", "token.rotate"},
                        {"name", name},
                        {"token_sha256", make_token_hash(name + "-2")},
                        {"overlap_seconds", 1}};
    ASSERT_EQ(apply_json(rotation), "applied") << name;
  }
  EXPECT_EQ(create_token("excess"), "limit_exceeded name");
  const json recovery{{"type", "token.create"},
                      {"name", "recovered"},
                      {"role", "admin"},
                      {"token_sha256", make_token_hash("recovered")}};
  EXPECT_EQ(apply_json(recovery, kLocalPrincipal), "applied");
}

TEST_F(TokenScopeTest, APrefixLimitsEveryCommandAndOverridesOwnership) {
  ASSERT_EQ(create_token("tenant", {{"client_prefix", "t1-"}}), "applied");
  ASSERT_EQ(create_token("everything", {{"client_prefix", ""}}), "applied");
  ASSERT_EQ(grant_client("orchestrator", "t1-a"), "applied");
  EXPECT_EQ(grant_client("tenant", "t1-a"), "applied");
  EXPECT_EQ(fence_client("tenant", "t1-a"), "applied");
  EXPECT_EQ(grant_client("tenant", "t2-a"), "forbidden name");
  EXPECT_EQ(revoke_client("tenant", "vm-0"), "forbidden name");
  EXPECT_EQ(fence_client("tenant", "vm-0"), "forbidden client");
  EXPECT_EQ(fence_client("tenant", "vm-0", "blocklist.remove"), "forbidden client");
  const json address_fence{{"type", "blocklist.add"}, {"address", "192.0.2.7"}};
  EXPECT_EQ(apply_json(make_batch(json::array({address_fence})), "tenant"), "forbidden");
  EXPECT_EQ(apply_json(address_fence, "everything"), "applied");
  EXPECT_EQ(revoke_client("everything", "t1-a"), "applied");
}

TEST_F(TokenScopeTest, PoolsLimitTheOldAndTheNewGrants) {
  EXPECT_EQ(create_token("tenant", {{"pools", {"absent"}}}), "not_found pools");
  EXPECT_EQ(create_token("tenant", {{"pools", {"archive"}}, {"role", "admin"}}), "invalid_argument pools");
  ASSERT_EQ(create_token("tenant", {{"pools", {"archive"}}}), "applied");
  EXPECT_EQ(grant_client("tenant", "vm-a", "archive"), "applied");
  EXPECT_EQ(grant_client("tenant", "vm-a", "volumes"), "forbidden pools");
  EXPECT_EQ(grant_client("tenant", "vm-0", "archive"), "forbidden");
  EXPECT_EQ(fence_client("tenant", "vm-0"), "forbidden");
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "archive", "new_name": "cold"})"), "applied");
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "new_name": "archive"})"), "applied");
  EXPECT_EQ(grant_client("tenant", "vm-a", "cold"), "applied");
  EXPECT_EQ(grant_client("tenant", "vm-a", "archive"), "forbidden pools");
}

TEST_F(TokenScopeTest, ATokenExpiresAtApplyAndCannotReplaceTheLastAdmin) {
  ASSERT_EQ(create_token("temporary", {{"role", "admin"}, {"ttl_seconds", 60}}), "applied");
  EXPECT_EQ(apply_text(R"({"type": "token.revoke", "name": "admin"})", "temporary"), "unsafe_change name");
  EXPECT_EQ(grant_client("temporary", "vm-a"), "applied");
  map.timestamp_ms += 60'000;
  EXPECT_EQ(grant_client("temporary", "vm-a"), "forbidden");
}

TEST_F(TokenScopeTest, NoMigrationLeadsBackToRelease05) {
  EXPECT_THAT(map.migrate_records({5, 4}).error().message, testing::HasSubstr("release 0.5"));
}

}  // namespace
}  // namespace clustermap::module_support
