#include "client/past/interval_state.h"

#include <bit>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::client {

bool IntervalState::is_same_interval(const IntervalState& other) const {
  const auto get_fields = [](const IntervalState& state) {
    const PgMapping& mapping = state.mapping;
    return std::tie(mapping.daemons, mapping.up, mapping.acting, state.min_size, state.hash_bit_count,
                    state.up_from_epochs);
  };
  return get_fields(*this) == get_fields(other);
}

IntervalState make_interval_state(const ClusterMap& map, PgMapping mapping) {
  const RecordSet& records = map.get_state().contents.records;
  const fb::Pool& pool = *map::find_decoded<fb::Pool>(records, map::make_pool_key(mapping.pool_id));
  IntervalState state{std::move(mapping), pool.min_size(), static_cast<int>(std::bit_width(state.mapping.pg))};
  while (state.mapping.pg + (uint64_t{1} << state.hash_bit_count) < pool.pg_count()) ++state.hash_bit_count;
  for (const std::optional<DaemonId> id : state.mapping.acting) {
    const auto* daemon = id ? map::find_decoded<fb::Daemon>(records, map::make_daemon_key(*id)) : nullptr;
    if (daemon != nullptr) state.up_from_epochs.push_back(daemon->up_from_epoch());
  }
  return state;
}

bool has_same_placement_sections(const ClusterMap& left, const ClusterMap& right) {
  return std::ranges::all_of(std::array{Section::kTopology, Section::kPools}, [&](Section section) {
    const auto index = static_cast<size_t>(section);
    return left.get_state().contents.digests[index] == right.get_state().contents.digests[index];
  });
}

}  // namespace clustermap::client
