#include "gateway/queries/controller_queries.h"

#include <fmt/format.h>

#include "base/backoff.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

// Readers, commands, checks of capacity and barriers each have their own limit, so that none can displace another.
constexpr ptrdiff_t kMaxReaderQueryCount = 64;
constexpr ptrdiff_t kMaxCommandQueryCount = 256;
constexpr ptrdiff_t kMaxCapacityQueryCount = 1024;
constexpr auto kTimeout = 10s;
// Prometheus abandons a scrape after 10 s by default, and the metrics that need no controller must still arrive.
constexpr auto kMetricsTimeout = 7s;
constexpr Backoff kRepeatBackoff{250ms, 1s};

ptrdiff_t get_query_limit(const pb::ControllerQuery& query) {
  if (query.checks_capacity()) return kMaxCapacityQueryCount;
  return query.needs_evidence() || query.has_peering() ? kMaxCommandQueryCount : kMaxReaderQueryCount;
}

}  // namespace

void ControllerQueries::start_query(pb::ControllerQuery query, AnswerHandler on_answer) {
  const ptrdiff_t max_count = get_query_limit(query);
  const auto has_same_kind = [&](const auto& entry) {
    const pb::ControllerQuery& other = entry.second.message.query();
    return other.needs_evidence() == query.needs_evidence() && other.has_peering() == query.has_peering() &&
           other.checks_capacity() == query.checks_capacity();
  };
  if (std::ranges::count_if(queries_, has_same_kind) >= max_count) {
    return on_answer(Error{ErrorCode::kOverloaded,
                           fmt::format("{} requests that need the status reports are in progress", max_count)});
  }
  const uint64_t id = next_query_id_++;
  query.set_query_id(id);
  query.set_min_epoch(replica_.get_state().epoch);
  Query& entry = queries_.try_emplace(id, loop_).first->second;
  *entry.message.mutable_query() = std::move(query);
  entry.on_answer = std::move(on_answer);
  entry.deadline = net::Clock::now() + (entry.message.query().estimates_available_bytes() ? kMetricsTimeout : kTimeout);
  repeat_query(id, kRepeatBackoff.initial);
}

void ControllerQueries::handle_answer(pb::ControllerAnswer answer) {
  const uint64_t id = answer.query_id();
  finish_query(id, std::move(answer));
}

void ControllerQueries::repeat_query(uint64_t id, net::Clock::duration interval) {
  Query& query = queries_.at(id);
  if (net::Clock::now() >= query.deadline) {
    return finish_query(
        id, Error{ErrorCode::kUnavailable,
                  "the leader's controller, which has the daemons' status reports, did not answer in time"});
  }
  replica_.send_routed_message(pb::RoutedMessage::LEADER, pb::ROLE_CONTROLLER, query.message);
  query.timer.start_once(interval, [this, id, interval] { repeat_query(id, kRepeatBackoff.get_next_delay(interval)); });
}

void ControllerQueries::finish_query(uint64_t id, Result<pb::ControllerAnswer> answer) {
  if (const auto node = queries_.extract(id)) node.mapped().on_answer(std::move(answer));
}

}  // namespace clustermap::gateway
