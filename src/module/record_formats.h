#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "module/abi.h"

// Format 1 has only the indexes under kIndexPrefix. Format 2 adds those under kAddedIndexPrefix.
namespace clustermap::module {

// Returns the value of the record in `formats.target_format`, or nullopt if that is `value`, which may already be
// converted. An empty value deletes the record. Fails if a module of that format would misread the record.
Result<std::optional<std::string>> convert_record(abi::MigrationHeader formats, std::string_view key,
                                                  std::string_view value);

}  // namespace clustermap::module
