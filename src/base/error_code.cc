#include "base/error_code.h"

#include <iterator>

namespace clustermap {
namespace {

struct ErrorProperties {
  const char* name;
  int http_status;
  bool is_retryable;
};

constexpr ErrorProperties kErrorProperties[] = {
#define CLUSTERMAP_ROW(enumerator, ...) {__VA_ARGS__},
    CLUSTERMAP_ERROR_CODES(CLUSTERMAP_ROW)
#undef CLUSTERMAP_ROW
};

const ErrorProperties& get_properties(ErrorCode code) { return kErrorProperties[static_cast<size_t>(code)]; }

}  // namespace

const char* get_name(ErrorCode code) { return get_properties(code).name; }
int get_http_status(ErrorCode code) { return get_properties(code).http_status; }
bool is_retryable(ErrorCode code) { return get_properties(code).is_retryable; }

ErrorCode parse_error_code(std::string_view name) {
  for (size_t index = 0; index < std::size(kErrorProperties); ++index) {
    if (name == kErrorProperties[index].name) return static_cast<ErrorCode>(index);
  }
  return ErrorCode::kUnknown;
}

}  // namespace clustermap
