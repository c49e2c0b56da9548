#pragma once

#include "module/fuel.h"
#include "module/transaction.h"

// The fence of a host or a site finds an instance only by its location, so that outlives the assignment and the client
// for as long as the fence denies it. The locations that do not fit in the client's record are archived in the system
// section. No daemon reads those, so a client that has any is absent or stays assigned.
namespace clustermap::module {

// The key continues with the client's name, '/' and a number. The value is a Client with only `locations`.
inline constexpr std::string_view kArchivedLocationPrefix = "s/fenced-locations/";
// Of the instances that are no longer assigned, in a client's record.
inline constexpr ptrdiff_t kMaxDroppedLocationCount = 16;

// Leaves in `client.locations` those of the instances that stay assigned since `previous_ids`, and the fenced ones,
// including those from the archive. Returns false if some of the latter remain in the archive.
bool try_keep_fenced_locations(Transaction& transaction, fb::ClientT& client,
                               const std::vector<std::string>& previous_ids);
// Call before the client is deleted.
void archive_fenced_locations(Transaction& transaction, const fb::Client& client);
// Call after a fence is deleted. Deletes as many as the request has room for; the others deny nothing.
void delete_obsolete_archives(Transaction& transaction);
// Provides for try_keep_fenced_locations().
void estimate_archive_fuel(const RecordReader& records, std::string_view client_name, FuelEstimate& estimate);

}  // namespace clustermap::module
