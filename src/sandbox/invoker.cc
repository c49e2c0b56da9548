#include "sandbox/invoker.h"

#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/generation.h"
#include "base/leader_priority.h"
#include "map/access.h"
#include "map/keys.h"
#include "map/placement_inputs.h"
#include "map/record_codec.h"
#include "protocol/rebuild_command.h"
#include "sandbox/activation.h"
#include "sandbox/budget_check.h"
#include "sandbox/preparation.h"

namespace clustermap::sandbox {
namespace {

// The response of an applied command is stored with its result.
constexpr size_t kMaxResultResponseBytes = 256 << 10;

using Outcome = pb::InvocationResult;

static_assert(static_cast<int>(abi::Operation::kQuery) == pb::Invocation::QUERY);

Outcome make_unknown_kind_result() {
  return make_error_result(Outcome::INVALID, {ErrorCode::kInvalid, "a worker cannot run this kind of command"});
}

// Liveness has a reserve beyond that of fences and revocations, so that they cannot use it up. `token recover` has a
// further one.
int count_reserves(const pb::Command& command, const Outcome& result) {
  if (command.principal() == kControllerPrincipal) return 2;
  if (!result.is_priority()) return 0;
  const auto is_token = [](const pb::Write& write) { return write.key().starts_with(map::kTokenPrefix); };
  return command.principal() == kLocalPrincipal && std::ranges::any_of(result.writes(), is_token) ? 3 : 1;
}

// For the kinds whose body is a WriteSet. They need no module.
Outcome run_write_set(const SpeculativeRecords& records, const pb::Command& command) {
  if (command.kind() == pb::Command::BOOTSTRAP && records.find_record(kModuleHashKey)) {
    return make_error_result(Outcome::CONFLICT,
                             {ErrorCode::kAlreadyBootstrapped, "the cluster already has an active module"});
  }
  pb::WriteSet write_set;
  if (!write_set.ParseFromString(command.body())) {
    return make_error_result(Outcome::MALFORMED, {ErrorCode::kMalformed, "the body is not a WriteSet"});
  }
  WriteLayer writes;
  for (const pb::Write& write : write_set.writes()) {
    const bool is_module_key = write.key() == kModuleCodeKey || write.key() == kModuleHashKey;
    if (is_module_key && command.kind() != pb::Command::BOOTSTRAP) {
      return make_error_result(Outcome::INVALID,
                               {ErrorCode::kInvalid, "only an upgrade can change the record " + write.key()});
    }
    if (write.key().empty() || write.key().size() > abi::kMaxKeyBytes ||
        (!is_module_key && write.value().size() > abi::kMaxValueBytes)) {
      return make_error_result(
          Outcome::INVALID,
          {ErrorCode::kInvalid, fmt::format("a key must have 1 to {} bytes, and a value at most {} bytes",
                                            abi::kMaxKeyBytes, abi::kMaxValueBytes)});
    }
    writes.add_write(write);
  }
  Outcome result;
  writes.take_changes(records, *result.mutable_writes());
  return result;
}

Outcome finish_restore(const SpeculativeRecords& records, const pb::Command& command) {
  if (!records.find_record(kRestoringKey))
    return make_error_result(Outcome::CONFLICT, {ErrorCode::kFailedPrecondition, "no restore is in progress"});
  Outcome result = run_write_set(records, command);
  const auto is_permitted = [](const pb::Write& write) {
    return write.key() == kRestoringKey || write.key() == kRestoreStateKey;
  };
  if (std::ranges::all_of(result.writes(), is_permitted)) return result;
  return make_error_result(Outcome::INVALID,
                           {ErrorCode::kInvalid, "restore.finish may write only the restore's state"});
}

// The version of a record is the index of the command that wrote it, which the gateway cannot know in advance.
Outcome write_member(const SpeculativeRecords& records, const pb::Invocation& invocation) {
  Outcome result = run_write_set(records, invocation.command());
  for (pb::Write& write : *result.mutable_writes()) {
    const auto* record = map::decode_record<fb::Member>(write.value());
    if (record == nullptr) continue;
    fb::MemberT member = map::unpack_record(*record);
    member.version = invocation.command_index();
    write.set_value(map::encode_record(member));
  }
  return result;
}

// Merges the command's fields into the stored record, so that concurrent updates of different fields both take effect.
Outcome update_member(const SpeculativeRecords& records, const pb::Invocation& invocation) {
  const pb::Command& command = invocation.command();
  const std::string key = map::make_member_key(command.member_id());
  const std::string_view stored_value = records.find_record(key).value_or("");
  const auto* record = map::decode_record<fb::Member>(stored_value);
  if (record == nullptr && command.member_address().empty()) {
    return make_error_result(Outcome::CONFLICT,
                             {ErrorCode::kNotFound, fmt::format("member {} does not exist", command.member_id())});
  }
  fb::MemberT member = record != nullptr ? map::unpack_record(*record) : fb::MemberT();
  member.id = command.member_id();
  if (!command.member_address().empty()) member.address = command.member_address();
  if (command.has_member_site()) member.site = command.member_site();
  if (command.has_leader_priority()) member.leader_priority = command.leader_priority();
  Outcome result;
  if (map::encode_record(member) == stored_value) return result;
  member.version = invocation.command_index();
  pb::WriteSet write_set;
  add_write(*write_set.mutable_writes(), key, map::encode_record(member));
  const bool is_default = member.leader_priority == kDefaultLeaderPriority;
  add_write(*write_set.mutable_writes(), make_leader_priority_key(member.id),
            is_default ? std::nullopt : std::optional(std::to_string(member.leader_priority)));
  WriteLayer writes;
  for (const pb::Write& write : write_set.writes()) writes.add_write(write);
  writes.take_changes(records, *result.mutable_writes());
  return result;
}

// The module checks the token of a map command, and this that of a cluster operation.
bool has_admin_token(const SpeculativeRecords& records, const pb::Invocation& invocation) {
  const pb::Command& command = invocation.command();
  const auto* token =
      map::decode_record<fb::Token>(records.find_record(map::make_token_key(command.credential())).value_or(""));
  return token != nullptr && map::to_view(token->name()) == command.principal() && token->role() == fb::Role::Admin &&
         !map::has_expired(token->expires_at_ms(), invocation.timestamp_ms());
}

Outcome set_budget(const SpeculativeRecords& records, const pb::Command& command) {
  pb::MapBudget budget = decode_map_budget(records.find_record(kMapBudgetKey));
  if (!budget.MergeFromString(command.body())) {
    return make_error_result(Outcome::MALFORMED, {ErrorCode::kMalformed, "the body is not a MapBudget"});
  }
  Outcome result;
  add_write(*result.mutable_writes(), kMapBudgetKey, encode_map_budget(budget, records.get_size()));
  return result;
}

// A preview cannot know the command's index, so it shows the version 0.
void hide_dry_run_version(Outcome& result) {
  boost::replace_all(*result.mutable_response(), fmt::format(R"("version":{})", kDryRunCommandIndex), R"("version":0)");
  if (!result.has_error()) return;
  boost::replace_all(*result.mutable_error()->mutable_message(), fmt::format("version {}", kDryRunCommandIndex),
                     "the version of this batch");
}

}  // namespace

Outcome Invoker::run_invocation(SpeculativeRecords& records, const pb::Invocation& invocation,
                                WriteCheckRunner* check_runner) {
  Outcome result = [&] {
    if (invocation.command().requires_admin_token() && !has_admin_token(records, invocation)) {
      return make_error_result(Outcome::FORBIDDEN,
                               {ErrorCode::kForbidden, fmt::format("the token of {} is revoked or has expired",
                                                                   invocation.command().principal())});
    }
    switch (invocation.command().kind()) {
      case pb::Command::MAP:
        return run_active_module(records, invocation);
      case pb::Command::ACTIVATE_MODULE:
        return activate_module(modules_, records, invocation, check_runner);
      case pb::Command::CONTINUE_MIGRATION:
        if (invocation.command().preparation_action() >= pb::Command::START) {
          return run_preparation_command(modules_, records, invocation);
        }
        if (invocation.command().body() == kRebuildBody)
          return run_rebuild_command(modules_, records, invocation, check_runner);
        return continue_migration(modules_, records, invocation);
      case pb::Command::SET_BUDGET:
        return set_budget(records, invocation.command());
      case pb::Command::ADD_MEMBER:
        return write_member(records, invocation);
      case pb::Command::UPDATE_MEMBER:
        return update_member(records, invocation);
      case pb::Command::BOOTSTRAP:
      case pb::Command::REMOVE_MEMBER:
      case pb::Command::REPAIR:
        return run_write_set(records, invocation.command());
      case pb::Command::FINISH_RESTORE:
        return finish_restore(records, invocation.command());
      case pb::Command::TRANSFER_LEADER:
        return Outcome();
      default:
        return make_unknown_kind_result();
    }
  }();
  if (invocation.operation() == pb::Invocation::APPLY) {
    if (invocation.command().preparation_action() == pb::Command::TRACK &&
        invocation.command().kind() != pb::Command::ACTIVATE_MODULE) {
      track_writes(modules_, records, invocation, *result.mutable_writes());
    }
    if (check_runner != nullptr) check_runner->check_result(invocation, result.writes(), records);
    records.add_speculative_writes(invocation.command_index(), result.writes());
  } else if (result.preconditions().empty()) {
    result.clear_writes();
  }
  return result;
}

Outcome Invoker::run_active_module(const SpeculativeRecords& records, const pb::Invocation& invocation) {
  const auto module = modules_.load_active_module(records);
  if (!module || records.find_record(kMigrationKey)) {
    Outcome result = make_error_result(
        Outcome::CONFLICT,
        module ? Error{ErrorCode::kMigrating, "the records are being migrated after a finalization; retry"}
               : module.error());
    result.mutable_error()->set_retryable(result.error().code() != ErrorCode::kNoModule);
    return result;
  }

  const auto operation = static_cast<abi::Operation>(invocation.operation());
  const pb::Command& command = invocation.command();
  HostCalls host((*module)->get_interface(), records, invocation, operation, command.body());
  Outcome result = (*module)->run_instance(host);
  const bool is_oversized = operation == abi::Operation::kApply && result.response().size() > kMaxResultResponseBytes;
  if (operation == abi::Operation::kAdmit || is_oversized) result.clear_response();
  if (operation == abi::Operation::kPreview) hide_dry_run_version(result);
  if (operation == abi::Operation::kAdmit) {
    result.set_published_bytes(host.count_published_bytes());
    result.set_may_move_pg(host.has_written_key(map::is_placement_key));
  }
  if (operation == abi::Operation::kQuery || result.verdict() != Outcome::OK) return result;
  if (operation != abi::Operation::kAdmit || !result.preconditions().empty())
    host.take_writes(*result.mutable_writes());
  if (operation == abi::Operation::kAdmit) return result;
  const Status status = check_budget(records, result.writes(), count_reserves(invocation.command(), result));
  if (status) return result;
  Outcome rejection = make_error_result(Outcome::CONFLICT, status.error());
  rejection.set_fuel_used(result.fuel_used());
  rejection.set_fuel_limit(result.fuel_limit());
  return rejection;
}

}  // namespace clustermap::sandbox
