// Input: one byte that selects a record of a valid map, then its new value. Every reader must survive that value.
#include "fuzz/fuzz_support.h"
#include "map/access.h"
#include "map/keys.h"
#include "map/namespaces.h"
#include "map/record_codec.h"
#include "map/record_json.h"
#include "module/indexes.h"
#include "module_support/command_generator.h"

namespace clustermap::fuzz {

using namespace module_support;

namespace {

const TestMap& get_valid_map() {
  static const TestMap valid_map = [] {
    TestMap map = make_small_map();
    map.apply_valid_command(make_batch(R"([{"type": "blocklist.add", "client": "vm-0", "instance_id": "a1"},
                                           {"type": "namespace.attach", "pool": "volumes", "namespace": "disk",
                                            "client": "vm-0", "access": "r", "exclusive": true},
                                           {"type": "flag.set", "flag": "noout", "scope": "rack:rack-1"},
                                           {"type": "relay.add", "name": "relay-1", "address": "relay:1"}])"_json));
    fb::MemberT member;
    member.id = 1;
    member.address = "member:1";
    map.records.put_record(map::make_member_key(member.id), map::encode_record(member));
    return map;
  }();
  return valid_map;
}

const std::string& select_key(uint8_t selector) {
  static const std::vector<std::string> keys = {map::make_daemon_key(0),
                                                map::make_daemon_key(1),
                                                map::make_pool_key(1),
                                                map::make_pool_key(2),
                                                map::make_override_key(1, 0),
                                                map::make_client_key("vm-0"),
                                                map::make_namespace_key(1, "disk"),
                                                map::make_instance_blocklist_key("vm-0", "a1"),
                                                map::make_flag_key("noout", "rack:rack-1"),
                                                map::make_relay_key("relay-1"),
                                                map::make_member_key(1),
                                                map::make_token_key(make_command("").credential()),
                                                std::string(module::kTotalsKey)};
  return keys[selector % keys.size()];
}

}  // namespace

std::string generate_valid_input(uint32_t seed) {
  return static_cast<char>(seed) + std::string(*get_valid_map().records.find_record(select_key(seed)));
}

void test_input(std::string_view input) {
  if (input.empty()) return;
  const std::string& key = select_key(input.front());
  TestMap map = get_valid_map();
  map.records.put_record(key, input.substr(1));

  map::JsonWriter writer;
  map::write_change(writer, map.records, key, map.records.find_record(key));
  require_condition(json::accept(writer.get_text()));
  if (const auto* client = map::find_decoded<fb::Client>(map.records, map::make_client_key("vm-0"))) {
    map::has_namespace_access(map.records, *client, "1", 1, "disk", map::kWriteAccess);
    map::admits_instance(*client, "1");
  }
  map::is_client_key(map.records, "vm-0", "1", std::string(map::kPublicKeySize, 'k'));
  map::is_daemon_key(map.records, 0, std::string(map::kPublicKeySize, 'k'));

  const size_t seed = std::hash<std::string_view>()(input);
  static const std::vector<std::string> targets = make_sample_queries();
  const auto result = map.run_operation(abi::Operation::kQuery, make_command(targets[seed % targets.size()]));
  require_condition(result.has_error() || json::accept(result.response()));
  map.run_operation(abi::Operation::kApply, generate_command(seed));
  if (seed % 8 == 0) map.check_map();
}

}  // namespace clustermap::fuzz
