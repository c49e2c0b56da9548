#include "module_support/command_generator.h"

#include <fmt/core.h>

#include <random>

namespace clustermap::module_support {
namespace {

// Replaces the field values of a sample command with random ones.
class FieldRandomizer {
 public:
  explicit FieldRandomizer(uint64_t seed) : engine_(seed) {}

  uint32_t draw_index(size_t count) { return engine_() % count; }

  void randomize_fields(json& body) {
    const std::string type = body["type"];
    for (const auto& [field, value] : body.items()) {
      if (json replacement = draw_value(field == "name" ? type.substr(0, type.find('.')) : field);
          !replacement.is_null()) {
        value = std::move(replacement);
      }
    }
    for (const char* field : {"device_class", "min_size", "new_name", "ttl_seconds"}) {
      if (draw_index(4) > 0 && type != "daemon.update") body.erase(field);
    }
    if (type == "pool.update" && draw_index(2) == 0) body.erase("size");
    body["force"] = draw_index(2) == 0;
    if (draw_index(20) == 0) body["if_version"] = draw_index(10);
    align_dependent_fields(body);
  }

 private:
  json draw_element(const json& choices) { return choices[draw_index(choices.size())]; }
  std::string draw_name(std::string_view prefix, size_t count) {
    return fmt::format("{}-{}", prefix, draw_index(count));
  }

  json draw_daemons() {
    json daemons;
    const uint32_t first_id = draw_index(24);
    const uint32_t step = 1 + draw_index(4);
    for (uint32_t count = draw_element({3, 3, 6}); count > 0; --count)
      daemons.push_back((first_id + count * step) % 24);
    return daemons;
  }

