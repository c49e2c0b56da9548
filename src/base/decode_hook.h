#pragma once

#include <string_view>

namespace clustermap {

// map::decode_record() calls this before it reads `value`, and treats the record as malformed if it returns false.
// `kind` is a static string that is equal for all records of one table. It is null unless the process has enabled the
// quarantine of protocol/quarantine.h, so the client library and the workers pay one predictable branch.
inline bool (*decode_hook)(const char* kind, std::string_view value) = nullptr;

}  // namespace clustermap
