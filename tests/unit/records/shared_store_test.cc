#include "records/shared_store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "records/memory_file.h"
#include "unit/records/record_model.h"
#include "unit/records/store_support.h"

namespace clustermap {
namespace {

using namespace test;

// Returns the bytes of a memory file, without its holes.
std::string read_written_bytes(int descriptor) {
  std::string bytes;
  for (off_t start = 0; (start = lseek(descriptor, start, SEEK_DATA)) >= 0;) {
    std::string part(lseek(descriptor, start, SEEK_HOLE) - start, '\0');
    start += pread(descriptor, part.data(), part.size(), start);
    bytes += part;
  }
  return bytes;
}

class SharedStoreTest : public testing::Test {
 protected:
  SharedStoreTest() {
    for (int index = 0; index < 3000; ++index) put_record(fmt::format("{}/{}", "tpas"[index % 4], index), "initial");
    publish_epoch();
  }

  void put_record(const std::string& key, const std::string& value) {
    state.records.put_record(key, model[key] = value);
  }

  bool publish_epoch() {
    ++state.epoch;
    state.digests = get_published_digests(state.records);
    state.parent_hash = std::exchange(state.hash, compute_epoch_hash(state.epoch, state.digests));
    return writer.publish_epoch(state);
  }

  bool publish_random_epoch() {
    const int index = static_cast<int>(random() % 3000);
    put_record(fmt::format("{}/{}", "tpas"[index % 4], index),
               std::string(random() % 2000, static_cast<char>(random())));
    return publish_epoch();
  }

  void publish_until_new_generation() {
    while (!publish_random_epoch()) ASSERT_LT(state.epoch, 1'000'000);
  }

  EpochState read_epoch(const StoreReader& reader) const {
    EpochState result;
    reader.read_newest_epoch(result);
    return result;
  }

  std::mt19937 random{1};
  EpochState state{.sections = kAllSections};
  RecordModel model;
  StoreWriter writer;
};

TEST_F(SharedStoreTest, ReaderSeesEachEpochAndConfirmation) {
  const StoreReader reader = open_reader(writer, kAllSections);
  EXPECT_EQ(reader.get_confirmation_time(), os::BootClock::time_point::min());
  const std::string first_roots = writer.encode_roots();
  const RecordModel first_model = model;
  for (int count = 0; count < 100; ++count) {
    ASSERT_FALSE(publish_random_epoch());
    const auto time = os::BootClock::now();
    writer.set_confirmation_time(time);
    const EpochState actual = read_epoch(reader);
    EXPECT_EQ(std::tie(actual.epoch, actual.hash, actual.parent_hash, actual.digests),
              std::tie(state.epoch, state.hash, state.parent_hash, state.digests));
    EXPECT_EQ(reader.get_epoch(), state.epoch);
    EXPECT_EQ(reader.get_confirmation_time(), time);
  }
  expect_equal_to_model(read_epoch(reader).records, model);
  expect_equal_to_model(reader.open_epoch(first_roots)->records, first_model);
  EXPECT_EQ(reader.open_epoch("short").error().code, ErrorCode::kMalformed);
}

TEST_F(SharedStoreTest, LaterGenerationsInheritTheFailureFlag) {
  EXPECT_FALSE(open_reader(writer).is_writer_failing());
  writer.set_failing(true);
  writer.revoke_generation();
  const StoreReader reader = open_reader(writer);
  EXPECT_TRUE(reader.is_writer_failing());
  writer.set_failing(false);
  EXPECT_FALSE(reader.is_writer_failing());
}

TEST_F(SharedStoreTest, DescriptorsHoldOnlyTheRequestedSections) {
  put_record("a/secret", "confidential");
  put_record("s/secret", "confidential");
  publish_epoch();
  const SectionMask sections = to_mask(Section::kTopology) | to_mask(Section::kPools);
  for (const int descriptor : writer.get_generation()->get_descriptors(sections)) {
    EXPECT_EQ(read_written_bytes(descriptor).find("confidential"), std::string::npos);
  }
  std::erase_if(model, [&](const auto& record) { return !contains_key(sections, record.first); });
  expect_equal_to_model(read_epoch(open_reader(writer, sections)).records, model);
}

TEST_F(SharedStoreTest, ReaderCannotChangeTheFilesEvenAfterReopeningThem) {
  writer.revoke_generation();
  publish_until_new_generation();
  for (const int original : writer.get_generation()->get_descriptors(kAllSections)) {
    const UniqueDescriptor reopened(open(fmt::format("/proc/self/fd/{}", original).c_str(), O_RDWR));
    ASSERT_GE(reopened.get(), 0);
    for (const int descriptor : {original, reopened.get()}) {
      EXPECT_EQ(pwrite(descriptor, "x", 1, 0), -1);
      EXPECT_EQ(ftruncate(descriptor, 0), -1);
      EXPECT_EQ(fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096), -1);
      EXPECT_EQ(mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, descriptor, 0), MAP_FAILED);
      char* page = map_memory(nullptr, 4096, PROT_READ, MAP_SHARED, descriptor);
      EXPECT_EQ(mprotect(page, 4096, PROT_WRITE), -1);
      EXPECT_EQ(madvise(page, 4096, MADV_REMOVE), -1);
      munmap(page, 4096);
    }
  }
}

