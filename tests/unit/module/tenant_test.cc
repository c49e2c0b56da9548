#include <random>

#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

json make_grant(const std::string& name, const json& pools = json::object()) {
  return {{"type", "client.grant"}, {"name", name}, {"public_keys", {make_public_key(7)}}, {"pools", pools}};
}

json make_key_change(const std::string& name) {
  return {{"type", "client.set_keys"}, {"name", name}, {"public_keys", {make_public_key(8)}}};
}

json make_attachment(const std::string& client) {
  return {
      {"type", "namespace.attach"}, {"pool", "archive"}, {"namespace", client}, {"client", client}, {"access", "rw"}};
}

json make_fence(const std::string& client) {
  return {{"type", "blocklist.add"}, {"client", client}, {"instance_id", "1"}};
}

json make_removal(uint64_t first_id, uint64_t last_id) {
  return {{"type", "snapshot.remove"}, {"pool", "archive"}, {"id", first_id}, {"last_id", last_id}};
}

const json kAllocation{{"type", "snapshot.allocate"}, {"pool", "archive"}};
const json kWholePool{{"archive", "rw"}};

// The tokens "red" and "blue" share the pool "archive". The parameter is true if they have prefixes.
class TenantTest : public ModuleTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    for (const std::string name : {"red", "blue"}) {
      json command{{"type", "token.create"},
                   {"name", name},
                   {"role", "orchestrator"},
                   {"pools", {"archive"}},
                   {"token_sha256", make_token_hash(name)}};
      if (GetParam()) command["client_prefix"] = name + "-";
      map.apply_valid_command(command);
      map.apply_valid_command(make_grant(name + "-1"), name);
    }
  }

  void revoke_other_tokens() {
    for (const char* name : {"red", "orchestrator"})
      map.apply_valid_command({{"type", "token.revoke"}, {"name", name}});
  }

  size_t count_snapshot_ranges() const {
    size_t count = 0;
    map.records.scan_records("s/snapshot-tenant/", {}, [&](auto, auto) { return ++count > 0; });
    return count;
  }
};

TEST_P(TenantTest, AClientWithoutPoolsIsOutsideTheScopeOfOtherTokens) {
  map.apply_valid_command(make_grant("vm"));
  for (const std::string name : {"vm", "red-1"}) {
    for (const json& command :
         {make_key_change(name), make_fence(name), make_attachment(name), make_grant(name, kWholePool)})
      EXPECT_THAT(apply_json(command, "blue"), testing::StartsWith("forbidden")) << command;
  }
  EXPECT_EQ(apply_json(make_key_change("blue-1"), "blue"), "applied");
  json grant = make_grant("blue-2");
  grant["owner"] = "blue";
  map.apply_valid_command(grant);
  EXPECT_EQ(apply_json(make_attachment("blue-2"), "blue"), "applied");
}

TEST_P(TenantTest, AGrantDoesNotTakeOverTheFencesOfAnotherPool) {
  map.apply_valid_command(make_batch({make_grant("blue-2", {{"volumes", "r"}}),
                                      make_fence("blue-2"),
                                      {{"type", "client.revoke"}, {"name", "blue-2"}}}));
  EXPECT_EQ(apply_json(make_grant("blue-2"), "blue"), "forbidden client");
}

TEST_P(TenantTest, APoolWithTheNamespaceOfAnotherTenantIsNotGranted) {
  ASSERT_EQ(apply_json(make_attachment("blue-1"), "blue"), "applied");
  EXPECT_EQ(apply_json(make_grant("blue-backup", kWholePool), "blue"), "applied");
  ASSERT_EQ(apply_json(make_attachment("red-1")), "applied");
  EXPECT_EQ(apply_json(make_grant("blue-1", kWholePool), "blue"), "forbidden pools");
  // A token may keep or reduce a grant, but not widen it.
  EXPECT_EQ(apply_json(make_key_change("blue-backup"), "blue"), "applied");
  EXPECT_EQ(apply_json(make_grant("blue-backup", {{"archive", "r"}}), "blue"), "applied");
  EXPECT_EQ(apply_json(make_grant("blue-backup", kWholePool), "blue"), "forbidden pools");
  map.apply_valid_command(make_grant("backup", kWholePool));
  EXPECT_THAT(apply_json(make_key_change("backup"), "blue"), testing::StartsWith("forbidden"));
}

TEST_P(TenantTest, NoNamespaceIsCreatedUnderTheGrantOfAnotherTenant) {
  ASSERT_EQ(apply_json(make_grant("blue-1", kWholePool), "blue"), "applied");
  ASSERT_EQ(apply_json(make_grant("vm"), "orchestrator"), "applied");
  EXPECT_EQ(apply_json(make_attachment("red-1"), "red"), "failed_precondition pool");
  EXPECT_EQ(apply_json(make_attachment("vm"), "orchestrator"), "failed_precondition pool");
  EXPECT_EQ(apply_json(make_attachment("blue-1"), "blue"), "applied");
  // The same grant is then that of an operator.
  map.apply_valid_command(make_grant("blue-1", kWholePool));
  EXPECT_EQ(apply_json(make_attachment("red-1"), "red"), "applied");
}

