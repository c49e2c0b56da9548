#include "store/store_export.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <set>

#include "net/ed25519.h"
#include "os/file_identity.h"
#include "records/sha256.h"
#include "store/store_location.h"

namespace clustermap::store {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = 1 << 20;

uint64_t compute_file_checksum(const fs::path& path) {
  const os::File file(path, O_RDONLY);
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  XXH3_64bits_reset(state.get());
  std::string block(kBlockBytes, '\0');
  while (const size_t size = file.check_result(read(file.get_descriptor(), block.data(), kBlockBytes), "cannot read "))
    XXH3_64bits_update(state.get(), block.data(), size);
  return XXH3_64bits_digest(state.get());
}

}  // namespace

void add_exported_files(const fs::path& store_path, ExportPermit& permit) {
  for (const fs::path& path : list_foreign_files(store_path, permit)) {
    pb::StoreLocation::File& file = *permit.add_files();
    file.set_name(path.filename());
    file.set_checksum(compute_file_checksum(path));
  }
}

std::optional<fs::path> find_changed_file(const fs::path& store_path, const ExportPermit& permit) {
  for (const pb::StoreLocation::File& file : permit.files()) {
    fs::path path = store_path / file.name();
    if (!fs::exists(path) || compute_file_checksum(path) != file.checksum()) return path;
  }
  return std::nullopt;
}

void check_exported_files(const fs::path& store_path) {
  if (const auto file = find_changed_file(store_path, read_store_location(store_path).permit()))
    throw std::runtime_error(file->string() + " is missing or differs from the exported file; copy the export again");
}

std::vector<fs::path> list_foreign_files(const fs::path& store_path, const ExportPermit& permit) {
  std::set<fs::path> names{kLocationFileName};
  for (const pb::StoreLocation::File& file : permit.files()) names.insert(file.name());
  std::vector<fs::path> paths;
  for (const fs::path& path : fs::directory_iterator(store_path)) {
    if (!names.contains(path.filename())) paths.push_back(path);
  }
  return paths;
}

std::string create_destination(const fs::path& member_directory) {
  const fs::path path = member_directory / kDestinationFileName;
  if (!fs::exists(path)) os::write_file(path, net::generate_challenge());
  return read_destination(member_directory);
}

// The random contents distinguish two files whose file systems reuse inode numbers and store no birth times.
std::string read_destination(const fs::path& member_directory) {
  const fs::path path = member_directory / kDestinationFileName;
  const std::string identity = os::read_file_identity(path);
  if (identity.empty()) return {};
  return {compute_sha256({identity, os::read_file(path)}).data(), kDestinationBytes};
}

void remove_destination(const fs::path& member_directory) {
  const fs::path path = member_directory / kDestinationFileName;
  if (fs::exists(path) && fs::remove(path)) os::sync_parent_directory(path);
}

}  // namespace clustermap::store