  // Returns null to keep the sample's value.
  json draw_value(const std::string& field) {
    if (field == "id") return draw_index(28);
    if (field == "host") return draw_name(field, 14);
    if (field == "site") return draw_name(field, 3);
    if (field == "rack" || field == "token" || field == "relay") return draw_name(field, 7);
    if (field == "client") return draw_name("vm", 3);
    if (field == "pool" || field == "new_name") return draw_element({"volumes", "volumes", "archive", "scratch"});
    if (field == "weight") return draw_element({0, 0.000001, 1, 6.82, 100'000});
    if (field == "device_class") return draw_element({"hdd", "ssd", "tape"});
    if (field == "size") return draw_element({1, 2, 3, 3, 3, 10});
    if (field == "pg") return draw_index(4);
    if (field == "pg_count") return draw_element({1, 3, 64, 100});
    if (field == "placement_pg_count") return draw_element({3, 64, 70, 100});
    if (field == "failure_domain") return draw_element({"host", "rack", "rack", "site"});
    if (field == "pinned_pg_count") return draw_element({0, 2});
    if (field == "copies_per_site") return draw_element({0, 3, 10});
    if (field == "daemons") return draw_daemons();
    if (field == "pools") return {{draw_value("pool"), "rw"}, {draw_value("pool"), "r"}};
    if (field == "flag") return draw_element({"noout", "nodown", "noup", "noin", "pause", "nobackfill", "autobalance"});
    if (field == "scope") return draw_element({"cluster", "rack:rack-1", "host:host-13"});
    if (field == "reason") return draw_element({"reports", "beacon_timeout", "shutdown"});
    if (field.ends_with("up_from_epoch")) return draw_element({0, 1, 1});
    return nullptr;
  }

  void align_dependent_fields(json& body) {
    if (body.contains("key")) {
      body["scope"] = draw_element({"cluster", "pool:volumes", "host:host-2", "daemon:3", "rack:rack-1", "rack:rack-6",
                                    "site:site-1", "device_class:tape"});
    }
    if (body.value("flag", "") == "autobalance" && draw_index(4) > 0) body["scope"] = "cluster";
    if (body["type"] == "snapshot.remove") body["id"] = 1 + draw_index(5);
    if (body["type"] == "snapshot.purge") body["through_version"] = draw_element({0, 100, 300});
    if (body["type"].get<std::string>().starts_with("maintenance.") && body["scope"] == "cluster")
      body["scope"] = "rack:rack-2";
    if (body.contains("sites") && body["copies_per_site"] == 3) body.erase("sites");
    if (body["type"] == "pool.clean_up" || body["type"] == "pool.forget") body["id"] = 1 + draw_index(3);
    if (body.contains("confirm")) body["confirm"] = body["name"];
    if (body.contains("token_sha256")) body["token_sha256"] = make_token_hash(body["name"].get<std::string>());
    if (body["type"] == "token.rotate") body["token_sha256"] = make_token_hash(draw_name("secret", 7));
    const bool has_second_key =
        body["type"] == "daemon.replace" || (body["type"] == "daemon.boot" && draw_index(4) == 0);
    if (body.contains("public_key"))
      body["public_key"] = make_public_key(body.value("id", 0) + (has_second_key ? 1000 : 0));
    if (body.contains("addresses")) body["addresses"] = make_daemon_boot(draw_index(28))["addresses"];
    if (body.contains("address") && body["type"] != "relay.add") {
      body["address"] = draw_element({"192.0.2.7", "10.0.0.3", "10.0.0.0/8", "2001:db8::/64"});
    }
  }

  std::mt19937_64 engine_;
};

}  // namespace

SampleCommand generate_valid_command(uint64_t seed) {
  static const std::vector<SampleCommand> samples = make_sample_commands();
  FieldRandomizer randomizer(seed);
  SampleCommand command = samples[randomizer.draw_index(samples.size())];
  randomizer.randomize_fields(command.body);
  return command;
}

pb::Command generate_command(uint64_t seed) {
  std::mt19937_64 engine(seed);
  auto [principal, body] = generate_valid_command(engine());
  if (engine() % 20 == 0) *std::next(body.begin(), static_cast<int>(engine() % body.size())) = -1;
  if (engine() % 10 == 0) body = make_batch({body, generate_valid_command(engine()).body});
  std::string text = body.dump();
  if (engine() % 50 == 0) text.resize(engine() % text.size());
  if (principal != kControllerPrincipal) principal = engine() % 20 == 0 ? "orchestrator" : "admin";
  return make_command(text, principal);
}

std::vector<SampleCommand> make_sample_commands() {
  const std::string key = make_public_key(1);
  return {
      {"operator", make_daemon_creation(24, 0, 0)},
      {kControllerPrincipal, make_daemon_boot(24)},
      {kControllerPrincipal, R"({"type": "daemon.auto_in", "id": 24, "up_from_epoch": 1})"_json},
      {kControllerPrincipal, R"({"type": "daemon.set_source", "id": 24, "source_address": "10.1.0.24"})"_json},
      {kControllerPrincipal, R"({"type": "daemon.set_full", "id": 24, "up_from_epoch": 1, "full": true})"_json},
      {kControllerPrincipal, R"({"type": "daemon.fail", "id": 24, "up_from_epoch": 1, "reason": "reports"})"_json},
      {kControllerPrincipal, R"({"type": "daemon.cancel_boot", "id": 24, "up_from_epoch": 1})"_json},
      {"operator", R"({"type": "daemon.confirm_stopped", "id": 24, "up_from_epoch": 1})"_json},
      {kControllerPrincipal, R"({"type": "daemon.auto_out", "id": 24, "up_from_epoch": 1})"_json},
      {"admin", R"({"type": "daemon.set_key", "id": 24})"_json},
      {"operator", {{"type", "daemon.replace"}, {"id", 24}, {"public_key", key}}},
      {"operator", R"({"type": "daemon.restore_disk", "id": 24})"_json},
      {"operator", R"({"type": "daemon.mark_lost", "id": 24, "epoch": 0, "force": true})"_json},
      {kControllerPrincipal, R"({"type": "witness.set", "witnesses": ["rack:a 1 2", "rack:b 3", "host:c 4"]})"_json},
      {kControllerPrincipal, R"({"type": "daemon.confirm_alive", "confirmations": "1=1 2=1 24=1"})"_json},
      {"operator", R"({"type": "daemon.remove", "id": 24})"_json},
      {"operator", R"({"type": "daemon.release_disk", "id": 24, "force": true})"_json},
      {"operator", R"({"type": "daemon.reweight", "id": 1, "weight": 3.5})"_json},
      {"operator", R"({"type": "daemon.update", "id": 3, "host": "host-2", "rack": "rack-1"})"_json},
      {"operator", R"({"type": "daemon.update", "id": 3, "device_class": "hdd"})"_json},
      {"operator", R"({"type": "attribute.set", "scope": "host:host-2", "key": "a", "value": "b"})"_json},
      {"operator", R"({"type": "attribute.remove", "scope": "host:host-2", "key": "a"})"_json},
      {"operator", R"({"type": "attribute.set", "scope": "rack:rack-1", "key": "a", "value": "c"})"_json},
      {"operator", R"({"type": "attribute.set", "scope": "device_class:hdd", "key": "a", "value": "d"})"_json},
      {"operator",
       R"({"type": "capacity_threshold.set", "nearly_full_percent": 80, "move_limit_percent": 85, "full_percent": 97})"_json},
      {"operator", R"({"type": "capacity_threshold.reset"})"_json},
      {kControllerPrincipal, R"({"type": "usage.store", "name": "may_overfill", "value": "MQ=="})"_json},
      {kControllerPrincipal, R"({"type": "usage.store", "name": "may_overfill", "value": ""})"_json},
      {"operator", R"({"type": "daemon.mark_out", "id": 1})"_json},
      {"operator", R"({"type": "daemon.mark_in", "id": 1})"_json},
      {"operator", R"({"type": "daemon.mark_down", "id": 1})"_json},
      {"operator", R"({"type": "rack.move", "rack": "rack-1", "site": "site-1"})"_json},
      {"operator", R"({"type": "host.move", "host": "host-0", "rack": "rack-1"})"_json},
      {"operator", R"({"type": "pool.create", "name": "a", "pg_count": 8, "size": 3, "min_size": 1,
                       "failure_domain": "rack", "device_class": "ssd", "quota_bytes": 1})"_json},
      {"operator", R"({"type": "pool.create", "name": "b", "pg_count": 8, "erasure": {"k": 4, "m": 2}})"_json},
      {kControllerPrincipal, R"({"type": "pool.set_full", "name": "a", "full": true})"_json},
      {"operator", R"({"type": "pool.update", "name": "a", "size": 4, "min_size": 1, "pg_count": 16, "quota_bytes": 0,
                       "new_name": "c"})"_json},
      {kControllerPrincipal, R"({"type": "pool.advance_split", "name": "c", "placement_pg_count": 12})"_json},
      {"operator", R"({"type": "pool.update", "name": "c", "failure_domain": "rack", "device_class": "hdd"})"_json},
      {"operator", R"({"type": "pool.create", "name": "d", "pg_count": 8, "size": 2, "sites": ["site-1"],
                       "copies_per_site": 2, "placement_version": 2})"_json},
      {"operator", R"({"type": "pool.update", "name": "c", "placement_version": 2, "pinned_pg_count": 8})"_json},
      {kControllerPrincipal, R"({"type": "pool.release_pgs", "name": "c", "pinned_pg_count": 4})"_json},
      {kControllerPrincipal, R"({"type": "pool.clean_up", "id": 1})"_json},
      {kControllerPrincipal, R"({"type": "pool.forget", "id": 1, "epoch": 1})"_json},
      {"operator", R"({"type": "override.set", "pool": "volumes", "pg": 1, "daemons": [9, 13, 17]})"_json},
      {"operator", R"({"type": "override.remove", "pool": "volumes", "pg": 1})"_json},
      {"operator", R"({"type": "flag.set", "flag": "autobalance", "scope": "cluster"})"_json},
      {kControllerPrincipal,
       R"({"type": "override.balance", "pool": "volumes", "pg": 1, "daemons": [9, 13, 17]})"_json},
      {"orchestrator",
       {{"type", "client.grant"},
        {"name", "vm-1"},
        {"public_keys", {key}},
        {"pools", {{"c", "rw"}}},
        {"sections", {"pools"}}}},
      {"orchestrator", {{"type", "client.set_keys"}, {"name", "vm-1"}, {"public_keys", {make_public_key(2)}}}},
      {"orchestrator", R"({"type": "client.assign", "name": "vm-1", "instance_ids": ["a1", "b2"]})"_json},
      {"orchestrator",
       {{"type", "client.assign"},
        {"name", "vm-1"},
        {"instance_ids", {"a1", "b2", "c3"}},
        {"instance_keys", {{"a1", ""}, {"b2", make_public_key(3)}}}}},
      {"orchestrator", R"({"type": "client.assign", "name": "vm-1", "instance_ids": ["c3"], "host": "host-1"})"_json},
      {"orchestrator", R"({"type": "namespace.attach", "pool": "c", "namespace": "disk-1", "client": "vm-1",
                           "access": "rw", "exclusive": true})"_json},
      {"orchestrator", R"({"type": "namespace.attach", "pool": "c", "namespace": "disk-2", "client": "vm-1",
                           "access": "r"})"_json},
      {"orchestrator", R"({"type": "namespace.detach", "pool": "c", "namespace": "disk-2", "client": "vm-1"})"_json},
      {"orchestrator", R"({"type": "host.fence", "host": "host-1"})"_json},
      {"orchestrator", R"({"type": "site.fence", "site": "east"})"_json},
      {"operator", R"({"type": "host.unfence", "host": "host-1"})"_json},
      {"operator", R"({"type": "site.unfence", "site": "east"})"_json},
      {"orchestrator", R"({"type": "namespace.detach", "pool": "c", "namespace": "disk-1", "client": "vm-1"})"_json},
      {"orchestrator", R"({"type": "client.unassign", "name": "vm-1"})"_json},
      {"orchestrator", R"({"type": "snapshot.allocate", "pool": "c"})"_json},
      {"orchestrator", R"({"type": "snapshot.allocate", "pool": "c", "min_id": 9})"_json},
      {"orchestrator", R"({"type": "snapshot.remove", "pool": "c", "id": 1})"_json},
      {"orchestrator", R"({"type": "snapshot.remove", "pool": "c", "id": 3, "last_id": 5})"_json},
      {"operator", R"({"type": "snapshot.purge", "pool": "c", "through_version": 1})"_json},
      {"admin", R"({"type": "pool.revoke_grants", "name": "c", "confirm": "c"})"_json},
      {"admin", R"({"type": "pool.delete", "name": "c", "confirm": "c"})"_json},
      {"orchestrator", R"({"type": "client.revoke", "name": "vm-1"})"_json},
      {"orchestrator", R"({"type": "blocklist.add", "address": "192.0.2.0/24", "ttl_seconds": 1})"_json},
      {kControllerPrincipal, R"({"type": "blocklist.expire", "address": "192.0.2.0/24"})"_json},
      {kControllerPrincipal, R"({"type": "blocklist.confirm", "last_version": 1, "start_ms": 1})"_json},
      {"orchestrator", R"({"type": "blocklist.add", "client": "vm-0", "instance_id": "a1"})"_json},
      {"orchestrator", R"({"type": "blocklist.remove", "client": "vm-0", "instance_id": "a1"})"_json},
      {"operator", R"({"type": "maintenance.enter", "scope": "rack:rack-2"})"_json},
      {"operator", R"({"type": "maintenance.exit", "scope": "rack:rack-2"})"_json},
      {"operator", R"({"type": "flag.set", "flag": "noout", "scope": "rack:rack-1"})"_json},
      {"operator", R"({"type": "flag.unset", "flag": "noout", "scope": "rack:rack-1"})"_json},
      {"admin",
       {{"type", "token.create"}, {"name", "ci"}, {"role", "reader"}, {"token_sha256", make_token_hash("ci")}}},
      {"admin",
       {{"type", "token.rotate"}, {"name", "ci"}, {"token_sha256", make_token_hash("ci-2")}, {"overlap_seconds", 9}}},
      {"admin", R"({"type": "token.revoke", "name": "ci"})"_json},
      {"operator", R"({"type": "relay.add", "name": "relay-1", "address": "relay-1.example.com:7102"})"_json},
      {"operator", R"({"type": "relay.add", "name": "relay-2", "address": "10.0.0.2:7102", "rack": "rack-0"})"_json},
      {"operator", R"({"type": "relay.remove", "name": "relay-1"})"_json},
      {"admin", {{"type", "agent.add"}, {"host", "host-0"}, {"public_key", key}}},
      {"admin", R"({"type": "agent.remove", "host": "host-0"})"_json},
      {"operator", R"({"type": "feature.require", "feature": "acting_sets"})"_json},
      {kControllerPrincipal, R"({"type": "pg.set_acting", "pool_id": 1, "changes": "0/0=4,8 1/0= 2/1=0"})"_json},
  };
}

