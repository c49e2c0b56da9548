#include "canary/probes.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "canary/index_checker.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "os/system_call.h"
#include "protocol/past_epoch.h"
#include "protocol/quarantine.h"

namespace clustermap::canary {
namespace {

using std::chrono::milliseconds;

// A search only names the record of a map that has already failed, and an endless loop costs it this limit ten times.
constexpr milliseconds kSearchCpuLimit{100};

// A map of a pool that uses all daemons, and of at most one other record.
class SingleRecordMap final : public RecordReader {
 public:
  explicit SingleRecordMap(const pb::Write* write) : write_(write) {}

  std::optional<std::string_view> find_record(std::string_view key) const override {
    if (write_ != nullptr && key == write_->key()) return write_->value();
    return std::nullopt;
  }

  void scan_records(std::string_view prefix, std::string_view /*first_key*/, const Visitor& visitor) const override {
    if (prefix == map::kPoolPrefix) visitor(prefix, get_pool());
    if (write_ != nullptr && write_->key().starts_with(prefix)) visitor(write_->key(), write_->value());
  }

 private:
  static const std::string& get_pool() {
    static const std::string value = map::encode_record([] {
      fb::PoolT pool;
      pool.name = "canary";
      return pool;
    }());
    return value;
  }

  const pb::Write* write_;
};

// Continues at `next_index`, which names the record after a failure.
void index_each_record(const Writes& writes, volatile int& next_index) {
  const SingleRecordMap empty_map(nullptr);
  const IndexChecker empty_checker(empty_map);
  pb::EpochDelta delta;
  pb::Write& write = *delta.add_writes();
  for (; next_index < writes.size(); next_index = next_index + 1) {
    write = writes[next_index];
    IndexChecker(empty_checker).check_delta(delta, empty_map, SingleRecordMap(&write));
  }
}

}  // namespace

bool try_run_child(const std::function<void()>& process, milliseconds cpu_limit) {
  const pid_t process_id = check_system_call(fork(), "fork");
  if (process_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    prctl(PR_SET_DUMPABLE, 0);
    try {
      enable_quarantine("/dev/null", QuarantineScope::kSubscriber);  // For its CPU timer.
      run_indexing(process, cpu_limit);
    } catch (...) {
      _exit(1);
    }
    _exit(0);
  }
  int wait_status = 0;
  check_system_call(TEMP_FAILURE_RETRY(waitpid(process_id, &wait_status, 0)), "waitpid");
  return wait_status == 0;
}

std::optional<std::string> find_poison_key(const EpochState& state) {
  const auto index_all = [&] { IndexChecker{state.records}; };
  if (try_run_child(index_all) || try_run_child(index_all)) return std::nullopt;

  std::vector<std::string_view> keys{""};
  state.records.scan_records({}, {}, [&](std::string_view key, std::string_view) {
    keys.push_back(key);
    return true;
  });
  const auto passes_through = [&](std::string_view last_key) {
    const auto is_skipped = [last_key](std::string_view key, std::string_view) { return key > last_key; };
    return try_run_child([&] { IndexChecker{state.records, is_skipped}; }, kSearchCpuLimit);
  };
  return std::string(*std::partition_point(keys.begin(), keys.end() - 1, passes_through));
}

pb::WriteSet list_poison_records(const pb::HistoryPage& page) {
  const pb::WriteSet records = list_page_records(page);
  const Writes& writes = records.writes();

  void* const memory = mmap(nullptr, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
  const std::shared_ptr<int> next_index(static_cast<int*>(memory), [](int* page) { munmap(page, sizeof *page); });
  pb::WriteSet poison_records;
  std::optional<int> failed_index;
  while (*next_index < writes.size()) {
    if (try_run_child([&] { index_each_record(writes, *next_index); }) || *next_index == writes.size()) break;
    if (std::exchange(failed_index, *next_index) == *next_index) *poison_records.add_writes() = writes[(*next_index)++];
  }
  return poison_records;
}

}  // namespace clustermap::canary
