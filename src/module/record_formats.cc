#include "module/record_formats.h"

#include "base/features.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "module/errors.h"

// The host reads the name of this export.
#ifdef CLUSTERMAP_NEXT
extern "C" CLUSTERMAP_EXPORT("record_format_7") void declare_record_format() {}
#else
extern "C" CLUSTERMAP_EXPORT("record_format_6") void declare_record_format() {}
#endif

namespace clustermap::module {

Status check_formats(abi::MigrationHeader formats) {
  if (formats.target_format >= std::min(formats.source_format, abi::kOldestRollbackFormat)) return {};
  return make_error(kFailedPrecondition, "", abi::kNoRollbackMessage);
}

Result<std::optional<std::string>> convert_record(abi::MigrationHeader formats, std::string_view key,
                                                  [[maybe_unused]] std::string_view value) {
  if (formats.target_format < 6 && key == make_feature_key(Feature::kEpochProofs)) return std::optional(std::string());
#ifdef CLUSTERMAP_NEXT
  // Unpacking drops the field that test.next_only adds.
  if (formats.target_format < 7 && key.starts_with(map::make_instance_blocklist_key("test.next_only", ""))) {
    return std::optional(map::encode_record(map::unpack_record(*map::decode_record<fb::BlocklistEntry>(value))));
  }
#endif
  return std::optional<std::string>();
}

}  // namespace clustermap::module
