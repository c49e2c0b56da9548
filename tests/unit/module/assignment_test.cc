#include "base/encoding.h"
#include "base/features.h"
#include "map/access.h"
#include "map/removed_key.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class AssignmentTest : public ModuleTest {
 protected:
  std::string assign_client(std::string_view instance_ids, std::string_view principal = "admin") {
    return apply_text(fmt::format(R"({{"type": "client.assign", "name": "vm-0", "instance_ids": {}}})", instance_ids),
                      principal);
  }

  // Returns those of the instances "a", "b" and "7" that the map admits.
  std::string list_admitted_instances() const {
    std::string ids;
    for (const char* id : {"a", "b", "7"}) ids += map::admits_instance(map.records, "vm-0", id) ? id : "";
    return ids;
  }

  const json grant = {
      {"type", "client.grant"}, {"name", "vm-0"}, {"public_keys", {make_public_key(5)}}, {"pools", json::object()}};
};

TEST_F(AssignmentTest, AdmitsOnlyTheAssignedInstances) {
  EXPECT_EQ(list_admitted_instances(), "ab7");
  EXPECT_FALSE(is_feature_required(map.records, Feature::kClientAssignment));
  ASSERT_EQ(assign_client(R"(["a", 7])"), "applied");
  EXPECT_TRUE(is_feature_required(map.records, Feature::kClientAssignment));
  EXPECT_EQ(list_admitted_instances(), "a7");
  EXPECT_THAT(get_item("/v1/clients/vm-0"), has_members(R"({"instance_ids": ["a", "7"], "pools": {"volumes": "rw"}})"));
  ASSERT_EQ(assign_client("[]"), "applied");
  EXPECT_EQ(list_admitted_instances(), "");
  EXPECT_EQ(get_item("/v1/clients/vm-0").at("instance_ids"), json::array());
  ASSERT_EQ(apply_text(R"({"type": "client.unassign", "name": "vm-0"})"), "applied");
  EXPECT_EQ(list_admitted_instances(), "ab7");
  EXPECT_FALSE(get_item("/v1/clients/vm-0").contains("instance_ids"));
  EXPECT_EQ(assign_client(R"([7, "7"])"), "invalid_argument instance_ids");
  EXPECT_EQ(apply_text(R"({"type": "client.assign", "name": "absent", "instance_ids": []})"), "not_found name");
}

class InstanceKeyTest : public AssignmentTest {
 protected:
  InstanceKeyTest() { map.apply_valid_command(grant); }

  std::string bind_keys(const std::vector<std::string>& instance_ids, const json& keys) {
    return apply_json(
        {{"type", "client.assign"}, {"name", "vm-0"}, {"instance_ids", instance_ids}, {"instance_keys", keys}});
  }

  std::string set_client_key(const std::string& key) {
    return apply_json({{"type", "client.set_keys"}, {"name", "vm-0"}, {"public_keys", {key}}});
  }

  // Returns the numbers of the keys 5, 6 and 7 that the instance may use. The client's key is 5.
  std::string list_accepted_keys(std::string_view instance_id) const {
    std::string numbers;
    for (const int number : {5, 6, 7}) {
      if (map::is_client_key(map.records, "vm-0", instance_id, decode_base64(make_public_key(number)).value_or("")))
        numbers += std::to_string(number);
    }
    return numbers;
  }
};

TEST_F(InstanceKeyTest, BindingLastsUntilTheInstanceLeavesOrIsUnbound) {
  ASSERT_EQ(bind_keys({"a"}, {{"a", ""}}), "applied");
  EXPECT_FALSE(is_feature_required(map.records, Feature::kInstanceKeys));
  ASSERT_EQ(bind_keys({"a"}, {{"a", make_public_key(6)}}), "applied");
  EXPECT_TRUE(is_feature_required(map.records, Feature::kInstanceKeys));
  ASSERT_EQ(bind_keys({"a", "b", "c"}, {{"b", make_public_key(7)}}), "applied");
  ASSERT_EQ(assign_client(R"(["c", "b", "a"])"), "applied");
  ASSERT_EQ(apply_json(grant), "applied");
  EXPECT_EQ(list_accepted_keys("a"), "6");
  EXPECT_EQ(list_accepted_keys("b"), "7");
  EXPECT_EQ(list_accepted_keys("c"), "5");
  ASSERT_EQ(bind_keys({"a", "b"}, {{"a", ""}}), "applied");
  EXPECT_EQ(list_accepted_keys("a"), "5");
  EXPECT_EQ(get_item("/v1/clients/vm-0").at("instance_keys"), json({{"b", make_public_key(7)}}));
  ASSERT_EQ(apply_text(R"({"type": "client.unassign", "name": "vm-0"})"), "applied");
  EXPECT_EQ(list_accepted_keys("b"), "5");
  EXPECT_FALSE(get_item("/v1/clients/vm-0").contains("instance_keys"));
}

