// What the records cost a process and its host, beside their contents.
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <bit>
#include <fstream>
#include <random>
#include <set>

#include "unit/records/record_model.h"
#include "unit/records/store_support.h"

namespace clustermap {
namespace {

using namespace test;

constexpr size_t kMebibyte = 1 << 20;

// `field` is a name in /proc/self/status.
size_t read_status_bytes(const std::string& field) {
  std::ifstream file("/proc/self/status");
  size_t kibibytes = 0;
  for (std::string word; file >> word;) {
    if (word == field + ":") file >> kibibytes;
  }
  return kibibytes << 10;
}

struct Mapping {
  char* address = nullptr;
  size_t byte_count = 0;
  bool is_dumped = false;
};

std::vector<Mapping> list_store_mappings() {
  std::vector<Mapping> mappings;
  std::ifstream file("/proc/self/smaps");
  bool is_in_store = false;
  for (std::string line; std::getline(file, line);) {
    if (line.find("/memfd:clustermap") != std::string::npos) {
      size_t dash_index = 0;
      const uintptr_t start = std::stoull(line, &dash_index, 16);
      const size_t byte_count = std::stoull(line.substr(dash_index + 1), nullptr, 16) - start;
      mappings.push_back({std::bit_cast<char*>(start), byte_count});
      is_in_store = true;
    } else if (line.starts_with("VmFlags:") && std::exchange(is_in_store, false)) {
      mappings.back().is_dumped = line.find(" dd") == std::string::npos;
    }
  }
  return mappings;
}

class MemoryUseTest : public testing::Test {
 protected:
  static std::string make_key(size_t index) { return fmt::format("a/{:08}", index); }

  // Each record takes about 1 KiB.
  void put_records(size_t first_index, size_t count, char filler = 'v') {
    for (size_t index = first_index; index < first_index + count; ++index) {
      state.records.put_record(make_key(index), std::string(1000, filler));
    }
    ++state.epoch;
    writer.publish_epoch(state);
  }

  // Returns the allocated size of each file of the current generation, by inode.
  std::map<ino_t, size_t> list_files() const {
    std::map<ino_t, size_t> files;
    for (const int descriptor : writer.get_generation()->get_descriptors(kAllSections)) {
      struct stat status = {};
      fstat(descriptor, &status);
      files[status.st_ino] = status.st_blocks * 512;
    }
    return files;
  }

  RecordSet read_records() const {
    EpochState result;
    open_reader(writer).read_newest_epoch(result);
    return result.records;
  }

