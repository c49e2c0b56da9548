#pragma once

#include "records/record_set.h"
#include "sandbox/module_cache.h"
#include "sandbox/speculative_records.h"
#include "sandbox/write_check_runner.h"

// Replaces the active module and migrates the records. docs/upgrades.md describes the steps.
namespace clustermap::sandbox {

// Runs every step on a private overlay, so a failure writes nothing. The result switches the module and has the writes
// of the first steps. If more remain, it also writes kMigrationKey. `check_runner`, unless null, sees the writes of
// all.
pb::InvocationResult activate_module(ModuleCache& modules, const SpeculativeRecords& records,
                                     const pb::Invocation& invocation, WriteCheckRunner* check_runner);
// Returns the writes of the next steps after those that kMigrationKey records.
pb::InvocationResult continue_migration(ModuleCache& modules, const SpeculativeRecords& records,
                                        const pb::Invocation& invocation);
// Returns the writes that make the derived records those of the other records. Runs every step of the active module on
// a private overlay, so a failure writes nothing.
pb::InvocationResult run_rebuild_command(ModuleCache& modules, const SpeculativeRecords& records,
                                         const pb::Invocation& invocation, WriteCheckRunner* check_runner);

// Returns the writes that make the derived records in `records` those of its active module. Runs `module`, which must
// be at least as new as that one, in this process.
Result<pb::WriteSet> rebuild_derived_records(const RecordSet& records, const EmbeddedModule& module);
// Returns the writes of all steps that make `module` the active module of `records`. Runs it in this process.
Result<pb::WriteSet> activate_embedded_module(RecordSet records, const EmbeddedModule& module);

}  // namespace clustermap::sandbox
