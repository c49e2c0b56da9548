#include "map/fence_commits.h"
#include "map/keys.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using AccessTest = ModuleTest;

json make_fence(const char* address) { return {{"type", "blocklist.add"}, {"address", address}}; }

TEST_F(AccessTest, EachCommandNeedsExactlyItsRole) {
  const std::vector<std::string_view> roles = {"reader", "orchestrator", "operator", "admin", kLocalPrincipal};
  for (const auto& [least_role, body] : make_sample_commands()) {
    map.timestamp_ms += 1000;
    const auto describe_outcome = [&](std::string_view role) {
      return describe_result(TestMap(map).apply_command(body, role));
    };
    bool is_permitted = false;
    for (const std::string_view role : roles) {
      is_permitted |= role == least_role;
      EXPECT_EQ(describe_outcome(role), is_permitted ? "applied" : "forbidden type") << role << " " << body;
    }
    EXPECT_EQ(describe_outcome(kControllerPrincipal), is_permitted ? "forbidden type" : "applied") << body;
    EXPECT_EQ(apply_json(make_batch(json::array({body})), "reader"), "forbidden type") << body;
    map.apply_valid_command(body, least_role);
  }
}

TEST_F(AccessTest, ApplyChecksTheCredentialAgainstTheMap) {
  pb::Command command = make_command(make_fence("192.0.2.7").dump(), "operator");
  command.set_principal("admin");
  EXPECT_EQ(describe_result(map.run_operation(abi::Operation::kApply, command)), "forbidden");
  EXPECT_EQ(apply_json(make_fence("192.0.2.7"), "@other"), "forbidden");
  ASSERT_EQ(apply_text(R"({"type": "token.revoke", "name": "operator"})"), "applied");
  EXPECT_EQ(apply_json(make_fence("192.0.2.7"), "operator"), "forbidden");
  EXPECT_EQ(describe_result(map.run_operation(abi::Operation::kQuery, make_command("/v1/pools", "operator"))),
            "forbidden");
}

TEST_F(AccessTest, TokensAreUniqueAndOneAdminRemains) {
  const auto create_admin = [this](const char* name, const char* secret) {
    return apply_json(
        {{"type", "token.create"}, {"name", name}, {"role", "admin"}, {"token_sha256", make_token_hash(secret)}});
  };
  EXPECT_EQ(apply_text(R"({"type": "token.revoke", "name": "admin", "force": true})"), "unsafe_change name");
  EXPECT_EQ(create_admin("reader", "root"), "already_exists name");
  EXPECT_EQ(create_admin("root", "reader"), "already_exists token_sha256");
  EXPECT_EQ(create_admin("@controller", "root"), "invalid_argument name");
  ASSERT_EQ(create_admin("root", "root"), "applied");
  EXPECT_EQ(apply_text(R"({"type": "token.revoke", "name": "admin"})"), "applied");
  EXPECT_EQ(apply_text(R"({"type": "token.revoke", "name": "admin"})", "root"), "not_found name");
}

TEST_F(AccessTest, GrantReplacesTheEarlierOneIfTheVersionMatches) {
  json grant = {{"type", "client.grant"},
                {"name", "vm-0"},
                {"public_keys", json::array({make_public_key(1), make_public_key(2)})},
                {"pools", {{"archive", "r"}}},
                {"if_version", 0}};
  EXPECT_EQ(apply_json(grant), "version_mismatch if_version");
  grant["if_version"] = get_item("/v1/clients/vm-0")["version"];
  ASSERT_EQ(apply_json(grant), "applied");
  EXPECT_EQ(apply_json(grant), "version_mismatch if_version");
  EXPECT_EQ(get_item("/v1/clients/vm-0")["pools"], grant["pools"]);
  EXPECT_EQ(get_item("/v1/clients/vm-0")["public_keys"], grant["public_keys"]);
  grant.update({{"name", "vm-1"}, {"if_version", 0}});
  EXPECT_EQ(apply_json(grant), "applied");
  grant.update({{"name", "vm-2"}, {"pools", {{"absent", "r"}}}});
  EXPECT_EQ(apply_json(grant), "not_found pools");
}

TEST_F(AccessTest, BlocklistingADaemonOrALargeRangeNeedsForce) {
  for (const char* address : {"10.0.0.23", "::ffff:10.0.0.3", "10.0.0.0/16", "192.0.0.0/15", "2001:db8::/47", "::/0"}) {
    expect_force_required(make_fence(address), "address");
  }
  for (const char* address : {"10.0.0.24", "9.255.0.0/16", "10.0.0.24/29", "2001:db8::/48", "a00::/64"}) {
    EXPECT_EQ(apply_json(make_fence(address)), "applied") << address;
  }
}

