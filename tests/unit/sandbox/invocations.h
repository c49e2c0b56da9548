#pragma once

#include "protocol/epoch_codec.h"
#include "protocol/worker.pb.h"
#include "sandbox/module_directory.h"
#include "sandbox/speculative_records.h"

namespace clustermap::sandbox {

// Returns `records` with `wasm` as the active module.
inline RecordSet make_module_records(std::string_view wasm, RecordSet records = {}) {
  records.put_record(kModuleCodeKey, wasm);
  records.put_record(kModuleHashKey, compute_module_hash(wasm));
  return records;
}

inline pb::Invocation make_invocation(pb::Invocation::Operation operation, std::string body,
                                      CommandIndex command_index = 1, pb::Command::Kind kind = pb::Command::MAP) {
  pb::Invocation invocation;
  invocation.set_operation(operation);
  invocation.set_command_index(command_index);
  invocation.set_epoch(command_index);
  invocation.mutable_command()->set_kind(kind);
  invocation.mutable_command()->set_principal(std::string(kLocalPrincipal));
  invocation.mutable_command()->set_body(std::move(body));
  return invocation;
}

inline void install_writes(SpeculativeRecords& records, CommandIndex command_index, const Writes& writes) {
  RecordSet committed = records.get_committed_records();
  apply_writes(committed, writes);
  records.install_records(command_index, committed);
}

}  // namespace clustermap::sandbox
