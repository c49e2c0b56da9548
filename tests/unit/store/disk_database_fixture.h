#pragma once

#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <future>

#include "store/disk_database.h"
#include "store/log_store.h"
#include "unit/store/test_store.h"

namespace clustermap::store {

namespace fs = std::filesystem;
using enum paxos::DiskVerdict;

class DiskDatabaseTest : public testing::Test {
 protected:
  DiskDatabase& open_database() {
    return database.emplace(
        directory, DiskDatabase::Handlers{.on_progress = [this](WriteProgress) { sync_promises.back().set_value(); },
                                          .on_failure = [](const std::exception_ptr&) {}});
  }

  // Opens the store, appends log entries with one fsync each, and closes it.
  void append_entries(int count) { append_entries(std::vector<size_t>(count, 1000)); }

  void append_entries(const std::vector<size_t>& payload_sizes) {
    WriteBuffer buffer(open_database());
    LogStore log(buffer);
    if (has_generation) buffer.put_row(Table::kState, kFormatVersionKey, encode_number(kGenerationFormatVersion));
    for (size_t index = log.load_state().entries.size(); const size_t payload_bytes : payload_sizes) {
      if (fs::exists(journal_file)) previous_journal = os::read_file(journal_file);
      pb::PaxosEntry entry;
      entry.set_index(++index);
      entry.set_payload(std::string(payload_bytes, 'x'));
      paxos::Write write{.entries = {std::make_shared<pb::PaxosEntry>(entry)}};
      write.state.mutable_sync_position()->set_write_sequence(index);
      write.state.mutable_sync_position()->set_member_id(directory.get_owner().member_id);
      log.write_state(write);
      buffer.request_sync(index % 2 == 0 ? Sync::kImmediate : Sync::kDeferred);
      const std::future<void> sync_result = sync_promises.emplace_back().get_future();
      buffer.submit_batch();
      ASSERT_EQ(sync_result.wait_for(std::chrono::minutes(1)), std::future_status::ready);
    }
    database.reset();
  }

  size_t count_entries() {
    WriteBuffer buffer(*database);
    return LogStore(buffer).load_state().entries.size();
  }

  fs::path find_largest_file(std::string_view extension) const {
    std::pair<uintmax_t, fs::path> largest;
    for (const auto& file : fs::directory_iterator(directory.get_store_path())) {
      if (file.path().extension() == extension) largest = std::max(largest, {file.file_size(), file.path()});
    }
    return largest.second;
  }

  // Removes the end of the write-ahead log, and with it the records that overlap it.
  void truncate_log(size_t removed_bytes = 10) const {
    const fs::path file = find_largest_file(".log");
    fs::resize_file(file, os::read_file(file).find_last_not_of('\0') + 1 - removed_bytes);
  }

  fs::path find_manifest() const {
    const std::string name = os::read_file(directory.get_store_path() / "CURRENT");
    return directory.get_store_path() / name.substr(0, name.find('\n'));
  }

  void copy_open_store(const fs::path& source) const {
    fs::remove_all(directory.get_store_path());
    fs::create_directories(directory.get_store_path());
    for (const fs::path& file : fs::directory_iterator(source)) {
      std::error_code error;  // A background thread may delete an obsolete file.
      fs::copy(file, directory.get_store_path(), error);
    }
  }

  static void overwrite_bytes(const fs::path& file, std::streamoff offset) {
    std::fstream(file).seekp(offset) << "damage";
  }

  static void run_without_space(const std::function<void()>& work, rlim_t max_file_bytes = 0) {
    rlimit original_limit{};
    getrlimit(RLIMIT_FSIZE, &original_limit);
    const rlimit limit{max_file_bytes, original_limit.rlim_max};
    std::signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &limit);
    const absl::Cleanup restorer = [&] { setrlimit(RLIMIT_FSIZE, &original_limit); };
    work();
  }

  test::TemporaryDirectory root;
  DataDirectory directory{root.get_path() / "data", root.get_path()};
  const fs::path journal_file = root.get_path() / MemberJournal::kFileName;
  bool has_generation = true;    // Without one, the member keeps the files of release 0.5.
  std::string previous_journal;  // Before the last entry.
  std::deque<std::promise<void>> sync_promises;
  std::optional<DiskDatabase> database;
};

}  // namespace clustermap::store
