#include <algorithm>
#include <cstdio>

#include "client/c_api/support.h"
#include "protocol/release.h"

namespace clustermap::client {
namespace {

constexpr std::pair<ErrorCode, clustermap_error> kErrors[] = {
    {ErrorCode::kInvalidArgument, CLUSTERMAP_INVALID_ARGUMENT},
    {ErrorCode::kIoError, CLUSTERMAP_IO_ERROR},
    {ErrorCode::kCacheLocked, CLUSTERMAP_CACHE_LOCKED},
    {ErrorCode::kForked, CLUSTERMAP_FORKED},
    {ErrorCode::kNotFound, CLUSTERMAP_NOT_FOUND},
    {ErrorCode::kMissingSection, CLUSTERMAP_MISSING_SECTION},
    {ErrorCode::kMalformedRecord, CLUSTERMAP_MALFORMED_RECORD},
    {ErrorCode::kUnsupportedVersion, CLUSTERMAP_UNSUPPORTED_VERSION},
    {ErrorCode::kHashMismatch, CLUSTERMAP_HASH_MISMATCH},
    {ErrorCode::kForbidden, CLUSTERMAP_FORBIDDEN},
    {ErrorCode::kUnauthenticated, CLUSTERMAP_UNAUTHENTICATED},
    {ErrorCode::kRevoked, CLUSTERMAP_REVOKED},
    {ErrorCode::kBlocklisted, CLUSTERMAP_BLOCKLISTED},
    {ErrorCode::kWrongCluster, CLUSTERMAP_WRONG_CLUSTER},
    {ErrorCode::kMalformed, CLUSTERMAP_MALFORMED},
    {ErrorCode::kTimeout, CLUSTERMAP_TIMEOUT},
    {ErrorCode::kOverloaded, CLUSTERMAP_OVERLOADED},
    {ErrorCode::kUnavailable, CLUSTERMAP_UNAVAILABLE},
    {ErrorCode::kFailedPrecondition, CLUSTERMAP_FAILED_PRECONDITION},
    {ErrorCode::kIndexFailed, CLUSTERMAP_INDEX_FAILED},
};

// A buffer, so that reporting an error cannot fail.
thread_local char last_error_message[CLUSTERMAP_MESSAGE_SIZE];

}  // namespace

clustermap_error to_c_error(ErrorCode code, clustermap_error fallback) {
  const auto* entry = std::ranges::find(kErrors, code, &std::pair<ErrorCode, clustermap_error>::first);
  return entry == std::end(kErrors) ? fallback : entry->second;
}

clustermap_error report_error(clustermap_error error, std::string_view message) {
  copy_text(message, last_error_message);
  return error;
}

clustermap_error report_exception() {
  try {
    throw;
  } catch (const ClientError& error) {
    return report_error(to_c_error(parse_error_code(error.get_code())), error.what());
  } catch (const std::system_error& error) {
    return report_error(CLUSTERMAP_IO_ERROR, error.what());
  } catch (const std::bad_alloc& error) {
    return report_error(CLUSTERMAP_IO_ERROR, error.what());
  } catch (const std::exception& error) {
    return report_error(CLUSTERMAP_INTERNAL, error.what());
  }
}

}  // namespace clustermap::client

// NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): it is a string literal.
const char* clustermap_get_version() { return clustermap::get_release().data(); }

const char* clustermap_get_error_name(clustermap_error error) {
  if (error == CLUSTERMAP_OK) return "ok";
  if (error == CLUSTERMAP_PENDING) return "pending";
  if (error == CLUSTERMAP_BUFFER_TOO_SMALL) return "buffer_too_small";
  for (const auto& [code, c_error] : clustermap::client::kErrors) {
    if (c_error == error) return get_name(code);
  }
  return "internal";
}

size_t clustermap_get_error_message(char* buffer, size_t capacity) {
  return std::snprintf(buffer, capacity, "%s", clustermap::client::last_error_message);
}
