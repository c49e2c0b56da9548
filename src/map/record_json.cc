#include "map/record_json.h"

#include <algorithm>

#include "base/encoding.h"
#include "base/features.h"
#include "base/generation.h"
#include "base/revocation.h"
#include "map/access.h"
#include "map/acting_sets.h"
#include "map/alive_epochs.h"
#include "map/attributes.h"
#include "map/capacity_thresholds.h"
#include "map/keys.h"
#include "map/namespaces.h"
#include "map/pool_cleanup.h"
#include "map/racks.h"
#include "map/record_codec.h"
#include "map/snapshots.h"
#include "map/token_hash.h"
#include "map/tombstones.h"
#include "map/witnesses.h"

namespace clustermap::map {
namespace {

std::string get_pool_name(const RecordReader& records, PoolId pool_id) {
  const auto* pool = find_decoded<fb::Pool>(records, make_pool_key(pool_id));
  return pool == nullptr ? "#" + std::to_string(pool_id) : pool->name()->str();
}

constexpr const ValueType& kInteger32 = kInteger<0, INT32_MAX>;

void write_down_reason(FieldWriter& writer, const fb::Daemon& daemon) {
  if (daemon.up()) return writer.write_value(std::string_view());
  const bool is_new = daemon.up_from_epoch() == 0 && daemon.down_reason() == fb::DownReason::Unknown;
  writer.write_value(FieldWriter::get_choice(
      kDownReasonChoice, static_cast<size_t>(is_new ? fb::DownReason::NeverBooted : daemon.down_reason())));
}

void write_pg_count(FieldWriter& writer, const fb::Daemon&) {
  const ItemDetails* details = writer.get_details();
  if (details != nullptr && details->pg_count) writer.begin_value()->write_value(*details->pg_count);
}

constexpr ItemField<fb::Daemon> kDaemonFields[] = {
    {{"id", kInteger32}, write_member<&fb::Daemon::id>},
    {{"host", kString}, write_member<&fb::Daemon::host>},
    {{"rack", kString}, write_member<&fb::Daemon::rack>},
    {{"site", kString, "The site of its rack; absent if that has none", kOptional}, write_member<&fb::Daemon::site>},
    {{"weight", kNumber, "In TiB"},
     [](FieldWriter& writer, const fb::Daemon& daemon) { writer.begin_value()->write_decimal(daemon.weight()); }},
    {{"device_class", kString, {}, kNullable}, write_member<&fb::Daemon::device_class>},
    {{"public_key", kString, "In base64", kNullable}, write_member<&fb::Daemon::public_key>},
    {{"up", kBoolean}, write_member<&fb::Daemon::up>},
    {{"in", kBoolean}, write_member<&fb::Daemon::is_in>},
    {{"addresses", kList<kString>, "The IP:PORT addresses of the latest boot"}, write_member<&fb::Daemon::addresses>},
    {{"up_from_epoch", kUnsigned, "The epoch of the latest boot; 0 before the first"},
     write_member<&fb::Daemon::up_from_epoch>},
    {{"instance_id", kString, "The process that booted", kNullable}, write_member<&fb::Daemon::instance_id>},
    {{"serves_by_peering", kBoolean, "That process serves on a stale map; absent if it serves by freshness", kOptional},
     write_member<&fb::Daemon::serves_by_peering>},
    {{"down_since_ms", kUnsigned, "The Unix time at which it was marked down", kNullable},
     [](FieldWriter& writer, const fb::Daemon& daemon) {
       writer.write_value(daemon.up() ? 0 : daemon.down_since_ms());
     }},
    {{"down_reason", kDownReasonChoice, "Why it is down", kNullable}, write_down_reason},
    {{"down_reporters", kList<kInteger32>, "Up to 4 of the daemons whose reports marked it down", kOptional},
     write_member<&fb::Daemon::down_reporters>},
    {{"mark_in_on_boot", kBoolean, "It is new, replaced, or was marked out automatically"},
     write_member<&fb::Daemon::mark_in_on_boot>},
    {{"recent_down_count", kInteger32, "Its failures in quick succession"},
     write_member<&fb::Daemon::recent_down_count>},
    {{"full", kBoolean, "By its status reports; absent if it is not", kOptional},
     [](FieldWriter& writer, const fb::Daemon& daemon) {
       writer.write_value(daemon.fullness() == fb::Fullness::Full);
     }},
    {{"lost_epoch", kUnsigned, "What it held before this epoch was marked lost, or released", kOptional},
     write_member<&fb::Daemon::lost_epoch>},
    {{"disk_lost_epoch", kUnsigned,
      "What its current disk held before this epoch was marked lost; absent if `lost_epoch` covers that", kOptional},
     write_member<&fb::Daemon::disk_lost_epoch>},
    {{"imported", kBoolean, "A pin has placed existing data on its disk, which has not booted since", kOptional},
     write_member<&fb::Daemon::is_imported>},
    {{"stopped_boot_epoch", kUnsigned, "The `up_from_epoch` of the latest boot whose stop was confirmed", kOptional},
     write_member<&fb::Daemon::stopped_boot_epoch>},
    {{"pg_count", kUnsigned,
      "The PGs that are placed on it. Only in `/v1/daemons/ID`, unless the map has millions of PGs", kOptional},
     write_pg_count},
    {{"alive_through_epoch", kUnsigned, "The highest epoch that it has confirmed. Only in `/v1/daemons/ID`", kOptional},
     [](FieldWriter& writer, const fb::Daemon& daemon) {
       if (writer.get_details() != nullptr)
         writer.write_value(uint64_t{find_alive_through_epoch(writer.get_records(), daemon.id())});
     }},
};

void write_retired_disks(FieldWriter& field_writer, const fb::Tombstone& tombstone) {
  JsonWriter& writer = *field_writer.begin_value();
  writer.begin_array();
  for (const fb::RetiredDisk* disk : *tombstone.disks()) {
    const fb::Daemon& daemon = *disk->daemon();
    writer.begin_object();
    writer.write_field("epoch", disk->epoch());
    writer.write_field("removed", disk->is_removed());
    writer.write_field("lost", is_disk_lost(unpack_record(daemon), tombstone.lost_epoch()));
    writer.write_field("host", to_view(daemon.host()));
    writer.write_field("rack", to_view(daemon.rack()));
    if (daemon.site() != nullptr) writer.write_field("site", to_view(daemon.site()));
    writer.write_key("weight").write_decimal(daemon.weight());
    writer.write_nullable_field("device_class", to_view(daemon.device_class()));
    writer.write_field("in", daemon.is_in());
    writer.write_field("public_key", encode_base64(to_view(daemon.public_key())));
    writer.end_object();
  }
  writer.end_array();
}

constexpr Field kRetiredDiskFields[] = {
    {"epoch", kUnsigned, "The epoch that retired it"},
    {"removed", kBoolean, "`daemon.remove` retired it"},
    {"lost", kBoolean, "`daemon.mark_lost` has named it"},
    {"host", kString},
    {"rack", kString},
    {"site", kString, {}, kOptional},
    {"weight", kNumber, "In TiB"},
    {"device_class", kString, {}, kNullable},
    {"in", kBoolean},
    {"public_key", kString, "In base64"},
};
constexpr ValueType kRetiredDisk{.kind = ValueType::Kind::kObject, .name = "RetiredDisk", .fields = kRetiredDiskFields};

constexpr ItemField<fb::Tombstone> kTombstoneFields[] = {
    {{"id", kInteger32, "The daemon id"}, write_member<&fb::Tombstone::id>},
    {{"epoch", kUnsigned, "The epoch that retired the latest disk"},
     [](FieldWriter& writer, const fb::Tombstone& record) {
       writer.write_value(uint64_t{get_retirement_epoch(record)});
     }},
    {{"lost", kBoolean, "`daemon.mark_lost` covers every disk, so peering does not wait"},
     [](FieldWriter& writer, const fb::Tombstone& record) { writer.write_value(are_all_disks_lost(record)); }},
    {{"disks", kList<kRetiredDisk>, "Oldest first, each with its daemon's fields of that time"}, write_retired_disks},
};

void write_command_digests(FieldWriter& writer, const fb::Import& record) {
  if (writer.get_details() == nullptr) return;
  std::string digests;
  const std::string prefix = join_parts({kImportDigestsPrefix, to_view(record.id()), "/"});
  writer.get_records().scan_records(prefix, {}, [&digests](std::string_view, std::string_view value) {
    digests += value;
    return true;
  });
  writer.begin_value()->write_value(digests);
}

constexpr ItemField<fb::Import> kImportFields[] = {
    {{"id", kString}, write_member<&fb::Import::id>},
    {{"source", kString, "The name of the file"}, write_member<&fb::Import::source>},
    {{"principal", kString, "Of the latest batch"}, write_member<&fb::Import::principal>},
    {{"applied_count", kInteger32, "The applied commands"}, write_member<&fb::Import::applied_count>},
    {{"closed", kBoolean, "It is complete or abandoned"}, write_member<&fb::Import::is_closed>},
    {{"first_version", kUnsigned, "The `log_index` of the first batch"}, write_member<&fb::Import::first_version>},
    {{"file_digest", kString}, write_member<&fb::Import::file_digest>},
    {{"prefix_digest", kString}, write_member<&fb::Import::prefix_digest>},
    {{"command_digests", kString, "Those that are retained, concatenated. Only in `/v1/checkpoints/ID`", kOptional},
     write_command_digests},
};

constexpr ItemField<fb::Member> kMemberFields[] = {
    {{"id", kUnsigned}, write_member<&fb::Member::id>},
    {{"address", kString, "HOST:PORT for peers"}, write_member<&fb::Member::address>},
    {{"site", kString, {}, kNullable}, write_member<&fb::Member::site>},
    {{"leader_priority", kUnsigned, "The highest leads, and 0 only if nobody else can"},
     write_member<&fb::Member::leader_priority>},
};

constexpr ItemField<fb::Rack> kRackFields[] = {
    {{"rack", kString}, write_member<&fb::Rack::name>},
    {{"site", kString}, write_member<&fb::Rack::site>},
};

constexpr ItemField<fb::Relay> kRelayFields[] = {
    {{"name", kString}, write_member<&fb::Relay::name>},
    {{"address", kString, "HOST:PORT for subscribers"},
     [](FieldWriter& writer, const fb::Relay& relay) { writer.write_value(get_relay_address(relay)); }},
    {{"rack", kString, "The only rack that it serves", kOptional}, write_member<&fb::Relay::rack>},
};

constexpr ItemField<fb::Agent> kAgentFields[] = {
    {{"host", kString}, write_member<&fb::Agent::host>},
    {{"public_key", kString, "In base64"}, write_member<&fb::Agent::public_key>},
    {{"rack", kString, "As given to agent.add. A host with daemons is in their rack", kOptional},
     write_member<&fb::Agent::rack>},
    {{"needs_session_proofs", kBoolean, "It must show each daemon's signed hello; absent otherwise", kOptional},
     write_member<&fb::Agent::needs_session_proofs>},
};

constexpr ItemField<fb::RequiredFeature> kRequiredFeatureFields[] = {
    {{"feature", kString}, write_member<&fb::RequiredFeature::feature>},
};

constexpr ItemField<fb::Flag> kFlagFields[] = {
    {{"flag", kFlagChoice}, write_member<&fb::Flag::flag>},
    {{"scope", kString}, write_member<&fb::Flag::scope>},
    {{"maintenance", kBoolean, "`maintenance.enter` has set it; absent otherwise", kOptional},
     write_member<&fb::Flag::is_maintenance>},
    {{"outlasts_maintenance", kBoolean, "`flag.set` has set it too, so `maintenance.exit` keeps it; absent otherwise",
      kOptional},
     write_member<&fb::Flag::outlasts_maintenance>},
};

constexpr ItemField<fb::CapacityThresholds> kCapacityThresholdFields[] = {
    {{"nearly_full_percent", kInteger32}, write_member<&fb::CapacityThresholds::nearly_full_percent>},
    {{"move_limit_percent", kInteger32}, write_member<&fb::CapacityThresholds::move_limit_percent>},
    {{"full_percent", kInteger32}, write_member<&fb::CapacityThresholds::full_percent>},
};

void write_scope(FieldWriter& writer, const fb::Attribute& attribute) {
  const auto scope = parse_attribute_scope(to_view(attribute.scope()));
  if (!scope || scope->kind != AttributeScope::Kind::kPool) return writer.write_value(attribute.scope());
  writer.write_value("pool:" + get_pool_name(writer.get_records(), scope->id));
}

constexpr ItemField<fb::Attribute> kAttributeFields[] = {
    {{"scope", kString}, write_scope},
    {{"key", kString}, write_member<&fb::Attribute::key>},
    {{"value", kString}, write_member<&fb::Attribute::value>},
};

void write_erasure(FieldWriter& field_writer, const fb::Pool& pool) {
  JsonWriter* writer = field_writer.begin_value(pool.erasure_k() == 0);
  if (writer == nullptr) return;
  writer->begin_object();
  writer->write_field("k", pool.erasure_k());
  writer->write_field("m", pool.erasure_m());
  writer->end_object();
}

constexpr ItemField<fb::Pool> kPoolFields[] = {
    {{"id", kUnsigned}, write_member<&fb::Pool::id>},
    {{"name", kString}, write_member<&fb::Pool::name>},
    {{"pg_count", kInteger32}, write_member<&fb::Pool::pg_count>},
    {{"size", kInteger32, "The number of replicas, or `k + m`"}, write_member<&fb::Pool::size>},
    {{"min_size", kInteger32}, write_member<&fb::Pool::min_size>},
    {{"erasure", kErasure, {}, kNullable}, write_erasure},
    {{"failure_domain", kFailureDomainChoice}, write_member<&fb::Pool::failure_domain>},
    {{"device_class", kString, {}, kNullable}, write_member<&fb::Pool::device_class>},
    {{"quota_bytes", kUnsigned, "0 means no quota"}, write_member<&fb::Pool::quota_bytes>},
    {{"placement_version", kInteger32, "The version of the placement function"},
     write_member<&fb::Pool::placement_version>},
    {{"full", kBoolean, "It has reached its quota; absent if it has not", kOptional}, write_member<&fb::Pool::is_full>},
    {{"placement_pg_count", kInteger32, "During a split: the PGs from this number on are placed like their parent",
      kOptional},
     write_member<&fb::Pool::placement_pg_count>},
    {{"sites", kList<kString>, "The only sites that it uses", kOptional}, write_member<&fb::Pool::sites>},
    {{"copies_per_site", kInteger32, "The most replicas or shards of a PG in one site", kOptional},
     write_member<&fb::Pool::copies_per_site>},
    {{"pinned_pg_count", kInteger32, "During a conversion: the PGs below this number are placed as before it",
      kOptional},
     write_member<&fb::Pool::pinned_pg_count>},
    {{"object_hash", kObjectHashChoice, "The hash of object names; absent for xxh64", kOptional},
     [](FieldWriter& writer, const fb::Pool& pool) {
       if (pool.object_hash() != fb::ObjectHash::Xxh64) writer.write_value(pool.object_hash());
     }},
};

template <typename Table>
void write_pool_name(FieldWriter& writer, const Table& record) {
  writer.write_value(get_pool_name(writer.get_records(), record.pool_id()));
}

constexpr ValueType kShardDaemon{.kind = ValueType::Kind::kInteger};

constexpr ItemField<fb::PoolCleanup> kPoolCleanupFields[] = {{{"pool", kString}, write_pool_name}};

constexpr ItemField<fb::SnapshotCounter> kSnapshotCounterFields[] = {
    {{"pool", kString}, write_pool_name},
    {{"last_id", kUnsigned, "No higher id has been allocated"}, write_member<&fb::SnapshotCounter::last_id>},
    {{"removal_version", kUnsigned, "The `log_index` of the latest removal"},
     write_member<&fb::SnapshotCounter::removal_version>},
    {{"purged_version", kUnsigned, "The highest `version` of a purged range"},
     write_member<&fb::SnapshotCounter::purged_version>},
    {{"removed_range_count", kInteger32}, write_member<&fb::SnapshotCounter::removed_range_count>},
};

constexpr ItemField<fb::RemovedSnapshotRange> kRemovedSnapshotFields[] = {
    {{"pool", kString}, write_pool_name},
    {{"first_id", kUnsigned}, write_member<&fb::RemovedSnapshotRange::first_id>},
    {{"last_id", kUnsigned, "Inclusive"}, write_member<&fb::RemovedSnapshotRange::last_id>},
};

void write_override_daemons(FieldWriter& writer, const fb::Override& entry) {
  writer.write_list(entry.daemons(), [](uint32_t id) { return id == kNoDaemon ? -1 : int64_t{id}; });
}

constexpr ItemField<fb::Override> kOverrideFields[] = {
    {{"pool", kString}, write_pool_name},
    {{"pg", kInteger32}, write_member<&fb::Override::pg>},
    {{"daemons", kList<kShardDaemon>, "The primary is first. Placement selects a daemon for each -1"},
     write_override_daemons},
    {{"pinned", kBoolean, "It may break its pool's rule; absent otherwise", kOptional},
     write_member<&fb::Override::is_pinned>},
};

void write_acting_sets(FieldWriter& field_writer, const fb::ActingGroup& group) {
  JsonWriter& writer = *field_writer.begin_value();
  writer.begin_object();
  for (const ActingSet& set : list_acting_sets(group)) {
    writer.write_key(std::to_string(set.pg)).begin_array();
    for (const auto& id : set.daemons) writer.write_value(id ? int64_t{*id} : -1);
    writer.end_array();
  }
  writer.end_object();
}

constexpr ValueType kDaemonsByPg{.kind = ValueType::Kind::kDictionary, .element = &kList<kShardDaemon>};

constexpr ItemField<fb::ActingGroup> kActingGroupFields[] = {
    {{"pool", kString}, write_pool_name},
    {{"first_pg", kInteger32}, write_member<&fb::ActingGroup::first_pg>},
    {{"acting_sets", kDaemonsByPg, "By PG. The primary is first, and -1 is an erasure shard without a daemon"},
     write_acting_sets},
};

constexpr ItemField<fb::AliveGroup> kAliveGroupFields[] = {
    {{"first_id", kInteger32}, write_member<&fb::AliveGroup::first_id>},
    {{"epochs", kList<kUnsigned>, "The `alive_through_epoch` of consecutive daemon ids"},
     write_member<&fb::AliveGroup::epochs>},
};

void write_witness_scopes(FieldWriter& field_writer, const fb::WitnessSet& set) {
  JsonWriter& writer = *field_writer.begin_value();
  writer.begin_array();
  for (const fb::Witness* witness : *set.witnesses()) writer.write_value(to_view(witness->scope()));
  writer.end_array();
}

constexpr ItemField<fb::WitnessSet> kWitnessSetFields[] = {
    {{"sequence", kUnsigned, "Increases with each witness that is added or removed"},
     write_member<&fb::WitnessSet::sequence>},
    {{"scopes", kList<kString>, "The witnesses, each as `rack:NAME` or `host:NAME`"}, write_witness_scopes},
};

void write_public_keys(FieldWriter& field_writer, const fb::Client& client) {
  JsonWriter& writer = *field_writer.begin_value();
  writer.begin_array();
  const std::string_view keys = to_view(client.public_keys());
  for (size_t offset = 0; offset < keys.size(); offset += kPublicKeySize) {
    writer.write_value(encode_base64(keys.substr(offset, kPublicKeySize)));
  }
  writer.end_array();
}

void write_grants(FieldWriter& field_writer, const fb::Client& client) {
  JsonWriter& writer = *field_writer.begin_value();
  writer.begin_object();
  if (client.grants() != nullptr) {
    for (const fb::Grant* grant : *client.grants()) {
      writer.write_field(get_pool_name(field_writer.get_records(), grant->pool_id()),
                         FieldWriter::get_choice(kAccessChoice, grant->access() - 1));
    }
  }
  writer.end_object();
}

void write_sections(FieldWriter& field_writer, const fb::Client& client) {
  JsonWriter* writer = field_writer.begin_value(client.sections() == 0);
  if (writer == nullptr) return;
  writer->begin_array();
  for (size_t index = 0; index < kSectionNames.size(); ++index) {
    if ((client.sections() >> index & 1) != 0) writer->write_value(kSectionNames[index]);
  }
  writer->end_array();
}

void write_instance_ids(FieldWriter& writer, const fb::Client& client) {
  if (!client.is_assigned()) return;
  if (client.instance_ids() != nullptr) return writer.write_value(client.instance_ids());
  JsonWriter& list_writer = *writer.begin_value();
  list_writer.begin_array();
  list_writer.end_array();
}

void write_locations(FieldWriter& field_writer, const fb::Client& client) {
  JsonWriter* writer = field_writer.begin_value(client.locations() == nullptr);
  if (writer == nullptr) return;
  writer->begin_array();
  for (const fb::InstanceLocation* location : *client.locations()) {
    writer->begin_object();
    writer->write_field("instance_id", to_view(location->instance_id()));
    writer->write_field("host", to_view(location->host()));
    if (location->site() != nullptr) writer->write_field("site", to_view(location->site()));
    writer->write_field("version", location->version());
    writer->end_object();
  }
  writer->end_array();
}

// Writes the fields that an attachment has in common with its copy, and ends the object.
void finish_attachment(JsonWriter& writer, const auto& attachment) {
  writer.write_field("access", FieldWriter::get_choice(kAccessChoice, attachment.access() - 1U));
  writer.write_field("exclusive", attachment.is_exclusive());
  writer.end_object();
}

void write_namespace_grants(FieldWriter& field_writer, const fb::Client& client) {
  JsonWriter* writer = field_writer.begin_value(client.namespaces() == nullptr);
  if (writer == nullptr) return;
  writer->begin_array();
  for (const fb::NamespaceGrant* grant : *client.namespaces()) {
    writer->begin_object();
    writer->write_field("pool", get_pool_name(field_writer.get_records(), grant->pool_id()));
    writer->write_field("namespace", to_view(grant->name()));
    finish_attachment(*writer, *grant);
  }
  writer->end_array();
}

void write_writer_instance(FieldWriter& writer, const fb::Client& client) {
  if (client.namespaces() != nullptr) writer.write_value(get_writer_instance(client));
}

void write_attachments(FieldWriter& field_writer, const fb::Namespace& record) {
  JsonWriter& writer = *field_writer.begin_value();
  writer.begin_array();
  for (const fb::Attachment* attachment : *record.attachments()) {
    writer.begin_object();
    writer.write_field("client", to_view(attachment->client()));
    finish_attachment(writer, *attachment);
  }
  writer.end_array();
}

void write_namespace_pool(FieldWriter& writer, const fb::Namespace& record) {
  writer.begin_value()->write_value(get_pool_name(writer.get_records(), record.pool_id()));
}

void write_exclusiveness(FieldWriter& writer, const fb::Namespace& record) { writer.write_value(is_exclusive(record)); }

constexpr Field kAttachmentFields[] = {{"client", kString}, {"access", kAccessChoice}, {"exclusive", kBoolean}};
constexpr ValueType kAttachment{.kind = ValueType::Kind::kObject, .name = "Attachment", .fields = kAttachmentFields};
constexpr Field kNamespaceGrantFields[] = {
    {"pool", kString}, {"namespace", kString}, {"access", kAccessChoice}, {"exclusive", kBoolean}};
constexpr ValueType kNamespaceGrant{
    .kind = ValueType::Kind::kObject, .name = "NamespaceGrant", .fields = kNamespaceGrantFields};

constexpr ItemField<fb::Namespace> kNamespaceFields[] = {
    {{"pool", kString}, write_namespace_pool},
    {{"pool_id", kUnsigned}, write_member<&fb::Namespace::pool_id>},
    {{"namespace", kString}, write_member<&fb::Namespace::name>},
    {{"exclusive", kBoolean, "One of its attachments is exclusive, so it has at most one writer"}, write_exclusiveness},
    {{"attachments", kList<kAttachment>, "Ordered by client"}, write_attachments},
};

void write_instance_keys(FieldWriter& field_writer, const fb::Client& client) {
  JsonWriter* writer = field_writer.begin_value(client.instance_keys() == nullptr);
  if (writer == nullptr) return;
  writer->begin_object();
  for (const fb::InstanceKey* binding : *client.instance_keys())
    writer->write_field(to_view(binding->instance_id()), encode_base64(to_view(binding->public_key())));
  writer->end_object();
}

constexpr ValueType kKeyByInstance{.kind = ValueType::Kind::kDictionary, .element = &kString};
constexpr Field kLocationFields[] = {{"instance_id", kString},
                                     {"host", kString},
                                     {"site", kString, "That of its host at that time", kOptional},
                                     {"version", kUnsigned, "The `log_index` of its first assignment to a host"}};
constexpr ValueType kLocation{.kind = ValueType::Kind::kObject, .name = "InstanceLocation", .fields = kLocationFields};
constexpr ValueType kAccessByPool{.kind = ValueType::Kind::kDictionary, .element = &kAccessChoice};

// The fields that the first release lacks are optional, so that its clients have the same item under every module.
constexpr ItemField<fb::Client> kClientFields[] = {
    {{"name", kString}, write_member<&fb::Client::name>},
    {{"public_keys", kList<kString>, "In base64"}, write_public_keys},
    {{"pools", kAccessByPool}, write_grants},
    {{"owner", kString, "The orchestrator token that created the client", kOptional}, write_member<&fb::Client::owner>},
    {{"sections", kList<kSectionChoice>, "Absent if the client may receive all of them", kOptional}, write_sections},
    {{"instance_ids", kList<kString>, "The assigned instances; absent if every instance is permitted", kOptional},
     write_instance_ids},
    {{"instance_keys", kKeyByInstance, "By instance id, the key to which it is bound, in base64", kOptional},
     write_instance_keys},
    {{"locations", kList<kLocation>, "Of the assigned or fenced instances that have a host", kOptional},
     write_locations},
    {{"namespaces", kList<kNamespaceGrant>, "Its attachments", kOptional}, write_namespace_grants},
    {{"writer_instance_id", kString,
      "With `namespaces`: the one assigned instance that may write to the exclusive ones", kOptional},
     write_writer_instance},
};

constexpr ItemField<fb::LocationFence> kLocationFenceFields[] = {
    {{"scope", kString, "`host:NAME` or `site:NAME`"}, write_member<&fb::LocationFence::scope>},
    {{"max_assignment_version", kUnsigned, "It denies the instances whose location has at most this `version`"},
     write_member<&fb::LocationFence::max_assignment_version>},
};

constexpr ItemField<fb::BlocklistEntry> kBlocklistFields[] = {
    {{"address", kString, {}, kNullable}, write_member<&fb::BlocklistEntry::address>},
    {{"client", kString, {}, kNullable}, write_member<&fb::BlocklistEntry::client>},
    {{"instance_id", kString, {}, kNullable}, write_member<&fb::BlocklistEntry::instance_id>},
    {{"expires_at_ms", kUnsigned, "Unix time", kNullable}, write_member<&fb::BlocklistEntry::expires_at_ms>},
};

constexpr ItemField<fb::Revocation> kRevocationFields[] = {
    {{"subject", kString, "The SHA-256 of a key, member-ID or relay-NAME"}, write_member<&fb::Revocation::subject>},
    {{"reason", kString}, write_member<&fb::Revocation::reason>},
    {{"revoked_at_ms", kUnsigned, "Unix time"}, write_member<&fb::Revocation::revoked_at_ms>},
};

void write_client_prefix(FieldWriter& writer, const fb::Token& token) {
  if (token.has_client_prefix()) writer.begin_value()->write_value(to_view(token.client_prefix()));
}

void write_token_pools(FieldWriter& writer, const fb::Token& token) {
  writer.write_list(token.pool_ids(), [&](PoolId pool_id) { return get_pool_name(writer.get_records(), pool_id); });
}

void write_secret_lost(FieldWriter& writer, const fb::Token& token) {
  writer.write_value(is_void_token_hash(to_view(token.token_sha256())));
}

constexpr ItemField<fb::Token> kTokenFields[] = {
    {{"name", kString}, write_member<&fb::Token::name>},
    {{"role", kRoleChoice}, write_member<&fb::Token::role>},
    {{"expires_at_ms", kUnsigned, "Unix time", kOptional}, write_member<&fb::Token::expires_at_ms>},
    {{"client_prefix", kString, {}, kOptional}, write_client_prefix},
    {{"pools", kList<kString>, {}, kOptional}, write_token_pools},
    {{"scoped_reads", kBoolean, "Its scope limits its reads too; absent otherwise", kOptional},
     write_member<&fb::Token::has_scoped_reads>},
    {{"secret_lost", kBoolean, "It has had no secret since a restore; absent otherwise", kOptional}, write_secret_lost},
};

constexpr ItemType kItemTypes[] = {
    make_item_type<fb::Daemon, kDaemonFields>(kDaemonPrefix, "daemon", "Daemon"),
    make_item_type<fb::Client, kClientFields>(kClientPrefix, "client", "Client"),
    make_item_type<fb::Namespace, kNamespaceFields>(kNamespacePrefix, "namespace", "Namespace"),
    make_item_type<fb::BlocklistEntry, kBlocklistFields>(kBlocklistPrefix, "blocklist", "BlocklistEntry"),
    make_item_type<fb::LocationFence, kLocationFenceFields>(kLocationFencePrefix, "location_fence", "LocationFence"),
    make_item_type<fb::Override, kOverrideFields>(kOverridePrefix, "override", "Override"),
    make_item_type<fb::Pool, kPoolFields>(kPoolPrefix, "pool", "Pool"),
    make_item_type<fb::PoolCleanup, kPoolCleanupFields>(kPoolCleanupPrefix, "pool_cleanup", "PoolCleanup"),
    make_item_type<fb::SnapshotCounter, kSnapshotCounterFields>(kSnapshotCounterPrefix, "snapshot_counter",
                                                                "SnapshotCounter"),
    make_item_type<fb::RemovedSnapshotRange, kRemovedSnapshotFields>(kRemovedSnapshotPrefix, "removed_snapshot",
                                                                     "RemovedSnapshotRange"),
    make_item_type<fb::ActingGroup, kActingGroupFields>(kActingGroupPrefix, "acting_group", "ActingGroup"),
    make_item_type<fb::AliveGroup, kAliveGroupFields>(kAliveGroupPrefix, "alive_group", "AliveGroup"),
    make_item_type<fb::WitnessSet, kWitnessSetFields>(kWitnessPrefix, "witness_set", "WitnessSet"),
    make_item_type<fb::Flag, kFlagFields>(kFlagPrefix, "flag", "Flag"),
    make_item_type<fb::CapacityThresholds, kCapacityThresholdFields>(kCapacityThresholdsPrefix, "capacity_threshold",
                                                                     "CapacityThresholds"),
    make_item_type<fb::Attribute, kAttributeFields>(kAttributePrefix, "attribute", "Attribute"),
    make_item_type<fb::Member, kMemberFields>(kMemberPrefix, "member", "Member"),
    make_item_type<fb::Rack, kRackFields>(kRackPrefix, "rack", "RackSite"),
    make_item_type<fb::Relay, kRelayFields>(kRelayPrefix, "relay", "Relay"),
    make_item_type<fb::Revocation, kRevocationFields>(kRevocationPrefix, "revocation", "Revocation"),
    make_item_type<fb::Agent, kAgentFields>(kAgentPrefix, "agent", "Agent"),
    make_item_type<fb::RequiredFeature, kRequiredFeatureFields>(kFeaturePrefix, "feature", "RequiredFeature"),
    make_item_type<fb::Token, kTokenFields>(kTokenPrefix, "token", "Token"),
    make_item_type<fb::Tombstone, kTombstoneFields>(kTombstonePrefix, "tombstone", "Tombstone"),
    make_item_type<fb::Import, kImportFields>(kImportPrefix, "checkpoint", "ImportCheckpoint"),
};

}  // namespace

const ItemType* find_item_type(std::string_view key) {
  const auto* type =
      std::ranges::find_if(kItemTypes, [key](const ItemType& item) { return key.starts_with(item.prefix); });
  return type == std::end(kItemTypes) ? nullptr : type;
}

bool is_item_kind(std::string_view kind) { return std::ranges::count(kItemTypes, kind, &ItemType::kind) > 0; }

void write_item(JsonWriter& writer, const RecordReader& records, std::string_view key, std::string_view value,
                const ItemDetails* details) {
  const ItemType* type = find_item_type(key);
  writer.begin_object();
  if (is_generation_record(key)) {
    if (const auto generation = decode_generation(value); generation && *generation) {
      writer.write_field("number", generation->number);
      writer.write_field("id", std::string_view(generation->id));
    }
  } else if (type == nullptr || !type->write_fields(writer, records, value, details)) {
    writer.write_field("undecodable", true);
  }
  writer.end_object();
}

void write_change(JsonWriter& writer, const RecordReader& records, std::string_view key,
                  std::optional<std::string_view> value) {
  writer.begin_object();
  write_change_fields(writer, records, key, value);
  writer.end_object();
}

void write_change_fields(JsonWriter& writer, const RecordReader& records, std::string_view key,
                         std::optional<std::string_view> value) {
  writer.write_field("key", key);
  const ItemType* type = find_item_type(key);
  writer.write_field("kind", type != nullptr ? type->kind : (is_generation_record(key) ? "generation" : "unknown"));
  writer.write_field("operation", value ? "put" : "delete");
  writer.write_key("item");
  value ? write_item(writer, records, key, *value) : writer.write_value(std::nullopt);
}

}  // namespace clustermap::map
