// A store counts only for its own member, in its own directory and on its own hardware.
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "store/store_location.h"
#include "unit/store/disk_database_fixture.h"

namespace clustermap::store {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class StoreOwnerTest : public DiskDatabaseTest {
 protected:
  StoreOwnerTest() { directory = make_directory("first", 1); }

  DataDirectory make_directory(const std::string& machine, MemberId member_id, const std::string& cluster_id = "a") {
    const fs::path path = root.get_path() / machine;
    fs::create_directories(path / "data");
    return {path / "data", path, "", {cluster_id, member_id}, sysfs};
  }

  // As tar does.
  static void extract_store(const fs::path& source, const DataDirectory& destination) {
    fs::create_directories(destination.get_store_path());
    for (const fs::path& file : fs::directory_iterator(source)) {
      fs::remove(destination.get_store_path() / file.filename());
      fs::copy(file, destination.get_store_path());
    }
  }

  std::map<fs::path, std::string> read_files() const {
    std::map<fs::path, std::string> files;
    for (const auto& file : fs::recursive_directory_iterator(root.get_path())) {
      if (file.is_regular_file()) files[file] = os::read_file(file);
    }
    return files;
  }

  void expect_refusal(const std::string& message) {
    const auto files = read_files();
    EXPECT_THAT([&] { open_database(); }, ThrowsMessage<std::runtime_error>(HasSubstr(message)));
    EXPECT_TRUE(read_files() == files);
  }

  paxos::DiskVerdict read_verdict() {
    const paxos::DiskVerdict verdict = open_database().check_store();
    database.reset();
    return verdict;
  }

  const fs::path sysfs = root.get_path() / "sys";
  const fs::path export_path = root.get_path() / "export";
};

TEST_F(StoreOwnerTest, StoreOfAnotherMemberOrClusterIsRefusedUnchanged) {
  append_entries(3);
  directory = make_directory("first", 2);
  expect_refusal("store belongs to member 1 of cluster a, and not to member 2");
  EXPECT_THROW(directory.adopt_store(), std::runtime_error);
  EXPECT_THROW(directory.export_store(export_path, INT64_MAX), std::runtime_error);
  directory = make_directory("first", 1, "b");
  expect_refusal("store belongs to member 1 of cluster a, and not to member 1 of cluster b");
}

TEST_F(StoreOwnerTest, StoreWhoseLocationNamesNoOwnerIsIdentifiedByItsVotes) {
  append_entries(3);
  record_store_identity(directory.get_store_path(), read_store_location(directory.get_store_path()).identity(), {});
  directory = make_directory("first", 2);
  expect_refusal("store belongs to member 1, and not to member 2");
}

TEST_F(StoreOwnerTest, JournalOfAnotherMemberIsRefusedUnlessItsStoreWasExported) {
  append_entries(3);
  DataDirectory source = directory;
  const fs::path archive = source.archive_store("unmounted");
  directory = make_directory("first", 2);
  expect_refusal("journal.bin belongs to member 1");
  EXPECT_THAT([&] { directory.prepare_destination(); }, ThrowsMessage<std::runtime_error>(HasSubstr("not retired")));

  fs::rename(archive, source.get_store_path());
  source.export_store(export_path, INT64_MAX);
  fs::remove_all(source.get_store_path());
  EXPECT_EQ(read_verdict(), kUnverified);
}

TEST_F(StoreOwnerTest, ExportStartsOnlyAtItsDestinationAndOnce) {
  append_entries(3);
  const DataDirectory destination = make_directory("second", 1);
  directory.export_store(export_path, INT64_MAX, destination.prepare_destination());
  fs::copy(destination.get_member_directory(), root.get_path() / "third");
  directory = make_directory("third", 1);
  extract_store(export_path, directory);
  EXPECT_EQ(read_verdict(), kCopied);

  directory = destination;
  for (const paxos::DiskVerdict verdict : {kUnverified, kCopied}) {
    extract_store(export_path, directory);
    EXPECT_EQ(read_verdict(), verdict);
    fs::remove_all(directory.get_store_path());
    fs::remove(directory.get_member_directory() / MemberJournal::kFileName);
    directory.prepare_destination();
  }
}

TEST_F(StoreOwnerTest, CopyOfAnExportWithoutADestinationIsNoOriginal) {
  append_entries(3);
  directory.export_store(export_path, INT64_MAX);
  directory = make_directory("second", 1);
  extract_store(export_path, directory);
  EXPECT_EQ(read_verdict(), kCopied);
}

// The retired store's write-ahead log has the higher file number, and its journal the higher sync position.
TEST_F(StoreOwnerTest, ExportThatIsExtractedOverARetiredStoreHasOnlyItsOwnFiles) {
  append_entries(3);
  directory.export_store(export_path, INT64_MAX);
  directory = make_directory("second", 2);
  for (int start_index = 0; start_index < 5; ++start_index) append_entries(4);
  directory.export_store(root.get_path() / "other-export", INT64_MAX);
  directory = make_directory("second", 1);
  extract_store(export_path, directory);
  EXPECT_TRUE(directory.adopt_store());
  EXPECT_EQ(open_database().check_store(), kUnverified);
  EXPECT_EQ(count_entries(), 3);
}

TEST_F(StoreOwnerTest, CopyWithADamagedTableFileIsNotAdopted) {
  append_entries(50);
  append_entries(1);
  fs::copy(directory.archive_store("original"), directory.get_store_path());
  overwrite_bytes(find_largest_file(".sst"), 20);
  EXPECT_THROW(directory.adopt_store(), CorruptionError);
}

class StoreHardwareTest : public StoreOwnerTest {
 protected:
  // The file system is on a logical volume over one partition of each disk.
  void set_hardware(const std::vector<std::string>& disk_ids, const std::string& address) const {
    struct stat status{};
    ASSERT_EQ(stat(root.get_path().c_str(), &status), 0);
    const fs::path volume = sysfs / fmt::format("dev/block/{}:{}", major(status.st_dev), minor(status.st_dev));
    fs::remove_all(sysfs);
    fs::create_directories(volume / "slaves");
    for (const std::string& id : disk_ids) {
      write_attribute(sysfs / id / "device/wwid", id);
      write_attribute(sysfs / id / "part1/partition", "1");
      fs::create_directory_symlink(sysfs / id / "part1", volume / "slaves" / id);
    }
    for (const auto& [name, value] : {std::pair("address", address), {"addr_assign_type", "0"}, {"device", ""}})
      write_attribute(sysfs / "class/net/eth0" / name, value);
  }

