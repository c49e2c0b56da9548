#include "local_admin.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/encoding.h"
#include "certificates.h"
#include "map/copies.h"
#include "map/tombstones.h"
#include "replica_client/replica_client.h"

namespace clustermap::server {
namespace {

constexpr std::chrono::seconds kConnectTimeout{2};
constexpr std::chrono::seconds kReadTimeout{30};
constexpr int kMaxRetryCount = 10;

// By key. An absent value deletes the record.
using RecordValues = std::map<std::string, std::optional<std::string>>;

pb::ReplicaEvent send_local_request(const NodeConfig& config, const pb::ReplicaRequest& request) {
  net::EventLoop loop;
  net::Timer connect_timer(loop);
  connect_timer.start_once(kConnectTimeout, [&] {
    throw std::runtime_error(fmt::format("no answer on {}: is the member running?", config.replica_socket.string()));
  });
  const auto stop_on_first_status = [&] {
    if (connect_timer.is_pending()) loop.stop();
    connect_timer.cancel();
  };
  ReplicaClient client(loop, config, pb::ROLE_ADMIN, 0, {.on_status = stop_on_first_status});
  loop.run();

  pb::ReplicaEvent reply;
  client.send_request(request, [&](pb::ReplicaEvent& event) {
    reply = std::move(event);
    loop.stop();
  });
  loop.run();
  return reply;
}

pb::SubmitAnswer submit_command(const NodeConfig& config, pb::Command command) {
  command.set_principal(std::string(kLocalPrincipal));
  command.set_request_id(generate_random_hex(16));
  pb::ReplicaRequest request;
  *request.mutable_submit()->add_commands() = std::move(command);
  const pb::ReplicaEvent reply = send_local_request(config, request);
  if (reply.has_error()) throw std::runtime_error(reply.error().message());
  return reply.submit_reply().answers().at(0);
}

// Repeats `command` after a retryable rejection, such as that during a finalization.
pb::CommandResult apply_command(const NodeConfig& config, const pb::Command& command) {
  pb::SubmitAnswer answer = submit_command(config, command);
  for (int count = 0; answer.result().error().retryable() && count < kMaxRetryCount; ++count) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    answer = submit_command(config, command);
  }
  if (answer.has_refused()) throw std::runtime_error("refused: " + answer.refused().message());
  if (answer.has_unknown()) throw std::runtime_error("unknown outcome: " + answer.unknown().message());
  if (answer.result().has_error()) throw std::runtime_error("rejected: " + answer.result().error().message());
  return answer.result();
}

EpochState read_topology(const NodeConfig& config) {
  net::EventLoop loop;
  net::Timer timer(loop);
  timer.start_once(kReadTimeout, [&] {
    throw std::runtime_error(fmt::format("no map from {}: is the member running?", config.replica_socket.string()));
  });
  // Without quorum, the repair is refused anyway.
  const auto stop_when_current = [&](ReplicaClient& client) {
    client.wait_for_read_barrier([&](bool) { loop.stop(); });
  };
  ReplicaClient client(loop, config, pb::ROLE_ADMIN, to_mask(Section::kTopology),
                       {.on_snapshot = [&] { stop_when_current(client); }});
  loop.run();
  return client.get_state();
}

// A daemon without a record or a tombstone counts as lost. Returns the writes that retire the disks of the daemons
// among `deleted_keys` in `epoch`. Native code may fail on any field of their records, so none is read.
RecordValues make_tombstones(const RecordSet& records, const std::vector<std::string>& deleted_keys,
                             EpochNumber epoch) {
  RecordValues values;
  for (const std::string& key : deleted_keys) {
    if (!key.starts_with(map::kDaemonPrefix) || !records.find_record(key)) continue;
    fb::DaemonT daemon;
    daemon.id = map::parse_key_number(key);
    daemon.host = daemon.rack = daemon.instance_id = map::kUnknownInstanceId;
    daemon.former_classes = {std::string(map::kAnyClass)};
    daemon.up_from_epoch = epoch - 1;
    const std::string tombstone_key = map::make_tombstone_key(daemon.id);
    if (key != map::make_daemon_key(daemon.id) || std::ranges::count(deleted_keys, tombstone_key) > 0) continue;
    const auto* stored = map::find_decoded<fb::Tombstone>(records, tombstone_key);
    fb::TombstoneT tombstone = stored == nullptr ? fb::TombstoneT() : map::unpack_record(*stored);
    tombstone.id = daemon.id;
    map::add_retired_disk(tombstone, daemon, epoch, /*is_removal=*/true);
    values[tombstone_key] = map::encode_record(tombstone);
  }
  return values;
}

EpochNumber write_records(const NodeConfig& config, const RecordValues& values) {
  pb::WriteSet write_set;
  nlohmann::json description{{"type", "repair"}};
  for (const auto& [key, value] : values) {
    add_write(*write_set.mutable_writes(), key, value);
    description[value ? "put" : "delete"].push_back(key);
  }
  pb::Command command;
  command.set_kind(pb::Command::REPAIR);
  command.set_body(write_set.SerializeAsString());
  command.set_description(description.dump());
  return apply_command(config, command).epoch();
}

// It is a command of its own, because a repair must apply even if the module fails on the map.
void rebuild_derived_records(const NodeConfig& config) try {
  pb::Command command;
  command.set_kind(pb::Command::REPAIR);
  command.set_description(R"({"type":"repair.rebuild"})");
  if (apply_command(config, command).kind() == pb::Command::REPAIR)
    throw std::runtime_error("an upgrade is in progress");
} catch (const std::runtime_error& error) {
  fmt::print(stderr,
             "clustermapd: warning: the repair is applied, but the indexes and totals may be stale ({}); repeat it, or "
             "finalize the upgrade\n",
             error.what());
}

}  // namespace

