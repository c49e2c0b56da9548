#pragma once

#include "module/schema.h"
#include "module/transaction.h"

// The conditions of a whole batch, with which `clustermapctl undo` and `import` are checked at apply.
namespace clustermap::module {

inline constexpr Field kChangesCondition{
    "if_changes_hash", kUnsigned,
    "For `undo`: reject the batch unless its dry run would return this `changes_hash`. "
    "Such a batch deletes no pool once a daemon has booted",
    kOptional};
inline constexpr Field kCheckpointField{
    "checkpoint", kName, "For `import` of release 0.5: `NAME:VALUE`, which replaces the stored checkpoint of that name",
    kOptional};
inline constexpr Field kCheckpointCondition{
    "if_checkpoint", kName, "The stored checkpoint that `checkpoint` replaces; if omitted, none may be stored",
    kOptional};

// Identifies the published keys that `transaction` has written, and the pool ids of the grants among them.
uint64_t compute_changes_hash(const Transaction& transaction);

// Checks kChangesCondition, if `batch` has it, after its commands have run.
Status check_changes_condition(const Transaction& transaction, const JsonValue& batch);

// Checks kCheckpointCondition and stores kCheckpointField, if `batch` has them.
Status replace_checkpoint(Transaction& transaction, const JsonValue& batch);

}  // namespace clustermap::module
