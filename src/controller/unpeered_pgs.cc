#include "controller/unpeered_pgs.h"

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

constexpr int kMaxNamedPgCount = 100;

struct PoolState {
  const fb::Pool* record;
  std::vector<bool> is_peered;  // By PG.
};

void mark_peered_pgs(const DaemonReport& report, EpochNumber epoch, std::map<uint32_t, PoolState>& pools) {
  for (const auto& [id, pg] : report.pgs) {
    const auto pool = pools.find(id.first);
    if (pool == pools.end() || id.second >= pool->second.is_peered.size() || pg.epoch < epoch) continue;
    if (pg.state != pb::DaemonNotice::PgStatus::INACTIVE || !pg.complete_ids.empty()) {
      pool->second.is_peered[id.second] = true;
    }
  }
}

}  // namespace

pb::ControllerAnswer::UnpeeredPgs find_unpeered_pgs(const RecordReader& records, const StatusTable& table,
                                                    const pb::ControllerQuery::Peering& query) {
  std::map<uint32_t, PoolState> pools;
  for (const uint32_t id : query.pool_ids()) {
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(id));
    if (pool != nullptr) pools[id] = {pool, std::vector<bool>(pool->pg_count())};
  }
  for (const auto& [id, report] : table.get_reports()) mark_peered_pgs(*report, query.epoch(), pools);
  pb::ControllerAnswer::UnpeeredPgs answer;
  for (const auto& [id, pool] : pools) {
    for (uint32_t pg = 0; pg < pool.is_peered.size(); ++pg) {
      if (pool.is_peered[pg]) continue;
      answer.set_count(answer.count() + 1);
      if (answer.first_pgs_size() == kMaxNamedPgCount) continue;
      pb::ControllerAnswer::UnpeeredPgs::Pg& named = *answer.add_first_pgs();
      named.set_pool(pool.record->name()->str());
      named.set_pg(pg);
    }
  }
  return answer;
}

}  // namespace clustermap::controller
