#pragma once

#include "module/transaction.h"

// Per-host sums, with which /v1/placement and /v1/topology read one record per host instead of one per daemon.
namespace clustermap::module {

// Followed by RACK/HOST/CLASS.
inline constexpr std::string_view kHostSummaryPrefix = "s/h/";

struct HostSummaryKey {
  std::string_view rack;
  std::string_view host;
  std::string_view device_class;
};

HostSummaryKey parse_summary_key(std::string_view key);
// Adds the counts and the weight, and keeps the greater version.
void add_summary(fb::HostSummaryT& sum, const fb::HostSummaryT& summand);
// Returns the version of the host that `daemon` is on.
uint64_t read_host_version(const RecordReader& records, const fb::Daemon& daemon);

struct RackCount {
  size_t rack_count = 0;
  size_t read_count = 0;
};

// Counts, up to the size of `pool`, the racks with weight that one of its PGs could use. Daemons count also while they
// are out, as they are before their first boot. Stops after `max_read_count` summaries.
RackCount count_racks(const RecordReader& records, const fb::PoolT& pool, size_t max_read_count = SIZE_MAX);

// Updates the summaries for a write of a daemon. Null means that there is no record.
void update_host_summaries(Transaction& transaction, const fb::Daemon* previous, const fb::Daemon* current);
// A rebuild sets the sums of every summary to 0, and then adds each daemon that is not null. Both keep the version.
void clear_host_summary(Transaction& transaction, std::string_view key);
void restore_host_summary(Transaction& transaction, const fb::Daemon* daemon);

}  // namespace clustermap::module
