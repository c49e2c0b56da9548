#pragma once

#include <cstdint>
#include <string_view>

// The interface between the module and its host. A fresh instance handles exactly one call of module_invoke.
// Static constructors run beforehand, see no records and are not charged to that call.
// The next release runs this one's module until its finalization, so a released version never changes, fuel included.
// sandbox/host_interface.h has the charges of each version.
namespace clustermap::abi {

// Every import names this module. A host refuses a module that names a version that it does not provide.
inline constexpr char kImportModule[] = "host_v4";

// A module declares the format of its records by exporting a function whose name is this prefix and a number. One
// without that export has kFirstRecordFormat and never receives Operation::kMigrate.
inline constexpr char kRecordFormatExportPrefix[] = "record_format_";
inline constexpr uint32_t kFirstRecordFormat = 1;
// No module converts records down to an earlier format than this one, which is that of release 0.6.
inline constexpr uint32_t kOldestRollbackFormat = 5;
inline constexpr std::string_view kNoRollbackMessage =
    "a finalization cannot be rolled back to release 0.5 or earlier, which cannot read the records of release 0.6";

enum class Operation : uint32_t {
  kAdmit,    // Validates the command, then runs its handler. The host discards the writes.
  kPreview,  // As kAdmit, and responds with {"changes": [...], "moved_pg_count": N}.
  kApply,    // Validates and applies a committed command.
  kQuery,    // The body is an HTTP request target, such as "/v1/pools?limit=5". Responds with a JSON object.
  // The steps of an activation. The body ends with a cursor, which is empty for the first step. The response is the
  // cursor of the next step, or empty after the last.
  kCheckMap,  // Checks every record and invariant, before this module is activated.
  kMigrate,   // Converts the records and rebuilds the derived ones. The body starts with a MigrationHeader.
  // The preparation of an activation, while another module applies commands. See module/preparation.h.
  kPrepare,
  kTrackChanges,
};

// Neither format is newer than that of the module.
struct MigrationHeader {
  uint32_t source_format;
  uint32_t target_format;
};

// The host attributes a trap to the stage that the module entered last. The first is kApply under Operation::kApply,
// kQuery under kQuery, kCheckMap from kCheckMap on, and otherwise kValidate.
enum class Stage : uint32_t { kValidate, kDryRun, kApply, kQuery, kCheckMap };

// The return value of module_invoke. The host keeps writes only after kOk.
enum class Verdict : uint32_t {
  kOk,
  kMalformed,   // Syntax error, or a bad query parameter.
  kInvalid,     // Violates the schema or a range, whatever the map holds.
  kForbidden,   // The principal's token is unknown, or its role does not permit the request.
  kNotFound,    // A query names a route or a record that does not exist.
  kConflict,    // A command is valid, but not on this map.
  kInvalidMap,  // The writes violate an invariant. The host reports the fault `invalid_map`.
};

enum class Channel : uint32_t {
  kResponse,
  kErrorCode,
  kErrorMessage,
  kErrorField,
  kErrorCommandIndex,  // Decimal index of the running command of a batch, or empty. A write replaces it.
  kFaultDetail,        // Exception or assertion text, written before a trap.
  kRecordKey,          // The record that a step is visiting, which a fault then names. A write replaces it.
  // Under kAdmit and kPreview: what a command needs evidence for, in the format of base/evidence.h.
  kPreconditions,
  kTraits,  // Under kAdmit, from host_v4 on: one CommandTraits.
};

// What the native roles must know about a valid request, whose body only the module parses. pb::CommandTraits has the
// meaning of each field. The layout belongs to the host interface.
struct CommandTraits {
  bool needs_exact_epoch = false;
  bool sets_token_lifetime = false;
  bool may_vacate_scope = false;
  uint32_t subject_hash = 0;

