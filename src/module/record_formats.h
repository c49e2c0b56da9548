#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "module/abi.h"

// The conversions between record formats. Releases 0.1 to 0.7 have the formats 1, 2, 3, 3, 4, 5 and 6.
namespace clustermap::module {

// Fails for a migration down to a format before abi::kOldestRollbackFormat.
Status check_formats(abi::MigrationHeader formats);

// Returns the value of the record in `formats.target_format`, or nullopt if that is `value`, which may already be
// converted. An empty value deletes the record. Fails if a module of that format would misread the record.
Result<std::optional<std::string>> convert_record(abi::MigrationHeader formats, std::string_view key,
                                                  std::string_view value);

}  // namespace clustermap::module
