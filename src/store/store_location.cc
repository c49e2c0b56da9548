#include "store/store_location.h"

#include "os/file_identity.h"

namespace clustermap::store {

std::string read_identity_of_store(const std::filesystem::path& store_path) {
  return os::read_file_identity(store_path / "IDENTITY");
}

pb::StoreLocation read_store_location(const std::filesystem::path& store_path) try {
  pb::StoreLocation location;
  return location.ParseFromString(os::read_file(store_path / kLocationFileName)) ? location : pb::StoreLocation();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::io_error) throw;
  return {};
}

void write_store_location(const std::filesystem::path& store_path, const pb::StoreLocation& location) {
  os::write_file(store_path / kLocationFileName, location.SerializeAsString());
}

void record_store_identity(const std::filesystem::path& store_path, const std::string& identity,
                           const StoreOwner& owner) {
  pb::StoreLocation location = make_store_location(owner);
  location.set_identity(identity);
  if (read_store_location(store_path).SerializeAsString() != location.SerializeAsString())
    write_store_location(store_path, location);
}

pb::StoreLocation make_store_location(const StoreOwner& owner) {
  pb::StoreLocation location;
  location.set_cluster_id(owner.cluster_id);
  location.set_member_id(owner.member_id);
  return location;
}

}  // namespace clustermap::store
