#pragma once

#include "module/commands/command.h"
#include "module/request.h"
#include "module/schema.h"
#include "module/transaction.h"

// Each batch of an import stores, atomically with its own writes, which commands the import has applied. Any machine
// can therefore resume it, and a batch that another run has overtaken is rejected. The client computes the digests.
namespace clustermap::module {

inline constexpr size_t kCommandDigestSize = 8;

inline constexpr ValueType kImportText{.kind = ValueType::Kind::kString, .maximum = 255};
inline constexpr ValueType kCommandDigests{.kind = ValueType::Kind::kString,
                                           .maximum = kMaxBatchSize * kCommandDigestSize};
inline constexpr Field kImportStepFields[] = {
    {"id", kName, "The id of the import"},
    {"if_version", kUnsigned, "The `version` of its checkpoint, or 0 for its first batch"},
    {"source", kImportText, "Replaces that field of the checkpoint", kOptional},
    {"file_digest", kImportText, "Replaces that field of the checkpoint", kOptional},
    {"prefix_digest", kImportText, "Replaces that field of the checkpoint", kOptional},
    {"command_digests", kCommandDigests, "8 characters for each command that now counts as applied", kOptional},
    {"closed", kBoolean, "The import is complete or abandoned", kOptional},
    {"takes_over", kBoolean, "An operator continues the import of a principal with a lower role", kOptional},
};
inline constexpr ValueType kImportStep{
    .kind = ValueType::Kind::kObject, .name = "ImportStep", .fields = kImportStepFields};
inline constexpr Field kImportField{"import", kImportStep,
                                    "For `import`: advances its checkpoint. `commands` may then be empty", kOptional};

// Applies kImportField, if `batch` has it. Returns `version_mismatch` if the checkpoint has changed, and
// `failed_precondition` if `principal` may not continue the import.
Status advance_import(Transaction& transaction, const JsonValue& batch, std::string_view principal,
                      const Caller& caller);

}  // namespace clustermap::module