TEST_F(InstanceKeyTest, RefusesAKeyThatAnotherProcessHolds) {
  const std::string refusal = "invalid_argument instance_keys";
  ASSERT_EQ(bind_keys({"a"}, {{"a", make_public_key(6)}}), "applied");
  EXPECT_EQ(bind_keys({"b"}, {{"b", make_public_key(6)}}), refusal);
  EXPECT_EQ(bind_keys({"a", "b"}, {{"a", ""}, {"b", make_public_key(6)}}), refusal);
  EXPECT_EQ(bind_keys({"b", "c"}, {{"b", make_public_key(7)}, {"c", make_public_key(7)}}), refusal);
  EXPECT_EQ(bind_keys({"b"}, {{"b", make_public_key(5)}}), refusal);
  EXPECT_EQ(bind_keys({"b"}, {{"c", make_public_key(7)}}), refusal);
  for (const json& key : {json("short"), json(7), json(), json(encode_base64(std::string(32, '\0')))})
    EXPECT_EQ(bind_keys({"b"}, {{"b", key}}), refusal);
  EXPECT_EQ(set_client_key(make_public_key(6)), "invalid_argument public_keys");
  json other_grant = grant;
  other_grant["public_keys"].push_back(make_public_key(6));
  EXPECT_EQ(apply_json(other_grant), "invalid_argument public_keys");
  EXPECT_EQ(list_accepted_keys("a"), "6");
}

TEST_F(InstanceKeyTest, IsNotAcceptedWhileARestoreHasRemovedTheKeysOfItsClient) {
  ASSERT_EQ(bind_keys({"a"}, {{"a", make_public_key(6)}}), "applied");
  ASSERT_EQ(set_client_key(encode_base64(map::kRemovedPublicKey)), "applied");
  EXPECT_EQ(list_accepted_keys("a"), "");
  ASSERT_EQ(set_client_key(make_public_key(5)), "applied");
  EXPECT_EQ(list_accepted_keys("a"), "6");
}

TEST_F(AssignmentTest, SurvivesEveryOtherWriteOfTheClient) {
  for (const auto& [instance_ids, expected] : {std::pair{"[]", ""}, {R"(["b"])", "b"}}) {
    map = make_small_map();
    ASSERT_EQ(assign_client(instance_ids), "applied");
    ASSERT_EQ(apply_text(R"({"type": "pool.revoke_grants", "name": "volumes", "confirm": "volumes"})"), "applied");
    EXPECT_EQ(list_admitted_instances(), expected);
    ASSERT_EQ(apply_json(grant), "applied");
    EXPECT_EQ(list_admitted_instances(), expected);
  }
}

TEST_F(AssignmentTest, OnlyTheOwnerAssignsAClient) {
  map.apply_valid_command({{"type", "token.create"},
                           {"name", "other"},
                           {"role", "orchestrator"},
                           {"token_sha256", make_token_hash("other")}});
  map.apply_valid_command({{"type", "client.revoke"}, {"name", "vm-0"}});
  map.apply_valid_command(grant, "orchestrator");
  EXPECT_EQ(assign_client(R"(["a"])", "orchestrator"), "applied");
  EXPECT_EQ(assign_client(R"(["b"])", "other"), "forbidden name");
  EXPECT_EQ(apply_text(R"({"type": "client.unassign", "name": "vm-0"})", "other"), "forbidden name");

  json transfer = grant;
  transfer["owner"] = "other";
  EXPECT_EQ(apply_json(transfer, "orchestrator"), "forbidden owner");
  ASSERT_EQ(apply_json(transfer, "operator"), "applied");
  EXPECT_EQ(assign_client(R"(["b"])", "other"), "applied");
  EXPECT_EQ(assign_client(R"(["a"])", "orchestrator"), "forbidden name");
}

TEST_F(AssignmentTest, IsRefusedWhileAnUpDaemonWouldIgnoreIt) {
  json boot = make_daemon_boot(0, 1);
  boot["features"] = 0;
  map.apply_valid_command(boot, kControllerPrincipal);
  EXPECT_THAT(assign_client("[]"), testing::StartsWith("failed_precondition"));
  EXPECT_EQ(list_admitted_instances(), "ab7");
}

}  // namespace
}  // namespace clustermap::module_support