std::vector<std::string> make_sample_queries() {
  return {"/v1/daemons?limit=2&cursor=30&host=host-1&rack=rack-0&device_class=ssd&up=true&in=true",
          "/v1/daemons",
          "/v1/daemons/0",
          "/v1/pools",
          "/v1/pools/volumes",
          "/v1/clients?pool=volumes&prefix=vm",
          "/v1/clients/vm-0",
          "/v1/blocklist",
          "/v1/blocklist?address=192.0.2.7",
          "/v1/blocklist?client=vm-0",
          "/v1/overrides?pool=volumes&daemon=4",
          "/v1/flags",
          "/v1/attributes",
          "/v1/attributes?scope=pool:volumes&prefix=a",
          "/v1/attributes?daemon=3&prefix=a",
          "/v1/capacity-thresholds",
          "/v1/snapshot-counters?pool=volumes",
          "/v1/removed-snapshots",
          "/v1/removed-snapshots?pool=volumes&id=1",
          "/v1/tokens",
          "/v1/relays",
          "/v1/agents",
          "/v1/features",
          "/v1/members",
          "/v1/placement?pool=volumes&pg=0",
          "/v1/placement?pool=archive&object=disk%2F1",
          "/v1/topology",
          "/v1/health"};
}

}  // namespace clustermap::module_support
