#pragma once

#include <cstdint>
#include <string_view>

// Each row: the enumerator, its stable name, the HTTP status of a request that it refuses, and whether a retry of the
// same request may succeed.
// clang-format off
#define CLUSTERMAP_ERROR_CODES(ROW) \
  ROW(kUnknown, "unknown", 500, false) \
  ROW(kAlreadyBootstrapped, "already_bootstrapped", 409, false) \
  ROW(kAlreadyExists, "already_exists", 409, false) \
  ROW(kBlockedByFlag, "blocked_by_flag", 409, false) \
  ROW(kBlocklisted, "blocklisted", 403, false) \
  ROW(kBodyTooLarge, "body_too_large", 413, false) \
  ROW(kCacheLocked, "cache_locked", 409, false) \
  ROW(kCancelled, "cancelled", 409, false) \
  ROW(kChangeInProgress, "change_in_progress", 503, true) \
  ROW(kConnectionClosed, "connection_closed", 503, true) \
  ROW(kConnectionFailed, "connection_failed", 503, true) \
  ROW(kConnectionLost, "connection_lost", 503, true) \
  ROW(kEpochFull, "epoch_full", 503, true) \
  ROW(kEpochGap, "epoch_gap", 500, false) \
  ROW(kEpochNotReached, "epoch_not_reached", 503, true) \
  ROW(kEpochRegression, "epoch_regression", 500, false) \
  ROW(kEpochTrimmed, "epoch_trimmed", 410, false) \
  ROW(kFailedPrecondition, "failed_precondition", 409, false) \
  ROW(kFault, "fault", 500, false) \
  ROW(kFaultRateLimited, "fault_rate_limited", 429, true) \
  ROW(kForbidden, "forbidden", 403, false) \
  ROW(kForked, "forked", 500, false) \
  ROW(kFrameTooLarge, "frame_too_large", 413, false) \
  ROW(kFuelUnderestimated, "fuel_underestimated", 503, true) \
  ROW(kHashMismatch, "hash_mismatch", 409, false) \
  ROW(kHeaderTooLarge, "header_too_large", 431, false) \
  ROW(kHistoryDiverged, "history_diverged", 409, false) \
  ROW(kIndexFailed, "index_failed", 503, true) \
  ROW(kInvalid, "invalid", 422, false) \
  ROW(kInvalidAddress, "invalid_address", 422, false) \
  ROW(kInvalidArgument, "invalid_argument", 422, false) \
  ROW(kInvalidMap, "invalid_map", 500, false) \
  ROW(kInvalidParameter, "invalid_parameter", 400, false) \
  ROW(kInvalidRequestId, "invalid_request_id", 400, false) \
  ROW(kIoError, "io_error", 500, false) \
  ROW(kLimitExceeded, "limit_exceeded", 422, false) \
  ROW(kMalformed, "malformed", 400, false) \
  ROW(kMalformedJson, "malformed_json", 400, false) \
  ROW(kMalformedOutcome, "malformed_outcome", 500, false) \
  ROW(kMalformedRecord, "malformed_record", 500, false) \
  ROW(kMalformedRequest, "malformed_request", 400, false) \
  ROW(kMalformedSnapshot, "malformed_snapshot", 500, false) \
  ROW(kMethodNotAllowed, "method_not_allowed", 405, false) \
  ROW(kMigrating, "migrating", 503, true) \
  ROW(kMissingSection, "missing_section", 400, false) \
  ROW(kModuleError, "module_error", 500, false) \
  ROW(kModuleUnavailable, "module_unavailable", 410, false) \
  ROW(kNoModule, "no_module", 503, true) \
  ROW(kNoQuorum, "no_quorum", 503, true) \
  ROW(kNotConnected, "not_connected", 503, true) \
  ROW(kNotFound, "not_found", 404, false) \
  ROW(kNotLeader, "not_leader", 503, true) \
  ROW(kOverloaded, "overloaded", 429, true) \
  ROW(kRecovering, "recovering", 503, true) \
  ROW(kRequestIdReused, "request_id_reused", 422, false) \
  ROW(kRequestTimeout, "request_timeout", 408, true) \
  ROW(kRevoked, "revoked", 403, false) \
  ROW(kStaleBoot, "stale_boot", 409, false) \
  ROW(kStaleEvidence, "stale_evidence", 503, true) \
  ROW(kTimeout, "timeout", 504, true) \
  ROW(kTlsError, "tls_error", 503, true) \
  ROW(kTlsRequired, "tls_required", 400, false) \
  ROW(kTooLarge, "too_large", 413, false) \
  ROW(kTooManyConnections, "too_many_connections", 503, true) \
  ROW(kUnauthenticated, "unauthenticated", 401, false) \
  ROW(kUnauthorized, "unauthorized", 401, false) \
  ROW(kUnavailable, "unavailable", 503, true) \
  ROW(kUnknownRoute, "unknown_route", 404, false) \
  ROW(kUnsafeChange, "unsafe_change", 409, false) \
  ROW(kUnsupportedModule, "unsupported_module", 503, false) \
  ROW(kUnsupportedRequest, "unsupported_request", 400, false) \
  ROW(kUnsupportedVersion, "unsupported_version", 400, false) \
  ROW(kUpgradeBlocked, "upgrade_blocked", 422, false) \
  ROW(kVersionMismatch, "version_mismatch", 409, false) \
  ROW(kWorkerTimeout, "worker_timeout", 503, true) \
  ROW(kWouldLoseQuorum, "would_lose_quorum", 422, false) \
  ROW(kWrongCluster, "wrong_cluster", 400, false)
// clang-format on

namespace clustermap {

// Only the names are stable. The values never leave a process.
enum class ErrorCode : uint8_t {
#define CLUSTERMAP_ROW(enumerator, ...) enumerator,
  CLUSTERMAP_ERROR_CODES(CLUSTERMAP_ROW)
#undef CLUSTERMAP_ROW
};

const char* get_name(ErrorCode code);
int get_http_status(ErrorCode code);
bool is_retryable(ErrorCode code);
// Returns kUnknown for a name that only a later version knows.
ErrorCode parse_error_code(std::string_view name);

// Compares with the name in a message.
inline bool operator==(std::string_view name, ErrorCode code) { return name == get_name(code); }

}  // namespace clustermap
