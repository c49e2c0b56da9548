#include "gateway/barrier/held_epoch_poller.h"

#include <random>

#include "feed/name_hash.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

// A round costs the members' relays about 1 us for each daemon, and a poll a tenth of that.
constexpr feed::Duration kRoundTimePerDaemon = 4us;
constexpr feed::Duration kIntervalPerDaemon = 400ns;
constexpr feed::Duration kMinInterval = 2ms;

}  // namespace

feed::TimePoint HeldEpochPoller::poll_relays(const Demand& demand, feed::TimePoint now) {
  const auto daemon_count = static_cast<int64_t>(demand.daemon_count);
  const feed::Duration min_interval = std::max(kMinInterval, daemon_count * kIntervalPerDaemon);
  const auto get_next_round_time = [&] {
    return demand.newest_epoch == round_epoch_
               ? feed::TimePoint::max()
               : round_start_time_ + std::max(2 * kMinInterval, daemon_count * kRoundTimePerDaemon);
  };
  // The interval is half of the round's age.
  const auto get_next_poll_time = [&] {
    const feed::Duration interval = std::max(min_interval, (poll_time_ - round_start_time_) / 2);
    return std::min(get_next_round_time(), poll_time_ + std::min(interval, demand.max_interval));
  };
  if (now < get_next_poll_time()) return get_next_poll_time();
  if (now >= get_next_round_time()) {
    round_epoch_ = demand.newest_epoch;
    round_start_time_ = now;
  }
  poll_time_ = now;
  pb::RelayQuery query;
  query.set_query_id(query_id_);
  query.set_barrier_epoch(demand.oldest_epoch);
  *query.mutable_held_epochs() = decoder_.make_query(round_epoch_);
  replica_.send_routed_message(pb::RoutedMessage::ALL_MEMBERS, pb::ROLE_RELAY, query);
  return get_next_poll_time();
}

std::vector<feed::HeldEpoch> HeldEpochPoller::decode_answer(const pb::RoutedMessage::Address& source,
                                                            const pb::RelayAnswer& answer) {
  if (answer.query_id() != query_id_) return {};
  if (answer.has_held_epochs())
    return decoder_.decode_epochs({source.member_id(), source.connection_id()}, answer.held_epochs());
  // From a member of release 0.5.
  std::vector<feed::HeldEpoch> daemons;
  for (const pb::RelayAnswer::Session& session : answer.sessions())
    daemons.push_back({session.daemon_id(), feed::hash_name(session.instance_id()), session.epoch()});
  return daemons;
}

// The ids of RelayQueries count from 0.
void HeldEpochPoller::discard_pending_answers() {
  std::random_device random;
  query_id_ = uint64_t{1} << 63 | uint64_t{random()} << 32 | random();
}

}  // namespace clustermap::gateway
