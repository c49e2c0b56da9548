#pragma once

#include "module/transaction.h"

// A pin says that its daemons hold the PG's data already. One that has never booted has it from another system.
namespace clustermap::module {

// Whether no disk has ever booted as this daemon, and it has had only one since its creation.
bool is_first_unbooted_disk(const RecordReader& records, const fb::Daemon& daemon);

// Sets `is_imported` for each of `daemon_ids` that is_first_unbooted_disk().
Status mark_imported_disks(Transaction& transaction, std::span<const DaemonId> daemon_ids);

// Whether one of the first kMaxCheckedOverrideCount overrides that `index_prefix` selects is pinned.
inline constexpr size_t kMaxCheckedOverrideCount = 16;
bool has_pinned_override(const RecordReader& records, std::string_view index_prefix);

}  // namespace clustermap::module
