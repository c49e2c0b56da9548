#include <algorithm>

#include "map/copies.h"
#include "map/deleted_pools.h"
#include "map/pool_cleanup.h"
#include "module/attributes.h"
#include "module/commands/acting_sets.h"
#include "module/commands/evidence_guard.h"
#include "module/commands/feature.h"
#include "module/commands/pg_load.h"
#include "module/commands/pool_placement.h"
#include "module/commands/table.h"
#include "module/host_summary.h"
#include "module/pool_cleanup.h"
#include "module/snapshot_tenants.h"
#include "module/snapshots.h"

namespace clustermap::module {
namespace {

// Ids are never reused, so one command must not use them up.
constexpr uint32_t kMaxSkippedPoolIdCount = 10'000;

// Half the replicas, rounded up, or one shard more than decoding needs if that leaves room for a failure.
uint32_t compute_default_min_size(const fb::PoolT& pool) {
  if (pool.erasure_k == 0) return pool.size - pool.size / 2;
  return pool.erasure_k + (pool.erasure_m > 1 ? 1 : 0);
}

Status check_min_size(const fb::PoolT& pool, ErrorCode error_code) {
  const uint32_t minimum = std::max(pool.erasure_k, 1U);
  if (pool.min_size >= minimum && pool.min_size <= pool.size) return {};
  return make_error(error_code, "min_size", "min_size must be from ", minimum, " to the pool's size ", pool.size);
}

Status check_name_unused(const RecordReader& records, std::string_view name, std::string_view field) {
  if (find_pool(records, name) == nullptr) return {};
  return make_error(kAlreadyExists, field, "pool ", name, " already exists");
}

Result<fb::PoolT> load_pool(const RecordReader& records, const Command& command) {
  const auto pool = get_pool(records, command.fields.get_text("name"), "name");
  RETURN_IF_ERROR(pool);
  RETURN_IF_ERROR(check_version(command, (*pool)->version()));
  return map::unpack_record(**pool);
}

// Returns the pool that the fields of pool.create describe, without an id.
fb::PoolT make_pool(const JsonValue& fields) {
  fb::PoolT pool;
  pool.name = fields.get_text("name");
  pool.pg_count = fields.get_number("pg_count");
  if (const JsonValue* erasure = fields.find_member("erasure")) {
    pool.erasure_k = erasure->get_number("k");
    pool.erasure_m = erasure->get_number("m");
  }
  pool.size = fields.get_number("size", pool.erasure_k + pool.erasure_m);
  pool.min_size = fields.get_number("min_size", compute_default_min_size(pool));
  set_pool_rule(pool, fields);
  pool.object_hash = static_cast<fb::ObjectHash>(fields.get_number("object_hash"));
  pool.device_class = fields.get_text("device_class");
#ifdef CLUSTERMAP_NEXT
  // A new optional field, and a changed default.
  pool.quota_bytes = fields.get_number("quota_bytes", fields.get_number("quota_tib", 1) << 40);
#else
  pool.quota_bytes = fields.get_number("quota_bytes");
#endif
  return pool;
}

Status validate_creation(const JsonValue& fields) {
  if (fields.has_member("size") == fields.has_member("erasure")) {
    return make_error(kInvalidArgument, "size", "exactly one of size and erasure is required");
  }
  const fb::PoolT pool = make_pool(fields);
  RETURN_IF_ERROR(check_pool_rule(pool, kInvalidArgument));
  return check_min_size(pool, kInvalidArgument);
}

// An explicit id recreates a pool that a restore lost, or that another system had.
Status check_reused_id(const HostRecords& records, const Command& command, PoolId last_pool_id) {
  const PoolId id = command.fields.get_number("id");
  if (records.find_record(map::make_pool_key(id)))
    return make_error(kAlreadyExists, "id", "pool id ", id, " is in use");
  if (id > last_pool_id) {
    if (id - last_pool_id <= kMaxSkippedPoolIdCount)
      return require_force(command, "id", "no pool of this cluster has had id ", id, ", so no restore has lost it");
    return make_error(kFailedPrecondition, "id", "id ", id, " is more than ", kMaxSkippedPoolIdCount,
                      " above the highest pool id so far, ", last_pool_id);
  }
  if (records.find_record(map::make_pool_cleanup_key(id)))
    return make_error(kFailedPrecondition, "id", "the overrides and grants of the pool with id ", id,
                      " are still being deleted");
  const std::string id_text = map::format_key_number(id);
  const auto range_key = records.seek_key(map::kLostPoolIdsPrefix, concatenate_text(map::kLostPoolIdsPrefix, id_text));
  if (range_key && *records.find_record(*range_key) <= id_text) return {};
  return require_force(command, "id", "pool id ", id, " belonged to a deleted pool, whose objects may still exist");
}

Status create_pool(Transaction& transaction, const Command& command) {
  fb::PoolT pool = make_pool(command.fields);
  RETURN_IF_ERROR(check_name_unused(transaction, pool.name, "name"));
  RETURN_IF_ERROR(check_version(command, 0));
  RETURN_IF_ERROR(check_spelling(command, "device_class"));
  const fb::TotalsT totals = read_totals(transaction);
  if (totals.pool_count >= kMaxPoolCount) {
    return make_error(kLimitExceeded, "name", "the map already has the maximum of ", kMaxPoolCount, " pools");
  }
  pool.id = command.fields.get_number("id", totals.last_pool_id + 1);
  if (pool.id == 0) return make_error(kLimitExceeded, "name", "every pool id has been used");
  if (!command.fields.has_member("failure_domain") && pool.size > 1 &&
      count_racks(transaction, pool).rack_count == pool.size) {
    pool.failure_domain = fb::FailureDomain::Rack;
  }
  if (command.fields.has_member("id")) RETURN_IF_ERROR(check_reused_id(transaction, command, totals.last_pool_id));
  RETURN_IF_ERROR(check_site_names(command));
  RETURN_IF_ERROR(select_placement_version(transaction, command, pool));
  RETURN_IF_ERROR(transaction.put_record(map::make_pool_key(pool.id), pool));
  return check_pg_load(transaction, command, pool);
}

Status resize_pool(const Command& command, fb::PoolT& pool) {
  if (pool.erasure_k > 0) return make_error(kFailedPrecondition, "size", "the size of an erasure pool cannot change");
  const bool has_default_min_size = pool.min_size == compute_default_min_size(pool);
  pool.size = command.fields.get_number("size");
  pool.min_size = has_default_min_size ? compute_default_min_size(pool) : std::min(pool.min_size, pool.size);
  return {};
}

// Applies the fields pg_count and placement_pg_count. Without the second, new PGs stay on their parent's daemons.
Status split_pool(Transaction& transaction, const Command& command, fb::PoolT& pool) {
  const uint32_t previous_pg_count = pool.pg_count;
  const uint32_t previous_placement_count = pool.placement_pg_count == 0 ? pool.pg_count : pool.placement_pg_count;
  pool.pg_count = command.fields.get_number("pg_count", pool.pg_count);
  if (pool.pg_count < previous_pg_count) {
    return make_error(kFailedPrecondition, "pg_count", "pg_count of pool ", pool.name, " cannot fall from ",
                      previous_pg_count, " to ", pool.pg_count,
                      ": the objects of merged PGs would be unreadable; copy them to a new pool instead");
  }
  // A daemon without the feature computes the placement of an immediate split.
  const bool is_immediate =
      pool.pg_count > previous_pg_count && !is_feature_available(transaction, Feature::kGradualSplits);
  const uint32_t placement_count =
      command.fields.get_number("placement_pg_count", is_immediate ? pool.pg_count : previous_placement_count);
  if (placement_count < previous_placement_count || placement_count > pool.pg_count) {
    return make_error(kFailedPrecondition, "placement_pg_count", "placement_pg_count must be from its current value ",
                      previous_placement_count, " to pg_count ", pool.pg_count);
  }
  pool.placement_pg_count = placement_count == pool.pg_count ? 0 : placement_count;
  if (pool.placement_pg_count != 0) RETURN_IF_ERROR(require_feature(transaction, command, Feature::kGradualSplits));
  if (pool.pg_count == previous_pg_count) return {};
  return copy_acting_sets_to_children(transaction, pool, previous_pg_count);
}

Status advance_split(Transaction& transaction, const Command& command) {
  auto pool = load_pool(transaction, command);
  RETURN_IF_ERROR(pool);
  RETURN_IF_ERROR(split_pool(transaction, command, *pool));
  return transaction.put_record(map::make_pool_key(pool->id), *pool);
}

Status release_pool_pgs(Transaction& transaction, const Command& command) {
  const auto previous = load_pool(transaction, command);
  RETURN_IF_ERROR(previous);
  fb::PoolT pool = *previous;
  RETURN_IF_ERROR(convert_pool(transaction, command, *previous, pool));
  RETURN_IF_ERROR(transaction.put_record(map::make_pool_key(pool.id), pool));
  return clean_up_pool(transaction, pool.id, pool.pinned_pg_count);
}

Status continue_cleanup(Transaction& transaction, const Command& command) {
  const PoolId id = command.fields.get_number("id");
  RETURN_IF_ERROR(check_record_version<fb::PoolCleanup>(transaction, command, map::make_pool_cleanup_key(id)));
  return continue_pool_cleanup(transaction, id);
}

Status forget_pool(Transaction& transaction, const Command& command) {
  const std::string key =
      map::make_deleted_pool_key(command.fields.get_number("id"), command.fields.get_number("epoch"));
  if (transaction.find_record(key)) transaction.send_write(key, std::nullopt);
  return {};
}

Status set_pool_full(Transaction& transaction, const Command& command) {
  auto pool = load_pool(transaction, command);
  RETURN_IF_ERROR(pool);
  pool->is_full = command.fields.get_number("full") != 0 && pool->quota_bytes != 0;
  return transaction.put_record(map::make_pool_key(pool->id), *pool);
}

bool has_constraint_field(const JsonValue& fields) {
  constexpr std::string_view kNames[] = {"failure_domain",  "device_class",      "sites",
                                         "copies_per_site", "placement_version", "pinned_pg_count"};
  return std::ranges::any_of(kNames, [&](std::string_view name) { return fields.has_member(name); });
}

// The steps of a split take each new PG off the pin of its parent. `previous` is the pool before the command.
Status guard_pinned_split(const Transaction& transaction, const Command& command, const fb::PoolT& previous) {
  const fb::Pool& pool = *map::find_decoded<fb::Pool>(transaction, map::make_pool_key(previous.id));
  if (command.is_forced ||
      (pool.pg_count() == previous.pg_count && pool.placement_pg_count() == previous.placement_pg_count)) {
    return {};
  }
  // In a pool with too few failure domains, a complete override is a pin.
  if (pool.placement_version() == 1 || !transaction.seek_key(map::make_override_prefix(pool.id()))) return {};
  return check_pin_release(transaction, pool, "pg_count");
}

Status update_pool(Transaction& transaction, const Command& command) {
  const JsonValue& fields = command.fields;
  auto pool = load_pool(transaction, command);
  RETURN_IF_ERROR(pool);
  const fb::PoolT previous = *pool;
  if (fields.get_number("size", pool->size) != pool->size) RETURN_IF_ERROR(resize_pool(command, *pool));
  pool->min_size = fields.get_number("min_size", pool->min_size);
  RETURN_IF_ERROR(check_min_size(*pool, kFailedPrecondition));
  RETURN_IF_ERROR(split_pool(transaction, command, *pool));
  const uint64_t previous_quota = std::exchange(pool->quota_bytes, fields.get_number("quota_bytes", pool->quota_bytes));
  // The controller sets the flag again if the pool is above its new quota too.
  if (pool->quota_bytes == 0 || pool->quota_bytes > previous_quota) pool->is_full = false;
  if (const std::string_view new_name = fields.get_text("new_name", pool->name); new_name != pool->name) {
    RETURN_IF_ERROR(check_name_unused(transaction, new_name, "new_name"));
    pool->name = new_name;
  }
  RETURN_IF_ERROR(check_spelling(command, "device_class"));
  pool->device_class = std::string(fields.get_text("device_class", pool->device_class));
  map::record_former_class(*pool, previous.device_class);
  if (pool->min_size > previous.min_size) require_up_daemons(transaction, command, pool->id);
  set_pool_rule(*pool, fields);
  RETURN_IF_ERROR(check_pool_rule(*pool, kFailedPrecondition));
  if (pool->sites != previous.sites) RETURN_IF_ERROR(check_site_names(command));
  RETURN_IF_ERROR(convert_pool(transaction, command, previous, *pool));
  RETURN_IF_ERROR(transaction.put_record(map::make_pool_key(pool->id), *pool));
  RETURN_IF_ERROR(guard_pinned_split(transaction, command, previous));
  if (pool->pg_count > previous.pg_count || pool->size > previous.size || pool->device_class != previous.device_class) {
    RETURN_IF_ERROR(check_pg_load(transaction, command, *pool));
  }
  return has_constraint_field(fields) || pool->size != previous.size ? clean_up_pool(transaction, pool->id) : Status();
}

Status validate_confirmation(const JsonValue& fields) {
  if (fields.get_text("confirm") == fields.get_text("name")) return {};
  return make_error(kInvalidArgument, "confirm", "confirm must equal the pool's name ", fields.get_text("name"));
}

Status delete_pool(Transaction& transaction, const Command& command) {
  const auto pool = load_pool(transaction, command);
  RETURN_IF_ERROR(pool);
  const std::string grant_prefix = make_grant_index_prefix(pool->id);
  if (transaction.seek_key(grant_prefix)) {
    RETURN_IF_ERROR(require_force(command, "name", "clients have grants for pool ", pool->name));
  }
  // It copies no text of the pool, because native code may fail on that, and the deletion is the repair.
  const fb::DeletedPoolT deleted{
      .pool_id = pool->id, .name = concatenate_text("deleted/", pool->id), .epoch = transaction.get_header().epoch};
  transaction.send_write(map::make_deleted_pool_key(deleted.pool_id, deleted.epoch), map::encode_record(deleted));
  delete_acting_sets(transaction, pool->id);
  RETURN_IF_ERROR(transaction.delete_record(map::make_pool_key(pool->id)));
  RETURN_IF_ERROR(delete_orphaned_attributes(transaction, make_pool_scope(pool->id)));
  RETURN_IF_ERROR(delete_snapshot_counter(transaction, pool->id));
  return clean_up_pool(transaction, pool->id);
}

Status revoke_pool_grants(Transaction& transaction, const Command& command) {
  const auto pool = load_pool(transaction, command);
  RETURN_IF_ERROR(pool);
  if (!transaction.seek_key(make_grant_index_prefix(pool->id)))
    return make_error(kNotFound, "name", "pool ", pool->name, " has no grants");
  return revoke_grants(transaction, pool->id);
}

void estimate_creation_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  constexpr size_t kMaxEstimatedReadCount = 16;
  const fb::PoolT pool = make_pool(fields);
  if (!pool.device_class.empty()) estimate_class_load_fuel(records, uint64_t{pool.pg_count} * pool.size, estimate);
  // The feature, the default version and the sites.
  estimate.add_references(4 + pool.sites.size());
  if (fields.has_member("failure_domain")) return;
  // An earlier command of a batch may add hosts.
  estimate.add_unknown_batch_records();
  if (estimate.is_saturated()) return;
  const size_t read_count = count_racks(records, pool, kMaxEstimatedReadCount).read_count;
  read_count < kMaxEstimatedReadCount ? estimate.add_references(2 * read_count) : estimate.add_unknown_records();
}

void estimate_pool_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  const bool is_update = !fields.has_member("confirm");
  // After a rename, a later command of the batch can name a pool that this estimate cannot find.
  if (fields.has_member("new_name")) estimate.add_unknown_batch_records();
  const bool changes_overrides = !is_update || fields.has_member("size") || has_constraint_field(fields);
  if (fields.has_member("pg_count") || fields.has_member("placement_pg_count")) estimate.add_references(kMaxShardCount);
  if (!changes_overrides && !fields.has_member("pg_count")) return;
  // The guard counts the failure domains, of which each device class may have one in the same rack.
  if (has_constraint_field(fields) || fields.has_member("size")) estimate.add_unknown_records();
  const fb::Pool* pool = find_pool(records, fields.get_text("name"));
  if (is_update && (pool == nullptr || pool->device_class() != nullptr)) {
    const uint64_t pg_count = fields.get_number("pg_count", pool == nullptr ? 0 : pool->pg_count());
    estimate_class_load_fuel(records, pg_count * kMaxShardCount, estimate);
  }
  // No pool has id 0.
  const PoolId pool_id = pool == nullptr ? 0 : pool->id();
  if (changes_overrides) estimate.add_records(map::make_override_prefix(pool_id));
  // The number of children that inherit an acting set is not bounded by that of the records.
  const bool changes_acting_sets = !is_update || fields.has_member("pg_count");
  if (changes_acting_sets && HostRecords::seek_key(map::make_acting_group_prefix(pool_id)))
    estimate.add_unknown_records();
  if (is_update) return;
  estimate.add_records(make_grant_index_prefix(pool_id));
  estimate.add_records(map::make_removed_snapshot_prefix(pool_id));
  estimate.add_records(make_snapshot_tenant_prefix(pool_id));
  if (HostRecords::seek_key(map::make_namespace_key(pool_id, ""))) estimate.add_unknown_records();
  estimate.add_records(map::make_attribute_key(make_pool_scope(pool_id)));
}

