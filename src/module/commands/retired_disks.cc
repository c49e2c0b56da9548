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

constexpr size_t kMaxEarlierRangeCount = 8;
// In the field `epoch` of daemon.mark_lost.
constexpr uint64_t kCurrentDiskEpoch = 0;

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

// Every disk of one daemon id.
struct DaemonDisks {
  DaemonDisks(const RecordReader& records, DaemonId id) : tombstone(load_tombstone(records, id)) {
    const auto* stored = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
    if (stored == nullptr) return;
    daemon = map::unpack_record(*stored);
    may_hold_data = map::may_hold_data(*stored);
    tombstone.lost_epoch = std::max(tombstone.lost_epoch, daemon->lost_epoch);
    // A module of release 0.6 did not set it.
    if (daemon->attached_epoch == 0 && !tombstone.disks.empty() && !tombstone.has_returned_disk)
      daemon->attached_epoch = tombstone.disks.back()->epoch;
  }

  bool is_lost(const fb::DaemonT& disk) const { return map::is_disk_lost(disk, tombstone.lost_epoch); }

  // Sets `lost_epoch` from the declarations of the disks, to at least `min_lost_epoch`, and writes both records.
  Status store_records(Transaction& transaction, EpochNumber min_lost_epoch) {
    tombstone.lost_epoch = min_lost_epoch;
    if (daemon) daemon->lost_epoch = min_lost_epoch;
    tombstone.lost_epoch = map::find_awaited_epoch(daemon ? &*daemon : nullptr, tombstone, min_lost_epoch);
    RETURN_IF_ERROR(store_tombstone(transaction, tombstone));
    if (!daemon) return {};
    daemon->lost_epoch = tombstone.lost_epoch;
    if (daemon->disk_lost_epoch <= daemon->lost_epoch) daemon->disk_lost_epoch = 0;
    return store_daemon(transaction, *daemon);
  }

  fb::TombstoneT tombstone;
  std::optional<fb::DaemonT> daemon;  // Absent after a removal.
  bool may_hold_data = false;         // Of the current disk, as loaded.
};

bool has_public_key(const fb::DaemonT& daemon, std::string_view public_key) {
  return std::ranges::equal(daemon.public_key, public_key, std::equal_to<uint8_t>());
}

Error make_no_tombstone_error(DaemonId id) {
  return make_error(kNotFound, "id", "daemon ", id,
                    " has no tombstone: its disk is in use, was never used, or is already released");
}

Error make_no_disk_error(DaemonId id, uint64_t epoch) {
  return make_error(kNotFound, "epoch", "daemon ", id, " has no unreleased disk that epoch ", epoch, " retired");
}

auto find_retired_disk(fb::TombstoneT& tombstone, uint64_t epoch) {
  return std::ranges::find(tombstone.disks, epoch, [](const auto& entry) { return entry->epoch; });
}

// Returns the `epoch` of the only disk that a declaration without that field can mean.
Result<uint64_t> select_lost_disk(const DaemonDisks& disks) {
  if (disks.tombstone.disks.empty()) return kCurrentDiskEpoch;
  std::vector<uint64_t> epochs;
  for (const auto& disk : disks.tombstone.disks) {
    if (!disks.is_lost(*disk->daemon)) epochs.push_back(disk->epoch);
  }
  if (disks.may_hold_data && !disks.daemon->up && !disks.is_lost(*disks.daemon)) epochs.push_back(kCurrentDiskEpoch);
  if (epochs.size() <= 1) return epochs.empty() ? disks.tombstone.disks.back()->epoch : epochs.front();
  std::string choices;
  for (const uint64_t epoch : epochs) {
    choices += concatenate_text(choices.empty() ? "" : ", ", epoch,
                                epoch == kCurrentDiskEpoch ? " for the current disk" : " for the disk retired then");
  }
  return make_error(kFailedPrecondition, "epoch", "daemon ", disks.tombstone.id, " has ", epochs.size(),
                    " disks that may hold data; name the lost one by epoch: ", choices);
}

Status mark_daemon_lost(Transaction& transaction, const Command& command) {
  const DaemonId id = command.fields.get_number("id");
  DaemonDisks disks(transaction, id);
  std::optional<fb::DaemonT>& daemon = disks.daemon;
  if (!daemon && disks.tombstone.disks.empty()) return make_error(kNotFound, "id", "daemon ", id, " does not exist");
  RETURN_IF_ERROR(check_version(command, daemon ? daemon->version : disks.tombstone.version));
  const Result<uint64_t> epoch =
      command.fields.has_member("epoch") ? command.fields.get_number("epoch") : select_lost_disk(disks);
  RETURN_IF_ERROR(epoch);
  if (*epoch != kCurrentDiskEpoch) {
    const auto disk = find_retired_disk(disks.tombstone, *epoch);
    if (disk == disks.tombstone.disks.end()) return make_no_disk_error(id, *epoch);
    if (!disks.is_lost(*(*disk)->daemon)) (*disk)->daemon->disk_lost_epoch = *epoch;
  } else if (!daemon) {
    return make_error(kNotFound, "epoch", "daemon ", id, " is removed, so it has no current disk");
  } else if (daemon->up) {
    return make_error(kFailedPrecondition, "id", "daemon ", id, " is up; mark it down first");
  } else if (!disks.is_lost(*daemon)) {
    daemon->disk_lost_epoch = transaction.get_header().epoch;
    // `lost_epoch` declares the stop only once it passes the boot, which an earlier disk may prevent.
    if (map::find_awaited_epoch(&*daemon, disks.tombstone, 0) < daemon->up_from_epoch)
      daemon->stopped_boot_epoch = daemon->up_from_epoch;
  }
  RETURN_IF_ERROR(
      require_force(command, "id", "PGs would resume without daemon ", id, ", and lose each write that only it holds"));
  return disks.store_records(transaction, disks.tombstone.lost_epoch);
}

