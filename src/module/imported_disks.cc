#include "module/imported_disks.h"

#include "map/copies.h"
#include "map/tombstones.h"
#include "module/errors.h"

namespace clustermap::module {

// `up_from_epoch` does not tell, because daemon.cancel_boot sets it too.
bool is_first_unbooted_disk(const RecordReader& records, const fb::Daemon& daemon) {
  const std::string_view instance_id = map::to_view(daemon.instance_id());
  if ((!instance_id.empty() && instance_id != map::kUnknownInstanceId) || daemon.lost_epoch() != 0 ||
      daemon.down_reason() != fb::DownReason::Unknown) {
    return false;
  }
  // An import that was deleted before its first boot leaves tombstones, and may be repeated.
  const auto* tombstone = map::find_decoded<fb::Tombstone>(records, map::make_tombstone_key(daemon.id()));
  const auto is_removed_import = [](const fb::RetiredDisk* disk) {
    return disk->is_removed() && disk->daemon()->is_imported();
  };
  return tombstone == nullptr || std::all_of(tombstone->disks()->begin(), tombstone->disks()->end(), is_removed_import);
}

Status mark_imported_disks(Transaction& transaction, std::span<const DaemonId> daemon_ids) {
  for (const DaemonId id : daemon_ids) {
    const std::string key = map::make_daemon_key(id);
    const auto* record = map::find_decoded<fb::Daemon>(transaction, key);
    if (record == nullptr || record->is_imported() || !is_first_unbooted_disk(transaction, *record)) continue;
    fb::DaemonT daemon = map::unpack_record(*record);
    daemon.is_imported = true;
    RETURN_IF_ERROR(transaction.put_record(key, daemon));
  }
  return {};
}

bool has_pinned_override(const RecordReader& records, std::string_view index_prefix) {
  bool is_pinned = false;
  size_t checked_count = 0;
  records.scan_records(index_prefix, {}, [&](std::string_view, std::string_view key) {
    const auto* entry = map::find_decoded<fb::Override>(records, key);
    is_pinned = entry != nullptr && entry->is_pinned();
    return !is_pinned && ++checked_count < kMaxCheckedOverrideCount;
  });
  return is_pinned;
}

}  // namespace clustermap::module
