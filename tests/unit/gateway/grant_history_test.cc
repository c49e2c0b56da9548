#include "gateway/barrier/grant_history.h"

#include <gmock/gmock.h>

#include <random>

#include "map/keys.h"
#include "map/racks.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

using testing::ElementsAre;
using testing::Optional;

constexpr uint64_t kMaxReplyEpochCount = 7;

class GrantHistoryTest : public testing::Test {
 protected:
  GrantHistoryTest() { history.handle_snapshot(state); }

  void write_client(const std::string& name, const std::optional<std::string>& value) {
    pb::EpochDelta& delta = deltas[++state.epoch];
    delta.set_epoch(state.epoch);
    add_write(*delta.mutable_writes(), map::make_client_key(name), value);
    apply_writes(state.records, delta.writes());
    past_records[state.epoch] = state.records;
    history.handle_delta(state, delta);
  }

  void grant_pools(const std::string& name, const std::set<PoolId>& pool_ids, const std::string& host = "",
                   const std::set<PoolId>& namespace_pool_ids = {}, const std::string& site = "east") {
    fb::ClientT client;
    for (const PoolId id : namespace_pool_ids) {
      client.namespaces.push_back(
          std::make_unique<fb::NamespaceGrantT>(fb::NamespaceGrantT{.pool_id = id, .name = "disk", .access = 3}));
    }
    if (!host.empty()) {
      client.is_assigned = true;
      client.instance_ids = {"a"};
      fb::InstanceLocationT& location = *client.locations.emplace_back(std::make_unique<fb::InstanceLocationT>());
      location.instance_id = "a";
      location.host = host;
      location.site = site;
    }
    client.name = name;
    client.public_keys = {0};
    for (const PoolId id : pool_ids) client.grants.emplace_back(id, 3);
    write_client(name, map::encode_record(client));
  }

  void answer_request(const pb::ReplicaRequest& request, const ReplicaClient::ReplyHandler& on_reply) {
    const pb::HistoryQuery& query = request.get_epochs();
    pb::ReplicaEvent reply;
    pb::HistoryPage& page = *reply.mutable_epochs();
    page.set_oldest_epoch(oldest_epoch);
    const uint64_t count =
        query.first_epoch() < oldest_epoch ? 0 : std::min<uint64_t>(query.limit(), kMaxReplyEpochCount);
    for (uint64_t epoch = query.first_epoch(); epoch < query.first_epoch() + count; ++epoch) {
      if (!query.rewinds()) {
        *page.add_deltas() = deltas.at(epoch);
        continue;
      }
      const std::string& key = deltas.at(epoch).writes(0).key();
      pb::WriteSet write_set;
      add_write(*write_set.mutable_writes(), key, past_records[epoch - 1].find_record(key));
      page.add_previous_records(write_set.SerializeAsString());
      page.set_rewound_count(count);
    }
    on_reply(reply);
  }

  std::optional<std::set<PoolId>> find_pools(const std::string& name, EpochNumber first_epoch) const {
    return history.find_granted_pools({&name, 1}, first_epoch);
  }

  std::optional<std::set<PoolId>> find_location_pools(const std::string& scope, EpochNumber first_epoch) {
    return history.find_location_pools({&scope, 1}, first_epoch);
  }

  GrantHistory make_history(size_t max_grant_count) {
    return GrantHistory([this](const auto& request, const auto& on_reply) { answer_request(request, on_reply); },
                        max_grant_count);
  }

  EpochState state;
  std::map<uint64_t, pb::EpochDelta> deltas;
  std::map<uint64_t, RecordSet> past_records;
  uint64_t oldest_epoch = 1;
  GrantHistory history = make_history(1000);
};

TEST_F(GrantHistoryTest, LocationHasTheCurrentAndWithdrawnPoolsOfItsClients) {
  grant_pools("vm", {1});
  grant_pools("vm", {2}, "h1");
  grant_pools("neighbor", {3}, "h2");
  grant_pools("neighbor", {4}, "h2");
  const EpochNumber fence_epoch = state.epoch;
  EXPECT_THAT(find_location_pools("host:h1", 1), Optional(ElementsAre(1, 2)));
  EXPECT_THAT(find_location_pools("host:h1", 2), Optional(ElementsAre(2)));
  EXPECT_THAT(find_location_pools("site:east", 3), Optional(ElementsAre(2, 3, 4)));
  EXPECT_EQ(find_location_pools("host:typo", 1), std::nullopt);

  grant_pools("added", {5}, "h1");
  EXPECT_THAT(find_location_pools("host:h1", 2), Optional(ElementsAre(2, 5)));
  grant_pools("vm", {2}, "h2");
  EXPECT_THAT(find_location_pools("host:h1", 2), Optional(ElementsAre(2, 5)));
  EXPECT_THAT(find_location_pools("site:east", fence_epoch), Optional(ElementsAre(2, 4, 5)));
  history.handle_snapshot(state);
  EXPECT_EQ(find_location_pools("site:east", fence_epoch), std::nullopt);
}

