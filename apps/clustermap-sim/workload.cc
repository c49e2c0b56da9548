#include "clustermap-sim/workload.h"

#include <absl/random/zipf_distribution.h>
#include <fmt/format.h>

#include "base/encoding.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "net/ed25519.h"

namespace clustermap::sim {
namespace {

using enum Effect::Operation;

constexpr double kZipfExponent = 1.1;
constexpr uint32_t kMassFenceCount = 5000;
// For identities that never connect. Nobody holds its private key.
constexpr std::string_view kUnusedPublicKey = "Y2x1c3Rlcm1hcC1zaW06IG5vIHByaXZhdGUga2V5ISE=";
constexpr const char* kPoolDeleteBody = R"({"type":"pool.delete","name":"sim-scratch","confirm":"sim-scratch"})";
constexpr const char* kTokenRevokeBody = R"({"type":"token.revoke","name":"sim-scratch"})";

// Returns a grant to the forbidden name, with `fields` added.
std::string format_forbidden_grant(std::string_view fields, std::string_view public_key = kUnusedPublicKey) {
  std::string body = format_client_grant(kForbiddenName, public_key, 0);
  return body.insert(body.size() - 1, fmt::format(",{}", fields));
}

// The leader charges a repeated costly body to a separate flow, so each differs from all others, also from those of
// earlier runs.
std::string format_poison(std::string_view kind, std::string_view stage) {
  return format_forbidden_grant(fmt::format(R"("inject":{{"kind":"{}","stage":"{}"}})", kind, stage),
                                encode_base64(net::generate_challenge()));
}

}  // namespace

Workload::Workload(RecordSet records, MapSize size, CommandMix mix, bool supports_injection, uint64_t seed)
    : records_(std::move(records)),
      pool_ids_(read_pool_ids(records_)),
      size_(size),
      mix_(std::move(mix)),
      supports_injection_(supports_injection),
      random_engine_(seed) {}

std::string Workload::format_injection_probe() { return format_poison("throw", "validate"); }

std::vector<std::string> Workload::list_cleanup_commands() { return {kPoolDeleteBody, kTokenRevokeBody}; }

Command Workload::generate_command() {
  const double percent = std::uniform_real_distribution(0.0, 100.0)(random_engine_);
  if (percent < mix_.poison_percent) return generate_poison();
  return percent < mix_.poison_percent + mix_.malformed_percent ? generate_malformed() : generate_valid();
}

Command Workload::generate_update() {
  constexpr std::array kGenerators{&Workload::generate_grant, &Workload::generate_override,
                                   &Workload::generate_reweight};
  return (this->*kGenerators[draw_uniform(kGenerators.size())])();
}

std::vector<Command> Workload::generate_mass_change(MassChange kind) {
  std::vector<Command> commands;
  if (kind == MassChange::kReweight) {
    for (DaemonId id = 0; id < size_.daemon_count; ++id) commands.push_back(generate_daemon_reweight(id));
    return commands;
  }
  for (uint32_t index = 0; index < kMassFenceCount; ++index) {
    const BlocklistTarget target = make_blocklist_target(2 * size_.blocklist_count + index);
    commands.push_back(
        {.body = fmt::format(R"({{"type":"blocklist.add",{}}})", target.fields), .effects = {{kPut, target.key}}});
  }
  return commands;
}

uint32_t Workload::draw_uniform(size_t count) { return random_engine_() % count; }

uint32_t Workload::draw_zipf(uint32_t count) {
  return count == 1 ? 0 : absl::zipf_distribution<uint32_t>(count - 1, kZipfExponent)(random_engine_);
}

DaemonId Workload::draw_override_daemon() {
  return choose_override_daemon(size_, draw_uniform(size_.daemon_count - 2));
}

uint64_t Workload::draw_new_value(const std::string& key, const std::function<uint64_t()>& draw_value) {
  uint64_t& last_value = last_values_.try_emplace(key, UINT64_MAX).first->second;
  // The attempts are bounded because the smallest map permits only one override.
  for (int attempt = 0; attempt < 100; ++attempt) {
    if (const uint64_t value = draw_value(); value != last_value) return last_value = value;
  }
  return last_value;
}

Command Workload::generate_valid() {
  constexpr std::pair<uint32_t, Command (Workload::*)()> kPercentages[] = {{25, &Workload::toggle_blocklist_entry},
                                                                           {15, &Workload::generate_override},
                                                                           {10, &Workload::toggle_client},
                                                                           {10, &Workload::generate_reweight},
                                                                           {5, &Workload::toggle_override},
                                                                           {3, &Workload::generate_quota},
                                                                           {2, &Workload::generate_spare_change},
                                                                           {1, &Workload::generate_batch},
                                                                           {1, &Workload::toggle_daemon},
                                                                           {1, &Workload::toggle_flag},
                                                                           {1, &Workload::toggle_pool},
                                                                           {1, &Workload::toggle_token}};
  uint32_t remainder = draw_uniform(100);
  for (const auto& [percent, generator] : kPercentages) {
    if (remainder < percent) return (this->*generator)();
    remainder -= percent;
  }
  return generate_grant();
}

Command Workload::generate_malformed() {
  static const std::array kBodies = std::to_array<std::string>({
      format_client_grant(kForbiddenName, kUnusedPublicKey, 0).substr(0, 60),
      format_client_grant(kForbiddenName, "not base64", 0),
      format_forbidden_grant(R"("colour":"blue")"),
      format_forbidden_grant(fmt::format(R"("name":"{}")", kForbiddenName)),
      format_batch({format_client_grant(kForbiddenName, kUnusedPublicKey, 0), R"({"type":"pool.explode"})"}),
      R"({"type":"daemon.reweight","id":0,"weight":-1})",
      R"({"type":"daemon.reweight","id":[0],"weight":1})",
      R"({"type":"daemon.mark_out"})",
      R"({"type":"pool.create","name":"sim-\u0000","pg_count":8,"size":3})",
      R"({"type":"pool.update","name":"sim-pool-0","pg_count":99999999999999999999})",
      R"({"type":"blocklist.add","address":"198.18.0.256"})",
      "[]",
  });
  return {kBodies[draw_uniform(kBodies.size())], Expectation::kRefused};
}

Command Workload::generate_poison() {
  constexpr std::array<std::string_view, 4> kStages{"validate", "dry_run", "apply", "apply"};
  const std::string_view stage = kStages[draw_uniform(kStages.size())];
  std::string body = format_poison(mix_.poison_kinds[draw_uniform(mix_.poison_kinds.size())], stage);
  if (supports_injection_) {
    return {std::move(body), stage == "apply" ? Expectation::kFaultAfterCommit : Expectation::kFaultBeforeCommit};
  }
  if (stage != "apply") return {std::move(body), Expectation::kRefused};
  return {format_client_grant(kForbiddenName, kUnusedPublicKey, kPoolCount), Expectation::kRejected};
}

Command Workload::generate_grant() {
  const std::string name = make_client_name(draw_zipf(size_.client_count));
  const std::string key = map::make_client_key(name);
  const auto* client = map::find_decoded<fb::Client>(records_, key);
  if (client == nullptr) throw std::runtime_error(fmt::format("client '{}' is missing from the map", name));
  if (flatbuffers::VectorLength(client->grants()) > 0) {
    last_values_.try_emplace(key,
                             std::ranges::find(pool_ids_, client->grants()->Get(0)->pool_id()) - pool_ids_.begin());
  }
  const uint32_t pool_index = draw_new_value(key, [this] { return draw_zipf(kPoolCount); });
  return {.body = format_client_grant(name, encode_base64(map::to_view(client->public_keys())), pool_index),
          .effects = {{kPut, key, pool_ids_[pool_index]}}};
}

Command Workload::generate_override() {
  const uint32_t index = draw_zipf(size_.override_count);
  const std::string key = make_indexed_override_key(pool_ids_, index);
  const DaemonId first_daemon_id = draw_new_value(key, [this] { return draw_override_daemon(); });
  return {.body = format_override_set(index, first_daemon_id), .effects = {{kPut, key, first_daemon_id}}};
}

Command Workload::generate_reweight() { return generate_daemon_reweight(draw_zipf(size_.daemon_count)); }

Command Workload::generate_daemon_reweight(DaemonId id) {
  const uint64_t hundredths = draw_new_value(map::make_daemon_key(id), [this] { return 600 + draw_uniform(165); });
  return {.body = fmt::format(R"({{"type":"daemon.reweight","id":{},"weight":{}.{:02}}})", id, hundredths / 100,
                              hundredths % 100),
          .effects = {{kPut, map::make_daemon_key(id), hundredths * 10'000}}};
}

Command Workload::generate_quota() {
  const uint32_t pool_index = draw_zipf(kPoolCount);
  const uint64_t quota_bytes = uint64_t{1 + draw_uniform(2000)} << 40;
  return {.body = fmt::format(R"({{"type":"pool.update","name":"{}","quota_bytes":{}}})", make_pool_name(pool_index),
                              quota_bytes),
          .effects = {{kPut, map::make_pool_key(pool_ids_[pool_index]), quota_bytes}}};
}

Command Workload::generate_batch() { return generate_updates(2 + draw_uniform(4)); }

Command Workload::generate_updates(uint32_t count) {
  if (count == 1) return generate_update();
  Command batch;
  std::vector<std::string> bodies;
  for (uint32_t remaining_count = count; remaining_count > 0; --remaining_count) {
    Command command = generate_update();
    bodies.push_back(std::move(command.body));
    batch.effects.push_back(std::move(command.effects.front()));
  }
  batch.body = format_batch(bodies);
  return batch;
}

Command Workload::generate_spare_change() {
  // In this order, each command changes the daemon.
  switch (spare_change_count_++ % 4) {
    case 0:
      return {fmt::format(R"({{"type":"daemon.mark_in","id":{}}})", kSpareDaemonId)};
    case 1:
      return {fmt::format(R"({{"type":"daemon.mark_out","id":{},"force":true}})", kSpareDaemonId)};
    case 2:
      return {
          fmt::format(R"({{"type":"daemon.replace","id":{},"public_key":"{}"}})", kSpareDaemonId, kUnusedPublicKey)};
    default:
      return {fmt::format(R"({{"type":"host.move","host":"{}","rack":"{}","force":true}})", kSpareHostName,
                          make_rack_name(spare_change_count_ / 4 % kMinDaemonCount))};
  }
}

Command Workload::toggle_record(Effect addition, std::string add_body, std::string remove_body) {
  const auto [entry, is_new] = is_present_.try_emplace(addition.key);
  const bool was_present = is_new ? records_.find_record(addition.key).has_value() : entry->second;
  entry->second = !was_present;
  if (was_present) return {.body = std::move(remove_body), .effects = {{kDelete, std::move(addition.key)}}};
  return {.body = std::move(add_body), .effects = {std::move(addition)}};
}

Command Workload::toggle_blocklist_entry() {
  // Half of the keys are outside the initial map, so additions and removals are equally frequent from the start.
  const uint32_t index = draw_zipf(size_.blocklist_count);
  const BlocklistTarget target = make_blocklist_target(index + draw_uniform(2) * size_.blocklist_count);
  Command command = toggle_record({kPut, target.key}, fmt::format(R"({{"type":"blocklist.add",{}}})", target.fields),
                                  fmt::format(R"({{"type":"blocklist.remove",{}}})", target.fields));
  command.is_fence = command.effects.front().operation == kPut;
  return command;
}

Command Workload::toggle_client() {
  const std::string name = fmt::format("sim-extra-{}", draw_zipf(size_.blocklist_count));
  const uint32_t pool_index = draw_zipf(kPoolCount);
  return toggle_record({kPut, map::make_client_key(name), pool_ids_[pool_index]},
                       format_client_grant(name, kUnusedPublicKey, pool_index),
                       fmt::format(R"({{"type":"client.revoke","name":"{}"}})", name));
}

Command Workload::toggle_override() {
  const uint32_t index = size_.override_count + draw_zipf(size_.override_count);
  const DaemonId first_daemon_id = draw_override_daemon();
  return toggle_record({kPut, make_indexed_override_key(pool_ids_, index), first_daemon_id},
                       format_override_set(index, first_daemon_id),
                       fmt::format(R"({{"type":"override.remove",{}}})", format_override_fields(index)));
}

Command Workload::toggle_daemon() {
  const DaemonId id = kSpareDaemonId + 1 + draw_zipf(std::max(size_.daemon_count / 200, 1U));
  return toggle_record({kCreate, map::make_daemon_key(id)}, format_spare_daemon_create(id),
                       fmt::format(R"({{"type":"daemon.remove","id":{}}})", id));
}

// With `noout`, a host would count as in maintenance, and the guard would refuse some overrides of the workload.
Command Workload::toggle_flag() {
  const std::string scope = "host:" + make_host_name(draw_zipf(size_.daemon_count));
  const std::string fields = fmt::format(R"("flag":"norecover","scope":"{}")", scope);
  return toggle_record({kPut, map::make_flag_key("norecover", scope)},
                       fmt::format(R"({{"type":"flag.set",{}}})", fields),
                       fmt::format(R"({{"type":"flag.unset",{}}})", fields));
}

Command Workload::toggle_pool() {
  return toggle_record({kCreate, fmt::format("{}pool", kUnpublishedPrefix)},
                       R"({"type":"pool.create","name":"sim-scratch","pg_count":64,"erasure":{"k":2,"m":2}})",
                       kPoolDeleteBody);
}

Command Workload::toggle_token() {
  const std::string body = fmt::format(
      R"({{"type":"token.create","name":"sim-scratch","role":"reader","token_sha256":"{:064x}"}})", random_engine_());
  return toggle_record({kCreate, fmt::format("{}token", kUnpublishedPrefix)}, body, kTokenRevokeBody);
}

}  // namespace clustermap::sim
