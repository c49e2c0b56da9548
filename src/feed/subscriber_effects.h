#pragma once

#include <variant>

#include "feed/epoch_verifier.h"
#include "feed/freshness.h"
#include "net/endpoint.h"
#include "protocol/relay_probe.h"

namespace clustermap::feed {

// Names one connection of one Subscriber. Never reused.
using LinkId = uint64_t;

struct SubscriberStatus {
  bool is_connected = false;
  bool has_caught_up = false;
  bool is_stale = true;  // When the status was made.
  TimePoint confirmation_time = kNeverConfirmed;

  bool operator==(const SubscriberStatus&) const = default;
};

struct FeedStart {
  net::Endpoint relay;
  // `connect`, or why the standby took over: `connection_lost`, `lag` or `rebalance`.
  std::string_view cause;
};

// What a Subscriber asks of its driver, which performs them in order.
namespace effect {

struct OpenLink {
  LinkId link_id;
  net::Endpoint endpoint;
  std::optional<RelayProbe> probe;  // Present if the subscriber has a relay.
};
// The driver reports nothing more of the link.
struct CloseLink {
  LinkId link_id;
};
// The driver adds the key and the signature.
struct SendHello {
  LinkId link_id;
  pb::SubscriberHello hello;
  std::string restoring_generation{};  // Unless it is empty, the driver's PositionReport for it follows the hello.
};
struct SendRequest {
  LinkId link_id;
  pb::SubscriberRequest request;
};
// A link is expensive during a snapshot, and stops being so when it is admitted. A driver may serve the others first.
struct SetLinkExpensive {
  LinkId link_id;
  bool is_expensive;
};

// The rest is for the application; see client::SessionListener.
struct DeliverEpochs {
  EpochBatch epochs;
};
struct DeliverEvent {
  pb::RelayEvent event;
};
struct ReportFeedStart {
  FeedStart start;
};
struct ReportDisconnect {
  Error error;
};

}  // namespace effect

using SubscriberEffect = std::variant<effect::DeliverEpochs, effect::OpenLink, effect::CloseLink, effect::SendHello,
                                      effect::SendRequest, effect::SetLinkExpensive, effect::DeliverEvent,
                                      effect::ReportFeedStart, effect::ReportDisconnect, SubscriberStatus>;

}  // namespace clustermap::feed
