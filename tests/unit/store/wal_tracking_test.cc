#include <dlfcn.h>
#include <gtest/gtest.h>
#include <rocksdb/env.h>

#include <algorithm>
#include <array>
#include <thread>

#include "store/rocks_tables.h"
#include "temporary_directory.h"

namespace {

// Runs before each time that this thread locks one of RocksDB's mutexes.
thread_local const std::function<void()>* lock_hook = nullptr;

}  // namespace

// Interposes rocksdb::InstrumentedMutex::Lock(), to preempt a thread at a chosen point.
void lock_instrumented_mutex(void* mutex) __asm__("_ZN7rocksdb17InstrumentedMutex4LockEv");
void lock_instrumented_mutex(void* mutex) {
  static const auto original =
      reinterpret_cast<void (*)(void*)>(dlsym(RTLD_NEXT, "_ZN7rocksdb17InstrumentedMutex4LockEv"));
  if (lock_hook != nullptr) (*lock_hook)();
  original(mutex);
}

namespace clustermap::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

void set_background_thread_count(int count) {
  for (const auto priority : {rocksdb::Env::HIGH, rocksdb::Env::LOW}) {
    rocksdb::Env::Default()->SetBackgroundThreads(count, priority);
  }
}

size_t count_logs(const fs::path& directory) {
  return std::ranges::count_if(fs::directory_iterator(directory),
                               [](const fs::directory_entry& file) { return file.path().extension() == ".log"; });
}

TEST(WalTrackingTest, StoreOpensAfterASyncThatAFlushCouldOvertake) {
  const test::TemporaryDirectory directory;
  // The MANIFEST holds each file's first key, so this one makes RocksDB replace it after the flush.
  const std::string large_key(5 << 20, '\0');
  {
    RocksTables tables(directory.get_path(), RocksTables::Mode::kReadWrite);
    set_background_thread_count(0);
    for (uint64_t row_number = 0; count_logs(directory.get_path()) < 2; ++row_number) {
      const auto batch = std::make_shared<WriteBatch>();
      batch->mutations.push_back({Mutation::Kind::kPut, Table::kEpochs,
                                  row_number == 0 ? large_key : "row" + encode_number(row_number),
                                  std::string(1 << 20, 'x')});
      tables.write_batches(std::array<std::shared_ptr<const WriteBatch>, 1>{batch});
    }
    // SyncWAL() takes its third lock to record the closed log in the MANIFEST.
    int lock_count = 0;
    const std::function<void()> run_flush = [&] {
      if (++lock_count != 3) return;
      set_background_thread_count(1);
      // The preemption, in which the flushes would delete that log. They must wait for the sync instead.
      std::this_thread::sleep_for(2s);
    };
    lock_hook = &run_flush;
    tables.sync_writes();
    lock_hook = nullptr;
    set_background_thread_count(1);
    ASSERT_GE(lock_count, 3);
  }
  const RocksTables tables(directory.get_path(), RocksTables::Mode::kReadWrite);
  EXPECT_TRUE(tables.find_row(Table::kEpochs, large_key));
}

}  // namespace
}  // namespace clustermap::store
