// Compares the shared store with LMDB on tmpfs, on records like those of the reference map. Both maintain the digests
// of the epoch hash. Usage: store-benchmark [SCALE]
#include <fmt/format.h>
#include <lmdb.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <numeric>
#include <random>

#include "unit/records/store_support.h"

namespace {

using namespace clustermap;
using Clock = std::chrono::steady_clock;
using Change = std::pair<std::string_view, std::string_view>;

constexpr size_t kWritesPerEpoch = 2;
constexpr size_t kEpochCount = 100'000;
// One minute at 100 epochs per second.
constexpr size_t kHeldEpochCount = 6000;
constexpr size_t kLookupCount = 1'000'000;

size_t get_allocated_bytes(int descriptor) {
  struct stat status{};
  fstat(descriptor, &status);
  return status.st_blocks * 512;
}

class OwnStore {
 public:
  static constexpr const char* kName = "shared_store";

  void write_epoch(std::span<const Change> changes) {
    for (const auto& [key, value] : changes) state_.records.put_record(key, value);
    ++state_.epoch;
    if (writer_.publish_epoch(state_)) reader_.reset();
  }
  void hold_newest_epoch() {
    if (!reader_) reader_ = test::open_reader(writer_);
    reader_->read_newest_epoch(held_);
  }
  void release_epoch() { held_ = {}; }
  std::string_view find_value(std::string_view key) const { return held_.records.find_record(key).value(); }
  size_t get_memory_bytes() const {
    size_t byte_count = 0;
    for (const int descriptor : writer_.get_generation()->get_descriptors(kAllSections)) {
      byte_count += get_allocated_bytes(descriptor);
    }
    return byte_count;
  }

 private:
  EpochState state_;
  StoreWriter writer_;
  std::optional<StoreReader> reader_;
  EpochState held_;
};

class LmdbStore {
 public:
  static constexpr const char* kName = "lmdb";

  // With MDB_NOLOCK in `flags` there is no reader table, which is the only mode in which a reader writes nothing.
  explicit LmdbStore(unsigned flags = 0) {
    const std::string path = fmt::format("/dev/shm/store-benchmark-{}", getpid());
    check_result(mdb_env_create(&environment_));
    check_result(mdb_env_set_mapsize(environment_, size_t{16} << 30));
    check_result(
        mdb_env_open(environment_, path.c_str(), flags | MDB_NOSUBDIR | MDB_NOSYNC | MDB_WRITEMAP | MDB_NOTLS, 0600));
    for (const std::string& file : {path, path + "-lock"}) std::filesystem::remove(file);
  }
  LmdbStore(const LmdbStore&) = delete;
  ~LmdbStore() {
    release_epoch();
    mdb_env_close(environment_);
  }

  void write_epoch(std::span<const Change> changes) {
    MDB_txn* transaction = nullptr;
    check_result(mdb_txn_begin(environment_, nullptr, 0, &transaction));
    check_result(mdb_dbi_open(transaction, nullptr, 0, &database_));
    for (const auto& [key, value] : changes) {
      MDB_val key_bytes = to_bytes(key);
      MDB_val value_bytes = to_bytes(value);
      if (MDB_val previous; mdb_get(transaction, database_, &key_bytes, &previous) == 0)
        compute_sha256({key, to_text(previous)});
      compute_sha256({key, value});
      check_result(mdb_put(transaction, database_, &key_bytes, &value_bytes, 0));
    }
    check_result(mdb_txn_commit(transaction));
  }
  void hold_newest_epoch() {
    release_epoch();
    check_result(mdb_txn_begin(environment_, nullptr, MDB_RDONLY, &held_));
  }
  void release_epoch() { mdb_txn_abort(std::exchange(held_, nullptr)); }
  std::string_view find_value(std::string_view key) const {
    MDB_val key_bytes = to_bytes(key);
    MDB_val value;
    check_result(mdb_get(held_, database_, &key_bytes, &value));
    return to_text(value);
  }
  size_t get_memory_bytes() const {
    int descriptor = -1;
    check_result(mdb_env_get_fd(environment_, &descriptor));
    return get_allocated_bytes(descriptor);
  }

 private:
  static MDB_val to_bytes(std::string_view text) { return {text.size(), const_cast<char*>(text.data())}; }
  static std::string_view to_text(MDB_val bytes) { return {static_cast<char*>(bytes.mv_data), bytes.mv_size}; }
  static void check_result(int result) {
    if (result != 0) throw std::runtime_error(mdb_strerror(result));
  }

