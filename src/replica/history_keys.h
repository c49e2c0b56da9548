#pragma once

#include <string_view>

// The system records that identify a history, beside those of base/system_keys.h. Releases up to 0.4 wrote none of
// them. apps/clustermapd/lineage.h interprets them.
namespace clustermap::replica {

// Random bytes from the bootstrap. A restore keeps them.
inline constexpr std::string_view kBootstrapIdKey = "s/bootstrap_id";
// What one restore has read, as JSON, under the key number of its kLostPoolIdsKeyPrefix record.
inline constexpr std::string_view kRestoreInputsKeyPrefix = "s/restore_inputs/";
// The version that a restore last copied from a surviving member, by record key or by token name.
inline constexpr std::string_view kRecordOriginKeyPrefix = "s/restore_origin/record/";
inline constexpr std::string_view kTokenOriginKeyPrefix = "s/restore_origin/token/";
// The states with which restores started, by record key or by token name (apps/clustermapd/start_states.h).
inline constexpr std::string_view kRecordStartKeyPrefix = "s/restore_start/record/";
inline constexpr std::string_view kTokenStartKeyPrefix = "s/restore_start/token/";

}  // namespace clustermap::replica