TEST_F(SharedStoreTest, RevokedDescriptorsShowNothingLater) {
  for (int round = 0; round < 30; ++round) {
    const auto revoked_generation = writer.get_generation();
    const StoreReader revoked_reader = open_reader(writer, kAllSections);
    const RecordModel revoked_model = model;
    const EpochNumber revoked_epoch = state.epoch;
    const auto revoked_time = revoked_reader.get_confirmation_time();
    const std::string marker = fmt::format("later than round {}.", round);
    // A subscriber verifies a batch of epochs before it publishes the first.
    for (const char* key : {"t/x", "p/x", "a/x"}) put_record(key, marker);
    writer.revoke_generation();
    expect_equal_to_model(read_epoch(open_reader(writer, kAllSections)).records, revoked_model);
    put_record("a/y", marker + std::string(5000, ' '));
    publish_epoch();
    writer.set_confirmation_time(os::BootClock::now());

    EXPECT_TRUE(revoked_reader.is_retired());
    EXPECT_EQ(revoked_reader.get_epoch(), revoked_epoch);
    EXPECT_EQ(revoked_reader.get_confirmation_time(), revoked_time);
    expect_equal_to_model(read_epoch(revoked_reader).records, revoked_model);
    for (const int descriptor : revoked_generation->get_descriptors(kAllSections)) {
      ASSERT_EQ(read_written_bytes(descriptor).find(marker), std::string::npos);
    }
    expect_equal_to_model(read_epoch(open_reader(writer, kAllSections, {.previous = &revoked_reader})).records, model);
  }
}

TEST_F(SharedStoreTest, RevocationCopiesNoRecordsAndWorksDuringACompaction) {
  writer.revoke_generation();
  const std::vector<int> descriptors = writer.get_generation()->get_descriptors(to_mask(Section::kAccess));
  EXPECT_LE(read_written_bytes(descriptors.back()).size(), sysconf(_SC_PAGESIZE));
  for (int count = 0; count < 80'000; ++count) {
    if (count % 97 == 0) writer.revoke_generation();
    publish_random_epoch();
    ASSERT_LE(writer.get_generation()->get_descriptors(kAllSections).size(), StoreGeneration::kMaxDescriptorCount);
  }
  expect_equal_to_model(read_epoch(open_reader(writer, kAllSections)).records, model);
}