// That every PG has been active without the disks stays true, so the evidence depends on no other state of the map.
Status release_disk(Transaction& transaction, const Command& command) {
  DaemonDisks disks(transaction, command.fields.get_number("id"));
  fb::TombstoneT& tombstone = disks.tombstone;
  if (tombstone.disks.empty()) return make_no_tombstone_error(tombstone.id);
  RETURN_IF_ERROR(check_version(command, tombstone.version));
  if (read_totals(transaction).reporting_count == 0) {
    RETURN_IF_ERROR(require_force(command, "id",
                                  "no daemon sends status reports, so nothing shows that the data of daemon ",
                                  tombstone.id, " has other copies"));
  }
  // Without evidence, peering must still wait for a returned disk in the epochs before the retirement.
  EpochNumber min_lost_epoch = tombstone.lost_epoch;
  if (!command.is_forced) {
    // The controller does not know a tombstone of this request.
    if (tombstone.version == transaction.get_header().command_index)
      return make_unsafe_error("id", "this batch changes the tombstone of daemon ", tombstone.id,
                               " before its release");
    transaction.preconditions.add_claim(abi::ClaimKind::kSafeToRelease, tombstone.disks.back()->epoch);
    min_lost_epoch = std::max(tombstone.lost_epoch, tombstone.disks.back()->epoch);
  }
  tombstone.disks.clear();
  return disks.store_records(transaction, min_lost_epoch);
}

// Gives `daemon` the fields that describe `disk`, from `epoch` on. Its location and weight stay.
// The disk exists after all, so no earlier declaration of loss applies to it.
void attach_disk(fb::DaemonT& daemon, const fb::RetiredDiskT& disk, EpochNumber epoch) {
  const fb::DaemonT& retired = *disk.daemon;
  daemon.public_key = retired.public_key;
  daemon.fullness = retired.fullness;
  daemon.is_empty = retired.is_empty;
  daemon.is_imported = retired.is_imported;
  daemon.former_classes = retired.former_classes;
  map::record_former_class(daemon, retired.device_class);
  daemon.attached_epoch = epoch;
  daemon.disk_lost_epoch = 0;
  auto& ranges = daemon.earlier_ranges = retired.earlier_ranges;
  ranges.emplace_back(retired.attached_epoch, disk.epoch);
  if (ranges.size() <= kMaxEarlierRangeCount) return;
  ranges[1] = {ranges[0].first_epoch(), ranges[1].end_epoch()};
  ranges.erase(ranges.begin());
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
  DaemonDisks disks(transaction, id);
  fb::TombstoneT& tombstone = disks.tombstone;
  if (tombstone.disks.empty()) return make_no_tombstone_error(id);
  const uint64_t epoch = command.fields.get_number("epoch", tombstone.disks.back()->epoch);
  const auto entry = find_retired_disk(tombstone, epoch);
  if (entry == tombstone.disks.end()) return make_no_disk_error(id, epoch);
  const bool is_removed = !disks.daemon;
  RETURN_IF_ERROR(check_version(command, is_removed ? 0 : disks.daemon->version));
  if (!is_removed && disks.daemon->up)
    return make_error(kFailedPrecondition, "id", "daemon ", id, " is up with another disk; stop it first");

  fb::DaemonT daemon = is_removed ? *(*entry)->daemon : *disks.daemon;
  set_down(daemon, transaction.get_header().timestamp_ms, fb::DownReason::MarkedDown);
  // Restarts the interval after which the controller marks a down daemon out.
  daemon.down_since_ms = transaction.get_header().timestamp_ms;
  for (const auto& other : std::views::reverse(tombstone.disks)) adopt_later_boot(daemon, *other->daemon);
  const std::unique_ptr<fb::RetiredDiskT> disk = std::move(*entry);
  tombstone.disks.erase(entry);
  attach_disk(daemon, *disk, transaction.get_header().epoch);
  // daemon.replace sets it too, but must not undo an operator's mark-out of the returned disk.
  const bool was_marked_out = !disk->daemon->is_in && !disk->daemon->mark_in_on_boot && !disks.may_hold_data;
  if (daemon.is_in || was_marked_out) daemon.mark_in_on_boot = disk->daemon->mark_in_on_boot;
  if (is_removed) {
    daemon.site = map::find_rack_site(transaction, daemon.rack);
    RETURN_IF_ERROR(check_new_daemon(transaction, daemon));
  } else if (disks.may_hold_data) {
    map::add_retired_disk(tombstone, *disks.daemon, transaction.get_header().epoch, /*is_removal=*/false);
  }
  // `lost_epoch` may fall, so the other disks and the latest process keep what it has declared of them.
  for (const auto& other : tombstone.disks)
    other->daemon->disk_lost_epoch = std::max(other->daemon->disk_lost_epoch, tombstone.lost_epoch);
  if (tombstone.lost_epoch >= daemon.up_from_epoch) daemon.stopped_boot_epoch = daemon.up_from_epoch;
  tombstone.has_returned_disk = true;
  disks.daemon = std::move(daemon);
  return disks.store_records(transaction, /*min_lost_epoch=*/0);
}

