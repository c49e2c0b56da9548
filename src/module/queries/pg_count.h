#pragma once

#include <optional>

#include "map/record_codec.h"
#include "module/host_records.h"

namespace clustermap::module {

// Counts the PGs whose placement has `daemon`. Returns nullopt if the map has too many PGs for one read.
std::optional<uint64_t> count_daemon_pgs(const HostRecords& records, const fb::Daemon& daemon);

}  // namespace clustermap::module
