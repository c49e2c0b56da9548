// Times the client library's snapshot load, per-epoch work and lookups, on the reference map and at 10 times its size.
// It excludes the network and TLS. Times are process CPU time, so they include the cache's background snapshots.
#include <fmt/core.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <random>
#include <thread>

#include "base/encoding.h"
#include "client/cache/map_cache.h"
#include "client/past/past_maps.h"
#include "client/subscription/map_source.h"
#include "map/acting_sets.h"
#include "temporary_directory.h"
#include "unit/client/epoch_builder.h"
#include "unit/records/store_support.h"

namespace {

using namespace clustermap;
using namespace clustermap::client;

constexpr uint32_t kPoolCount = 16;
// Enough for several cache snapshots at each scale.
constexpr uint32_t kEpochCount = 50'000;
constexpr uint32_t kLookupCount = 100'000;
constexpr size_t kThreadCount = 8;

int64_t get_resident_bytes() {
  int64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * sysconf(_SC_PAGESIZE);
}

class Benchmark {
 public:
  explicit Benchmark(uint32_t scale) : scale_(scale) {
    test::EpochBuilder builder;
    for (PoolId id = 1; id <= kPoolCount; ++id) builder.put_object(test::make_pool(id, 8192 * scale, 3));
    for (DaemonId id = 0; id < 4000 * scale; ++id) builder.put_object(make_daemon(id));
    for (uint32_t index = 0; index < 60'000 * scale; ++index) builder.put_object(make_client(index));
    for (uint32_t index = 0; index < 10'000 * scale; ++index) put_override_and_fence(builder, index);
    builder.put_object(test::make_client("reader", std::string(32, 'k'), {{1, 1}}));
    MapCache(directory_.get_path(), "boot").store_epoch(*builder.seal_snapshot());
    // 200 commands/s, sealed every 50 ms, are 10 writes per epoch.
    for (uint32_t epoch = 0; epoch < kEpochCount; ++epoch) {
      for (int count = 0; count < 3; ++count) builder.put_object(make_daemon(draw_index(4000)));
      for (int count = 0; count < 3; ++count) builder.put_object(make_client(draw_index(60'000)));
      for (int count = 0; count < 2; ++count) put_override_and_fence(builder, draw_index(10'000));
      deltas_.push_back(builder.seal_delta()->delta->get_bytes());
    }
  }

  void run() {
    MapCache cache(directory_.get_path(), "boot");
    run_agent(cache.load_epoch(kPublishedSections));
    ClusterMap map;
    PastMaps past_maps([](const pb::HistoryQuery&) {});
    past_maps.record_map(map);
    initial_resident_bytes_ = get_resident_bytes();
    measure_operation("load_snapshot", 1,
                      [&](uint32_t) { map = advance_map(map, cache.load_epoch(kPublishedSections)); });
    measure_operation("epoch_with_cache_and_locate", kEpochCount, [&](uint32_t index) {
      const VerifiedEpochPtr epoch = verify_next_epoch(map.get_state().contents, index);
      cache.store_epoch(*epoch);
      map = advance_map(map, epoch);
      past_maps.record_map(map);
      check_result(cache.try_raise_mark(map.get_epoch(), false) && cache.get_error().empty());
      check_result(map.locate_object("pool1", "object").daemons.size() == 3);
    });
    measure_operation("rebuild_indexes", 20, [&](uint32_t) {
      map = advance_map({}, std::make_shared<VerifiedEpoch>(map.get_state().contents));
    });
    for (const auto& [name, lookup_map] :
         {std::pair("locate_object", map), std::pair("locate_object_during_backfill", add_acting_sets(map))}) {
      measure_operation(name, kLookupCount, [&](uint32_t index) {
        check_result(lookup_map.locate_object("pool1", std::to_string(index)).daemons.size() == 3);
      });
    }
    for (const char* address : {"192.0.2.7", "2001:db8:1:2:3:4:5:7"}) {
      const ClientCredentials client{"reader", "instance", encode_base64(std::string(32, 'k')), address};
      measure_operation(fmt::format("authorize_client({})", address), kLookupCount, [&](uint32_t) {
        check_result(map.authorize_client(client, 1, Access::kRead) == AccessDecision::kAllowed);
      });
    }
  }

 private:
  // Gives one PG in seven of pool 1 a temporary acting set, as the mark-out of a rack does.
  ClusterMap add_acting_sets(const ClusterMap& base_map) const {
    EpochState state = base_map.get_state().contents;
    for (uint32_t pg = 0; pg < 8192 * scale_; pg += 7) {
      const std::string key = map::make_acting_group_key(1, pg);
      map::ActingSet set{.pg = pg, .daemons = base_map.locate_pg(1, pg).daemons};
      set.daemons[0] = pg % 4000;
      const auto group =
          map::apply_acting_changes(map::find_decoded<fb::ActingGroup>(state.records, key), 1, {&set, 1});
      state.records.put_record(key, map::encode_record(*group));
    }
    return advance_map({}, std::make_shared<VerifiedEpoch>(state));
  }

  VerifiedEpochPtr verify_next_epoch(const EpochState& state, uint32_t index) const {
    auto epoch = std::make_shared<VerifiedEpoch>(state);
    epoch->delta = Delta::parse_bytes(deltas_[index]);
    get_value_or_throw(apply_delta(epoch->state, *epoch->delta));
    return epoch;
  }

  // An agent's work for each epoch, and that of a subscriber that is attached to it.
  void run_agent(VerifiedEpochPtr epoch) {
    initial_resident_bytes_ = get_resident_bytes();
    ClusterMap map = advance_map({}, epoch);
    StoreWriter writer;
    MapSource source;
    uint32_t delta_index = 0;
    const auto publish_next_epoch = [&] {
      epoch = verify_next_epoch(epoch->state, delta_index++);
      map = advance_map(map, epoch);
      return writer.publish_epoch(map.get_state().contents);
    };
    measure_operation("publish_snapshot", 1, [&](uint32_t) { writer.publish_epoch(map.get_state().contents); });
    measure_operation("publish_epoch", kEpochCount - 1000, [&](uint32_t) { publish_next_epoch(); });
    measure_operation("revoke_generation_and_publish", 2, [&](uint32_t) {
      writer.revoke_generation();
      publish_next_epoch();
    });
    measure_operation("attach_and_locate", 100, [&](uint32_t) {
      source.attach_reader(test::open_reader(writer));
      check_result(source.get_map().locate_object("pool1", "object").daemons.size() == 3);
    });
    compare_with_saved_map("attached", source, [&] {
      if (publish_next_epoch()) source.attach_reader(test::open_reader(writer));
    });
    compare_with_saved_map("direct", source, [&] {
      publish_next_epoch();
      source.publish_map(map);
    });
  }

  // Threads locate objects in a saved map and through get_map(), alternately, while 100 epochs per second arrive.
  void compare_with_saved_map(std::string_view name, const MapSource& source,
                              const std::function<void()>& publish_next_epoch) const {
    const auto count_lookups = [&](const std::function<Location(const std::string&)>& locate_object) {
      std::atomic<uint64_t> total_count = 0;
      std::array<std::jthread, kThreadCount> threads;
      for (std::jthread& thread : threads) {
        thread = std::jthread([&](const std::stop_token& stop_token) {
          uint64_t count = 0;
          while (!stop_token.stop_requested()) check_result(locate_object(std::to_string(++count)).daemons.size() == 3);
          total_count += count;
        });
      }
      for (int count = 0; count < 50; ++count) {
        publish_next_epoch();
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
      }
      for (std::jthread& thread : threads) thread.request_stop();
      threads = {};
      return static_cast<double>(total_count);
    };
    for (int round = 0; round < 3; ++round) {
      publish_next_epoch();
      const ClusterMap saved_map = source.get_map();
      const double saved_count =
          count_lookups([&](const auto& object) { return saved_map.locate_object("pool1", object); });
      const double count =
          count_lookups([&](const auto& object) { return source.get_map().locate_object("pool1", object); });
      fmt::print("scale={} operation=get_map_and_locate({}) threads={} ratio_to_saved_map={:.2f}\n", scale_, name,
                 kThreadCount, count / saved_count);
    }
  }

  static void check_result(bool is_correct) {
    if (!is_correct) throw std::runtime_error("an operation returned an unexpected result");
  }

  void measure_operation(std::string_view name, uint32_t count, const std::function<void(uint32_t)>& operation) const {
    const std::clock_t start_time = std::clock();
    for (uint32_t index = 0; index < count; ++index) operation(index);
    const double mean_us = static_cast<double>(std::clock() - start_time) * 1e6 / CLOCKS_PER_SEC / count;
    fmt::print("scale={} operation={} mean_us={:.2f} resident_mib={}\n", scale_, name, mean_us,
               (get_resident_bytes() - initial_resident_bytes_) >> 20);
  }

  uint32_t draw_index(uint64_t reference_count) { return random_() % (reference_count * scale_); }

  std::vector<uint8_t> draw_key() {
    std::vector<uint8_t> key(32);
    for (uint8_t& byte : key) byte = random_();
    return key;
  }

  fb::DaemonT make_daemon(DaemonId id) {
    fb::DaemonT daemon = test::make_daemon(id);
    daemon.weight += random_() % test::kUnitWeight;
    daemon.public_key = draw_key();
    daemon.addresses = {"192.0.2.1:6800"};
    return daemon;
  }

  fb::ClientT make_client(uint32_t index) {
    fb::ClientT client;
    client.name = fmt::format("vm-{}", index);
    client.public_keys = draw_key();
    client.grants = {{1, 3}};
    return client;
  }

  // One fence in 16 is a range.
  void put_override_and_fence(test::EpochBuilder& builder, uint32_t index) {
    const DaemonId id = draw_index(3600);
    builder.put_object(test::make_override(1 + index % kPoolCount, index / kPoolCount, {id, id + 200, id + 400}));
    const std::string address = fmt::format("10.{}.{}.{}", index >> 16, (index >> 8) % 256, index % 256);
    builder.put_object(fb::BlocklistEntryT{.version = id, .address = index % 16 == 0 ? address + "/30" : address});
  }

  uint32_t scale_;
  std::mt19937 random_{1};
  test::TemporaryDirectory directory_;
  std::vector<std::string> deltas_;
  int64_t initial_resident_bytes_ = 0;
};

// One process of the simulator polls this many subscribers, each with its own mappings.
void measure_polling() {
  constexpr size_t kAgentCount = 270;
  constexpr size_t kReaderCount = 30 * kAgentCount;
  constexpr int kRoundCount = 200;
  EpochState state;
  for (const char* key : {"t/", "p/", "a/"}) state.records.put_record(key, "");
  std::vector<StoreWriter> writers(kAgentCount);
  for (StoreWriter& writer : writers) writer.publish_epoch(state);
  std::vector<std::unique_ptr<MapSource>> sources;
  sources.reserve(kReaderCount);
  for (size_t index = 0; index < kReaderCount; ++index) {
    sources.emplace_back(std::make_unique<MapSource>())->attach_reader(test::open_reader(writers[index / 30]));
  }
  for (const bool has_new_epoch : {true, false}) {
    std::clock_t total_time = 0;
    for (int round = 0; round < kRoundCount; ++round) {
      state.epoch = state.epoch + (has_new_epoch ? 1 : 0);
      state.hash = state.parent_hash = compute_epoch_hash(state.epoch, state.digests);
      for (StoreWriter& writer : writers) {
        if (has_new_epoch) writer.publish_epoch(state);
      }
      const std::clock_t start_time = std::clock();
      for (const auto& source : sources) {
        if (source->get_map().get_epoch() != state.epoch) throw std::runtime_error("a reader has an unexpected epoch");
      }
      total_time += std::clock() - start_time;
    }
    fmt::print("readers={} operation=get_map has_new_epoch={} mean_ns={:.0f}\n", kReaderCount, has_new_epoch,
               static_cast<double>(total_time) * 1e9 / CLOCKS_PER_SEC / kRoundCount / kReaderCount);
  }
}

}  // namespace

int main() try {
  measure_polling();
  for (const uint32_t scale : {1, 10}) Benchmark(scale).run();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
