#include "module/record_formats.h"

#include "base/features.h"
#include "map/attributes.h"
#include "map/record_codec.h"
#include "module/errors.h"

// The host reads the name of this export.
#ifdef CLUSTERMAP_NEXT
extern "C" CLUSTERMAP_EXPORT("record_format_3") void declare_record_format() {}
#else
extern "C" CLUSTERMAP_EXPORT("record_format_2") void declare_record_format() {}
#endif

namespace clustermap::module {

Result<std::optional<std::string>> convert_record(abi::MigrationHeader formats, std::string_view key,
                                                  std::string_view value) {
  if (formats.target_format == abi::kFirstRecordFormat && key.starts_with(map::kClientPrefix)) {
    const auto* client = map::decode_record<fb::Client>(value);
    if (client != nullptr && client->sections() != 0) {
      return make_error(kFailedPrecondition, "", "the earlier release would ignore the sections of record ", key,
                        "; grant that client again without sections, or revoke it");
    }
    if (client != nullptr && client->is_assigned()) {
      return make_error(kFailedPrecondition, "", "the earlier release would admit every instance of client ",
                        map::to_view(client->name()),
                        "; fence the others with blocklist.add, and send client.unassign");
    }
  }
  if (formats.target_format == abi::kFirstRecordFormat && key.starts_with(map::kAttributePrefix)) {
    return make_error(kFailedPrecondition, "", "the earlier release would keep record ", key,
                      " after the deletion of its scope; send attribute.remove");
  }
  if (formats.target_format == abi::kFirstRecordFormat && key.starts_with(map::kTokenPrefix)) {
    const auto* token = map::decode_record<fb::Token>(value);
    if (token != nullptr &&
        (token->expires_at_ms() != 0 || token->client_prefix() != nullptr || token->pool_ids() != nullptr)) {
      return make_error(kFailedPrecondition, "", "the earlier release would ignore the expiry and the scope of token ",
                        map::to_view(token->name()), "; revoke it");
    }
  }
  if (formats.target_format == abi::kFirstRecordFormat && key.starts_with(map::kDaemonPrefix)) {
    if (const auto* daemon = map::decode_record<fb::Daemon>(value); daemon != nullptr && daemon->lost_epoch() != 0) {
      return make_error(kFailedPrecondition, "", "the earlier release would forget that daemon ", daemon->id(),
                        " is lost; remove that daemon");
    }
  }
  if (formats.target_format == abi::kFirstRecordFormat) {
    // A record that still uses the feature refuses the rollback.
    if (key.starts_with(kFeaturePrefix)) return std::optional<std::string>(std::in_place);
    if (const auto* group =
            key.starts_with(map::kActingGroupPrefix) ? map::decode_record<fb::ActingGroup>(value) : nullptr) {
      if (flatbuffers::VectorLength(group->daemons()) == 0) return std::optional<std::string>(std::in_place);
      return make_error(kFailedPrecondition, "", "the earlier release would ignore the acting sets of record ", key,
                        "; wait until /v1/acting-sets is empty");
    }
    if (const auto* pool = key.starts_with(map::kPoolPrefix) ? map::decode_record<fb::Pool>(value) : nullptr;
        pool != nullptr && pool->placement_pg_count() != 0) {
      return make_error(kFailedPrecondition, "", "the earlier release would ignore the split of pool ",
                        map::to_view(pool->name()), "; wait for its end, or raise placement_pg_count to pg_count");
    }
    // Nothing would ever clear these flags.
    if (const auto* daemon = key.starts_with(map::kDaemonPrefix) ? map::decode_record<fb::Daemon>(value) : nullptr;
        daemon != nullptr && daemon->fullness() == fb::Fullness::Full) {
      fb::DaemonT converted = map::unpack_record(*daemon);
      converted.fullness = fb::Fullness::Available;
      return std::optional(map::encode_record(converted));
    }
    if (const auto* pool = key.starts_with(map::kPoolPrefix) ? map::decode_record<fb::Pool>(value) : nullptr;
        pool != nullptr && pool->is_full()) {
      fb::PoolT converted = map::unpack_record(*pool);
      converted.is_full = false;
      return std::optional(map::encode_record(converted));
    }
  }
#ifdef CLUSTERMAP_NEXT
  // Unpacking drops the field that test.next_only adds.
  if (formats.target_format < 3 && key.starts_with(map::make_instance_blocklist_key("test.next_only", ""))) {
    return std::optional(map::encode_record(map::unpack_record(*map::decode_record<fb::BlocklistEntry>(value))));
  }
#endif
  return std::optional<std::string>();
}

}  // namespace clustermap::module
