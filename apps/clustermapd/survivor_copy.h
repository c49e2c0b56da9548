#pragma once

#include "repeated_restrictions.h"
#include "replica/store_summary.h"

// A restore keeps the records that it has read in the members' directories. A later one may have a source with a
// credential that this one's source lacks, and that only those records show as withdrawn.
namespace clustermap::server {

// It is outside of the data directory, so that the copies outlive that disk.
std::filesystem::path get_survivor_directory(const std::filesystem::path& member_directory);

bool is_survivor_copy(const std::filesystem::path& path);

// Keeps `records`, `counters.command_index`, `chosen_index`, `installed_epoch`, `last_position` and `first_chain_hash`.
// Throws std::system_error.
void write_survivor_copy(const std::filesystem::path& member_directory, const replica::StoreSummary& survivor,
                         const RepeatedRestrictions& repetitions);

// Throws std::runtime_error if `file` is damaged.
std::pair<replica::StoreSummary, RepeatedRestrictions> read_survivor_copy(const std::filesystem::path& file);

}  // namespace clustermap::server
