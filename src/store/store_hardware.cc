#include "store/store_hardware.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/encoding.h"
#include "os/files.h"

namespace clustermap::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFileName = "HARDWARE";
constexpr std::array<std::string_view, 3> kUniqueIdPrefixes = {"naa.", "eui.", "uuid."};
// These ids are made of a serial number, which the clones of a virtual machine may share, so only a difference counts.
// Those with "t10." are ignored, because a hypervisor may derive them from the disk's slot.
constexpr std::string_view kNvmeIdPrefix = "nvme.";
constexpr std::string_view kSerialIdPrefix = "serial.";

bool is_unique_id(std::string_view id) {
  return std::ranges::any_of(kUniqueIdPrefixes, [&](std::string_view prefix) { return id.starts_with(prefix); });
}

std::vector<std::string> list_disk_ids(const pb::StoreHardware& hardware, bool is_unique) {
  std::vector<std::string> ids;
  std::ranges::copy_if(hardware.disk_ids(), std::back_inserter(ids),
                       [&](const std::string& id) { return is_unique_id(id) == is_unique; });
  return ids;
}

// False if either list is empty.
bool are_disjoint(const auto& left_ids, const auto& right_ids) {
  return !left_ids.empty() && !right_ids.empty() && std::ranges::find_first_of(left_ids, right_ids) == left_ids.end();
}

std::string read_optional_file(const fs::path& path) try {
  return os::read_file(path);
} catch (const std::system_error&) {
  return {};
}

std::vector<fs::path> list_entries(const fs::path& directory) {
  std::error_code ignored_error;
  return {fs::directory_iterator(directory, ignored_error), fs::directory_iterator()};
}

// `device` may be a partition, a logical volume or an array.
void add_disk_ids(const fs::path& device, std::set<std::string>& ids) {
  if (std::error_code error; fs::exists(device / "partition", error)) return add_disk_ids(device / "..", ids);
  for (const char* name : {"wwid", "device/wwid"}) {
    const std::string id = read_optional_file(device / name);
    if (is_unique_id(id) || id.starts_with(kNvmeIdPrefix)) ids.insert(id.substr(0, id.find('\n')));
  }
  // A virtio disk has no other id.
  if (const std::string serial = read_optional_file(device / "serial"); !serial.empty())
    ids.insert(std::string(kSerialIdPrefix) + encode_hex(serial));
  for (const fs::path& lower_device : list_entries(device / "slaves")) add_disk_ids(lower_device, ids);
}

// The addresses of virtual interfaces, and random ones, may change at each start.
std::set<std::string> list_network_addresses(const fs::path& sysfs) {
  std::set<std::string> addresses;
  for (const fs::path& adapter : list_entries(sysfs / "class/net")) {
    std::error_code error;
    if (!fs::exists(adapter / "device", error) || read_optional_file(adapter / "addr_assign_type") != "0\n") continue;
    if (const std::string address = read_optional_file(adapter / "address"); address.size() > 1)
      addresses.insert(address.substr(0, address.find('\n')));
  }
  return addresses;
}

}  // namespace

pb::StoreHardware read_hardware(const fs::path& store_path, const fs::path& sysfs) {
  std::set<std::string> disk_ids;
  if (struct stat status{}; stat(store_path.c_str(), &status) == 0)
    add_disk_ids(sysfs / fmt::format("dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)), disk_ids);
  const std::set<std::string> addresses = list_network_addresses(sysfs);
  pb::StoreHardware hardware;
  hardware.mutable_disk_ids()->Add(disk_ids.begin(), disk_ids.end());
  hardware.mutable_network_addresses()->Add(addresses.begin(), addresses.end());
  return hardware;
}

bool is_other_hardware(const pb::StoreHardware& left, const pb::StoreHardware& right) {
  const std::vector<std::string> left_ids = list_disk_ids(left, /*is_unique=*/true);
  const std::vector<std::string> right_ids = list_disk_ids(right, /*is_unique=*/true);
  if (!left_ids.empty() && !right_ids.empty()) return are_disjoint(left_ids, right_ids);
  return are_disjoint(list_disk_ids(left, /*is_unique=*/false), list_disk_ids(right, /*is_unique=*/false)) ||
         are_disjoint(left.network_addresses(), right.network_addresses());
}

pb::StoreHardware read_recorded_hardware(const fs::path& store_path, const std::string& store_identity) {
  pb::StoreHardware hardware;
  const bool is_valid =
      hardware.ParseFromString(read_optional_file(store_path / kFileName)) && hardware.identity() == store_identity;
  return is_valid ? hardware : pb::StoreHardware();
}

void record_hardware(const fs::path& store_path, const std::string& store_identity, pb::StoreHardware hardware) {
  hardware.set_identity(store_identity);
  const std::string contents = hardware.SerializeAsString();
  if (read_optional_file(store_path / kFileName) != contents) os::write_file(store_path / kFileName, contents);
}

}  // namespace clustermap::store
