#include "gateway/queries/fence_coverage.h"

#include <gmock/gmock.h>

#include "map/access.h"
#include "map/keys.h"
#include "map/racks.h"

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
                  uint32_t access = map::kWriteAccess) {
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
    }
    records.put_record(map::make_client_key(name), map::encode_record(client));
  }

  static pb::RelayAnswer::Session make_session(const std::string& name, const std::string& agent_host,
                                               const std::string& address = "") {
    pb::RelayAnswer::Session session;
    session.set_client_name(name);
    session.set_instance_id("a");
    session.set_agent_host(agent_host);
    session.set_address(address);
    return session;
  }

  RecordSet records;
};

TEST_F(FenceCoverageTest, NamesConnectedInstancesThatAreNeitherFencedNorNew) {
  add_client("fenced", "e1", "east");
  add_client("new", "e1", "east", kFenceVersion + 1);
  add_client("misassigned", "w1", "west");
  add_client("unassigned", "");
  add_client("blocklisted", "");
  add_client("elsewhere", "");
  records.put_record(map::make_instance_blocklist_key("blocklisted", "a"), "");
  for (const char* scope : {"host:e1", "site:east"}) {
    FenceCoverage coverage(records, scope);
    for (const char* name : {"fenced", "new", "misassigned", "unassigned", "blocklisted", "revoked"})
      coverage.add_session(make_session(name, "e1"));
    coverage.add_session(make_session("elsewhere", "w1"));
    EXPECT_THAT(coverage.get_agent_hosts(), ElementsAre("e1"));
    EXPECT_EQ(coverage.get_fenced_count(), 1);
    EXPECT_THAT(coverage.get_unfenced_instances(),
                ElementsAre(Instance{"misassigned", "a", "e1"}, Instance{"unassigned", "a", "e1"}));
  }
}

TEST_F(FenceCoverageTest, AttributesADirectSessionByAnAddressThatIsNotLoopback) {
  add_client("direct", "");
  add_client("other", "");
  FenceCoverage coverage(records, "host:e1");
  coverage.add_address("e1", "192.0.2.1");
  coverage.add_address("e1", "127.0.0.1:6800");
  EXPECT_THAT(coverage.get_origins().addresses(), ElementsAre("192.0.2.1"));
  coverage.add_session(make_session("direct", "", "192.0.2.1:40000"));
  coverage.add_session(make_session("other", "", "127.0.0.1:40000"));
  EXPECT_THAT(coverage.get_unfenced_instances(), ElementsAre(Instance{"direct", "a", "e1"}));
}

TEST_F(FenceCoverageTest, SiteAlsoNeedsTheSiteOfEachWriter) {
  add_client("moved-here", "e1", "west");
  add_client("no-site-then", "w1");
  add_client("no-site-now", "unknown");
  add_client("reader", "", "", 1, map::kReadAccess);
  const FenceCoverage site(records, "site:east");
  EXPECT_THAT(site.get_unlocated_clients(), ElementsAre("no-site-now"));
  // The host's fence denies it.
  EXPECT_THAT(site.get_unfenced_instances(), IsEmpty());
  records.delete_record(map::make_location_fence_key("host:e1"));
  EXPECT_THAT(FenceCoverage(records, "site:east").get_unfenced_instances(),
              ElementsAre(Instance{"moved-here", "a", "e1"}));

  const FenceCoverage host(records, "host:typo");
  EXPECT_EQ(host.get_unlocated_count(), 0);
  EXPECT_FALSE(host.is_scope_known());
}

TEST_F(FenceCoverageTest, WriterOnAHostThatHasLostItsSiteIsUnlocated) {
  records.delete_record(map::make_location_fence_key("host:e1"));
  add_client("joined", "e1");
  add_client("moved", "e1", "west");
  records.delete_record(map::make_agent_key("e1"));
  EXPECT_THAT(FenceCoverage(records, "site:east").get_unlocated_clients(), ElementsAre("joined", "moved"));
}

}  // namespace
}  // namespace clustermap::gateway