std::string create_admin_token(const NodeConfig& config, const std::string& name) {
  std::string token = generate_random_hex(32);
  const nlohmann::json body{{"type", "token.create"},
                            {"name", name},
                            {"role", "admin"},
                            {"token_sha256", encode_hex(to_view(compute_sha256({token})))}};
  pb::Command command;
  command.set_body(body.dump());
  apply_command(config, command);
  return token;
}

EpochNumber repair_records(const NodeConfig& config, const std::vector<std::string>& assignments,
                           const std::vector<std::string>& deleted_keys) {
  RecordValues values;
  for (const std::string& key : deleted_keys) values[key] = std::nullopt;
  for (const std::string& assignment : assignments) {
    const size_t separator_index = assignment.find('=');
    const auto value = decode_base64(assignment.substr(separator_index + 1));
    if (separator_index == std::string::npos || !value)
      throw std::runtime_error(fmt::format("--put '{}' is not KEY=BASE64", assignment));
    values[assignment.substr(0, separator_index)] = value;
  }
  if (values.empty()) throw std::runtime_error("expected at least one --put or --delete");

  const auto is_daemon_key = [](const std::string& key) { return key.starts_with(map::kDaemonPrefix); };
  const EpochState state = std::ranges::any_of(deleted_keys, is_daemon_key) ? read_topology(config) : EpochState();
  // They are a repair of their own, because only one that writes no value is exempt from the check of the writes.
  const EpochNumber expected_epoch = state.epoch + 2;
  const RecordValues tombstones = make_tombstones(state.records, deleted_keys, expected_epoch);
  if (!tombstones.empty()) write_records(config, tombstones);
  const EpochNumber epoch = write_records(config, values);
  rebuild_derived_records(config);
  // The daemons may have served in the epochs between.
  if (!tombstones.empty() && epoch != expected_epoch)
    write_records(config, make_tombstones(state.records, deleted_keys, epoch));
  return epoch;
}

}  // namespace clustermap::server
