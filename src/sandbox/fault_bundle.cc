#include "sandbox/fault_bundle.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "os/files.h"
#include "sandbox/module_directory.h"
#include "worker_client/worker_client.h"

namespace clustermap::sandbox {
namespace {

constexpr uint32_t kFormatVersion = 1;

// Reconstructs the invocation of a fault that no worker reported. Results hold no credential, so a token's command runs
// with the admin role.
pb::Invocation reconstruct_invocation(const pb::CommandResult& faulted) {
  pb::Invocation invocation;
  if (faulted.command_index() != 0) invocation.set_operation(pb::Invocation::APPLY);
  if (faulted.error().fault().stage() == "query") invocation.set_operation(pb::Invocation::QUERY);
  invocation.set_command_index(faulted.command_index());
  invocation.set_epoch(faulted.input_epoch());
  invocation.set_timestamp_ms(faulted.timestamp_ms());
  invocation.mutable_command()->set_kind(faulted.kind());
  invocation.mutable_command()->set_principal(faulted.principal().starts_with('@') ? faulted.principal()
                                                                                   : std::string(kLocalPrincipal));
  return invocation;
}

std::optional<std::string> find_module_code(const std::string& hash, const RecordSet& records,
                                            const std::filesystem::path& module_directory) {
  if (records.find_record(kModuleHashKey) == hash) return std::string(records.find_record(kModuleCodeKey).value_or(""));
  const auto kept = read_kept_module(module_directory, hash);
  return kept ? std::optional(kept->wasm()) : std::nullopt;
}

RecordSet decode_records(const pb::FaultBundle& bundle) {
  SnapshotDecoder decoder(kAllSections, {.verify_hash = false});
  for (const pb::SnapshotChunk& chunk : bundle.snapshot()) {
    const auto state = decoder.add_chunk(chunk);
    if (!state) throw std::runtime_error("the bundle's records are corrupt: " + state.error().message);
    if (*state) return (*state)->records;
  }
  throw std::runtime_error("the bundle's records are incomplete");
}

pb::InvocationResult make_host_fault(const std::string& kind, const std::string& stage) {
  pb::InvocationResult result;
  result.set_verdict(pb::InvocationResult::FAULT);
  result.mutable_error()->mutable_fault()->set_kind(kind);
  result.mutable_error()->mutable_fault()->set_stage(stage);
  return result;
}

pb::InvocationResult run_in_new_worker(const pb::FaultBundle& bundle, const RecordSet& records) {
  net::EventLoop loop;
  std::optional<pb::InvocationResult> outcome;
  const auto on_result = [&](pb::InvocationResult result) {
    outcome = std::move(result);
    loop.stop();
  };
  const auto on_loss = [&](WorkerClient::Loss loss) {
    if (loss == WorkerClient::Loss::kFaulted) outcome = make_host_fault("sandbox_failure", bundle.fault().stage());
    loop.stop();
  };
  WorkerClient worker(loop, {}, {[&] { return records; }, on_result, on_loss});
  worker.invoke(bundle.invocation());
  loop.run();
  if (!outcome) throw std::runtime_error("the worker was interrupted before it answered");
  return *outcome;
}

nlohmann::ordered_json format_fault(const pb::Fault& fault) {
  return {
      {"fault", fault.kind()}, {"stage", fault.stage()}, {"function", fault.function()}, {"detail", fault.detail()}};
}

nlohmann::ordered_json format_result(const pb::InvocationResult& result) {
  nlohmann::ordered_json json = {{"fault", nullptr}};
  if (result.error().has_fault()) {
    json = format_fault(result.error().fault());
  } else if (result.has_error()) {
    json["error"] = {{"code", result.error().code()}, {"message", result.error().message()}};
  }
  json["fuel_used"] = result.fuel_used();
  json["fuel_limit"] = result.fuel_limit();
  return json;
}

}  // namespace

Result<std::string> export_fault_bundle(const pb::CommandResult& faulted, const RecordSet& current_records,
                                        const std::filesystem::path& module_directory) {
  pb::FaultBundle bundle;
  bundle.set_format_version(kFormatVersion);
  pb::Fault& fault = *bundle.mutable_fault() = faulted.error().fault();
  if (fault.module_hash().empty()) {
    fault.set_module_hash(std::string(current_records.find_record(kModuleHashKey).value_or("")));
  }
  const auto wasm = find_module_code(fault.module_hash(), current_records, module_directory);
  if (!wasm) {
    return Error{ErrorCode::kModuleUnavailable,
                 fmt::format("module {} is no longer active and this member has no copy of it; "
                             "another member may have one",
                             fault.module_hash())};
  }

  pb::Reproducer reproducer;
  if (!reproducer.ParseFromString(fault.reproducer())) reproducer.Clear();
  fault.clear_reproducer();
  *bundle.mutable_invocation() =
      reproducer.has_invocation() ? reproducer.invocation() : reconstruct_invocation(faulted);
  pb::Command& command = *bundle.mutable_invocation()->mutable_command();
  command.set_body(command.kind() == pb::Command::ACTIVATE_MODULE ? *wasm : faulted.body());

  bundle.set_is_exact(reproducer.has_records());
  EpochState state{.sections = kAllSections, .records = reproducer.has_records() ? RecordSet() : current_records};
  apply_writes(state.records, reproducer.records());
  // The activation of the active module does nothing.
  state.records.put_record(kModuleHashKey, command.kind() == pb::Command::ACTIVATE_MODULE ? "" : fault.module_hash());
  state.records.put_record(kModuleCodeKey, *wasm);
  for (SnapshotEncoder encoder(state, kAllSections); !encoder.is_done();) {
    *bundle.add_snapshot() = encoder.encode_next_chunk();
  }
  return bundle.SerializeAsString();
}

int run_fault_replay(const std::filesystem::path& bundle_path) {
  pb::FaultBundle bundle;
  if (!bundle.ParseFromString(os::read_file(bundle_path)) || bundle.format_version() != kFormatVersion) {
    throw std::runtime_error(
        fmt::format("{} is not a fault bundle of format version {}", bundle_path.string(), kFormatVersion));
  }
  const RecordSet records = decode_records(bundle);
  spdlog::set_level(spdlog::level::off);  // The report is the only output.
  // Two workers stand in for two replicas, which exposes a divergent result.
  pb::InvocationResult result = run_in_new_worker(bundle, records);
  if (result.SerializeAsString() != run_in_new_worker(bundle, records).SerializeAsString()) {
    result = make_host_fault("divergent", bundle.fault().stage());
  }
  const pb::Fault& recorded = bundle.fault();
  const pb::Fault& replayed = result.error().fault();
  const bool is_reproduced = result.error().has_fault() && replayed.kind() == recorded.kind() &&
                             replayed.stage() == recorded.stage() && replayed.function() == recorded.function();
  const nlohmann::ordered_json report = {{"reproduced", is_reproduced},
                                         {"exact_records", bundle.is_exact()},
                                         {"module_hash", recorded.module_hash()},
                                         {"recorded", format_fault(recorded)},
                                         {"replayed", format_result(result)}};
  fmt::print("{}\n", report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  return is_reproduced ? 0 : 1;
}

}  // namespace clustermap::sandbox