  MDB_env* environment_ = nullptr;
  MDB_dbi database_ = 0;
  MDB_txn* held_ = nullptr;
};

class Workload {
 public:
  explicit Workload(size_t scale) {
    for (size_t index = 0; index < 4000 * scale; ++index) keys_.push_back(fmt::format("t/daemon/{:010}", index));
    for (size_t index = 0; index < 60'000 * scale; ++index) keys_.push_back(fmt::format("a/client/vm-{}", index));
    for (size_t index = 0; index < 10'000 * scale; ++index) {
      keys_.push_back(fmt::format("p/override/{:010}/{:010}", index % 16, index / 16));
      keys_.push_back(fmt::format("a/block/ip/10.{}.{}.{}", index >> 16, (index >> 8) % 256, index % 256));
    }
    std::ranges::sort(keys_);
  }

  // Returns microseconds.
  static double measure_time(const auto& operation) {
    const auto start_time = Clock::now();
    operation();
    return std::chrono::duration<double, std::micro>(Clock::now() - start_time).count();
  }

  double load_records(auto& store) const {
    std::vector<Change> changes;
    changes.reserve(keys_.size());
    for (const std::string& key : keys_) changes.emplace_back(key, value_);
    return measure_time([&] { store.write_epoch(changes); });
  }

  // Returns the sorted times.
  std::vector<double> write_epochs(auto& store, size_t epoch_count) {
    std::vector<double> times;
    times.reserve(epoch_count);
    for (size_t count = 0; count < epoch_count; ++count) {
      std::array<Change, kWritesPerEpoch> changes;
      fmt::format_to(value_.begin(), "{}", random_());
      for (Change& change : changes) change = {draw_zipf_key(), value_};
      times.push_back(measure_time([&] { store.write_epoch(changes); }));
    }
    std::ranges::sort(times);
    return times;
  }

  // Returns true if no value of the held epoch changes during kHeldEpochCount epochs.
  bool try_hold_epoch(auto& store) {
    store.hold_newest_epoch();
    std::vector<std::pair<std::string_view, std::string>> values;
    values.reserve(keys_.size());
    for (const std::string& key : keys_) values.emplace_back(store.find_value(key), store.find_value(key));
    write_epochs(store, kHeldEpochCount);
    return std::ranges::all_of(values, [](const auto& value) { return value.first == value.second; });
  }

  template <typename Store>
  void run_benchmark() {
    Store store;
    const double load_time = load_records(store);
    const size_t initial_bytes = store.get_memory_bytes();
    if (!try_hold_epoch(store)) throw std::runtime_error("a held epoch changed");
    const size_t held_bytes = store.get_memory_bytes();
    store.release_epoch();
    const std::vector<double> times = write_epochs(store, kEpochCount);
    store.hold_newest_epoch();
    const double lookup_time = measure_time([&] {
      for (size_t count = 0; count < kLookupCount; ++count) {
        if (store.find_value(keys_[random_() % keys_.size()]).size() != value_.size())
          throw std::runtime_error("unexpected value");
      }
    });
    fmt::print(
        "{:<13} load {:.0f} ms, {:.1f} MB; epoch mean {:.1f} p50 {:.1f} p99 {:.1f} max {:.0f} us; lookup {:.0f} ns; "
        "growth under a held epoch {:.0f} bytes per epoch\n",
        Store::kName, load_time / 1e3, static_cast<double>(initial_bytes) / 1e6,
        std::reduce(times.begin(), times.end()) / kEpochCount, times[kEpochCount / 2], times[kEpochCount / 100 * 99],
        times.back(), lookup_time * 1e3 / kLookupCount,
        (static_cast<double>(held_bytes) - static_cast<double>(initial_bytes)) / kHeldEpochCount);
  }

 private:
  const std::string& draw_zipf_key() {
    const auto rank = static_cast<size_t>(std::pow(keys_.size(), std::generate_canonical<double, 53>(random_)));
    return keys_[rank * 7919 % keys_.size()];
  }

  std::vector<std::string> keys_;
  std::string value_ = std::string(96, 'v');
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace

int main(int argument_count, char** arguments) try {
  Workload workload(argument_count > 1 ? std::stoul(arguments[1]) : 1);
  for (int round = 0; round < 3; ++round) {
    workload.run_benchmark<OwnStore>();
    workload.run_benchmark<LmdbStore>();
  }
  LmdbStore unlocked_store(MDB_NOLOCK);
  workload.load_records(unlocked_store);
  fmt::print("lmdb without its reader table: a held epoch {}\n",
             workload.try_hold_epoch(unlocked_store) ? "stays unchanged" : "is overwritten");
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
