#pragma once

#include <cstddef>
#include <cstdint>

#include "map/schema.h"
#include "module/abi.h"

// The limits that docs/limits.md lists. Together they keep every valid command within the host's limits.
namespace clustermap::module {

inline constexpr size_t kMaxBatchSize = 1000;

inline constexpr uint32_t kMaxDaemonId = 999'999'999;
inline constexpr uint32_t kMaxDaemonCount = 100'000;
inline constexpr size_t kMaxDaemonAddressCount = 8;
inline constexpr uint64_t kMaxWeightTib = 100'000;
inline constexpr uint64_t kWeightUnitsPerTib = 1'000'000;
inline constexpr uint64_t kMinUpPercent = 30;
inline constexpr uint64_t kMinInPercent = 75;

inline constexpr uint32_t kMaxPoolCount = 1000;
inline constexpr uint32_t kMaxPgCount = 1 << 20;
inline constexpr uint32_t kMaxShardCount = map::kMaxErasureK + map::kMaxErasureM;
#ifdef CLUSTERMAP_NEXT
inline constexpr uint32_t kMaxReplicaCount = 12;
#else
inline constexpr uint32_t kMaxReplicaCount = 10;
#endif

inline constexpr size_t kMaxClientKeyCount = 8;
inline constexpr size_t kMaxAssignedInstanceCount = 8;
inline constexpr size_t kMaxAttributeCount = 256;  // Of one scope.
inline constexpr size_t kMaxGrantCount = 256;
// Of one namespace, and of one client. One request can rewrite all namespaces of a client, as its revocation does.
inline constexpr size_t kMaxAttachmentCount = 128;
inline constexpr size_t kMaxRemovedRelayCount = 4000;
inline constexpr uint64_t kMaxTtlSeconds = 10ULL * 365 * 24 * 3600;
inline constexpr size_t kMaxRelayCount = 4000;
inline constexpr size_t kMaxTokenCount = 500;
inline constexpr size_t kTokenHashBytes = 32;

// The margin exceeds one record with its index entries, so a handler may test this limit after a write.
inline constexpr size_t kMaxWrittenBytes = abi::kMaxWriteSetBytes - (512 << 10);
// Bounds the memory for the previous values of the records that a request writes or deletes.
inline constexpr size_t kMaxReplacedBytes = abi::kMaxMemoryBytes / 4;
// Bounds the work of a request that reads many records and writes few.
inline constexpr size_t kMaxReadCount = 250'000;
// A handler stops at the first, and the checks of its writes at the second.
inline constexpr uint64_t kMaxUsedFuel = abi::kMaxCommandFuel / 5 * 3;
inline constexpr uint64_t kMaxCheckedFuel = abi::kMaxCommandFuel / 4 * 3;

}  // namespace clustermap::module