void estimate_cleanup_fuel(const RecordReader&, const JsonValue&, FuelEstimate& estimate) {
  estimate.add_unknown_records();
}

#ifdef CLUSTERMAP_NEXT
Status validate_size(JsonValue& value) {
  if (value.number == 2) return make_value_error("1, or an integer from 3 to ", kMaxReplicaCount);
  return validate_value(value, kInteger<1, kMaxReplicaCount>);
}
constexpr ValueType kReplicaCount{.kind = ValueType::Kind::kInteger, .validate_value = validate_size};
#else
constexpr const ValueType& kReplicaCount = kInteger<1, kMaxReplicaCount>;
#endif
constexpr ValueType kByteCount{.kind = ValueType::Kind::kInteger, .name = "ByteCount", .maximum = INT64_MAX};

constexpr Field kPoolName{"name", kName, "The pool name"};
constexpr Field kSizeField{"size", kReplicaCount, "The number of replicas", kOptional};
constexpr Field kMinSizeField{"min_size", kInteger<1, kMaxShardCount>,
                              "The number of replicas or shards that I/O requires, from 1 (erasure: `k`) to `size`",
                              kOptional};
constexpr Field kQuotaField{"quota_bytes", kByteCount, "The quota; 0, the default, means none", kOptional};
constexpr Field kPoolCreateFields[] = {
    kPoolName,
    {"pg_count", kInteger<1, kMaxPgCount>, "The number of PGs"},
    kSizeField,
    {"erasure", map::kErasure, "Data and parity shards, instead of `size`", kOptional},
    {"id", kInteger<1, UINT32_MAX>, "The id of a pool that a restore lost, or with `force` another (default: the next)",
     kOptional},
    kMinSizeField,
    {"failure_domain", map::kFailureDomainChoice,
     "Separates the replicas (default: rack if the class has daemons in `size` racks, otherwise host)", kOptional},
    {"device_class", kName, "Use only daemons of this class (default: every class)", kOptional},
    kQuotaField,
    kSitesField,
    kCopiesPerSiteField,
    kPlacementVersionField,
    {"object_hash", map::kObjectHashChoice,
     "The hash of object names: xxh64, the default, or rjenkins for a pool from Ceph", kOptional},
#ifdef CLUSTERMAP_NEXT
    {"quota_tib", kInteger<0, 1000>, {}, kOptional},
#endif
};
constexpr Field kUpdateFields[] = {
    kPoolName,
    kSizeField,
    kMinSizeField,
    {"pg_count", kInteger<1, kMaxPgCount>, "The number of PGs, which can only rise", kOptional},
    {"placement_pg_count", kInteger<1, kMaxPgCount>,
     "Move the new PGs below this number off their parent's daemons now", kOptional},
    kQuotaField,
    {"failure_domain", map::kFailureDomainChoice, "The new failure domain", kOptional},
    {"device_class", kNameOrEmpty, "The new device class; empty for every class", kOptional},
    {"new_name", kName, "The new pool name", kOptional},
    kSitesField,
    kCopiesPerSiteField,
    kPlacementVersionField,
    {"pinned_pg_count", kInteger<0, kMaxPgCount>, "Release the pinned PGs from this number on now", kOptional},
};
constexpr Field kAdvanceSplitFields[] = {kPoolName, {"placement_pg_count", kInteger<1, kMaxPgCount>, "The new value"}};
constexpr Field kReleaseFields[] = {kPoolName, {"pinned_pg_count", kInteger<0, kMaxPgCount>, "The new value"}};
constexpr Field kDeletedPoolFields[] = {{"id", kInteger<1, UINT32_MAX>, "The id of the deleted pool"},
                                        {"epoch", kUnsigned, "The epoch of its deletion"}};
