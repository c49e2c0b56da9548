#include "sandbox/invoker.h"

#include <fmt/core.h>

#include "map/record_codec.h"
#include "sandbox/module_directory.h"

namespace clustermap::sandbox {
namespace {

using Outcome = pb::InvocationResult;

static_assert(static_cast<int>(abi::Operation::kQuery) == pb::Invocation::QUERY);

Outcome make_error_result(Outcome::Verdict verdict, const Error& error) {
  Outcome result;
  result.set_verdict(verdict);
  result.mutable_error()->set_code(get_name(error.code));
  result.mutable_error()->set_message(error.message);
  return result;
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

// The version of a record is the index of the command that wrote it, which the gateway cannot know in advance.
Outcome add_member(const SpeculativeRecords& records, const pb::Invocation& invocation) {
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

}  // namespace

Status Invoker::add_native_module(const EmbeddedModule& module) {
  auto engine = load_native_engine(module.shared_object);
  if (!engine) return engine.error();
  const std::string hash = compute_module_hash(module.wasm);
  native_modules_.try_emplace(hash, hash, module.wasm, *std::move(engine));
  return {};
}

Outcome Invoker::run_invocation(SpeculativeRecords& records, const pb::Invocation& invocation) {
  Outcome result = [&] {
    switch (invocation.command().kind()) {
      case pb::Command::MAP:
        return run_active_module(records, invocation);
      case pb::Command::ACTIVATE_MODULE:
        return activate_module(records, invocation);
      case pb::Command::ADD_MEMBER:
        return add_member(records, invocation);
      case pb::Command::BOOTSTRAP:
      case pb::Command::REMOVE_MEMBER:
      case pb::Command::REPAIR:
        return run_write_set(records, invocation.command());
      case pb::Command::TRANSFER_LEADER:
        return Outcome();
      default:
        return make_error_result(Outcome::INVALID, {ErrorCode::kInvalid, "a worker cannot run this kind of command"});
    }
  }();
  if (invocation.operation() != pb::Invocation::APPLY) result.clear_writes();
  records.add_speculative_writes(invocation.command_index(), result.writes());
  return result;
}

Outcome Invoker::run_active_module(const SpeculativeRecords& records, const pb::Invocation& invocation) {
  const auto hash = records.find_record(kModuleHashKey);
  if (!hash)
    return make_error_result(Outcome::CONFLICT, {ErrorCode::kNoModule, "the cluster has no active module yet"});
  const auto module = load_module(*hash, [&] { return records.find_record(kModuleCodeKey).value_or(""); });
  if (!module) return make_error_result(Outcome::CONFLICT, module.error());

  const auto operation = static_cast<abi::Operation>(invocation.operation());
  HostCalls host(records, invocation, operation, invocation.command().body());
  Outcome result = (*module)->run_instance(host);
  if (operation == abi::Operation::kApply || operation == abi::Operation::kAdmit) result.clear_response();
  if (operation == abi::Operation::kApply && result.verdict() == Outcome::OK)
    host.take_writes(*result.mutable_writes());
  return result;
}

Outcome Invoker::activate_module(const SpeculativeRecords& records, const pb::Invocation& invocation) {
  const std::string& wasm = invocation.command().body();
  const std::string hash = compute_module_hash(wasm);
  const auto module = load_module(hash, [&] { return std::string_view(wasm); });
  if (!module) return make_error_result(Outcome::INVALID, module.error());

  HostCalls host(records, invocation, abi::Operation::kCheckMap, {});
  Outcome result = (*module)->run_instance(host);
  result.clear_response();
  if (result.verdict() != Outcome::OK) return result;
  WriteLayer writes;
  writes.entries[std::string(kModuleCodeKey)].value = wasm;
  writes.entries[std::string(kModuleHashKey)].value = hash;
  writes.take_changes(records, *result.mutable_writes());
  return result;
}

Result<LoadedModule*> Invoker::load_module(std::string_view hash, const std::function<std::string_view()>& get_wasm) {
  const auto native = native_modules_.find(hash);
  is_interpreting_ = native == native_modules_.end();
  if (!is_interpreting_) return &native->second;
  if (interpreted_module_ && hash == interpreted_hash_) return &*interpreted_module_;
  const std::string_view wasm = get_wasm();
  auto engine = load_interpreter(wasm);
  if (!engine) return engine.error();
  interpreted_hash_ = hash;
  return &interpreted_module_.emplace(interpreted_hash_, wasm, *std::move(engine));
}

}  // namespace clustermap::sandbox