TEST_F(AccessTest, EverySpellingOfAnAddressNamesOneEntry) {
  ASSERT_EQ(apply_json(make_fence("2001:DB8:0::1/64")), "applied");
  EXPECT_EQ(list_field("/v1/blocklist?address=2001:db8::7", "address"), json::array({"2001:db8::/64"}));
  EXPECT_EQ(apply_text(R"({"type": "blocklist.remove", "address": " 2001:0db8::/64"})"), "applied");
  EXPECT_EQ(apply_text(R"({"type": "blocklist.remove", "address": "2001:db8::/64"})"), "not_found address");
}

TEST_F(AccessTest, ExpiryNeedsTheTimestampAndTheVersion) {
  json fence = R"({"type": "blocklist.add", "client": "vm-0", "instance_id": 7, "ttl_seconds": 60})"_json;
  json expiry = R"({"type": "blocklist.expire", "client": "vm-0", "instance_id": "7"})"_json;
  ASSERT_EQ(apply_json(fence), "applied");
  expiry["if_version"] = map.command_index;
  map.timestamp_ms += 59'999;
  EXPECT_EQ(apply_json(expiry, kControllerPrincipal), "failed_precondition");
  map.timestamp_ms += 1;
  EXPECT_EQ(describe_result(TestMap(map).apply_command(expiry, kControllerPrincipal)), "applied");
  fence.erase("ttl_seconds");
  ASSERT_EQ(apply_json(fence), "applied");
  EXPECT_EQ(apply_json(expiry, kControllerPrincipal), "version_mismatch if_version");
  expiry.erase("if_version");
  EXPECT_EQ(apply_json(expiry, kControllerPrincipal), "failed_precondition");
}

TEST_F(AccessTest, DelayedFenceKeepsItsTtlThroughLaterConfirmationsAndAShorterRepetition) {
  const auto find_entry = [&](int instance_id) {
    const std::string key = map::make_instance_blocklist_key("vm-0", std::to_string(instance_id));
    return map::find_decoded<fb::BlocklistEntry>(map.records, key);
  };
  const auto add_fence = [&](int instance_id, int ttl_seconds, int64_t commit_delay_ms) {
    map.apply_valid_command(
        {{"type", "blocklist.add"}, {"client", "vm-0"}, {"instance_id", instance_id}, {"ttl_seconds", ttl_seconds}});
    const fb::BlocklistEntry& entry = *find_entry(instance_id);
    const int64_t start_ms = entry.expires_at_ms() - int64_t{entry.ttl_seconds()} * 1000;
    map.timestamp_ms += commit_delay_ms;
    map.apply_valid_command(
        {{"type", "blocklist.confirm"}, {"last_version", map.command_index}, {"start_ms", start_ms}},
        kControllerPrincipal);
    return map.timestamp_ms + int64_t{ttl_seconds} * 1000;
  };
  const auto find_end_ms = [&](int instance_id) {
    return map::find_ttl_end_ms(map::find_decoded<fb::FenceCommits>(map.records, map::kFenceCommitsKey),
                                *find_entry(instance_id));
  };
  const int64_t timely_end_ms = add_fence(0, 9000, 1000);
  const int64_t delayed_end_ms = add_fence(1, 3600, 3'600'000);
  for (int instance_id = 2; instance_id < 200; ++instance_id) add_fence(instance_id, 60, instance_id);
  EXPECT_LT(map.records.find_record(map::kFenceCommitsKey)->size(), 2000);
  EXPECT_EQ(find_end_ms(0), timely_end_ms);
  EXPECT_EQ(find_end_ms(1), delayed_end_ms);
  add_fence(1, 60, 0);
  EXPECT_GE(find_end_ms(1), delayed_end_ms);
  EXPECT_LT(find_end_ms(1), delayed_end_ms + 1000);

  // A repetition with an earlier expiry lasts its TTL from its own commit, also if no other field changes.
  for (const int elapsed_ms : {1, 1500}) {
    add_fence(elapsed_ms + 1000, 10, 0);
    map.timestamp_ms += elapsed_ms;
    const int64_t end_ms = add_fence(elapsed_ms + 1000, 8, 20'000);
    EXPECT_GE(find_end_ms(elapsed_ms + 1000), end_ms);
  }
}

}  // namespace
}  // namespace clustermap::module_support
