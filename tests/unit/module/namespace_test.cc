#include "base/features.h"
#include "map/access.h"
#include "map/keys.h"
#include "map/namespaces.h"
#include "map/pool_cleanup.h"
#include "module/map_limits.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

constexpr PoolId kVolumesId = 1;

json make_grant(const std::string& name, const json& pools = json::object()) {
  return {{"type", "client.grant"}, {"name", name}, {"public_keys", {make_public_key(7)}}, {"pools", pools}};
}

json make_detachment(const std::string& client, const std::string& name = "disk") {
  return {{"type", "namespace.detach"}, {"pool", "volumes"}, {"namespace", name}, {"client", client}};
}

json make_attachment(const std::string& client, const char* access, const json& fields = json::object()) {
  json command = make_detachment(client);
  command.update({{"type", "namespace.attach"}, {"access", access}});
  command.update(fields);
  return command;
}

const json kExclusive = {{"exclusive", true}};

// "vm-0" has a grant for the whole pool, and "a" and "b" have none.
class NamespaceTest : public ModuleTest {
 protected:
  void SetUp() override {
    map.apply_valid_command(make_batch({make_grant("a"), make_grant("b")}));
    for (const char* name : {"a", "b"}) assign_instances({"1"}, name);
  }

  // Returns "", "r", "w" or "rw".
  std::string get_access(const char* client_name, const char* name = "disk", const char* instance_id = "1") const {
    const auto& client = *map::find_decoded<fb::Client>(map.records, map::make_client_key(client_name));
    const auto has_access = [&](uint32_t access) {
      return map::has_namespace_access(map.records, client, instance_id, kVolumesId, name, access);
    };
    return std::string(has_access(map::kReadAccess) ? "r" : "") + (has_access(map::kWriteAccess) ? "w" : "");
  }

  void assign_instances(const json& instance_ids, const char* name = "a") {
    map.apply_valid_command({{"type", "client.assign"}, {"name", name}, {"instance_ids", instance_ids}});
  }

  void create_token(const char* name, const json& fields) {
    json command{
        {"type", "token.create"}, {"name", name}, {"role", "orchestrator"}, {"token_sha256", make_token_hash(name)}};
    command.update(fields);
    map.apply_valid_command(command);
  }

  void delete_pool() {
    ASSERT_EQ(apply_json({{"type", "pool.delete"}, {"name", "volumes"}, {"confirm", "volumes"}, {"force", true}}),
              "applied");
    for (int step = 0; map.records.find_record(map::make_pool_cleanup_key(kVolumesId)); ++step) {
      ASSERT_LT(step, 1000);
      ASSERT_EQ(apply_json({{"type", "pool.clean_up"}, {"id", kVolumesId}}, kControllerPrincipal), "applied");
    }
    EXPECT_EQ(list_field("/v1/namespaces", "namespace"), json::array());
  }
};

TEST_F(NamespaceTest, AnAttachmentGivesAccessToOneNamespaceAndRequiresTheFeature) {
  EXPECT_FALSE(is_feature_required(map.records, Feature::kNamespaces));
  ASSERT_EQ(apply_json(make_attachment("a", "rw")), "applied");
  ASSERT_EQ(apply_json(make_attachment("b", "r")), "applied");
  EXPECT_TRUE(is_feature_required(map.records, Feature::kNamespaces));
  EXPECT_EQ(get_access("a") + "," + get_access("b") + "," + get_access("vm-0"), "rw,r,rw");
  EXPECT_EQ(get_access("a", "dis") + get_access("a", "disk2") + get_access("a", ""), "");
  ASSERT_EQ(apply_json(make_grant("a")), "applied");
  EXPECT_EQ(get_access("a"), "rw");
  ASSERT_EQ(apply_json(make_detachment("a")), "applied");
  EXPECT_EQ(get_access("a"), "");
  EXPECT_EQ(apply_json(make_detachment("a")), "not_found namespace");
  EXPECT_EQ(apply_json(make_attachment("absent", "r")), "not_found client");
  EXPECT_EQ(apply_json(make_attachment("a", "r", {{"pool", "absent"}})), "not_found pool");
  EXPECT_EQ(apply_json(make_attachment("a", "r", {{"namespace", "x/y"}})), "invalid_argument namespace");
  EXPECT_EQ(apply_json(make_attachment("a", "r", {{"if_version", 0}})), "version_mismatch if_version");
}

TEST_F(NamespaceTest, AnExclusiveNamespaceHasOneWriter) {
  ASSERT_EQ(apply_json(make_attachment("a", "rw", kExclusive)), "applied");
  ASSERT_EQ(apply_json(make_attachment("a", "rw")), "applied");
  for (const json& fields : {json::object(), kExclusive, json{{"exclusive", false}}, json{{"force", true}}})
    EXPECT_EQ(apply_json(make_attachment("b", "w", fields)), "failed_precondition namespace");
  EXPECT_EQ(apply_json(make_attachment("b", "r")), "applied");
  EXPECT_EQ(apply_json(make_attachment("b", "rw")), "failed_precondition namespace");
  ASSERT_EQ(apply_json(make_batch({make_detachment("a"), make_attachment("b", "rw", kExclusive)})), "applied");
  EXPECT_EQ(get_access("a") + "," + get_access("b"), ",rw");
}

