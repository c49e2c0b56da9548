#include "module/fenced_locations.h"

#include <algorithm>

#include "map/access.h"
#include "map/keys.h"
#include "module/errors.h"
#include "module/map_limits.h"

namespace clustermap::module {
namespace {

using Locations = std::vector<std::unique_ptr<fb::InstanceLocationT>>;

// Keeps a record below abi::kMaxValueBytes.
constexpr size_t kLocationsPerArchive = 128;

std::string make_archive_prefix(std::string_view client_name) {
  return concatenate_text(kArchivedLocationPrefix, client_name, "/");
}

bool is_location_fenced(const RecordReader& records, const fb::InstanceLocationT& location) {
  return !map::find_location_fence(records, location.host, location.site, location.version).empty();
}

Locations decode_archive(std::string_view value) {
  const auto* archive = map::decode_record<fb::Client>(value);
  return archive == nullptr ? Locations() : map::unpack_record(*archive).locations;
}

// Deletes the client's archive, and returns its contents, oldest first.
Locations take_archive(Transaction& transaction, std::string_view client_name) {
  Locations locations;
  transaction.scan_records(make_archive_prefix(client_name), {}, [&](std::string_view key, std::string_view value) {
    std::ranges::move(decode_archive(value), std::back_inserter(locations));
    transaction.send_write(key, std::nullopt);
    return true;
  });
  return locations;
}

void write_archive(Transaction& transaction, std::string_view client_name, Locations locations) {
  fb::ClientT archive;
  for (size_t index = 0; index < locations.size(); ++index) {
    archive.locations.push_back(std::move(locations[index]));
    if (archive.locations.size() < kLocationsPerArchive && index + 1 < locations.size()) continue;
    transaction.send_write(make_archive_prefix(client_name) + map::format_key_number(index / kLocationsPerArchive),
                           map::encode_record(archive));
    archive.locations.clear();
  }
}

}  // namespace

bool try_keep_fenced_locations(Transaction& transaction, fb::ClientT& client,
                               const std::vector<std::string>& previous_ids) {
  Locations locations = take_archive(transaction, client.name);
  std::ranges::move(std::exchange(client.locations, {}), std::back_inserter(locations));
  const auto is_dropped = [&](const auto& location) {
    return std::ranges::count(client.instance_ids, location->instance_id) == 0;
  };
  std::erase_if(locations, [&](const auto& location) {
    return (is_dropped(location) || std::ranges::count(previous_ids, location->instance_id) == 0) &&
           !is_location_fenced(transaction, *location);
  });
  const ptrdiff_t excess_count = std::ranges::count_if(locations, is_dropped) - kMaxDroppedLocationCount;
  Locations archived;
  for (auto& location : locations)
    (is_dropped(location) && std::ssize(archived) < excess_count ? archived : client.locations)
        .push_back(std::move(location));
  write_archive(transaction, client.name, std::move(archived));
  return excess_count <= 0;
}

void archive_fenced_locations(Transaction& transaction, const fb::Client& client) {
  if (client.locations() == nullptr) return;
  const std::string_view name = map::to_view(client.name());
  Locations locations = take_archive(transaction, name);
  std::ranges::move(map::unpack_record(client).locations, std::back_inserter(locations));
  std::erase_if(locations, [&](const auto& location) { return !is_location_fenced(transaction, *location); });
  write_archive(transaction, name, std::move(locations));
}

void delete_obsolete_archives(Transaction& transaction) {
  transaction.scan_records(kArchivedLocationPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto is_fenced = [&](const auto& location) { return is_location_fenced(transaction, *location); };
    if (std::ranges::none_of(decode_archive(value), is_fenced)) transaction.send_write(key, std::nullopt);
    return host_get_used_fuel() < kMaxUsedFuel / 2 && transaction.get_written_bytes() < kMaxWrittenBytes / 2 &&
           transaction.get_read_count() < kMaxReadCount / 4;
  });
}

void estimate_archive_fuel(const RecordReader& records, std::string_view client_name, FuelEstimate& estimate) {
  records.scan_records(make_archive_prefix(client_name), {}, [&estimate](std::string_view, std::string_view value) {
    // A location has more than 32 bytes.
    estimate.add_references(value.size() / 32);
    return true;
  });
}

}  // namespace clustermap::module