  EpochState state;
  StoreWriter writer;
};

TEST_F(MemoryUseTest, PrivateSegmentCountsAsDataOnlyWhereItIsUsed) {
  const size_t data_bytes = read_status_bytes("VmData");
  const size_t address_bytes = read_status_bytes("VmSize");
  RecordSet records;
  for (const char* key : {"a", "p", "t"}) records.put_record(key, "value");
  EXPECT_LT(read_status_bytes("VmData"), data_bytes + 4 * kMebibyte);
  EXPECT_LT(read_status_bytes("VmSize"), address_bytes + 48 * kMebibyte);
}

TEST_F(MemoryUseTest, LockingOrDumpingAReaderAllocatesNoUnusedPages) {
  put_records(0, 1);
  const StoreReader reader = open_reader(writer);
  // The epoch after the mapping grows beyond what was accessible.
  put_records(1, 2000);
  EpochState newest;
  reader.read_newest_epoch(newest);
  EXPECT_EQ(list_records(newest.records).size(), 2001);
  for (const Mapping& mapping : list_store_mappings()) {
    // As mlockall() does, but without a privilege.
    madvise(mapping.address, mapping.byte_count, MADV_POPULATE_READ);
    EXPECT_TRUE(!mapping.is_dumped || mapping.byte_count <= 4096);
  }
  for (const auto& [inode, byte_count] : list_files()) EXPECT_LT(byte_count, 3 * kMebibyte);
}

TEST_F(MemoryUseTest, ChangeAfterPopulateAheadAllocatesNoPage) {
  put_records(0, 200);
  for (size_t index = 0; index < 500; ++index) {
    writer.populate_ahead();
    const auto files = list_files();
    put_records(index, 1, 'w');
    ASSERT_EQ(list_files(), files) << "at index " << index;
  }
}

TEST_F(MemoryUseTest, SegmentsOfEqualSizeExtendTheirAccessAtDifferentSizes) {
  std::set<size_t> accessible_sizes;
  for (int index = 0; index < 32; ++index) {
    Segment segment(8 * kMebibyte);
    segment.allocate_bytes(kMebibyte);
    EXPECT_GT(segment.get_accessible_size(), segment.get_size());
    accessible_sizes.insert(segment.get_accessible_size());
  }
  EXPECT_GT(accessible_sizes.size(), 1);
}

TEST_F(MemoryUseTest, SmallSharedSectionIsCompactedAfterFourToEightMebibytes) {
  const std::array<record_tree::RecordView, 1> records{{{"a", "value"}}};
  state.records.append_records(records, RecordSet::Memory::kShared);
  writer.publish_epoch(state);
  for (int round = 0; round < 8; ++round) {
    const RecordSet first_records = state.records;
    for (const auto generation = writer.get_generation(); writer.get_generation() == generation;) put_records(0, 1);
    EXPECT_GE(first_records.count_unshared_bytes(state.records), 4 * kMebibyte);
    EXPECT_LT(first_records.count_unshared_bytes(state.records), 9 * kMebibyte);
  }
}

// A full segment would start the compaction in the same epoch on every host.
TEST_F(MemoryUseTest, SharedSnapshotLeavesRoomForTheLeastGarbageLimit) {
  const std::string value(1000, 'v');
  for (size_t record_count = 1000; record_count <= 16'000; record_count += 1000) {
    state = {};
    for (size_t index = 0; index < record_count; index += record_tree::kMaxEntryCount) {
      std::array<std::string, record_tree::kMaxEntryCount> keys;
      std::array<record_tree::RecordView, record_tree::kMaxEntryCount> records;
      for (size_t offset = 0; offset < keys.size(); ++offset)
        records[offset] = {keys[offset] = make_key(index + offset), value};
      state.records.append_records(records, RecordSet::Memory::kShared);
    }
    writer.publish_epoch(state);
    const auto generation = writer.get_generation();
    const size_t end_size = state.records.count_unshared_bytes({}) + 3 * kMebibyte;
    while (state.records.count_unshared_bytes({}) < end_size) {
      put_records(0, 1);
      ASSERT_EQ(writer.get_generation(), generation) << "with " << record_count << " records";
    }
  }
}

TEST_F(MemoryUseTest, NoRevocationCopiesTheSection) {
  put_records(0, 32'000);
  const RecordSet first_records = read_records();
  for (size_t round = 0; round < 100; ++round) {
    const auto previous_files = list_files();
    writer.revoke_generation();
    size_t copied_bytes = 0;
    for (const auto& [inode, byte_count] : list_files())
      copied_bytes += previous_files.contains(inode) ? 0 : byte_count;
    ASSERT_LT(copied_bytes, kMebibyte) << "in round " << round;
    put_records(round * 5, 5, 'w');
  }
  EXPECT_TRUE(list_records(read_records()) == list_records(state.records));
  EXPECT_EQ(first_records.find_record(make_key(0)), std::string(1000, 'v'));
}

// An agent indexes a copy of each epoch, and derives the next epoch from the original.
TEST_F(MemoryUseTest, IndexesOfCopiesCauseNoCompactionInEachEpoch) {
  put_records(0, 8000);
  size_t generation_count = 0;
  for (size_t round = 0; round < 2000; ++round) {
    state.records.put_record(make_key(round), "value");
    EpochState indexed = state;
    indexed.records.write_index(Section::kAccess, 4 * kMebibyte, [](Segment& segment) {
      return segment.get_object<char>(segment.allocate_bytes(kMebibyte / 8));
    });
    generation_count += writer.publish_epoch(indexed) ? 1 : 0;
  }
  EXPECT_LT(generation_count, 100);
}

TEST_F(MemoryUseTest, ReaderThatChangesItsRecordsSharesTheUnchangedOnes) {
  put_records(0, 32'000);
  for (size_t round = 0; round < 3; ++round) {
    writer.revoke_generation();
    put_records(round * 10, 10, 'w');
  }
  RecordSet records = read_records();
  const RecordList initial_records = list_records(records);
  RecordModel model(initial_records.begin(), initial_records.end());
  writer = {};
  state = {};

  std::mt19937 random(1);
  const auto change_records = [&](size_t change_count, size_t key_count) {
    for (; change_count > 0; --change_count) {
      const RecordSet parent = records;
      const std::string key = make_key(random() % key_count * (32'000 / key_count)) + (random() % 4 == 0 ? "+" : "");
      if (random() % 4 == 0) {
        records.delete_record(key);
        model.erase(key);
      } else {
        records.put_record(key, model[key] = std::string(1000, static_cast<char>(random())));
      }
    }
  };
  const size_t data_bytes = read_status_bytes("VmData");
  change_records(40'000, 500);
  // AddressSanitizer keeps freed heap memory, which VmData counts.
  if (!__has_feature(address_sanitizer)) EXPECT_LT(read_status_bytes("VmData"), data_bytes + 16 * kMebibyte);
  expect_equal_to_model(records, model);

  // Once most records have changed, the reader releases the writer's memory.
  change_records(100'000, 32'000);
  expect_equal_to_model(records, model);
  const char* value = records.find_record(model.begin()->first)->data();
  for (const Mapping& mapping : list_store_mappings()) {
    EXPECT_FALSE(mapping.address <= value && value < mapping.address + mapping.byte_count);
  }
}

}  // namespace
}  // namespace clustermap