  // A batch has the traits of each of its commands, and the subject of the first.
  CommandTraits& operator|=(const CommandTraits& other) {
    needs_exact_epoch |= other.needs_exact_epoch;
    sets_token_lifetime |= other.sets_token_lifetime;
    may_vacate_scope |= other.may_vacate_scope;
    return *this;
  }
};

// Why an invocation trapped.
enum class FaultKind : uint32_t {
  kException,
  kAbort,
  kNullDereference,
  kMemoryExhausted,
  kUndefinedBehavior,
  kOutOfBounds,
  kDivideByZero,
  kFuelExhausted,
  kStackOverflow,
  kInvalidMap,
  kOutputLimit,
  kInvalidHostCall,
};

// The input is this header, then the principal, the credential, the body and the evidence.
struct InputHeader {
  uint64_t command_index;
  uint64_t epoch;  // The earliest epoch that can hold the writes; exact with CommandTraits::needs_exact_epoch.
  int64_t timestamp_ms;
  Operation operation;
  uint32_t principal_size;
  uint32_t credential_size;  // SHA-256 of the caller's token; empty for a principal that starts with '@'.
  uint32_t body_size;
};

// The key of a removal mark ends in a decimal number below kRemovalMarkCount, and its value is a decimal command index.
// The map's budget admits these writes, because a removal must succeed on a full map.
inline constexpr std::string_view kRemovalMarkPrefix = "s/removal/";
inline constexpr uint64_t kRemovalMarkCount = 64;

// Host limits. Exceeding one is a trap, so a handler returns an error before a valid command can reach it.
inline constexpr uint32_t kMaxKeyBytes = 1024;
inline constexpr uint32_t kMaxValueBytes = 64 << 10;
inline constexpr uint32_t kMaxWriteSetBytes = 4 << 20;  // Keys and values of one command.
inline constexpr uint32_t kMaxResponseBytes = 8 << 20;
inline constexpr uint32_t kMaxMemoryBytes = 64 << 20;
inline constexpr uint32_t kMaxCallDepth = 1000;
inline constexpr uint32_t kMaxPreconditionBytes = 1 << 20;
inline constexpr uint32_t kMaxErrorBytes = 1024;  // For each other channel. The host drops the excess without a trap.

// One unit of fuel is one function call, one loop iteration, or kBytesPerFuel bytes that are copied or filled.
inline constexpr uint64_t kBytesPerFuel = 16;
inline constexpr uint64_t kBaseFuel = 100'000;
inline constexpr uint64_t kFuelPerBodyByte = 200;
inline constexpr uint64_t kFuelPerEvidenceByte = 2000;
inline constexpr uint64_t kMaxCommandFuel = 100'000'000;  // For kAdmit and kApply, during which the log waits.
inline constexpr uint64_t kMaxFuel = 2'000'000'000;

}  // namespace clustermap::abi

#ifdef __wasm__
#define CLUSTERMAP_IMPORT(name) __attribute__((import_module("host_v4"), import_name(name)))
#define CLUSTERMAP_EXPORT(name) __attribute__((export_name(name)))
#else
#define CLUSTERMAP_IMPORT(name)
#define CLUSTERMAP_EXPORT(name)
#endif

extern "C" {

// Returns a Verdict.
CLUSTERMAP_EXPORT("invoke") uint32_t module_invoke(uint32_t input_size);

// Copies the `input_size` bytes of input to `buffer`.
CLUSTERMAP_IMPORT("read_input") void host_read_input(char* buffer);
// Returns the size of the value, or -1 if it is absent, and copies the value if it fits. Sees this call's writes.
CLUSTERMAP_IMPORT("get_record")
int32_t host_get_record(const char* key, uint32_t key_size, char* value, uint32_t capacity);
// Finds the least key that is not less than `key` and shares its first `prefix_size` bytes. Copies it to `found_key`,
// which holds kMaxKeyBytes, and returns its size. Returns -1 if there is none. Sees this call's writes.
CLUSTERMAP_IMPORT("seek_key")
int32_t host_seek_key(const char* key, uint32_t key_size, uint32_t prefix_size, char* found_key);
CLUSTERMAP_IMPORT("put_record")
void host_put_record(const char* key, uint32_t key_size, const char* value, uint32_t value_size);
CLUSTERMAP_IMPORT("delete_record") void host_delete_record(const char* key, uint32_t key_size);
// Appends to a Channel.
CLUSTERMAP_IMPORT("write_output") void host_write_output(uint32_t channel, const char* data, uint32_t size);
CLUSTERMAP_IMPORT("enter_stage") void host_enter_stage(uint32_t stage);
// Raises the fuel limit by `fuel`, to at most the operation's maximum. Only the first call has an effect.
CLUSTERMAP_IMPORT("add_fuel") void host_add_fuel(uint64_t fuel);
CLUSTERMAP_IMPORT("get_used_fuel") uint64_t host_get_used_fuel();
// Lets a fence or a revocation use the reserves of the map's budget and of the queues.
CLUSTERMAP_IMPORT("declare_priority") void host_declare_priority();
// Traps with a FaultKind.
CLUSTERMAP_IMPORT("raise_fault") void host_raise_fault(uint32_t kind);
// Only test builds import these host bugs: a segmentation fault, and a value that differs between processes.
CLUSTERMAP_IMPORT("crash_worker") void host_crash_worker();
CLUSTERMAP_IMPORT("get_process_random") uint64_t host_get_process_random();
}