constexpr Field kCleanupFields[] = {{"id", kInteger<1, UINT32_MAX>, "The pool id"}};
constexpr Field kConfirmedFields[] = {kPoolName, {"confirm", kName, "The pool name again"}};

constexpr Field kFullPoolFields[] = {{"name", kName, "The pool"}, {"full", kBoolean, "Whether it is full"}};

constexpr CommandType kPoolTypes[] = {
    {.name = "pool.create",
     .role = Role::kOperator,
     .summary = "Create a pool, either replicated or erasure-coded",
     .details = "`min_size` is by default half of `size`, rounded up; erasure: `k + 1`, or `k` if `m` is 1. Too few "
                "failure domains give short placements and a health warning",
     .fields = kPoolCreateFields,
     .alternatives = "size | erasure",
     .example = R"({"name": "volumes", "pg_count": 4096, "size": 3, "failure_domain": "rack"})",
     .apply_command = create_pool,
     .validate_command = validate_creation,
     .estimate_fuel = estimate_creation_fuel},
    {.name = "pool.update",
     .role = Role::kOperator,
     .summary = "Change or rename a pool",
     .details = "A higher `pg_count` starts a [split](peering.md#splits), and a higher `placement_version` a "
                "[conversion](placement.md#versions). A new `size` deletes the pool's overrides, "
                "and a new rule or `device_class` those that violate it. A default `min_size` follows "
                "`size`, and any other is capped at it. An erasure pool has the fixed size `k + m`. "
                "A rename keeps grants and overrides",
     .fields = kUpdateFields,
     .needs_optional_field = true,
     .example = R"({"name": "volumes", "pg_count": 8192, "new_name": "images"})",
     .apply_command = update_pool,
     .estimate_fuel = estimate_pool_fuel},
    {.name = "pool.advance_split",
     .role = Role::kController,
     .summary = "Take the next step of a split",
     .fields = kAdvanceSplitFields,
     .apply_command = advance_split},
    {.name = "pool.release_pgs",
     .role = Role::kController,
     .summary = "Take the next step of a conversion",
     .fields = kReleaseFields,
     .apply_command = release_pool_pgs,
     .estimate_fuel = estimate_cleanup_fuel},
    {.name = "pool.clean_up",
     .role = Role::kController,
     .summary = "Delete more of the overrides and grants that a command has made obsolete",
     .fields = kCleanupFields,
     .apply_command = continue_cleanup,
     .estimate_fuel = estimate_cleanup_fuel},
    {.name = "pool.forget",
     .role = Role::kController,
     .summary = "Record that no daemon can serve a deleted pool any more, so that barriers omit it",
     .details = "It makes no epoch",
     .fields = kDeletedPoolFields,
     .apply_command = forget_pool},
    {.name = "pool.set_full",
     .role = Role::kController,
     .summary = "Record whether a pool has reached its quota",
     .fields = kFullPoolFields,
     .apply_command = set_pool_full},
    {.name = "pool.delete",
     .role = Role::kAdmin,
     .summary = "Delete a pool, its overrides, attributes, snapshots and grants",
     .details = "The clients remain. If there are thousands of overrides or grants, the controller deletes the rest "
                "afterwards",
     .consequence = "permanently deletes the pool, its overrides and its grants",
     .fields = kConfirmedFields,
     .example = R"({"name": "volumes", "confirm": "volumes"})",
     .apply_command = delete_pool,
     .validate_command = validate_confirmation,
     .estimate_fuel = estimate_pool_fuel},
    {.name = "pool.revoke_grants",
     .role = Role::kAdmin,
     .summary = "Remove up to 5,000 of a pool's grants",
     .details = "Repeat it to end all access to a pool before its deletion",
     .consequence = "ends the access of up to 5,000 clients to the pool",
     .fields = kConfirmedFields,
     .example = R"({"name": "volumes", "confirm": "volumes"})",
     .apply_command = revoke_pool_grants,
     .validate_command = validate_confirmation,
     .estimate_fuel = estimate_pool_fuel,
     .is_priority = true},
};

}  // namespace

const CommandFamily kPoolCommands{"Pools", kPoolTypes};

}  // namespace clustermap::module