TEST_F(SharedStoreTest, MemoryStaysBoundedWhileAReaderHoldsAnOldEpoch) {
  const EpochState held = read_epoch(open_reader(writer, kAllSections));
  const RecordModel held_model = model;
  for (int count = 0; count < 20; ++count) {
    publish_until_new_generation();
    for (const int descriptor : writer.get_generation()->get_descriptors(kAllSections)) {
      struct stat status = {};
      fstat(descriptor, &status);
      ASSERT_LT(status.st_blocks * 512, 10 << 20);
    }
  }
  writer = {};
  state = {};
  expect_equal_to_model(held.records, held_model);
}

TEST_F(SharedStoreTest, ReadersEpochCanBeChangedAndPublishedInTurn) {
  EpochState copy = read_epoch(open_reader(writer, kAllSections, {.keeps_descriptors = true}));
  RecordModel copy_model = model;
  copy.records.put_record("t/own", copy_model["t/own"] = "value");
  StoreWriter second_writer;
  second_writer.publish_epoch(copy);
  expect_equal_to_model(read_epoch(open_reader(second_writer, kAllSections)).records, copy_model);
  expect_equal_to_model(read_epoch(open_reader(writer, kAllSections)).records, model);
}

TEST_F(SharedStoreTest, PausedAndKilledReadersAffectNoOne) {
  std::array<pid_t, 2> children{};
  for (pid_t& child : children) {
    const EpochState held = read_epoch(open_reader(writer, kAllSections));
    child = fork();
    if (child == 0) {
      raise(SIGSTOP);
      _exit(list_records(held.records) == RecordList(model.begin(), model.end()) ? 0 : 1);
    }
    ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
  }
  publish_until_new_generation();
  kill(children[0], SIGKILL);
  waitpid(children[0], nullptr, 0);
  for (int count = 0; count < 8; ++count) publish_until_new_generation();
  expect_equal_to_model(read_epoch(open_reader(writer, kAllSections)).records, model);
  writer = {};
  state = {};
  kill(children[1], SIGCONT);
  int status = -1;
  waitpid(children[1], &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_F(SharedStoreTest, WriterThatIsKilledLeavesACompleteEpoch) {
  for (int round = 0; round < 20; ++round) {
    writer = {};
    state = {};
    put_record("t/epoch", "1");
    publish_epoch();
    const StoreReader reader = open_reader(writer, kAllSections);
    // The child takes over the writer's mappings.
    const pid_t child = fork();
    if (child == 0) {
      alarm(60);
      while (true) {
        put_record("t/epoch", std::to_string(state.epoch + 1));
        publish_epoch();
      }
    }
    while (reader.get_epoch() < 2 + random() % 1000) ASSERT_EQ(waitpid(child, nullptr, WNOHANG), 0);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    const EpochState last = read_epoch(reader);
    EXPECT_EQ(last.records.find_record("t/epoch"), std::to_string(last.epoch));
    EXPECT_EQ(last.hash, compute_epoch_hash(last.epoch, get_published_digests(last.records)));
  }
}

TEST_F(SharedStoreTest, RefusesOtherDescriptorsAndLayoutVersions) {
  const auto open_files = [](std::vector<int> descriptors) {
    return StoreReader::open_generation(descriptors, kAllSections, {}).error().code;
  };
  std::vector<int> descriptors = writer.get_generation()->get_descriptors(kAllSections);
  EXPECT_EQ(open_files({}), ErrorCode::kMalformed);
  EXPECT_EQ(open_files({descriptors[0], descriptors[1]}), ErrorCode::kMalformed);

  std::string header = read_written_bytes(descriptors[0]);
  ++header[4];
  const UniqueDescriptor file = create_memory_file(header.size());
  ASSERT_TRUE(write_all(file.get(), header));
  descriptors[0] = file.get();
  EXPECT_EQ(open_files(descriptors), ErrorCode::kIoError);
  seal_memory_file(file.get());
  EXPECT_EQ(open_files(descriptors), ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace clustermap
