#include "module/commands/retired_disks.h"

#include <ranges>

#include "map/copies.h"
#include "map/racks.h"
#include "map/serving.h"
#include "map/tombstones.h"
#include "module/commands/daemon_state.h"
#include "module/commands/evidence_guard.h"
#include "module/commands/table.h"

namespace clustermap::module {
namespace {

// A further disk displaces the oldest, which peering still waits for, but which can no longer be restored.
constexpr size_t kMaxRetiredDiskCount = 8;

// Returns one without disks if the map has none.
fb::TombstoneT load_tombstone(const RecordReader& records, DaemonId id) {
  const auto* stored = map::find_decoded<fb::Tombstone>(records, map::make_tombstone_key(id));
  fb::TombstoneT tombstone = stored == nullptr ? fb::TombstoneT() : map::unpack_record(*stored);
  tombstone.id = id;
  return tombstone;
}

Status store_tombstone(Transaction& transaction, fb::TombstoneT& tombstone) {
  const std::string key = map::make_tombstone_key(tombstone.id);
  return tombstone.disks.empty() ? transaction.delete_record(key) : transaction.put_record(key, tombstone);
}

void add_retired_disk(fb::TombstoneT& tombstone, const fb::Daemon& daemon, EpochNumber epoch, bool is_removal) {
  if (tombstone.disks.size() == kMaxRetiredDiskCount) tombstone.disks.erase(tombstone.disks.begin());
  fb::RetiredDiskT& disk = *tombstone.disks.emplace_back(std::make_unique<fb::RetiredDiskT>());
  disk.epoch = epoch;
  disk.daemon = std::make_unique<fb::DaemonT>(map::unpack_record(daemon));
  disk.is_removed = is_removal;
  tombstone.lost_epoch = std::max(tombstone.lost_epoch, daemon.lost_epoch());
}

bool has_public_key(const fb::DaemonT& daemon, std::string_view public_key) {
  return std::ranges::equal(daemon.public_key, public_key, std::equal_to<uint8_t>());
}

Error make_no_tombstone_error(DaemonId id) {
  return make_error(kNotFound, "id", "daemon ", id,
                    " has no tombstone: its disk is in use, was never used, or is already released");
}

// Ends the waiting for what daemon `id` held before `epoch`. A daemon that has no record counts as lost anyway.
Status raise_lost_epoch(Transaction& transaction, DaemonId id, EpochNumber epoch) {
  const auto* stored = map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(id));
  if (stored == nullptr || stored->lost_epoch() >= epoch) return {};
  fb::DaemonT daemon = map::unpack_record(*stored);
  daemon.lost_epoch = epoch;
  return store_daemon(transaction, daemon);
}

Status mark_daemon_lost(Transaction& transaction, const Command& command) {
  const DaemonId id = command.fields.get_number("id");
  const auto* daemon = map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(id));
  fb::TombstoneT tombstone = load_tombstone(transaction, id);
  if (daemon == nullptr && tombstone.disks.empty())
    return make_error(kNotFound, "id", "daemon ", id, " does not exist");
  RETURN_IF_ERROR(check_version(command, daemon != nullptr ? daemon->version() : tombstone.version));
  if (tombstone.disks.empty() && daemon->up())
    return make_error(kFailedPrecondition, "id", "daemon ", id, " is up; mark it down first");
  if (tombstone.has_returned_disk && daemon != nullptr && daemon->up()) {
    return make_error(kFailedPrecondition, "id", "daemon ", id,
                      " is up with a returned disk, whose earlier writes the declaration would cover too; stop it, "
                      "mark it lost and start it again");
  }
  RETURN_IF_ERROR(
      require_force(command, "id", "PGs would resume without daemon ", id, ", and lose each write that only it holds"));
  if (daemon != nullptr && !daemon->up() && daemon->lost_epoch() <= daemon->up_from_epoch())
    RETURN_IF_ERROR(raise_lost_epoch(transaction, id, transaction.get_header().epoch));
  if (tombstone.disks.empty()) return {};
  tombstone.lost_epoch = std::max(tombstone.lost_epoch, tombstone.disks.back()->epoch);
  RETURN_IF_ERROR(store_tombstone(transaction, tombstone));
  return raise_lost_epoch(transaction, id, tombstone.disks.back()->epoch);
}