constexpr Field kRetiredDiskIdFields[] = {kDaemonIdField};
constexpr Field kRestoreDiskFields[] = {
    kDaemonIdField, {"epoch", kUnsigned, "The `epoch` of the disk in the tombstone (default: the latest)", kOptional}};

constexpr Field kMarkLostFields[] = {
    kDaemonIdField,
    {"epoch", kUnsigned, "The `epoch` of a disk in the tombstone, or 0 for the current disk", kOptional}};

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
     .details = "Creates a removed daemon again. Otherwise the daemon must be down, and its current disk is retired. "
                "The returned disk is no longer lost",
     .fields = kRestoreDiskFields,
     .example = R"({"id": 7})",
     .apply_command = restore_disk,
     .estimate_fuel = estimate_tombstone_fuel,
     .get_traits = get_constant_traits<abi::CommandTraits{.needs_exact_epoch = true}>},
    {.name = "daemon.mark_lost",
     .role = Role::kOperator,
     .summary = "Declare the disk of a down daemon or of a tombstone lost, so that PGs stop waiting for it",
     .details = "It covers one disk, so it needs `epoch` if several are neither lost nor up. It always needs `force`",
     .consequence = "can permanently lose acknowledged writes that only this daemon holds",
     .fields = kMarkLostFields,
     .example = R"({"id": 7, "force": true})",
     .apply_command = mark_daemon_lost,
     .estimate_fuel = estimate_tombstone_fuel,
     .get_traits = get_constant_traits<abi::CommandTraits{.needs_exact_epoch = true}>},
};

}  // namespace

Status retire_disk(Transaction& transaction, const Command& command, DaemonId id, bool is_removal) {
  const fb::Daemon& daemon = *map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(id));
  DaemonDisks disks(transaction, id);
  const auto is_lost = [&](const auto& disk) { return disks.is_lost(*disk->daemon); };
  const bool removes_retired_data = is_removal && !std::ranges::all_of(disks.tombstone.disks, is_lost);
  if (!disks.may_hold_data && !removes_retired_data) return {};
  // A daemon without the feature stops waiting for a removed disk, and its operator may erase one without a release.
  // The command also tells barriers that the process has stopped, which only the peering of its PGs can show.
  if (!is_feature_required(transaction, Feature::kTombstones) || (!daemon.up() && map::may_serve_stale_map(daemon))) {
    require_safety(transaction, command, abi::ClaimKind::kSafeToErase, daemon);
  } else if (daemon.up()) {
    require_safety(transaction, command, abi::ClaimKind::kSafeToStop, daemon);
  }
  if (!disks.may_hold_data) return {};
  map::add_retired_disk(disks.tombstone, *disks.daemon, transaction.get_header().epoch, is_removal);
  disks.tombstone.has_returned_disk = false;
  return store_tombstone(transaction, disks.tombstone);
}

void attach_new_disk(const RecordReader& records, fb::DaemonT& daemon) {
  const auto* tombstone = map::find_decoded<fb::Tombstone>(records, map::make_tombstone_key(daemon.id));
  daemon.fullness = fb::Fullness::Unreported;
  daemon.former_classes.clear();
  daemon.is_empty = true;
  daemon.is_imported = false;
  daemon.earlier_ranges.clear();
  daemon.attached_epoch = tombstone == nullptr ? EpochNumber(0) : map::get_retirement_epoch(*tombstone);
  daemon.disk_lost_epoch = 0;
}

void estimate_tombstone_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  constexpr size_t kReferencesPerDisk = 12;
  const bool has_tombstone = records.find_record(map::make_tombstone_key(fields.get_number("id"))).has_value();
  estimate.add_references(kReferencesPerDisk * (has_tombstone ? map::kMaxRetiredDiskCount : 1));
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
  if ((!daemon.instance_id.empty() || daemon.is_imported) && has_public_key(daemon, public_key)) {
    return make_error(kFailedPrecondition, "public_key", "public_key is the current key of daemon ", daemon.id,
                      ", with which the old disk could still boot; generate a new key");
  }
  return check_key_is_not_retired(records, daemon.id, public_key);
}

const CommandFamily kRetiredDiskCommands{"Lost and retired disks", kRetiredDiskTypes};

}  // namespace clustermap::module