TEST_F(NamespaceTest, ANamespaceWithTwoWritersCannotBecomeExclusive) {
  ASSERT_EQ(apply_json(make_batch({make_attachment("a", "rw"), make_attachment("b", "rw")})), "applied");
  EXPECT_EQ(apply_json(make_attachment("a", "rw", kExclusive)), "failed_precondition namespace");
  EXPECT_EQ(apply_json(make_attachment("vm-0", "r", kExclusive)), "failed_precondition namespace");
}

TEST_F(NamespaceTest, TheWriterOfAnExclusiveNamespaceIsAlwaysAssigned) {
  const json unassignment{{"type", "client.unassign"}, {"name", "a"}};
  EXPECT_EQ(apply_json(make_attachment("vm-0", "rw", {{"exclusive", true}, {"force", true}})),
            "failed_precondition client");
  ASSERT_EQ(apply_json(make_attachment("vm-0", "rw")), "applied");
  EXPECT_EQ(apply_json(make_attachment("b", "r", kExclusive)), "failed_precondition client");
  ASSERT_EQ(apply_json(make_batch({make_detachment("vm-0"), make_attachment("b", "r", kExclusive)})), "applied");
  EXPECT_EQ(apply_json(make_attachment("vm-0", "rw")), "failed_precondition client");
  ASSERT_EQ(apply_json(make_attachment("a", "rw")), "applied");
  EXPECT_EQ(apply_json(unassignment), "failed_precondition name");
  EXPECT_EQ(apply_json(make_batch({make_detachment("b"), unassignment})), "applied");
}

TEST_F(NamespaceTest, AGrantOnThePoolPermitsNoWriteToAnExclusiveNamespace) {
  ASSERT_EQ(apply_json(make_attachment("a", "rw", kExclusive)), "applied");
  EXPECT_EQ(get_access("vm-0") + "," + get_access("vm-0", "other") + "," + get_access("vm-0", ""), "r,rw,rw");
  ASSERT_EQ(apply_json(make_attachment("vm-0", "r")), "applied");
  EXPECT_EQ(get_access("vm-0"), "r");
  ASSERT_EQ(apply_json(make_attachment("a", "rw", {{"exclusive", false}})), "applied");
  EXPECT_EQ(get_access("vm-0"), "rw");
}

TEST_F(NamespaceTest, OnlyTheInstanceThatWasAssignedFirstWritesToAnExclusiveNamespace) {
  ASSERT_EQ(apply_json(make_attachment("a", "rw", kExclusive)), "applied");
  ASSERT_EQ(apply_json(make_attachment("a", "rw", {{"namespace", "shared"}})), "applied");
  assign_instances({"source"});
  assign_instances({"target", "source"});
  ASSERT_EQ(apply_json(make_grant("a", {{"volumes", "rw"}})), "applied");
  EXPECT_EQ(get_access("a", "disk", "source") + "," + get_access("a", "disk", "target"), "rw,r");
  EXPECT_EQ(get_access("a", "shared", "target"), "rw");
  EXPECT_EQ(get_item("/v1/clients/a")["writer_instance_id"], "source");
  assign_instances({"target"});
  EXPECT_EQ(get_access("a", "disk", "target"), "rw");
}

TEST_F(NamespaceTest, TheWritersSuccessorIsAnInstanceThatWasAlreadyAssigned) {
  ASSERT_EQ(apply_json(make_attachment("a", "rw", kExclusive)), "applied");
  assign_instances({"first", "second"});
  assign_instances({"third", "second"});
  EXPECT_EQ(get_access("a", "disk", "second") + "," + get_access("a", "disk", "third"), "rw,r");
}

TEST_F(NamespaceTest, ARevokedClientLeavesItsNamespacesAndItsSuccessorInheritsNone) {
  ASSERT_EQ(apply_json(make_batch({make_attachment("a", "rw", kExclusive), make_attachment("b", "r"),
                                   make_attachment("a", "rw", {{"namespace", "own"}})})),
            "applied");
  ASSERT_EQ(apply_json(make_batch({{{"type", "client.revoke"}, {"name", "a"}}, make_grant("a")})), "applied");
  EXPECT_EQ(get_access("a") + get_access("a", "own"), "");
  EXPECT_EQ(list_field("/v1/namespaces", "attachments"),
            R"([[{"client": "b", "access": "r", "exclusive": false}]])"_json);
}

