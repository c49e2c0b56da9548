#include "gateway/queries/fence_coverage.h"

#include <gmock/gmock.h>

#include "map/access.h"
#include "map/keys.h"
#include "map/racks.h"
#include "map/record_codec.h"
#include "records/record_set.h"

namespace clustermap::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Instance = FenceCoverage::Instance;

constexpr uint64_t kFenceVersion = 10;

// Host e1 is in the site east, and w1 in west. Both scopes of e1 are fenced.
class FenceCoverageTest : public testing::Test {
 protected:
  FenceCoverageTest() {
    add_host("e1", "east");
    add_host("w1", "west");
    for (const char* scope : {"host:e1", "site:east", "host:typo"}) {
      fb::LocationFenceT fence;
      fence.scope = scope;
      fence.max_assignment_version = kFenceVersion;
      records.put_record(map::make_location_fence_key(scope), map::encode_record(fence));
    }
  }

  void add_host(const std::string& host, const std::string& site) {
    fb::RackT rack;
    rack.name = "rack-" + host;
    rack.site = site;
    records.put_record(map::make_rack_key(rack.name), map::encode_record(rack));
    fb::AgentT agent;
    agent.host = host;
    agent.rack = rack.name;
    agent.public_key.resize(map::kPublicKeySize);
    records.put_record(map::make_agent_key(host), map::encode_record(agent));
  }

  // The client has the instance "a", which is assigned unless `host` is empty.
  void add_client(const std::string& name, const std::string& host, const std::string& site = "", uint64_t version = 1,
                  uint32_t access = map::kWriteAccess, uint64_t min_start_version = 0) {
    fb::ClientT client;
    client.name = name;
    client.public_keys.resize(map::kPublicKeySize);
    client.grants.emplace_back(1, access);
    client.is_assigned = !host.empty();
    if (client.is_assigned) {
      client.instance_ids = {"a"};
      fb::InstanceLocationT& location = *client.locations.emplace_back(std::make_unique<fb::InstanceLocationT>());
      location.instance_id = "a";
      location.host = host;
      location.site = site;
      location.version = version;
      location.min_start_version = min_start_version;
    }
    records.put_record(map::make_client_key(name), map::encode_record(client));
  }

  FenceCoverage compute_coverage(const std::string& scope, const std::set<Instance>& misplaced_instances = {}) const {
    return compute_fence_coverages(records, {scope, "host:e1", "site:east", "site:unfenced"}, misplaced_instances)
        .at(scope);
  }

  RecordSet records;
};

TEST_F(FenceCoverageTest, NamesMisplacedInstancesThatAreStillAdmitted) {
  add_client("fenced", "e1", "east");
  add_client("new", "e1", "east", kFenceVersion + 1);
  for (const char* name : {"misassigned", "blocklisted", "elsewhere"}) add_client(name, "w1", "west");
  records.put_record(map::make_instance_blocklist_key("blocklisted", "a"), "");
  std::set<Instance> misplaced_instances{{"elsewhere", "a", "w2"}};
  for (const char* name : {"fenced", "new", "misassigned", "blocklisted", "revoked"})
    misplaced_instances.insert({name, "a", "e1"});
  for (const char* scope : {"host:e1", "site:east"}) {
    EXPECT_TRUE(compute_coverage(scope).is_covered());
    const FenceCoverage coverage = compute_coverage(scope, misplaced_instances);
    EXPECT_EQ(coverage.fenced_count, 1);
    EXPECT_THAT(coverage.unfenced_instances, ElementsAre(Instance{"misassigned", "a", "e1"}));
  }
}

TEST_F(FenceCoverageTest, InstanceThatGotItsLocationAfterTheFenceIsNoSuccessor) {
  add_client("late", "e1", "east", kFenceVersion + 2, map::kWriteAccess, kFenceVersion - 1);
  add_client("new", "e1", "east", kFenceVersion + 2, map::kWriteAccess, kFenceVersion + 1);
  add_client("late-siteless", "unknown", "", kFenceVersion + 2, map::kWriteAccess, kFenceVersion - 1);
  add_client("new-siteless", "unknown", "", kFenceVersion + 2);
  for (const char* scope : {"host:e1", "site:east"})
    EXPECT_THAT(compute_coverage(scope).unfenced_instances, ElementsAre(Instance{"late", "a", "e1"}));
  EXPECT_THAT(compute_coverage("site:east").unlocated_clients, ElementsAre("late-siteless"));
}

TEST_F(FenceCoverageTest, CountsEveryUnlocatedWriterAndEveryRecordThatDoesNotDecode) {
  records.put_record(map::make_client_key("broken"), "text");
  for (size_t index = 0; index < FenceCoverage::kMaxListedCount; ++index) add_client("vm" + std::to_string(index), "");
  for (const char* scope : {"host:e1", "site:east"}) {
    const FenceCoverage coverage = compute_coverage(scope);
    EXPECT_EQ(coverage.unlocated_count, FenceCoverage::kMaxListedCount + 1);
    ASSERT_EQ(coverage.unlocated_clients.size(), FenceCoverage::kMaxListedCount);
    EXPECT_EQ(coverage.unlocated_clients.front(), "broken");
  }
}

TEST_F(FenceCoverageTest, SiteAlsoNeedsTheSiteOfEachWriter) {
  add_client("moved-here", "e1", "west");
  add_client("no-site-then", "w1");
  add_client("no-site-now", "unknown");
  add_client("reader", "", "", 1, map::kReadAccess);
  const FenceCoverage site = compute_coverage("site:east");
  EXPECT_THAT(site.unlocated_clients, ElementsAre("no-site-now"));
  // The host's fence denies it.
  EXPECT_THAT(site.unfenced_instances, IsEmpty());
  records.delete_record(map::make_location_fence_key("host:e1"));
  EXPECT_THAT(compute_coverage("site:east").unfenced_instances, ElementsAre(Instance{"moved-here", "a", "e1"}));

  const FenceCoverage host = compute_coverage("host:typo");
  EXPECT_EQ(host.unlocated_count, 0);
  EXPECT_FALSE(host.is_scope_known);
}

TEST_F(FenceCoverageTest, WriterOnAHostThatHasLostItsSiteIsUnlocated) {
  records.delete_record(map::make_location_fence_key("host:e1"));
  add_client("joined", "e1");
  add_client("moved", "e1", "west");
  records.delete_record(map::make_agent_key("e1"));
  EXPECT_THAT(compute_coverage("site:east").unlocated_clients, ElementsAre("joined", "moved"));
}

}  // namespace
}  // namespace clustermap::gateway
