#include <gtest/gtest.h>

#include <random>

#include "base/encoding.h"
#include "client/index/map_state.h"
#include "map/placement.h"
#include "unit/client/epoch_builder.h"
#include "unit/client/error_code.h"
#include "unit/records/store_support.h"

namespace clustermap::client {
namespace {

using namespace test;

// Changes a daemon, and renames, deletes or recreates pools 1 to 3. The pools exchange their names.
void write_random_changes(EpochBuilder& builder, std::mt19937& random) {
  const auto draw_class = [&] { return std::string(random() % 3, 'c'); };
  fb::DaemonT daemon = make_daemon(random() % 60, 3, 2);
  daemon.id = daemon.id % 20 * 9 + daemon.id / 20 * 3000;  // In several blocks and pages.
  daemon.device_class = draw_class();
  daemon.up = random() % 3 > 0;
  daemon.is_in = random() % 3 > 0;
  builder.write_record(make_key(daemon), random() % 5 > 0 ? std::optional(map::encode_record(daemon)) : std::nullopt);
  if (random() % 4 > 0) return;
  const auto rotation = random();
  for (PoolId id = 1; id <= 3; ++id) {
    fb::PoolT pool = make_pool(id, 64, 3, id - 1);
    pool.name = std::to_string((id + rotation) % 3);
    pool.device_class = draw_class();
    pool.placement_version = 1 + random() % 2;
    builder.write_record(make_key(pool), random() % 5 > 0 ? std::optional(map::encode_record(pool)) : std::nullopt);
  }
}

TEST(ClusterMapTest, IncrementalIndexesMatchRebuiltOnesAndStayImmutable) {
  std::mt19937 random(1);
  EpochBuilder builder;
  std::vector<ClusterMap> maps(1);
  std::vector<VerifiedEpochPtr> epochs = {std::make_shared<VerifiedEpoch>()};
  for (int iteration = 0; iteration < 2000; ++iteration) {
    write_random_changes(builder, random);
    maps.push_back(advance_map(maps.back(), epochs.emplace_back(builder.seal_delta())));
  }
  for (const ClusterMap& actual : maps) {
    const ClusterMap expected = advance_map({}, epochs[actual.get_epoch()]);
    for (const char* pool_name : {"0", "1", "2"}) {
      ASSERT_EQ(actual.find_pool(pool_name).has_value(), expected.find_pool(pool_name).has_value());
      if (!expected.find_pool(pool_name)) continue;
      const Location location = actual.locate_object(pool_name, actual.get_hash());
      const Location expected_location = expected.locate_object(pool_name, actual.get_hash());
      ASSERT_EQ(location.daemons, expected_location.daemons);
      ASSERT_EQ(location.up, expected_location.up);
    }
  }
}

TEST(ClusterMapTest, FindsTheAttributesOfAPoolByItsName) {
  EpochBuilder builder;
  fb::PoolT pool = make_pool(7, 64, 3, 0);
  pool.name = "volumes";
  builder.write_record(make_key(pool), map::encode_record(pool));
  for (const char* key : {"b", "a"}) {
    fb::AttributeT attribute;
    attribute.version = 5;
    attribute.scope = "pool:7";
    attribute.key = attribute.value = key;
    builder.write_record("t/attribute/pool:7/" + attribute.key, map::encode_record(attribute));
  }
  const ClusterMap map = advance_map({}, builder.seal_delta());
  EXPECT_EQ(map.find_attribute("pool:volumes", "b").value_or(Attribute()).version, 5);
  EXPECT_FALSE(map.find_attribute("pool:volumes", "c"));
  EXPECT_TRUE(map.list_attributes("pool:7").empty());
  const std::vector<Attribute> attributes = map.list_attributes("pool:volumes");
  ASSERT_EQ(attributes.size(), 2);
  EXPECT_EQ(attributes[0].key + attributes[1].value, "ab");
}

// The expected placement comes from a Topology in private memory, without any index.
void expect_correct_placement(const ClusterMap& actual, const RecordSet& records) {
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const fb::Pool& pool = *map::decode_record<fb::Pool>(value);
    const Location location = actual.locate_object(pool.name()->str(), actual.get_hash());
    const auto expected =
        map::locate_pg(records, map::Topology(records, map::to_view(pool.device_class())), pool, location.pg);
    EXPECT_EQ(std::tie(location.daemons, location.up), std::tie(expected->daemons, expected->up));
    return true;
  });
}

