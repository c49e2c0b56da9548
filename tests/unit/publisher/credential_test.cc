#include "map/keys.h"
#include "map/record_codec.h"
#include "net/agent_credential.h"
#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

using CredentialTest = PublisherFixture;

TEST_F(CredentialTest, MemberRenewsACredentialWithoutQuorum) {
  const net::SigningKey key(std::string(32, 'a'));
  const std::string public_key = key.get_public_key();
  fb::AgentT record;
  record.host = "host0";
  record.public_key.assign(public_key.begin(), public_key.end());
  state.records.put_record(map::make_agent_key(record.host), map::encode_record(record));
  start_publisher();

  pb::SubscriberHello hello;
  hello.set_protocol_version(kSubscriberProtocolVersion);
  hello.set_agent_host(record.host);
  hello.set_instance_id("boot");
  hello.set_public_key(public_key);
  pb::SubscriberRequest request;
  pb::SignedHello& signed_hello = *request.mutable_signed_hello();
  signed_hello.set_hello(hello.SerializeAsString());
  signed_hello.set_signature(key.sign_message(make_signed_hello_message({}, signed_hello.hello())));
  Connection& agent = connections.emplace_back();
  publisher->add_downstream(agent);
  publisher->handle_request(agent, request);
  end_barriers(true);
  ASSERT_EQ(std::ranges::count_if(agent.events, &pb::RelayEvent::has_agent_admission), 1);

  is_confirming = false;
  run_until(now + net::kAgentCredentialRenewalInterval + 5s);
  EXPECT_EQ(std::ranges::count_if(agent.events, &pb::RelayEvent::has_agent_admission), 2);
}

}  // namespace
}  // namespace clustermap::feed
