#include "module_support/test_map.h"

#include <fmt/format.h>

#include "base/encoding.h"
#include "base/evidence.h"
#include "base/features.h"
#include "base/record_format.h"
#include "map/capacity_state.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "module/indexes.h"
#include "module/map_limits.h"

namespace clustermap::module_support {
namespace {

void require_success(const pb::InvocationResult& result) {
  if (result.has_error()) throw std::runtime_error(result.error().code() + ": " + result.error().message());
}

// `format_command` returns JSON text, which is several times cheaper to build than a document.
void apply_in_batches(TestMap& map, uint32_t count, const std::function<std::string(uint32_t)>& format_command,
                      std::string_view principal = "admin") {
  for (uint32_t index = 0; index < count;) {
    std::vector<std::string> commands;
    while (index < count && commands.size() < module::kMaxBatchSize) commands.push_back(format_command(index++));
    const std::string body = fmt::format(R"({{"type":"batch","commands":[{}]}})", fmt::join(commands, ","));
    require_success(map.run_operation(abi::Operation::kApply, make_command(body, principal)));
  }
}

void add_daemons(TestMap& map, uint32_t count, uint32_t daemons_per_host, uint32_t daemons_per_rack) {
  apply_in_batches(map, count, [&](DaemonId id) {
    return make_daemon_creation(id, id / daemons_per_host, id / daemons_per_rack).dump();
  });
  apply_in_batches(map, count, [](DaemonId id) { return make_daemon_boot(id).dump(); }, kControllerPrincipal);
}

}  // namespace

pb::Command make_command(std::string_view body, std::string_view principal) {
  pb::Command command;
  command.set_body(std::string(body));
  command.set_principal(std::string(principal));
  if (!principal.starts_with('@')) command.set_credential(std::string(to_view(compute_sha256({principal}))));
  return command;
}

std::string make_token_hash(std::string_view name) { return encode_hex(to_view(compute_sha256({name}))); }

std::string make_public_key(uint64_t seed) { return encode_base64(to_view(compute_sha256({std::to_string(seed)}))); }

json make_batch(json commands) { return {{"type", "batch"}, {"commands", std::move(commands)}}; }

json make_daemon_creation(DaemonId id, uint32_t host_index, uint32_t rack_index) {
  return {{"type", "daemon.create"},
          {"id", id},
          {"host", fmt::format("host-{}", host_index)},
          {"rack", fmt::format("rack-{}", rack_index)},
          {"weight", 6.82},
          {"device_class", id % 2 == 0 ? "hdd" : "ssd"},
          {"public_key", make_public_key(id)}};
}

json make_daemon_boot(DaemonId id, EpochNumber previous_up_from_epoch) {
  return {{"type", "daemon.boot"},
          {"id", id},
          {"instance_id", "boot-1"},
          {"public_key", make_public_key(id)},
          {"addresses", {fmt::format("10.{}.{}.{}:6800", id >> 16, id >> 8 & 255, id & 255)}},
          {"features", kSupportedFeatures},
          {"previous_up_from_epoch", previous_up_from_epoch}};
}

TestMap::TestMap() {
  fb::TokenT token;
  token.version = command_index;
  token.name = "admin";
  token.role = fb::Role::Admin;
  const Digest digest = compute_sha256({token.name});
  token.token_sha256.assign(digest.begin(), digest.end());
  records.put_record(map::make_token_key(to_view(digest)), map::encode_record(token));
}

pb::Invocation TestMap::make_invocation(pb::Invocation::Operation operation, const pb::Command& command) {
  pb::Invocation invocation;
  invocation.set_operation(operation);
  *invocation.mutable_command() = command;
  invocation.set_command_index(operation == pb::Invocation::APPLY ? ++command_index : CommandIndex(command_index + 1));
  invocation.set_epoch(epoch);
  invocation.set_timestamp_ms(timestamp_ms);
  if (operation == pb::Invocation::APPLY && adds_evidence && command.evidence().empty()) add_evidence(invocation);
  return invocation;
}

void TestMap::add_evidence(pb::Invocation& invocation) {
  pb::Command& command = *invocation.mutable_command();
  // A dry run of every command would double the time of large tests, and run injected bugs in this process.
  const auto is_in_body = [&](const char* text) { return command.body().find(text) != std::string::npos; };
  constexpr std::array kGuardedVerbs{"pool.create", ".mark_down", ".replace", ".remove", ".enter",
                                     ".require",    ".assign",    ".update",  ".attach"};
  // With status reports, every change of placement is guarded.
  const bool has_reports = module::read_totals(records).reporting_count > 0;
  if (is_in_body("inject") || (!has_reports && std::ranges::none_of(kGuardedVerbs, is_in_body))) return;
  const std::string preconditions = invoke_natively(records, abi::Operation::kAdmit, invocation).preconditions();
  if (preconditions.empty()) return;
  abi::Claims evidence(preconditions);
  evidence.add_claim(abi::ClaimKind::kDeadline, timestamp_ms);
  if (evidence.contains(abi::ClaimKind::kFitsCapacity))
    evidence.add_claim(abi::ClaimKind::kMoveIndex, map::read_capacity_state(records).move_index);
  command.set_evidence(evidence.encode());
}

pb::InvocationResult TestMap::run_operation(abi::Operation operation, const pb::Command& command) {
  const auto kind = operation == abi::Operation::kApply ? pb::Invocation::APPLY : pb::Invocation::ADMIT;
  return invoke_natively(records, operation, make_invocation(kind, command));
}

pb::InvocationResult TestMap::apply_command(const json& body, std::string_view principal) {
  return run_operation(abi::Operation::kApply, make_command(body.dump(), principal));
}

Result<RecordSet> TestMap::migrate_records(abi::MigrationHeader formats) {
  TestMap copy = *this;
  const std::string header(reinterpret_cast<const char*>(&formats), sizeof formats);
  pb::InvocationResult result;
  do {
    result = copy.run_operation(abi::Operation::kMigrate, make_command(header + result.response()));
  } while (!result.response().empty());
  if (result.has_error()) return Error{parse_error_code(result.error().code()), result.error().message()};
  return copy.records;
}

pb::InvocationResult TestMap::check_map() {
  pb::InvocationResult result = run_operation(abi::Operation::kCheckMap);
  auto rebuilt = migrate_records({6, 6});
  if (rebuilt && !has_record_format_6(records)) rebuilt->delete_record(kRecordFormat6Key);
  if (result.has_error() ||
      (rebuilt && rebuilt->get_section_digest(Section::kSystem) == records.get_section_digest(Section::kSystem))) {
    return result;
  }
  result.set_verdict(pb::InvocationResult::FAULT);
  result.mutable_error()->set_code("invalid_map");
  result.mutable_error()->set_message("a rebuild changes the derived records");
  return result;
}

void TestMap::apply_valid_command(const json& body, std::string_view principal) {
  require_success(apply_command(body, principal));
}

json TestMap::run_query(std::string_view target) {
  const pb::InvocationResult result = run_operation(abi::Operation::kQuery, make_command(target, kLocalPrincipal));
  require_success(result);
  return json::parse(result.response());
}

TestMap make_small_map() {
  TestMap map;
  for (const char* role : {"reader", "orchestrator", "operator"}) {
    map.apply_valid_command(
        {{"type", "token.create"}, {"name", role}, {"role", role}, {"token_sha256", make_token_hash(role)}});
  }
  add_daemons(map, 24, /*daemons_per_host=*/2, /*daemons_per_rack=*/4);
  map.apply_valid_command(make_batch(R"([
      {"type": "pool.create", "name": "volumes", "pg_count": 64, "size": 3, "failure_domain": "rack"},
      {"type": "pool.create", "name": "archive", "pg_count": 64, "erasure": {"k": 4, "m": 2},
       "failure_domain": "host"},
      {"type": "override.set", "pool": "volumes", "pg": 0, "daemons": [0, 4, 8]}])"_json));
  map.apply_valid_command({{"type", "client.grant"},
                           {"name", "vm-0"},
                           {"public_keys", {make_public_key(0)}},
                           {"pools", {{"volumes", "rw"}}}});
  return map;
}

TestMap make_reference_map(uint32_t scale) {
  constexpr uint32_t kPoolCount = 16;
  const uint32_t daemon_count = 4000 * scale;
  TestMap map;
  add_daemons(map, daemon_count, /*daemons_per_host=*/20, /*daemons_per_rack=*/200);
  apply_in_batches(map, kPoolCount, [&](uint32_t index) {
    return fmt::format(R"({{"type":"pool.create","name":"pool-{}","pg_count":{},"size":3,"failure_domain":"rack"}})",
                       index, 8192 * scale);
  });
  apply_in_batches(map, 60'000 * scale, [](uint32_t index) {
    return fmt::format(
        R"({{"type":"client.grant","name":"vm-{}","public_keys":["{}"],"pools":{{"pool-0":"r","pool-{}":"rw"}}}})",
        index, make_public_key(index), 1 + index % (kPoolCount - 1));
  });
  apply_in_batches(map, 10'000 * scale, [&](uint32_t index) {
    return fmt::format(R"({{"type":"override.set","pool":"pool-{}","pg":{},"daemons":[{},{},{}]}})", index % kPoolCount,
                       index / kPoolCount, index % daemon_count, (index + 200) % daemon_count,
                       (index + 400) % daemon_count);
  });
  apply_in_batches(map, 10'000 * scale, [](uint32_t index) {
    return fmt::format(R"({{"type":"blocklist.add","client":"vm-{}","instance_id":1}})", index);
  });
  return map;
}

}  // namespace clustermap::module_support