// That every PG has been active without the disks stays true, so the evidence depends on no other state of the map.
Status release_disk(Transaction& transaction, const Command& command) {
  const fb::TombstoneT tombstone = load_tombstone(transaction, command.fields.get_number("id"));
  if (tombstone.disks.empty()) return make_no_tombstone_error(tombstone.id);
  RETURN_IF_ERROR(check_version(command, tombstone.version));
  if (read_totals(transaction).reporting_count == 0) {
    RETURN_IF_ERROR(require_force(command, "id",
                                  "no daemon sends status reports, so nothing shows that the data of daemon ",
                                  tombstone.id, " has other copies"));
  }
  const EpochNumber epoch = tombstone.disks.back()->epoch;
  if (!command.is_forced) {
    // The controller does not know a tombstone of this request.
    if (tombstone.version == transaction.get_header().command_index)
      return make_unsafe_error("id", "this batch changes the tombstone of daemon ", tombstone.id,
                               " before its release");
    transaction.preconditions.add_claim(abi::ClaimKind::kSafeToRelease, epoch);
  }
  RETURN_IF_ERROR(transaction.delete_record(map::make_tombstone_key(tombstone.id)));
  // `lost_epoch` covers every earlier disk. Without evidence, peering must still wait for a returned one.
  if (tombstone.has_returned_disk && command.is_forced) return {};
  return raise_lost_epoch(transaction, tombstone.id, std::max<EpochNumber>(epoch, tombstone.lost_epoch));
}

// Gives `daemon` the fields that describe the disk of `retired`. Its location and weight stay.
void attach_disk(fb::DaemonT& daemon, const fb::DaemonT& retired) {
  daemon.public_key = retired.public_key;
  daemon.fullness = retired.fullness;
  daemon.is_empty = retired.is_empty;
  daemon.mark_in_on_boot = retired.mark_in_on_boot;
  daemon.former_classes = retired.former_classes;
  map::record_former_class(daemon, retired.device_class);
}

// A disk finds out that it has missed intervals by not knowing its daemon's latest boot, whichever disk made that.
void adopt_later_boot(fb::DaemonT& daemon, const fb::DaemonT& other) {
  if (!daemon.instance_id.empty() && daemon.up_from_epoch >= other.up_from_epoch) return;
  daemon.up_from_epoch = std::max(daemon.up_from_epoch, other.up_from_epoch);
  daemon.instance_id = other.instance_id;
  daemon.addresses = other.addresses;
  daemon.serves_by_peering = other.serves_by_peering;
}

Status restore_disk(Transaction& transaction, const Command& command) {
  const DaemonId id = command.fields.get_number("id");
  fb::TombstoneT tombstone = load_tombstone(transaction, id);
  if (tombstone.disks.empty()) return make_no_tombstone_error(id);
  const uint64_t epoch = command.fields.get_number("epoch", tombstone.disks.back()->epoch);
  const auto disk = std::ranges::find(tombstone.disks, epoch, [](const auto& entry) { return entry->epoch; });
  if (disk == tombstone.disks.end())
    return make_error(kNotFound, "epoch", "daemon ", id, " has no unreleased disk that epoch ", epoch, " retired");
  const auto* current = map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(id));
  RETURN_IF_ERROR(check_version(command, current == nullptr ? 0 : current->version()));
  if (current != nullptr && current->up())
    return make_error(kFailedPrecondition, "id", "daemon ", id, " is up with another disk; stop it first");

  fb::DaemonT daemon = current == nullptr ? *(*disk)->daemon : map::unpack_record(*current);
  set_down(daemon, transaction.get_header().timestamp_ms, fb::DownReason::MarkedDown);
  // Restarts the interval after which the controller marks a down daemon out.
  daemon.down_since_ms = transaction.get_header().timestamp_ms;
  daemon.lost_epoch = std::max(daemon.lost_epoch, tombstone.lost_epoch);
  attach_disk(daemon, *(*disk)->daemon);
  for (const auto& other : std::views::reverse(tombstone.disks)) adopt_later_boot(daemon, *other->daemon);
  tombstone.disks.erase(disk);
  if (current == nullptr) {
    daemon.site = map::find_rack_site(transaction, daemon.rack);
    RETURN_IF_ERROR(check_new_daemon(transaction, daemon));
  } else if (map::may_hold_data(*current)) {
    add_retired_disk(tombstone, *current, transaction.get_header().epoch, /*is_removal=*/false);
  }
  tombstone.has_returned_disk = true;
  RETURN_IF_ERROR(store_tombstone(transaction, tombstone));
  return store_daemon(transaction, daemon);
}

