#include "unit/publisher/publisher_fixture.h"

#include "map/keys.h"
#include "map/record_codec.h"
#include "unit/protocol/seal_epoch.h"

namespace clustermap::feed {

using namespace std::chrono_literals;

void PublisherFixture::start_publisher(PublisherSettings settings) {
  const std::string public_key = key_.get_public_key();
  hello_.set_protocol_version(kSubscriberProtocolVersion);
  hello_.set_client_name("vm");
  hello_.set_instance_id("boot");
  hello_.set_public_key(public_key);

  fb::ClientT client;
  client.name = "vm";
  client.public_keys.assign(public_key.begin(), public_key.end());
  state.records.put_record(map::make_client_key("vm"), map::encode_record(client));
  state.digests = get_published_digests(state.records);
  state.hash = compute_epoch_hash(++state.epoch, state.digests);
  publisher.emplace(std::move(settings), *this, *this).handle_snapshot();
}

PublisherFixture::Connection& PublisherFixture::send_hello() {
  Connection& connection = connections.emplace_back();
  connection.held_epoch = state.epoch;
  if (hello_.hash() != state.hash) {
    hello_.set_epoch(state.epoch);
    hello_.set_hash(state.hash);
    pb::SignedHello& signed_hello = *hello_request_.mutable_signed_hello();
    signed_hello.set_hello(hello_.SerializeAsString());
    signed_hello.set_signature(key_.sign_message(make_signed_hello_message({}, signed_hello.hello())));
  }
  publisher->add_downstream(connection);
  publisher->handle_request(connection, hello_request_);
  return connection;
}

void PublisherFixture::connect_clients(int count) {
  for (int index = 0; index < count; ++index) send_hello();
  end_barriers(true);
}

void PublisherFixture::publish_epoch(size_t value_bytes) {
  pb::EpochDelta delta;
  add_write(*delta.mutable_writes(), "p/x", std::string(value_bytes, 'v'));
  test::seal_epoch(state, delta);
  publisher->handle_delta(delta);
}

void PublisherFixture::end_barriers(bool has_passed) {
  if (has_passed) confirmation_time = now;
  for (const auto& on_done : std::exchange(barriers, {})) on_done();
}

void PublisherFixture::run_until(TimePoint end_time) {
  while (now < end_time && slice_time < end_time) {
    now = std::max(now, std::exchange(slice_time, TimePoint::max()));
    publisher->run_slice();
  }
  now = std::max(now, end_time);
}

void PublisherFixture::write_bytes(Downstream& downstream, std::string_view bytes) {
  auto& connection = static_cast<Connection&>(downstream);
  now += write_cost;
  ++write_count;
  connection.is_blocked = connection.blocks_after_write;
  while (connection.held_epoch < connection.sent_epoch) delivery_times[++connection.held_epoch] = now;
  if (!records_events) return;
  std::string_view input = connection.input.append(bytes);
  while (const auto payload = *take_frame(input))
    ASSERT_TRUE(parse_message(*payload, connection.events.emplace_back()));
  connection.input = std::string(input);
}

}  // namespace clustermap::feed
