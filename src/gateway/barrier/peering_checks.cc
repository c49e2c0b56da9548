#include "gateway/barrier/peering_checks.h"

namespace clustermap::gateway {
namespace {

using UnpeeredPgs = PeeringChecks::UnpeeredPgs;

constexpr int kMaxNamedPgCount = 100;
constexpr feed::Duration kMaxRetryDelay = std::chrono::milliseconds(160);

// A controller of release 0.5 answers only with the totals.
UnpeeredPgs select_pools(const UnpeeredPgs& answer, const std::optional<std::set<PoolId>>& pool_ids) {
  UnpeeredPgs selected;
  const auto add_pgs = [&selected](const UnpeeredPgs& pgs) {
    selected.set_count(selected.count() + pgs.count());
    selected.set_has_leased_pg(selected.has_leased_pg() || pgs.has_leased_pg());
    for (const UnpeeredPgs::Pg& pg : pgs.first_pgs()) {
      if (selected.first_pgs_size() < kMaxNamedPgCount) *selected.add_first_pgs() = pg;
    }
  };
  if (!pool_ids || answer.pools().empty()) {
    add_pgs(answer);
    return selected;
  }
  for (const PoolId id : *pool_ids) {
    if (const auto entry = answer.pools().find(id); entry != answer.pools().end()) add_pgs(entry->second);
  }
  return selected;
}

}  // namespace

void PeeringChecks::update_check(Check& check, const Barrier& barrier, const BarrierScope& scope,
                                 const ProcessSummary& summary, feed::TimePoint now) {
  const ProcessSummary::Unconfirmed unconfirmed = summary.find_unconfirmed(barrier.get_epoch());
  if (unconfirmed.hash_sum != check.hash_sum) {
    check = {.hash_sum = unconfirmed.hash_sum};
    if (check.hash_sum != 0) check.result.reset();
  }
  if (check.query && check.query->is_finished) {
    if (check.query->answer) check.result = select_pools(*check.query->answer, check.pool_ids);
    check.query.reset();
    check.retry_time = now + std::min(now - barrier.get_start_time(), kMaxRetryDelay);
  }
  if (check.query || (check.result && check.result->count() == 0) || now < check.retry_time) return;

  std::shared_ptr<Query>& query = queries_[check.hash_sum];
  if (!query) query = std::make_shared<Query>(Query{barrier.get_epoch()});
  if (query->is_sent) return;
  check.query = query;
  check.pool_ids = scope.find_pools(grants_, unconfirmed.min_serving_epoch);
  if (!check.pool_ids) {
    query->pool_ids.reset();
    if (check.result && scope.has_clients()) grants_.extend_to_epoch(unconfirmed.min_serving_epoch);
  } else if (query->pool_ids) {
    query->pool_ids->insert(check.pool_ids->begin(), check.pool_ids->end());
  }
}

void PeeringChecks::send_queries(const ProcessSummary& summary, const RecordReader& records) {
  // An answer may arrive at once, and changes `queries_`.
  for (const auto& [hash_sum, query] : std::map(queries_)) {
    if (std::exchange(query->is_sent, true)) continue;
    const auto finish_query = [this, hash_sum, query](std::optional<UnpeeredPgs> answer) {
      query->answer = std::move(answer);
      query->is_finished = true;
      queries_.erase(hash_sum);
      on_answer_();
    };
    pb::ControllerQuery message;
    *message.mutable_peering() = summary.make_peering_query(query->barrier_epoch);
    std::set<PoolId> ids;
    std::ranges::copy(summary.list_peering_pools(records), std::inserter(ids, ids.end()));
    std::ranges::copy(summary.list_deleted_pools(records, query->barrier_epoch), std::inserter(ids, ids.end()));
    for (const PoolId id : ids) {
      if (!query->pool_ids || query->pool_ids->contains(id)) message.mutable_peering()->add_pool_ids(id);
    }
    if (message.peering().pool_ids().empty()) {
      finish_query(UnpeeredPgs());
      continue;
    }
    send_query_(std::move(message), [finish_query](const Result<pb::ControllerAnswer>& answer) {
      finish_query(answer && answer->has_unpeered_pgs() ? std::optional(answer->unpeered_pgs()) : std::nullopt);
    });
  }
}

}  // namespace clustermap::gateway