constexpr Field kRetiredDiskIdFields[] = {kDaemonIdField};
constexpr Field kRestoreDiskFields[] = {
    kDaemonIdField, {"epoch", kUnsigned, "The `epoch` of the disk in the tombstone (default: the latest)", kOptional}};

constexpr CommandType kRetiredDiskTypes[] = {
    {.name = "daemon.release_disk",
     .role = Role::kOperator,
     .summary = "Permit the erasure of a replaced or removed daemon's disk",
     .details = "Deletes the tombstone, with all its disks. Every PG must have been reported active since it, so "
                "without status reports it needs `force`. `if_version` is that of the tombstone",
     .consequence = "gives up the data on each retired disk",
     .fields = kRetiredDiskIdFields,
     .example = R"({"id": 7})",
     .apply_command = release_disk,
     .estimate_fuel = estimate_tombstone_fuel},
    {.name = "daemon.restore_disk",
     .role = Role::kOperator,
     .summary = "Return an unreleased disk to its daemon, so that it can boot with its key",
     .details = "Creates a removed daemon again. Otherwise the daemon must be down, and its current disk is retired",
     .fields = kRestoreDiskFields,
     .example = R"({"id": 7})",
     .apply_command = restore_disk,
     .estimate_fuel = estimate_tombstone_fuel,
     .get_traits = get_constant_traits<abi::CommandTraits{.needs_exact_epoch = true}>},
    {.name = "daemon.mark_lost",
     .role = Role::kOperator,
     .summary = "Declare the data of a down daemon or of a tombstone lost, so that PGs stop waiting for it",
     .details = "Sets `lost_epoch`. For a daemon that is up, it covers only the tombstone. It always needs `force`",
     .consequence = "can permanently lose acknowledged writes that only this daemon holds",
     .fields = kRetiredDiskIdFields,
     .example = R"({"id": 7, "force": true})",
     .apply_command = mark_daemon_lost,
     .estimate_fuel = estimate_tombstone_fuel,
     .get_traits = get_constant_traits<abi::CommandTraits{.needs_exact_epoch = true}>},
};

}  // namespace

Status retire_disk(Transaction& transaction, const Command& command, DaemonId id, bool is_removal) {
  const fb::Daemon& daemon = *map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(id));
  if (!map::may_hold_data(daemon)) return {};
  // A daemon without the feature stops waiting for a removed disk, and its operator may erase one without a release.
  // The command also tells barriers that the process has stopped, which only the peering of its PGs can show.
  if (!is_feature_required(transaction, Feature::kTombstones) || (!daemon.up() && map::may_serve_stale_map(daemon))) {
    require_safety(transaction, command, abi::ClaimKind::kSafeToErase, daemon);
  } else if (daemon.up()) {
    require_safety(transaction, command, abi::ClaimKind::kSafeToStop, daemon);
  }
  fb::TombstoneT tombstone = load_tombstone(transaction, id);
  add_retired_disk(tombstone, daemon, transaction.get_header().epoch, is_removal);
  tombstone.has_returned_disk = false;
  return store_tombstone(transaction, tombstone);
}

void estimate_tombstone_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  constexpr size_t kReferencesPerDisk = 12;
  const bool has_tombstone = records.find_record(map::make_tombstone_key(fields.get_number("id"))).has_value();
  estimate.add_references(kReferencesPerDisk * (has_tombstone ? kMaxRetiredDiskCount : 1));
}

Status check_key_is_not_retired(const RecordReader& records, DaemonId id, std::string_view public_key) {
  for (const auto& disk : load_tombstone(records, id).disks) {
    if (!has_public_key(*disk->daemon, public_key)) continue;
    return make_error(kFailedPrecondition, "public_key", "public_key is the key of the disk that epoch ", disk->epoch,
                      " retired; generate a new key, or return that disk with daemon.restore_disk");
  }
  return {};
}

Status check_key_is_new(const RecordReader& records, const fb::DaemonT& daemon, std::string_view public_key) {
  if (!daemon.instance_id.empty() && has_public_key(daemon, public_key)) {
    return make_error(kFailedPrecondition, "public_key", "public_key is the current key of daemon ", daemon.id,
                      ", with which the old disk could still boot; generate a new key");
  }
  return check_key_is_not_retired(records, daemon.id, public_key);
}

const CommandFamily kRetiredDiskCommands{"Lost and retired disks", kRetiredDiskTypes};

}  // namespace clustermap::module