TEST_F(NamespaceTest, TheListSelectsByPoolClientAndName) {
  ASSERT_EQ(apply_json(make_batch({make_attachment("a", "r"), make_attachment("b", "r", {{"namespace", "disk2"}}),
                                   make_attachment("a", "r", {{"pool", "archive"}, {"namespace", "old"}})})),
            "applied");
  const auto list_names = [this](const std::string& query) {
    return list_field("/v1/namespaces?" + query, "namespace");
  };
  EXPECT_EQ(list_names("pool=volumes"), R"(["disk", "disk2"])"_json);
  EXPECT_EQ(list_names("client=a"), R"(["disk", "old"])"_json);
  EXPECT_EQ(list_names("client=a&pool=archive"), R"(["old"])"_json);
  EXPECT_EQ(list_names("pool=volumes&namespace=disk"), R"(["disk"])"_json);
  EXPECT_EQ(list_names("client=absent"), json::array());
  const std::string cursor = map.run_query("/v1/namespaces?client=a&limit=1")["next_cursor"];
  EXPECT_EQ(list_names("client=a&cursor=" + cursor), R"(["old"])"_json);
  EXPECT_EQ(list_field("/v1/clients?pool=archive", "name"), R"(["a"])"_json);
}

TEST_F(NamespaceTest, ATokenAttachesOnlyItsOwnClientsInItsOwnPools) {
  create_token("tenant", {{"client_prefix", "a"}, {"pools", {"volumes"}}});
  EXPECT_EQ(apply_json(make_attachment("b", "r"), "tenant"), "forbidden client");
  EXPECT_EQ(apply_json(make_attachment("a", "r", {{"pool", "archive"}}), "tenant"), "forbidden pool");
  EXPECT_EQ(apply_json(make_attachment("a", "r"), "reader"), "forbidden type");
  EXPECT_EQ(apply_json(make_attachment("a", "r"), "tenant"), "applied");
  ASSERT_EQ(apply_json(make_attachment("a", "r", {{"pool", "archive"}})), "applied");
  EXPECT_EQ(apply_json(make_grant("a"), "tenant"), "forbidden");
}

TEST_F(NamespaceTest, ATokenJoinsTheNamespaceOfAnotherTenantOnlyAsAFurtherReader) {
  create_token("prefixed", {{"client_prefix", "x"}});
  create_token("owner", json::object());
  map.apply_valid_command(make_grant("victim"), "orchestrator");
  map.apply_valid_command(make_attachment("victim", "r"), "orchestrator");
  for (const auto& [token, client] : {std::pair("prefixed", std::string("x")), std::pair("owner", std::string("y"))}) {
    map.apply_valid_command(make_batch({make_grant(client), make_grant(client + "2")}), token);
    EXPECT_EQ(apply_json(make_attachment(client, "r"), token), "forbidden namespace");
    EXPECT_EQ(apply_json(make_detachment("victim"), token), "forbidden client");
    ASSERT_EQ(apply_json(make_attachment(client, "r")), "applied");
    EXPECT_EQ(apply_json(make_attachment(client, "rw"), token), "forbidden namespace");
    EXPECT_EQ(apply_json(make_attachment(client, "r", kExclusive), token), "forbidden namespace");
    EXPECT_EQ(apply_json(make_attachment(client + "2", "r"), token), "applied");
    EXPECT_EQ(apply_json(make_detachment(client), token), "applied");
  }
}

TEST_F(NamespaceTest, AttachmentsGuardAPoolAgainstDeletion) {
  ASSERT_EQ(apply_json(make_attachment("a", "r", {{"pool", "archive"}})), "applied");
  const json deletion{{"type", "pool.delete"}, {"name", "archive"}, {"confirm", "archive"}};
  json detachment = make_detachment("a");
  detachment["pool"] = "archive";
  EXPECT_EQ(apply_json(make_batch({detachment, deletion})), "unsafe_change name");
  expect_force_required(deletion, "name");
  EXPECT_FALSE(get_item("/v1/clients/a").contains("namespaces"));
}

TEST_F(NamespaceTest, ARevocationAndAPoolDeletionSucceedAtTheLimits) {
  const auto make_name = [](size_t index) { return fmt::format("{:0{}}", index, map::kMaxNameBytes); };
  for (size_t client = 0; client < module::kMaxAttachmentCount; ++client) {
    map.apply_valid_command(make_grant(make_name(client)));
    for (size_t index = 0; index < module::kMaxAttachmentCount; ++index)
      map.apply_valid_command(make_attachment(make_name(client), "rw", {{"namespace", make_name(index)}}));
  }
  EXPECT_EQ(apply_json(make_attachment(make_name(0), "r")), "limit_exceeded client");
  EXPECT_EQ(apply_json(make_attachment("a", "r", {{"namespace", make_name(0)}})), "limit_exceeded namespace");
  EXPECT_EQ(apply_json({{"type", "client.revoke"}, {"name", make_name(0)}}), "applied");
  delete_pool();
}

}  // namespace
}  // namespace clustermap::module_support
