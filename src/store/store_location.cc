#include "store/store_location.h"

#include "os/files.h"

namespace clustermap::store {
namespace {

constexpr std::string_view kFileName = "LOCATION";

}  // namespace

pb::StoreLocation read_store_location(const std::filesystem::path& store_path) try {
  pb::StoreLocation location;
  return location.ParseFromString(os::read_file(store_path / kFileName)) ? location : pb::StoreLocation();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::io_error) throw;
  return {};
}

void write_store_location(const std::filesystem::path& store_path, const pb::StoreLocation& location) {
  os::write_file(store_path / kFileName, location.SerializeAsString());
}

void record_store_identity(const std::filesystem::path& store_path, const std::string& identity) {
  pb::StoreLocation location = read_store_location(store_path);
  if (location.identity() == identity) return;
  location.set_identity(identity);
  write_store_location(store_path, location);
}

}  // namespace clustermap::store
