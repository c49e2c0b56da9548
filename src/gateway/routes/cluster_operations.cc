// Operations on the map service itself. They do not run the active module, so they work when it is defective.
#include <fmt/format.h>

#include "base/generation.h"
#include "base/leader_priority.h"
#include "gateway/commands/relay_release_check.h"
#include "gateway/routes/operations.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/revocation_record.h"
#include "protocol/map_budget.h"
#include "sandbox/engine.h"

namespace clustermap::gateway {
namespace {

constexpr size_t kMaxReasonBytes = 256;
constexpr size_t kMaxDeniedKeyCount = 1024;
constexpr MapSize kMinBudget{.record_count = 1000, .byte_count = 4 << 20};
constexpr uint64_t kMaxBudgetLimit = uint64_t{1} << 40;
constexpr MemberId kMaxMemberId = std::numeric_limits<MemberId>::max();

MemberId get_member_id(Json& fields, const std::string& name) {
  const Json& value = fields[name];
  if (!value.is_number_unsigned() || value.get<uint64_t>() == 0 || value.get<uint64_t>() > kMaxMemberId) {
    throw_invalid_field(name, fmt::format("must be an integer from 1 to {}", kMaxMemberId));
  }
  return value;
}

// Without `value`, the write deletes the record.
std::string encode_member_write(MemberId id, std::optional<std::string> value) {
  pb::WriteSet write_set;
  pb::Write& write = *write_set.add_writes();
  write.set_key(map::make_member_key(id));
  if (value) write.set_value(std::move(*value));
  return write_set.SerializeAsString();
}

std::string get_member_address(Json& fields) {
  if (!fields["address"].is_string()) throw_invalid_field("address", "must be a string of the form HOST:PORT");
  const auto endpoint = net::parse_member_endpoint(fields["address"].get<std::string>());
  if (!endpoint) throw_invalid_field("address", "is invalid: " + endpoint.error().message);
  return net::format_endpoint(*endpoint);
}

void set_member_address(pb::Command& command, const std::string& address) {
  fb::MemberT member;
  member.id = command.member_id();
  member.address = address;
  command.set_member_address(address);
  command.set_body(encode_member_write(member.id, map::encode_record(member)));
}

pb::Command make_member_update(MemberId id, Json fields) {
  if (fields.empty()) throw_invalid_field("address", "or site or leader_priority is required");
  Json description{{"type", "member.update"}, {"id", id}};
  if (fields.contains("address")) description["address"] = get_member_address(fields);
  if (fields.contains("site")) {
    const Json& site = description["site"] = fields["site"];
    if (!site.is_string() || !(site.get<std::string>().empty() || map::is_valid_name(site.get<std::string>())))
      throw_invalid_field("site", "must be a valid name, or empty for no site");
  }
  if (fields.contains("leader_priority")) {
    const Json& priority = description["leader_priority"] = fields["leader_priority"];
    if (!priority.is_number_unsigned() || priority.get<uint64_t>() > kMaxLeaderPriority)
      throw_invalid_field("leader_priority", fmt::format("must be an integer from 0 to {}", kMaxLeaderPriority));
  }
  auto command = make_operation(pb::Command::UPDATE_MEMBER, description, id);
  if (fields.contains("address")) set_member_address(command, description["address"]);
  if (fields.contains("site")) command.set_member_site(fields["site"].get<std::string>());
  if (fields.contains("leader_priority")) command.set_leader_priority(fields["leader_priority"]);
  return command;
}

std::string encode_revocation_write(const std::string& subject, const std::string& reason,
                                    int64_t revoked_at_ms = net::get_unix_time_ms()) {
  pb::WriteSet write_set;
  add_write(*write_set.mutable_writes(), make_revocation_key(subject),
            map::encode_revocation(subject, reason, revoked_at_ms));
  return write_set.SerializeAsString();
}

Status check_revocation_count(const RecordReader& records) {
  size_t count = 0;
  records.scan_records(kRevocationPrefix, {}, [&](std::string_view key, std::string_view) {
    return (count += is_key_sha256(key.substr(kRevocationPrefix.size())) ? 1 : 0) < kMaxDeniedKeyCount;
  });
  if (count < kMaxDeniedKeyCount) return {};
  return Error{ErrorCode::kLimitExceeded,
               fmt::format("the deny list has the maximum of {} keys; delete those of expired certificates", count)};
}

// Returns 0 for an absent field.
int64_t get_budget_limit(const Json& fields, const std::string& name, int64_t minimum) {
  if (!fields.contains(name)) return 0;
  const Json& value = fields[name];
  if (!value.is_number_unsigned() || value < minimum || value.get<uint64_t>() > kMaxBudgetLimit) {
    throw_invalid_field(name, fmt::format("must be an integer from {} to {}", minimum, kMaxBudgetLimit));
  }
  return value;
}

// Returns the limits of `budget` that exceed the current ones.
pb::MapBudget select_raised_limits(const OperationServices& services, pb::MapBudget budget) {
  const pb::MapBudget current = decode_map_budget(services.replica.get_state().records.find_record(kMapBudgetKey));
  if (budget.max_records() <= current.max_records()) budget.clear_max_records();
  if (budget.max_bytes() <= current.max_bytes()) budget.clear_max_bytes();
  return budget;
}

void roll_back_upgrade(const OperationServices& services, const ExchangePtr& exchange) {
  // The leader refuses an empty body, unless the command is a retry.
  const auto wasm = services.replica.get_state().records.find_record(kPreviousCodeKey);
  if (wasm && sandbox::read_module_description(*wasm).record_format < abi::kOldestRollbackFormat) {
    return send_error(*exchange, {ErrorCode::kFailedPrecondition, std::string(abi::kNoRollbackMessage)});
  }
  auto command = make_operation(pb::Command::ACTIVATE_MODULE, {{"type", "upgrade.finalize"}, {"rollback", true}}, 0);
  command.set_is_rollback(true);
  command.set_body(std::string(wasm.value_or("")));
  submit_command(services, exchange, std::move(command));
}

}  // namespace

std::vector<std::string> describe_outdated_relays(const HealthMonitor& health) {
  std::vector<std::string> messages;
  for (const Warning& warning : health.get_warnings()) {
    if (warning.code() == "relay_outdated") messages.push_back(warning.message());
  }
  return messages;
}

void handle_get_budget(const OperationServices& services, const ExchangePtr& exchange) {
  const EpochState& state = services.replica.get_state();
  const pb::MapBudget budget = decode_map_budget(state.records.find_record(kMapBudgetKey));
  Json body = describe_state(state, exchange->is_stale);
  body.update({{"records", state.records.get_record_count()},
               {"max_records", budget.max_records()},
               {"bytes", state.records.get_byte_count()},
               {"max_bytes", budget.max_bytes()}});
  exchange->send_response(make_json_response(body));
}

void handle_set_budget(const OperationServices& services, const ExchangePtr& exchange) {
  const Json fields = parse_fields(exchange->body, {"max_records", "max_bytes"});
  if (fields.empty()) throw_invalid_field("max_records", "or max_bytes is required");
  pb::MapBudget budget;
  budget.set_max_records(get_budget_limit(fields, "max_records", kMinBudget.record_count));
  budget.set_max_bytes(get_budget_limit(fields, "max_bytes", kMinBudget.byte_count));
  Json description{{"type", "budget.set"}};
  description.update(fields);
  auto command = make_operation(pb::Command::SET_BUDGET, description, 0);
  command.set_body(budget.SerializeAsString());
  // A map that outgrows the members' memory would end every replica at each start. Lowering a limit is always admitted.
  const pb::MapBudget raised_limits = select_raised_limits(services, budget);
  if (raised_limits.max_records() == 0 && raised_limits.max_bytes() == 0) {
    return submit_command(services, exchange, std::move(command));
  }
  services.health.check_member_memory(
      raised_limits, std::bind_front(submit_if_permitted, std::ref(services), exchange, std::move(command)));
}

void handle_finalize_upgrade(const OperationServices& services, const ExchangePtr& exchange) {
  if (get_switch(parse_fields(exchange->body, {"rollback"}), "rollback")) return roll_back_upgrade(services, exchange);
  auto command = make_operation(pb::Command::ACTIVATE_MODULE,
                                {{"type", "upgrade.finalize"}, {"module", services.offered_module.hash}}, 0);
  command.set_body(std::string(services.offered_module.wasm));
  if (get_active_module(services.replica.get_state()) == services.offered_module.hash) {
    return submit_command(services, exchange, std::move(command));
  }
  // An outdated relay would not enforce the restrictions that the new module can write.
  check_relay_releases(services.replica, services.relays, services.health, exchange->caller.principal,
                       std::bind_front(submit_if_permitted, std::ref(services), exchange, std::move(command)));
}

void handle_add_member(const OperationServices& services, const ExchangePtr& exchange) {
  Json fields = parse_fields(exchange->body, {"id", "address"});
  const MemberId id = get_member_id(fields, "id");
  const std::string address = get_member_address(fields);
  auto command =
      make_operation(pb::Command::ADD_MEMBER, {{"type", "member.add"}, {"id", id}, {"address", address}}, id);
  set_member_address(command, address);
  submit_command(services, exchange, std::move(command));
}

void handle_update_member(const OperationServices& services, const ExchangePtr& exchange) {
  Json fields = parse_fields(exchange->body, {"address", "site", "leader_priority"});
  const MemberId id = parse_integer("id", exchange->path_argument, 1, kMaxMemberId);
  auto command = make_member_update(id, std::move(fields));
  const RecordReader& records = services.replica.get_state().records;
  const auto value = records.find_record(map::make_member_key(id));
  // Before the finalization, `body` is written as it is. Writing the stored value makes no epoch.
  if (const auto* member = map::decode_record<fb::Member>(value.value_or(""));
      member != nullptr && map::to_view(member->address()) == command.member_address()) {
    command.set_body(encode_member_write(id, std::string(*value)));
  }
  Status status;
  if ((command.has_member_site() || command.has_leader_priority()) && !has_generation(records)) {
    status = Error{ErrorCode::kFailedPrecondition,
                   "site and leader_priority need a finalized upgrade; run `clustermapctl upgrade finalize`"};
  }
  submit_if_permitted(services, exchange, command, status);
}

void handle_remove_member(const OperationServices& services, const ExchangePtr& exchange) {
  const bool force = get_switch(parse_fields(exchange->body, {"force"}), "force");
  const MemberId id = parse_integer("id", exchange->path_argument, 1, kMaxMemberId);
  Json description{{"type", "member.remove"}, {"id", id}};
  if (force) description["force"] = true;
  auto command = make_operation(pb::Command::REMOVE_MEMBER, description, id);
  command.set_is_forced(force);
  // Concatenated encodings parse as one WriteSet.
  pb::WriteSet priority_deletion;
  add_write(*priority_deletion.mutable_writes(), make_leader_priority_key(id), std::nullopt);
  command.set_body(encode_member_write(id, std::nullopt) + priority_deletion.SerializeAsString() +
                   encode_revocation_write(make_member_name(id), "removed"));
  submit_command(services, exchange, std::move(command));
}

void handle_add_revocation(const OperationServices& services, const ExchangePtr& exchange) {
  Json fields = parse_fields(exchange->body, {"key_sha256", "reason"});
  const auto key = fields["key_sha256"].is_string() ? net::parse_key_sha256(fields["key_sha256"]) : std::nullopt;
  if (!key) throw_invalid_field("key_sha256", "must be a SHA-256 in 64 hexadecimal digits");
  const Json reason = fields.value("reason", Json(""));
  if (!reason.is_string() || reason.get<std::string>().size() > kMaxReasonBytes) {
    throw_invalid_field("reason", fmt::format("must be a string of at most {} bytes", kMaxReasonBytes));
  }
  const RecordReader& records = services.replica.get_state().records;
  const auto* previous = map::find_decoded<fb::Revocation>(records, make_revocation_key(*key));
  const Status status = previous == nullptr ? check_revocation_count(records) : Status();

  auto command =
      make_operation(pb::Command::REPAIR, {{"type", "revocation.add"}, {"key_sha256", *key}, {"reason", reason}}, 0);
  command.set_body(
      encode_revocation_write(*key, reason, previous == nullptr ? net::get_unix_time_ms() : previous->revoked_at_ms()));
  submit_if_permitted(services, exchange, command, status);
}

void handle_remove_revocation(const OperationServices& services, const ExchangePtr& exchange) {
  parse_fields(exchange->body, {});
  const std::string subject = net::parse_key_sha256(exchange->path_argument).value_or(exchange->path_argument);
  if (!is_key_sha256(subject) && !(subject.starts_with(kRelayNamePrefix) && map::is_valid_name(subject))) {
    throw_invalid_field("subject", "must be a key's SHA-256 or relay-NAME; the removal of a member is permanent");
  }
  auto command = make_operation(pb::Command::REPAIR, {{"type", "revocation.remove"}, {"subject", subject}}, 0);
  pb::WriteSet write_set;
  add_write(*write_set.mutable_writes(), make_revocation_key(subject), std::nullopt);
  command.set_body(write_set.SerializeAsString());
  submit_command(services, exchange, std::move(command));
}

void handle_transfer_leader(const OperationServices& services, const ExchangePtr& exchange) {
  Json fields = parse_fields(exchange->body, {"member_id"});
  const MemberId id = fields["member_id"].is_null() ? 0 : get_member_id(fields, "member_id");
  const Json description{{"type", "leader.transfer"}, {"member_id", fields["member_id"]}};
  submit_command(services, exchange, make_operation(pb::Command::TRANSFER_LEADER, description, id));
}

}  // namespace clustermap::gateway
