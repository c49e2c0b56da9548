#include "module/record_formats.h"

#include "base/features.h"
#include "map/attributes.h"
#include "map/record_codec.h"
#include "map/serving.h"
#include "module/dependent_records.h"
#include "module/errors.h"

// The host reads the name of this export.
#ifdef CLUSTERMAP_NEXT
extern "C" CLUSTERMAP_EXPORT("record_format_5") void declare_record_format() {}
#else
extern "C" CLUSTERMAP_EXPORT("record_format_4") void declare_record_format() {}
#endif

namespace clustermap::module {
namespace {

using Conversion = Result<std::optional<std::string>>;

Conversion keep_record() { return std::optional<std::string>(); }
Conversion drop_record() { return std::optional<std::string>(std::in_place); }

Error make_rollback_error(const auto&... consequence) {
  return make_error(kFailedPrecondition, "", "the earlier release would ", consequence...);
}

template <typename Table>
Conversion downgrade_table(std::string_view key, std::string_view value,
                           Conversion (*downgrade)(std::string_view, const Table&)) {
  const auto* record = map::decode_record<Table>(value);
  return record == nullptr ? keep_record() : downgrade(key, *record);
}

// Each namespace converts the records of the next format to its own.

namespace format_3 {

// The field stays, so it applies again after the next upgrade.
Conversion downgrade_agent(std::string_view, const fb::Agent& agent) {
  const std::string_view host = map::to_view(agent.host());
  if (!agent.needs_session_proofs() || !has_flag_scope(map::join_parts({"host:", host}))) return keep_record();
  return make_rollback_error("let the agent of host ", host,
                             " speak for its daemons without proofs; remove it, and add it with an admin token");
}

Conversion downgrade_value(std::string_view key, std::string_view value) {
  return key.starts_with(map::kAgentPrefix) ? downgrade_table<fb::Agent>(key, value, downgrade_agent) : keep_record();
}

}  // namespace format_3

namespace format_2 {

Conversion downgrade_token(std::string_view, const fb::Token& token) {
  if (token.role() != fb::Role::Enroller) return keep_record();
  return make_rollback_error("not know the role of token ", map::to_view(token.name()), "; revoke it");
}

Conversion downgrade_daemon(std::string_view, const fb::Daemon& daemon) {
  if (!daemon.serves_by_peering()) return keep_record();
  if (map::may_serve_stale_map(daemon)) {
    return make_rollback_error("pass a barrier while daemon ", daemon.id(),
                               " serves by peering; shut it down cleanly, or boot it to serve by freshness");
  }
  fb::DaemonT converted = map::unpack_record(daemon);
  converted.serves_by_peering = false;
  return std::optional(map::encode_record(converted));
}

Conversion downgrade_relay(std::string_view, const fb::Relay& relay) {
  if (map::to_view(relay.rack()).empty()) return keep_record();
  return make_rollback_error("let relay ", map::to_view(relay.name()),
                             " speak for every rack; remove it, or add it again with an empty rack");
}

// Without a relay in a rack, an agent's rack has no effect.
Conversion downgrade_agent(std::string_view, const fb::Agent& agent) {
  if (map::to_view(agent.rack()).empty()) return keep_record();
  fb::AgentT converted = map::unpack_record(agent);
  converted.rack.clear();
  return std::optional(map::encode_record(converted));
}

Conversion downgrade_value(std::string_view key, std::string_view value) {
  if (key.starts_with(map::kDaemonPrefix)) return downgrade_table<fb::Daemon>(key, value, downgrade_daemon);
  if (key.starts_with(map::kRelayPrefix)) return downgrade_table<fb::Relay>(key, value, downgrade_relay);
  if (key.starts_with(map::kAgentPrefix)) return downgrade_table<fb::Agent>(key, value, downgrade_agent);
  if (key.starts_with(map::kTokenPrefix)) return downgrade_table<fb::Token>(key, value, downgrade_token);
  return keep_record();
}

}  // namespace format_2

namespace format_1 {

Conversion downgrade_record(std::string_view key, const fb::Client& client) {
  if (client.sections() != 0) {
    return make_rollback_error("ignore the sections of record ", key,
                               "; grant that client again without sections, or revoke it");
  }
  if (!client.is_assigned()) return keep_record();
  return make_rollback_error("admit every instance of client ", map::to_view(client.name()),
                             "; fence the others with blocklist.add, and send client.unassign");
}

Conversion downgrade_record(std::string_view, const fb::Token& token) {
  if (token.expires_at_ms() == 0 && token.client_prefix() == nullptr && token.pool_ids() == nullptr)
    return keep_record();
  return make_rollback_error("ignore the expiry and the scope of token ", map::to_view(token.name()), "; revoke it");
}

Conversion downgrade_record(std::string_view key, const fb::ActingGroup& group) {
  if (flatbuffers::VectorLength(group.daemons()) == 0) return drop_record();
  return make_rollback_error("ignore the acting sets of record ", key, "; wait until /v1/acting-sets is empty");
}

// Nothing would ever clear the full flag of a daemon or a pool.
Conversion downgrade_record(std::string_view, const fb::Daemon& daemon) {
  if (daemon.lost_epoch() != 0)
    return make_rollback_error("forget that daemon ", daemon.id(), " is lost; remove that daemon");
  if (daemon.fullness() != fb::Fullness::Full) return keep_record();
  fb::DaemonT converted = map::unpack_record(daemon);
  converted.fullness = fb::Fullness::Available;
  return std::optional(map::encode_record(converted));
}

Conversion downgrade_record(std::string_view, const fb::Pool& pool) {
  if (pool.placement_pg_count() != 0) {
    return make_rollback_error("ignore the split of pool ", map::to_view(pool.name()),
                               "; wait for its end, or raise placement_pg_count to pg_count");
  }
  if (!pool.is_full()) return keep_record();
  fb::PoolT converted = map::unpack_record(pool);
  converted.is_full = false;
  return std::optional(map::encode_record(converted));
}

Conversion downgrade_value(std::string_view key, std::string_view value) {
  if (key.starts_with(map::kClientPrefix)) return downgrade_table<fb::Client>(key, value, downgrade_record);
  if (key.starts_with(map::kTokenPrefix)) return downgrade_table<fb::Token>(key, value, downgrade_record);
  if (key.starts_with(map::kActingGroupPrefix)) return downgrade_table<fb::ActingGroup>(key, value, downgrade_record);
  if (key.starts_with(map::kDaemonPrefix)) return downgrade_table<fb::Daemon>(key, value, downgrade_record);
  if (key.starts_with(map::kPoolPrefix)) return downgrade_table<fb::Pool>(key, value, downgrade_record);
  if (key.starts_with(map::kAttributePrefix)) {
    return make_rollback_error("keep record ", key, " after the deletion of its scope; send attribute.remove");
  }
  // A record that still uses the feature refuses the rollback.
  return key.starts_with(kFeaturePrefix) ? drop_record() : keep_record();
}

}  // namespace format_1

// Element N - 1 converts to format N.
constexpr Conversion (*kDowngrades[])(std::string_view, std::string_view) = {
    format_1::downgrade_value, format_2::downgrade_value, format_3::downgrade_value};

}  // namespace

Conversion convert_record(abi::MigrationHeader formats, std::string_view key, std::string_view value) {
#ifdef CLUSTERMAP_NEXT
  // Unpacking drops the field that test.next_only adds.
  if (formats.target_format < 5 && key.starts_with(map::make_instance_blocklist_key("test.next_only", ""))) {
    return std::optional(map::encode_record(map::unpack_record(*map::decode_record<fb::BlocklistEntry>(value))));
  }
#endif
  std::optional<std::string> converted_value;
  for (uint32_t format = std::size(kDowngrades); format >= formats.target_format && converted_value != ""; --format) {
    Conversion conversion = kDowngrades[format - 1](key, converted_value ? *converted_value : value);
    RETURN_IF_ERROR(conversion);
    if (*conversion) converted_value = std::move(*conversion);
  }
  return converted_value;
}

}  // namespace clustermap::module
