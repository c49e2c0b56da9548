#pragma once

#include "module/schema.h"
#include "module/transaction.h"

// The `inject` field of test builds, which executes a real bug.
namespace clustermap::module {

// Only kHandlerSuccess is followed by the caller's invariant check.
enum class InjectionPoint : uint8_t { kValidation, kHandlerSuccess, kHandlerFailure, kBatchEnd };

#ifdef CLUSTERMAP_INJECT
extern const ValueType kInjection;
// Executes the bug that the validated `command` requests at `point`, if any.
Status inject_bug(Transaction& transaction, const JsonValue& command, InjectionPoint point);
#else
inline Status inject_bug(Transaction&, const JsonValue&, InjectionPoint) { return {}; }
#endif

}  // namespace clustermap::module