  static void write_attribute(const fs::path& file, const std::string& value) {
    fs::create_directories(file.parent_path());
    std::ofstream(file) << value << '\n';
  }
};

TEST_F(StoreHardwareTest, ImageOnOtherDisksIsACopyUntilItIsAdopted) {
  set_hardware({"naa.1", "naa.2"}, "02:01");
  append_entries(3);
  set_hardware({"naa.3"}, "02:01");
  EXPECT_EQ(read_verdict(), kCopied);
  EXPECT_EQ(read_verdict(), kCopied);
  EXPECT_TRUE(directory.adopt_store());
  EXPECT_EQ(read_verdict(), kUnverified);
}

TEST_F(StoreHardwareTest, DiskOfAMirrorInAnotherMachineIsTheOriginal) {
  set_hardware({"naa.1", "naa.2"}, "02:01");
  append_entries(3);
  set_hardware({"naa.2", "naa.3"}, "02:02");
  EXPECT_EQ(read_verdict(), kCurrent);
}

TEST_F(StoreHardwareTest, NetworkAdaptersDecideIfTheDisksHaveNoUniqueIds) {
  set_hardware({"t10.QEMU"}, "02:01");
  append_entries(3);
  set_hardware({"t10.QEMU"}, "02:02");
  EXPECT_EQ(read_verdict(), kCopied);
  set_hardware({"t10.QEMU"}, "02:01");
  EXPECT_EQ(read_verdict(), kCurrent);
}

TEST_F(StoreHardwareTest, SharedSerialNumberOfAnNvmeDiskHidesNoClone) {
  set_hardware({"nvme.1"}, "02:01");
  append_entries(3);
  set_hardware({"nvme.1"}, "02:02");
  EXPECT_EQ(read_verdict(), kCopied);
  set_hardware({"nvme.2"}, "02:01");
  EXPECT_EQ(read_verdict(), kCopied);
  set_hardware({"nvme.1"}, "02:01");
  EXPECT_EQ(read_verdict(), kCurrent);
}

TEST_F(StoreHardwareTest, SerialNumberOfAVirtioDiskExposesACloneWithTheSameAdapter) {
  set_hardware({"vda"}, "02:01");
  write_attribute(sysfs / "vda/serial", "volume-1");
  append_entries(3);
  write_attribute(sysfs / "vda/serial", "volume-2");
  EXPECT_EQ(read_verdict(), kCopied);
  write_attribute(sysfs / "vda/serial", "volume-1");
  EXPECT_EQ(read_verdict(), kCurrent);
}

TEST_F(StoreHardwareTest, StoreThatMigratesWhileItIsOpenStaysTheOriginal) {
  set_hardware({"naa.1"}, "02:01");
  append_entries(3);
  auto tables = directory.open_tables();
  set_hardware({"naa.2"}, "02:02");
  directory.update_hardware();
  tables.reset();
  EXPECT_EQ(read_verdict(), kCurrent);
}

}  // namespace
}  // namespace clustermap::store