TEST_F(GrantHistoryTest, AClientAndItsHostHaveThePoolsOfItsCurrentAndDetachedNamespaces) {
  grant_pools("vm", {3}, "h1", {1, 2});
  grant_pools("vm", {3}, "h1", {2});
  EXPECT_THAT(find_pools("vm", 1), Optional(ElementsAre(1, 2, 3)));
  EXPECT_THAT(find_pools("vm", 2), Optional(ElementsAre(2, 3)));
  EXPECT_THAT(find_location_pools("host:h1", 1), Optional(ElementsAre(1, 2, 3)));
  EXPECT_THAT(find_location_pools("host:h1", 2), Optional(ElementsAre(2, 3)));
}

TEST_F(GrantHistoryTest, LocationHasThePoolsOfAClientThatLeftWhileADaemonMayMissItsDeparture) {
  grant_pools("vm", {1});
  grant_pools("vm", {2}, "h1");
  grant_pools("neighbor", {3}, "h1");
  grant_pools("vm", {2}, "h2");
  const EpochNumber departure_epoch = state.epoch;
  grant_pools("other", {4}, "h2");
  write_client("other", std::nullopt);
  write_client("neighbor", std::nullopt);
  for (const bool reads_history : {false, true}) {
    if (reads_history) {
      history.handle_snapshot(state);
      history.extend_to_epoch(1);
    }
    EXPECT_THAT(find_location_pools("host:h1", 1), Optional(ElementsAre(1, 2, 3)));
    EXPECT_THAT(find_location_pools("host:h1", departure_epoch - 1), Optional(ElementsAre(2, 3)));
    EXPECT_THAT(find_location_pools("host:h1", departure_epoch), Optional(ElementsAre(3)));
  }
}

TEST_F(GrantHistoryTest, EveryLocationHasThePoolsOfAWriterWhileThatHadNoLocation) {
  grant_pools("neighbor", {1}, "h1");
  grant_pools("reassigned", {2});
  grant_pools("revoked", {3});
  EXPECT_THAT(find_location_pools("host:h1", state.epoch), Optional(ElementsAre(1, 2, 3)));
  grant_pools("reassigned", {2}, "h2");
  write_client("revoked", std::nullopt);
  for (const bool reads_history : {false, true}) {
    if (reads_history) {
      history.handle_snapshot(state);
      history.extend_to_epoch(1);
    }
    EXPECT_THAT(find_location_pools("host:h1", state.epoch - 2), Optional(ElementsAre(1, 2, 3)));
    EXPECT_THAT(find_location_pools("host:h1", state.epoch), Optional(ElementsAre(1)));
  }
  write_client("broken", "undecodable");
  EXPECT_EQ(find_location_pools("host:h1", state.epoch), std::nullopt);
}

TEST_F(GrantHistoryTest, SiteHasThePoolsOfEachHostThatIsInNoOtherSite) {
  for (const auto& [host, site] : {std::pair{"joined", "west"}, {"other", "north"}}) {
    state.records.put_record(map::make_rack_key(host), map::encode_record(fb::RackT{.name = host, .site = site}));
    state.records.put_record(map::make_agent_key(host),
                             map::encode_record(fb::AgentT{.host = host, .public_key = {0}, .rack = host}));
  }
  grant_pools("resident", {1}, "joined", {}, "west");
  grant_pools("moved", {2}, "joined");
  grant_pools("siteless", {3}, "unknown");
  grant_pools("elsewhere", {4}, "other");
  for (const char* name : {"moved", "siteless", "elsewhere"}) write_client(name, std::nullopt);
  EXPECT_THAT(find_location_pools("site:west", 1), Optional(ElementsAre(1, 2, 3)));
}

