#include "module/record_formats.h"

// The host reads the name of this export.
extern "C" CLUSTERMAP_EXPORT("record_format_2") void declare_record_format() {}

namespace clustermap::module {

Result<std::optional<std::string>> convert_record(abi::MigrationHeader, std::string_view, std::string_view) {
  return std::optional<std::string>();
}

}  // namespace clustermap::module