TEST(ClusterMapTest, MapsOfAStoreHaveTheirIndexesInEveryGenerationAndCanBeAdvanced) {
  std::mt19937 random(2);
  EpochBuilder builder;
  ClusterMap written_map;
  ClusterMap read_map;
  StoreWriter writer;
  std::optional<StoreReader> reader;
  for (int iteration = 0; iteration < 6000 && !HasFailure(); ++iteration) {
    write_random_changes(builder, random);
    const bool is_fenced = iteration % 3 == 0;
    builder.write_record(map::make_address_blocklist_key("192.0.2.0/24"), is_fenced ? std::optional("") : std::nullopt);
    for (const char* key : {"t/large", "p/large", "a/large"}) {
      if (random() % 2 == 0) builder.write_record(key, std::string(5000, 'x'));
    }
    const VerifiedEpochPtr epoch = builder.seal_delta();
    if (iteration % 101 == 0) writer.revoke_generation();
    written_map = advance_map(written_map, epoch);
    if (writer.publish_epoch(written_map.get_state().contents) || reader->is_retired()) reader = open_reader(writer);

    VerifiedEpoch successor{read_map.get_state().contents, epoch->delta};
    read_map = make_map(*reader->open_epoch(writer.encode_roots()));
    expect_correct_placement(read_map, epoch->state.records);
    ASSERT_EQ(get_prefix_lengths(read_map.get_state().contents.records).has_entries(false, 24), is_fenced);
    if (iteration % 20 != 0) continue;
    const ClusterMap previous = make_map(successor.state);
    ASSERT_TRUE(apply_delta(successor.state, *successor.delta));
    expect_correct_placement(advance_map(previous, std::make_shared<VerifiedEpoch>(successor)), epoch->state.records);
  }
}

TEST(ClusterMapTest, IndexedBlocklistMatchesUnindexedLookup) {
  std::mt19937 random(1);
  const auto draw_address = [&] {
    return map::IpAddress{.is_ipv6 = random() % 2 == 0, .bytes = {static_cast<uint8_t>(random())}};
  };
  const std::string raw_key(32, 'k');
  EpochBuilder builder;
  builder.put_object(make_client("vm", raw_key, {}));
  ClusterMap current_map;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const std::string range = map::format_address_range(map::make_address_range(draw_address(), random() % 4));
    builder.write_record(map::make_address_blocklist_key(range), random() % 4 == 0 ? std::optional("") : std::nullopt);
    const auto epoch = iteration % 100 == 0 ? builder.seal_snapshot() : builder.seal_delta();
    current_map = advance_map(current_map, epoch);
    const map::IpAddress address = draw_address();
    const ClientCredentials client{"vm", "i", encode_base64(raw_key), map::format_ip_address(address)};
    ASSERT_EQ(current_map.authorize_client(client, 1, Access::kRead) == AccessDecision::kBlocklisted,
              map::is_address_blocklisted(epoch->state.records, address));
  }
}

TEST(ClusterMapTest, MalformedRecordFailsOnlyItsDependents) {
  EpochBuilder builder;
  builder.put_object(make_daemon(0));
  builder.put_object(make_pool(1, 8, 1));
  builder.write_record(map::make_daemon_key(1), "malformed");
  builder.write_record(map::make_pool_key(2), "malformed");
  const ClusterMap map = advance_map({}, builder.seal_snapshot());
  EXPECT_EQ(map.locate_object(1, "object").primary, 0U);
  EXPECT_EQ(map.list_daemons().size(), 1U);
  EXPECT_EQ(map.list_pools().size(), 1U);
  EXPECT_EQ(catch_error_code([&] { map.find_daemon(1); }), "malformed_record");
  EXPECT_EQ(catch_error_code([&] { map.locate_pg(2, 0); }), "malformed_record");
  EXPECT_EQ(catch_error_code([&] { map.locate_pg(1, 8); }), "invalid_argument");
  EXPECT_EQ(catch_error_code([&] { map.locate_object("absent", "object"); }), "not_found");
}

TEST(ClusterMapTest, AuthorizesByKeyBlocklistAndGrant) {
  const std::string raw_key(32, 'k');
  const std::string key = encode_base64(raw_key);
  EpochBuilder builder;
  builder.put_object(make_client("vm", raw_key, {{1, 1}}));
  builder.put_object(fb::BlocklistEntryT{.address = "10.9.0.0/16"});
  builder.put_object(fb::BlocklistEntryT{.client = "vm", .instance_id = "fenced"});
  const ClusterMap map = advance_map({}, builder.seal_snapshot());
  using enum AccessDecision;
  EXPECT_EQ(map.authorize_client({"vm", "i", key, "10.0.0.1"}, 1, Access::kRead), kAllowed);
  EXPECT_EQ(map.authorize_client({"vm", "i", key, "10.0.0.1"}, 1, Access::kReadWrite), kForbidden);
  EXPECT_EQ(map.authorize_client({"vm", "i", key, "10.0.0.1"}, 2, Access::kRead), kForbidden);
  EXPECT_EQ(map.authorize_client({"vm", "i", "?", "10.0.0.1"}, 1, Access::kRead), kUnauthenticated);
  EXPECT_EQ(map.authorize_client({"vm", "fenced", key, "10.0.0.1"}, 1, Access::kRead), kBlocklisted);
  EXPECT_EQ(map.authorize_client({"vm", "i", key, "[::ffff:10.9.1.1]:4000"}, 1, Access::kRead), kBlocklisted);
  EXPECT_THROW(std::ignore = map.authorize_client({"vm", "i", key, ""}, 1, Access::kRead), ClientError);
}

}  // namespace
}  // namespace clustermap::client
