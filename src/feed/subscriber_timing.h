#pragma once

#include "base/backoff.h"
#include "feed/freshness.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::feed {

// The timing of one kind of subscriber. The fewer there are of a kind, the sooner each may ask and reconnect.
struct SubscriberTiming {
  bool keeps_standby;
  // A confirmation is requested when the last one has this age, but no sooner than `request_interval` after a request.
  Duration refresh_age;
  Duration request_interval;
  // From this age on, the subscriber looks for a better relay.
  Duration suspect_age;
  // Each delay below is the maximum of a random one.
  Duration first_probe_delay;
  // Before a missing standby is opened. After the loss of a member, these handshakes would delay the failover.
  Duration standby_delay;
  // After a relay that was reached has proved to be no better.
  Backoff probe_delay;
  // After a stale relay has declined a probe, as all do without quorum. That costs it no handshake.
  Backoff declined_probe_delay;
  // After the loss of a connection.
  Duration reconnect_delay;
  Backoff retry_delay;
  // An attempt that has no greeting after this time continues, and the next relay is tried beside it.
  Duration parallel_attempt_delay;
  // Of those attempts, the most that go to members. A busy member looks like a silent one, and more would slow it down.
  size_t max_member_attempts;
};

// For the identity in `hello`.
const SubscriberTiming& get_timing(const pb::SubscriberHello& hello);

}  // namespace clustermap::feed