TEST_F(GrantHistoryTest, LocationIncludesEveryPastPoolOfEachClientThatWasThere) {
  // Returns the pools that the client had from `first_epoch` until it was last on the host.
  const auto list_expected_pools = [this](const std::string& name, uint64_t first_epoch) {
    std::set<PoolId> past_ids;
    std::set<PoolId> expected_ids;
    for (uint64_t epoch = first_epoch; epoch <= state.epoch; ++epoch) {
      const auto value = past_records[epoch].find_record(map::make_client_key(name));
      if (!value) continue;
      past_ids.insert(map::decode_record<fb::Client>(*value)->grants()->Get(0)->pool_id());
      if (LocationGrants::list_scopes(value).contains("host:h1")) expected_ids = past_ids;
    }
    return expected_ids;
  };
  for (const size_t max_grant_count : {16, 1000}) {
    history = make_history(max_grant_count);
    history.handle_snapshot(state);
    std::mt19937 random(max_grant_count);
    int known_count = 0;
    for (int step = 0; step < 500; ++step) {
      const std::string name = "vm" + std::to_string(random() % 8);
      if (random() % 4 == 0) write_client(name, std::nullopt);
      const PoolId pool_id(1 + random() % 20);
      grant_pools(name, {pool_id}, std::array{"", "h1", "h2"}[random() % 3]);
      if (random() % 30 == 0) history.handle_snapshot(state);
      const uint64_t first_epoch = state.epoch - random() % std::min<uint64_t>(state.epoch, 40);
      history.extend_to_epoch(first_epoch);
      const auto ids = find_location_pools("host:h1", first_epoch);
      known_count += ids.has_value();
      for (int index = 0; ids && index < 8; ++index) {
        ASSERT_THAT(list_expected_pools("vm" + std::to_string(index), first_epoch), testing::IsSubsetOf(*ids))
            << "step " << step;
      }
    }
    EXPECT_GE(known_count, max_grant_count == 1000 ? 450 : 1);
  }
}

TEST_F(GrantHistoryTest, IncludesTheGrantsOfAnEarlierClientWithTheSameName) {
  grant_pools("vm", {1, 2});
  grant_pools("vm", {2});
  write_client("vm", std::nullopt);
  EXPECT_THAT(find_pools("vm", 2), Optional(ElementsAre(2)));
  grant_pools("vm", {3});
  EXPECT_THAT(find_pools("vm", 1), Optional(ElementsAre(1, 2, 3)));
  EXPECT_THAT(find_pools("vm", 2), Optional(ElementsAre(2, 3)));
  EXPECT_THAT(find_pools("vm", 3), Optional(ElementsAre(3)));
}

TEST_F(GrantHistoryTest, KnowsNoPoolsOfAnUnknownNameOrOfARecordThatDidNotDecode) {
  write_client("vm", "undecodable");
  EXPECT_EQ(find_pools("vm", 1), std::nullopt);
  grant_pools("vm", {1});
  EXPECT_EQ(find_pools("vm", 1), std::nullopt);
  EXPECT_THAT(find_pools("vm", 2), Optional(ElementsAre(1)));
  EXPECT_EQ(find_pools("mv", 2), std::nullopt);
}

TEST_F(GrantHistoryTest, KnowsNoPoolsBeforeTheRetainedEpochs) {
  for (PoolId id = 1; id <= 4; ++id) grant_pools("vm", {id});
  oldest_epoch = 4;
  history.handle_snapshot(state);
  history.extend_to_epoch(2);
  EXPECT_EQ(find_pools("vm", 2), std::nullopt);
  history.extend_to_epoch(3);
  EXPECT_THAT(find_pools("vm", 3), Optional(ElementsAre(3, 4)));
}

TEST_F(GrantHistoryTest, EqualsTheUnionOfThePastRecordsOrKnowsThatItIsIncomplete) {
  for (const size_t max_grant_count : {8, 1000}) {
    history = make_history(max_grant_count);
    history.handle_snapshot(state);
    std::mt19937 random(max_grant_count);
    int known_count = 0;
    for (int step = 0; step < 500; ++step) {
      const std::string name = "vm" + std::to_string(random() % 8);
      if (random() % 4 == 0) write_client(name, std::nullopt);
      grant_pools(name, {PoolId(1 + random() % 20), PoolId(1 + random() % 20)});
      if (random() % 30 == 0) history.handle_snapshot(state);
      const uint64_t first_epoch = state.epoch - random() % std::min<uint64_t>(state.epoch, 40);
      history.extend_to_epoch(first_epoch);
      std::set<PoolId> expected_ids;
      for (uint64_t epoch = first_epoch; epoch <= state.epoch; ++epoch) {
        const auto* client = map::find_decoded<fb::Client>(past_records[epoch], map::make_client_key(name));
        if (client == nullptr) continue;
        for (const fb::Grant* grant : *client->grants()) expected_ids.insert(grant->pool_id());
      }
      const auto ids = find_pools(name, first_epoch);
      ASSERT_EQ(ids.value_or(expected_ids), expected_ids) << "step " << step;
      known_count += ids.has_value();
    }
    EXPECT_GE(known_count, max_grant_count == 1000 ? 500 : 1);
  }
}

}  // namespace
}  // namespace clustermap::gateway
