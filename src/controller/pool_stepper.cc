#include "controller/pool_stepper.h"

#include <fmt/format.h>

#include <bit>
#include <nlohmann/json.hpp>

#include "map/keys.h"
#include "map/pool_cleanup.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

// A step moves at most this fraction of a pool's PGs.
constexpr uint32_t kStepDivisor = 20;

PlannedCommand make_step_command(const fb::Pool& pool) {
  fb::PoolT next = map::unpack_record(pool);
  nlohmann::json command{{"name", pool.name()->str()}, {"if_version", pool.version()}};
  if (pool.placement_pg_count() != 0) {
    command["type"] = "pool.advance_split";
    command["placement_pg_count"] = next.placement_pg_count =
        compute_split_step(pool.placement_pg_count(), pool.pg_count());
  } else {
    command["type"] = "pool.release_pgs";
    command["pinned_pg_count"] = next.pinned_pg_count =
        pool.pinned_pg_count() - std::clamp(pool.pg_count() / kStepDivisor, 1U, pool.pinned_pg_count());
  }
  return {command.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), next.name,
          map::make_pool_key(pool.id()), map::encode_record(next)};
}

CommandBodies list_cleanups(const RecordReader& records) {
  CommandBodies bodies;
  // Each can take most of a command's fuel, during which the log waits, so they run one at a time.
  records.scan_records(map::kPoolCleanupPrefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* cleanup = map::decode_record<fb::PoolCleanup>(value)) {
      bodies.push_back(
          nlohmann::json{{"type", "pool.clean_up"}, {"id", cleanup->pool_id()}, {"if_version", cleanup->version()}}
              .dump());
    }
    return bodies.empty();
  });
  return bodies;
}

}  // namespace

uint32_t compute_split_step(uint32_t placement_pg_count, uint32_t pg_count) {
  uint32_t next_pg = placement_pg_count;
  for (uint32_t moved_count = 0; next_pg < pg_count; ++next_pg) {
    // The descendants of `next_pg` are this far apart.
    const uint32_t stride = 2 * std::bit_floor(next_pg);
    moved_count += (pg_count - next_pg + stride - 1) / stride;
    if (moved_count > pg_count / kStepDivisor && next_pg > placement_pg_count) break;
  }
  return next_pg;
}

std::vector<PlannedCommand> PoolStepper::list_steps(const RecordReader& records, EpochNumber epoch,
                                                    const CleanCheck& is_clean, ServiceTime now) {
  pinned_pgs_.check_pgs(records);
  std::vector<PlannedCommand> commands;
  for (std::string& body : list_cleanups(records)) commands.push_back({std::move(body)});
  const auto previous_steps = std::exchange(steps_, {});
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    if (pool == nullptr || (pool->placement_pg_count() == 0 && pool->pinned_pg_count() == 0)) return true;
    Step& step = steps_[pool->id()] = {
        pool->name()->str(), pool->pg_count(), pool->placement_pg_count(), pool->pinned_pg_count(), epoch, now};
    const auto previous = previous_steps.find(pool->id());
    if (previous != previous_steps.end() && previous->second.pg_count == step.pg_count &&
        previous->second.placement_pg_count == step.placement_pg_count &&
        previous->second.pinned_pg_count == step.pinned_pg_count) {
      step.epoch = previous->second.epoch;
      step.time = previous->second.time;
    }
    if (!is_clean(pool->id(), step.epoch)) return true;
    commands.push_back(make_step_command(*pool));
    return true;
  });
  return commands;
}

std::vector<pb::ReplicaStatus::Warning> PoolStepper::list_warnings(ServiceTime now) const {
  std::vector<pb::ReplicaStatus::Warning> warnings = pinned_pgs_.list_warnings();
  for (const auto& [pool_id, step] : steps_) {
    if (now - step.time < kStallWarningDelay) continue;
    pb::ReplicaStatus::Warning& warning = warnings.emplace_back();
    if (step.placement_pg_count == 0) {
      warning.set_code("conversion_stalled");
      warning.set_message(
          fmt::format("pool {} has not been reported clean for an hour, so {} of its {} PGs are still pinned",
                      step.pool_name, step.pinned_pg_count, step.pg_count));
      warning.set_remedy("repair its PGs, or run `clustermapctl pool update --pinned-pg-count`");
      continue;
    }
    warning.set_code("split_stalled");
    warning.set_message(
        fmt::format("pool {} has not been reported clean for an hour, so {} of its {} PGs are still "
                    "placed like their parent",
                    step.pool_name, step.pg_count - step.placement_pg_count, step.pg_count));
    warning.set_remedy("repair its PGs, or run `clustermapctl pool update --placement-pg-count`");
  }
  return warnings;
}

}  // namespace clustermap::controller