TEST_P(TenantTest, ANamespaceUnderTheGrantOfAnotherTenantIsHandedOver) {
  map.apply_valid_command(make_grant("blue-1", kWholePool), "blue");
  map.apply_valid_command(make_grant("red-2"), "red");
  map.apply_valid_command(make_attachment("red-1"));
  const json detachment{{"type", "namespace.detach"}, {"pool", "archive"}, {"namespace", "red-1"}, {"client", "red-1"}};
  json attachment = make_attachment("red-2");
  EXPECT_THAT(apply_json(make_batch({detachment, attachment}), "red"), testing::StartsWith("failed_precondition"));
  attachment["namespace"] = "red-1";
  EXPECT_EQ(apply_json(make_batch({detachment, attachment}), "red"), "applied");
}

TEST_P(TenantTest, ALargePoolOfOneTenantIsGranted) {
  for (int batch_index = 0; batch_index < 3; ++batch_index) {
    json commands = json::array();
    for (int index = 0; index < 400; ++index) {
      const std::string name = fmt::format("blue-{}-{}", batch_index, index);
      commands.insert(commands.end(), {make_grant(name), make_attachment(name)});
    }
    ASSERT_EQ(apply_json(make_batch(commands), "blue"), "applied");
  }
  ASSERT_EQ(apply_json(make_attachment("red-1"), "red"), "applied");
  EXPECT_EQ(apply_json(make_grant("blue-1", kWholePool), "blue"), "forbidden pools");
  map.apply_valid_command({{"type", "client.revoke"}, {"name", "red-1"}});
  revoke_other_tokens();
  EXPECT_EQ(apply_json(make_grant("blue-1", kWholePool), "blue"), "applied");
}

TEST_P(TenantTest, OnlyOwnOrRemovedSnapshotIdsAreRemoved) {
  std::mt19937 random(1);
  const std::array<std::string, 4> principals{"red", "blue", "blue", "admin"};
  std::vector<std::string> owners{""};  // By id. Empty once it is removed.
  for (int step = 0; step < 600; ++step) {
    const std::string& principal = principals.at(random() % principals.size());
    if (step == 0 || random() % 2 == 0) {
      map.apply_valid_command(kAllocation, principal);
      owners.push_back(principal);
      continue;
    }
    const uint64_t first_id = 1 + random() % (owners.size() - 1);
    const auto range =
        std::span(owners).subspan(first_id, std::min<size_t>(1 + random() % 3, owners.size() - first_id));
    const bool is_permitted = principal == "admin" || std::ranges::all_of(range, [&](const std::string& owner) {
                                return owner.empty() || owner == principal;
                              });
    ASSERT_EQ(apply_json(make_removal(first_id, first_id + range.size() - 1), principal),
              is_permitted ? "applied" : "forbidden id");
    if (is_permitted) std::ranges::fill(range, "");
  }
  map.apply_valid_command(make_removal(1, owners.size() - 1));
  EXPECT_EQ(count_snapshot_ranges(), 0);
}

TEST_P(TenantTest, TheOnlyTokenOfAPoolRemovesAnyIdUnlessItHasAPrefix) {
  map.apply_valid_command(kAllocation);
  EXPECT_EQ(apply_json(make_removal(1, 1), "blue"), "forbidden id");
  revoke_other_tokens();
  EXPECT_EQ(apply_json(make_removal(1, 1), "blue"), GetParam() ? "forbidden id" : "applied");
}

TEST_P(TenantTest, ATokenForAllClientsOfAPoolIsNoTenant) {
  map.apply_valid_command({{"type", "token.create"},
                           {"name", "all"},
                           {"role", "orchestrator"},
                           {"pools", {"archive"}},
                           {"client_prefix", ""},
                           {"token_sha256", make_token_hash("all")}});
  EXPECT_EQ(apply_json(make_key_change("red-1"), "all"), "forbidden");
  map.apply_valid_command(make_batch({kAllocation, make_attachment("red-1")}), "red");
  EXPECT_EQ(apply_json(make_batch({make_removal(1, 1), make_grant("backup", kWholePool)}), "all"), "applied");
}

TEST_P(TenantTest, ConsecutiveIdsHaveOneRecordUntilThePoolIsDeleted) {
  map.apply_valid_command(make_batch(json(1000, kAllocation)), "blue");
  EXPECT_EQ(count_snapshot_ranges(), 1);
  map.apply_valid_command({{"type", "pool.delete"}, {"name", "archive"}, {"confirm", "archive"}, {"force", true}});
  EXPECT_EQ(count_snapshot_ranges(), 0);
}

INSTANTIATE_TEST_SUITE_P(Prefixes, TenantTest, testing::Bool());

}  // namespace
}  // namespace clustermap::module_support
