#pragma once

#include <map>

#include "feed/publisher/context.h"
#include "feed/publisher/epoch_history.h"
#include "protocol/claims.pb.h"

namespace clustermap::feed {

// Passes the positions that a publisher cannot find in its history to its upstream, as claims for the members to judge.
// One true claim exposes a rollback, and subscribers repeat theirs. Each report therefore has only a few, with the
// highest epochs, so the traffic and the memory do not depend on the number of subscribers.
class ClaimCollector {
 public:
  static constexpr int kMaxReportedClaims = 32;

  ClaimCollector(PublisherContext& context, const EpochHistory& history) : context_(context), history_(history) {}

  // A program of release 0.5 names no generation, so its position gets the publisher's. That is an assumption, unless
  // the map records a boot of the process that sends `hello`.
  pb::MapPosition get_hello_position(const Identity& identity, const pb::SubscriberHello& hello) const;
  // False for an epoch that the history has.
  bool is_claim(const pb::MapPosition& position) const;
  // Does nothing unless is_claim(), or for another generation than the publisher's. Only an authorized daemon, agent or
  // relay may stop the cluster without a proof.
  void add_position(const Identity& identity, const pb::MapPosition& position, bool is_authorized = true);
  // A high-water mark names no generation, but its proof is valid in only one.
  void add_mark(const Identity& identity, const pb::MapPosition& mark);
  // Drops the claims that need no proof if the publisher's map does not list their subscribers: `relay` may be stale.
  void add_report(const Identity& relay, const pb::ClaimReport& report);
  // Sends the report if it is due.
  void report_claims(TimePoint now);

 private:
  bool is_verified(EpochNumber epoch, const std::string& hash) const;
  std::string get_generation() const;
  void add_claim(pb::EpochClaim claim);
  // A program of release 0.5 does not repeat its claim, so this class does while the program is connected and ahead.
  void repeat_assumed_claims(TimePoint now);

  PublisherContext& context_;
  const EpochHistory& history_;
  pb::ClaimReport report_;
  TimePoint report_time_;
  std::map<std::string, pb::EpochClaim> assumed_claims_;  // By subscriber.
  TimePoint repetition_time_;
};

}  // namespace clustermap::feed
