// Replacing the secret of a token or the keys of a client, and the role that only adds agents.
#include "fixture.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::module_support {
namespace {

class CredentialTest : public ModuleTest {
 protected:
  std::string apply_with_secret(const json& body, std::string_view principal, std::string_view secret) {
    pb::Command command = make_command(body.dump(), secret);
    command.set_principal(std::string(principal));
    return describe_result(map.run_operation(abi::Operation::kApply, command));
  }
  std::string rotate_token(std::string_view name, std::string_view secret, json fields = json::object()) {
    fields.update({{"type", "token.rotate"}, {"name", name}, {"token_sha256", make_token_hash(secret)}});
    return apply_json(fields, "@local");
  }
  bool is_secret_valid(std::string_view secret) {
    return apply_with_secret(grant, "orchestrator", secret) == "applied";
  }

  json grant{{"type", "client.grant"},
             {"name", "vm-1"},
             {"public_keys", {make_public_key(1)}},
             {"pools", {{"volumes", "rw"}}}};
};

TEST_F(CredentialTest, RotationKeepsThePrincipalAndItsClients) {
  EXPECT_TRUE(is_secret_valid("orchestrator"));
  EXPECT_EQ(rotate_token("orchestrator", "second"), "applied");
  EXPECT_FALSE(is_secret_valid("orchestrator"));
  map.apply_valid_command({{"type", "token.create"},
                           {"name", "other"},
                           {"role", "orchestrator"},
                           {"token_sha256", make_token_hash("other")}});
  EXPECT_EQ(apply_json(grant, "other"), "forbidden name");
  EXPECT_TRUE(is_secret_valid("second"));
  EXPECT_EQ(rotate_token("orchestrator", "second"), "already_exists token_sha256");
  EXPECT_EQ(rotate_token("absent", "third"), "not_found name");
}

TEST_F(CredentialTest, OverlapKeepsOnlyThePreviousSecret) {
  EXPECT_EQ(rotate_token("orchestrator", "second", {{"overlap_seconds", 60}}), "applied");
  EXPECT_TRUE(is_secret_valid("orchestrator"));
  EXPECT_EQ(rotate_token("orchestrator", "third", {{"overlap_seconds", 60}}), "applied");
  EXPECT_FALSE(is_secret_valid("orchestrator"));
  EXPECT_TRUE(is_secret_valid("second"));
  map.timestamp_ms += 61'000;
  EXPECT_FALSE(is_secret_valid("second"));
  EXPECT_TRUE(is_secret_valid("third"));
  EXPECT_EQ(rotate_token("orchestrator", "fourth", {{"overlap_seconds", 60}}), "applied");
  map.apply_valid_command({{"type", "token.revoke"}, {"name", "orchestrator"}});
  EXPECT_FALSE(is_secret_valid("third"));
  EXPECT_FALSE(is_secret_valid("fourth"));
}

TEST_F(CredentialTest, RotationKeepsTheExpiryAndTheLastAdmin) {
  EXPECT_EQ(rotate_token("admin", "second", {{"ttl_seconds", 60}}), "unsafe_change name");
  EXPECT_EQ(rotate_token("admin", "second"), "applied");
  EXPECT_EQ(rotate_token("orchestrator", "third", {{"ttl_seconds", 60}}), "applied");
  EXPECT_EQ(rotate_token("orchestrator", "fourth"), "applied");
  map.timestamp_ms += 61'000;
  EXPECT_FALSE(is_secret_valid("fourth"));
  EXPECT_EQ(rotate_token("orchestrator", "fifth"), "failed_precondition ttl_seconds");
}

TEST_F(CredentialTest, GrantKeepsOmittedSections) {
  json restricted_grant = grant;
  restricted_grant["sections"] = {"topology", "pools"};
  map.apply_valid_command(restricted_grant);
  map.apply_valid_command(grant);
  json expected_client = get_item("/v1/clients/vm-1");
  EXPECT_EQ(expected_client["sections"], restricted_grant["sections"]);

  map.apply_valid_command({{"type", "client.set_keys"}, {"name", "vm-1"}, {"public_keys", {make_public_key(2)}}});
  expected_client.update({{"public_keys", {make_public_key(2)}}, {"version", map.command_index}});
  EXPECT_EQ(get_item("/v1/clients/vm-1"), expected_client);

  grant["sections"] = {"topology", "pools", "access"};
  map.apply_valid_command(grant);
  EXPECT_FALSE(get_item("/v1/clients/vm-1").contains("sections"));
}

TEST_F(CredentialTest, RelayAndAgentKeepAnOmittedRack) {
  const std::pair<const char*, json> additions[] = {
      {"/v1/relays", {{"type", "relay.add"}, {"name", "edge"}, {"address", "10.0.0.2:7102"}}},
      {"/v1/agents", {{"type", "agent.add"}, {"host", "compute"}, {"public_key", make_public_key(1)}}}};
  for (auto [path, addition] : additions) {
    addition["rack"] = "rack-0";
    map.apply_valid_command(addition);
    addition.erase("rack");
    map.apply_valid_command(addition);
    EXPECT_EQ(list_field(path, "rack"), json::array({"rack-0"}));
    addition["rack"] = "";
    map.apply_valid_command(addition);
    EXPECT_FALSE(map.run_query(path).at("items").at(0).contains("rack"));
  }
}

TEST_F(CredentialTest, ConditionDetectsASecondRevocation) {
  const auto grant_and_revoke = [&] {
    map.apply_valid_command(grant);
    map.apply_valid_command({{"type", "client.revoke"}, {"name", "vm-1"}});
    return uint64_t{map.command_index};
  };
  const uint64_t first_index = grant_and_revoke();
  const uint64_t second_index = grant_and_revoke();
  grant["if_not_removed_after"] = first_index;
  EXPECT_EQ(apply_json(grant), "version_mismatch if_not_removed_after");
  grant["if_not_removed_after"] = second_index;
  EXPECT_EQ(apply_json(grant), "applied");
}

TEST_F(CredentialTest, EnrollerOnlyAddsAgents) {
  map.apply_valid_command({{"type", "token.create"},
                           {"name", "enroller"},
                           {"role", "enroller"},
                           {"token_sha256", make_token_hash("enroller")}});
  for (const auto& [principal, body] : make_sample_commands()) {
    if (body["type"] != "agent.add") EXPECT_EQ(apply_json(body, "enroller"), "forbidden type") << body;
  }
  json addition{{"type", "agent.add"}, {"host", "hypervisor"}, {"public_key", make_public_key(1)}};
  EXPECT_EQ(apply_json(addition, "operator"), "forbidden type");
  EXPECT_EQ(apply_json(addition, "enroller"), "applied");
  EXPECT_EQ(apply_json(addition, "enroller"), "applied");
  addition["public_key"] = make_public_key(2);
  EXPECT_EQ(apply_json(addition, "enroller"), "forbidden host");
  EXPECT_EQ(apply_json(addition), "applied");
}

TEST_F(CredentialTest, AnAgentNeedsSessionProofsWhileItHasTheKeyThatAnEnrollerAdded) {
  map.apply_valid_command({{"type", "token.create"},
                           {"name", "enroller"},
                           {"role", "enroller"},
                           {"token_sha256", make_token_hash("enroller")}});
  json addition{{"type", "agent.add"}, {"host", "host-1"}, {"public_key", make_public_key(1)}};
  const auto needs_proofs_after = [&](const char* principal) {
    EXPECT_EQ(apply_json(addition, principal), "applied");
    return clustermap::map::find_decoded<fb::Agent>(map.records, clustermap::map::make_agent_key("host-1"))
        ->needs_session_proofs();
  };
  EXPECT_TRUE(needs_proofs_after("enroller"));
  EXPECT_TRUE(needs_proofs_after("admin"));
  addition["public_key"] = make_public_key(2);
  EXPECT_FALSE(needs_proofs_after("admin"));
  EXPECT_FALSE(needs_proofs_after("enroller"));
}

}  // namespace
}  // namespace clustermap::module_support
