#include "write_check.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <tuple>

#include "canary/index_checker.h"
#include "client/index/map_state.h"
#include "controller/blocklist_expiry.h"
#include "controller/liveness_tracker.h"
#include "feed/admission.h"
#include "feed/publisher/epoch_history.h"
#include "feed/relay_directory.h"
#include "gateway/history/record_namer.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/record_json.h"
#include "placement_check.h"
#include "protocol/quarantine.h"

namespace clustermap::server {
namespace {

// The cost of a placement grows with the daemons, and the executor's CPU limit is only linear in the writes.
constexpr size_t kMaxPlacedPoolCount = 4;
constexpr uint32_t kPlacedPgCount = 8;  // Of each pool.
constexpr uint32_t kPlaceholderPoolSize = 3;
constexpr uint64_t kPlaceholderWeight = 1'000'000;

bool has_key_with_prefix(const RecordSet& records, std::string_view prefix) {
  return records.seek_key(prefix).value_or("").starts_with(prefix);
}

// Daemons are indexed and placed only for a pool, and a pool is placed only on daemons.
void add_placeholders(RecordSet& records, Writes& writes) {
  const auto put_record = [&](const std::string& key, const std::string& value) {
    records.put_record(key, value);
    add_write(writes, key, value);
  };
  const bool has_daemon = has_key_with_prefix(records, map::kDaemonPrefix);
  const bool has_pool = has_key_with_prefix(records, map::kPoolPrefix);
  if (has_daemon && !has_pool) {
    fb::PoolT pool;
    pool.id = 1;
    pool.name = "placeholder";
    pool.pg_count = kPlacedPgCount;
    pool.size = pool.min_size = kPlaceholderPoolSize;
    put_record(map::make_pool_key(pool.id), map::encode_record(pool));
  } else if (has_pool && !has_daemon) {
    const auto* pool = map::find_decoded<fb::Pool>(records, *records.seek_key(map::kPoolPrefix));
    if (pool == nullptr) return;
    fb::DaemonT daemon;
    daemon.device_class = map::to_view(pool->device_class());
    daemon.weight = kPlaceholderWeight;
    daemon.up = daemon.is_in = true;
    for (const uint32_t daemon_count = pool->size(); daemon.id < daemon_count; ++daemon.id) {
      daemon.host = daemon.rack = std::to_string(daemon.id);
      put_record(map::make_daemon_key(daemon.id), map::encode_record(daemon));
    }
  }
}

void check_delta_encoders(const pb::EpochDelta& delta) {
  std::ignore = try_serialize_epoch(delta);
  feed::EpochHistory(/*max_bytes=*/0).append_delta(delta, std::nullopt);
}

void check_responses(const RecordReader& records, const Writes& writes) {
  gateway::RecordNamer namer(records);
  for (const pb::Write& write : writes) {
    // Unlike that of `write`, this value is aligned.
    const std::optional<std::string_view> value = records.find_record(write.key());
    map::JsonWriter writer;
    map::write_change(writer, records, write.key(), value);
    namer.observe_write(write.key(), get_written_value(write));
    std::ignore = namer.format_name(write.key());
  }
}

void check_timers(const RecordSet& records) {
  controller::BlocklistExpiry().list_expiries(records, std::numeric_limits<int64_t>::max());
  if (!has_key_with_prefix(records, map::kDaemonPrefix)) return;
  controller::LivenessTracker(records, {}).scan_daemons({});
}

// What a relay or an agent does for the hello of each written identity.
void check_admissions(const RecordReader& records, const Writes& writes) {
  using Kind = feed::Identity::Kind;
  for (const pb::Write& write : writes) {
    const auto select_key = [&](std::string_view prefix) {
      return write.key().starts_with(prefix) ? write.key() : std::string_view();
    };
    feed::Identity identity{.instance_id = "placeholder", .features = kSupportedFeatures};
    if (const auto* client = map::find_decoded<fb::Client>(records, select_key(map::kClientPrefix))) {
      identity.name = map::to_view(client->name());
      identity.public_key = map::to_view(client->public_keys()).substr(0, map::kPublicKeySize);
    } else if (const auto* daemon = map::find_decoded<fb::Daemon>(records, select_key(map::kDaemonPrefix))) {
      identity.kind = Kind::kDaemon;
      identity.daemon_id = daemon->id();
      identity.public_key = map::to_view(daemon->public_key());
    } else if (const auto* agent = map::find_decoded<fb::Agent>(records, select_key(map::kAgentPrefix))) {
      identity.kind = Kind::kAgent;
      identity.name = map::to_view(agent->host());
      identity.public_key = map::to_view(agent->public_key());
    } else {
      continue;
    }
    std::ignore = feed::authorize_identity(records, identity, feed::get_permitted_sections(records, identity));
  }
}

// How every subscriber finds its relays.
void check_relay_directory(const EpochState& state) {
  if (!has_key_with_prefix(state.records, map::kRelayPrefix) &&
      !has_key_with_prefix(state.records, map::kMemberPrefix)) {
    return;
  }
  feed::RelayDirectory directory(std::vector<net::Endpoint>{});
  directory.update_from_map(state);
  std::ignore = directory.get_order(/*seed=*/0);
}

// A ClientError is an answer to the application, and no failure.
void check_placements(const ClusterMap& cluster_map) try {
  std::ignore = cluster_map.list_daemons();
  size_t placed_pool_count = 0;
  for (const PoolInfo& pool : cluster_map.list_pools()) {
    if (++placed_pool_count > kMaxPlacedPoolCount) break;
    const uint32_t count = std::min(pool.pg_count, kPlacedPgCount);
    for (uint32_t index = 0; index < count; ++index) {
      std::ignore = cluster_map.get_pg_mapping(pool.id, (pool.pg_count - 1) - index * (pool.pg_count / count));
    }
  }
} catch (const ClientError&) {
  return;
}

// The records are indexed both as a delta and as a snapshot.
void check_subscriber(const RecordSet& records, const pb::EpochDelta& delta) {
  const EpochState state{.epoch = delta.epoch(), .sections = kPublishedSections, .records = records};
  static const ClusterMap empty_map =
      client::advance_map({}, std::make_shared<feed::VerifiedEpoch>(EpochState{.sections = kPublishedSections}));
  client::advance_map(empty_map, std::make_shared<feed::VerifiedEpoch>(state, Delta(delta)));
  check_placements(client::advance_map({}, std::make_shared<feed::VerifiedEpoch>(state)));
}

// On a map of only the records of `writes`, which have values.
void check_isolated_records(std::span<const pb::Write* const> writes) {
  if (writes.empty()) return;
  EpochState state{.epoch = 1, .sections = kAllSections};
  pb::EpochDelta delta;
  delta.set_epoch(state.epoch);
  for (const pb::Write* write : writes) {
    state.records.put_record(write->key(), write->value());
    if (contains_key(kPublishedSections, write->key())) *delta.add_writes() = *write;
  }
  check_delta_encoders(delta);
  for (SnapshotEncoder encoder(state, kAllSections); !encoder.is_done();) encoder.encode_next_chunk();
  if (delta.writes().empty()) return;
  check_responses(state.records, delta.writes());
  check_timers(state.records);
  check_admissions(state.records, delta.writes());
  check_relay_directory(state);
  add_placeholders(state.records, *delta.mutable_writes());
  check_subscriber(state.records, delta);
}

// Divides the values that `commands` put into few sets, each in key order and with one value of each key. Of a system
// record, which only the encoders read, it keeps the last value.
std::vector<std::vector<const pb::Write*>> list_isolated_sets(sandbox::CommandWrites commands) {
  std::vector<std::vector<const pb::Write*>> shared_sets;
  std::vector<std::vector<const pb::Write*>> sets;
  absl::flat_hash_map<std::string_view, size_t> value_counts;
  const auto puts_pool = [](const pb::Write& write) {
    return write.has_value() && write.key().starts_with(map::kPoolPrefix);
  };
  for (size_t index = commands.size(); index-- > 0;) {
    // A pool is placed on the daemons of its set, and only the first pools of a set are.
    const bool has_own_set = std::ranges::any_of(*commands[index], puts_pool);
    if (has_own_set) sets.emplace_back();
    for (const pb::Write& write : *commands[index]) {
      if (!write.has_value()) continue;
      if (has_own_set) {
        sets.back().push_back(&write);
      } else if (const size_t count = value_counts[write.key()]++;
                 count == 0 || contains_key(kPublishedSections, write.key())) {
        if (count == shared_sets.size()) shared_sets.emplace_back();
        shared_sets[count].push_back(&write);
      }
    }
  }
  for (auto& set : shared_sets) std::ranges::sort(sets.emplace_back(std::move(set)), {}, &pb::Write::key);
  return sets;
}

// Has the published keys of `writes`, with their values in `records`.
pb::EpochDelta make_delta(const Writes& writes, const RecordReader& records) {
  pb::EpochDelta delta;
  delta.set_epoch(1);
  for (const pb::Write& write : writes) {
    if (contains_key(kPublishedSections, write.key())) {
      add_write(*delta.mutable_writes(), write.key(), records.find_record(write.key()));
    }
  }
  return delta;
}

class NativeWriteCheck final : public sandbox::WriteCheck {
 public:
  void check_records(sandbox::CommandWrites commands) override {
    for (const auto& set : list_isolated_sets(commands)) check_isolated_records(set);
  }

  void index_map(const RecordReader& records) override {
    index_checker_ = std::make_unique<canary::IndexChecker>(records);
  }

  void check_change(const Writes& writes, const RecordReader& previous, const RecordReader& records) override {
    const pb::EpochDelta delta = make_delta(writes, records);
    // check_records() has encoded a delta without deletions.
    if (!std::ranges::all_of(delta.writes(), &pb::Write::has_value)) check_delta_encoders(delta);
    index_checker_->check_delta(delta, previous, records);
    check_responses(records, delta.writes());
    check_admissions(records, delta.writes());
    if (!placement_limiter_.refill_balance()) return;
    const std::vector<SampledPg> pgs = sample_pgs(writes, previous, records);
    if (pgs.empty()) return;
    place_pgs(pgs, records, index_checker_->get_indexes(), kPlacementBudget, placement_limiter_.start_interval());
    placement_limiter_.finish_interval();
  }

  void check_baseline(const Writes& writes, const RecordReader& previous, const RecordReader& records) override {
    Writes replaced_records;
    for (const pb::Write& write : writes) {
      if (const auto value = previous.find_record(write.key())) add_write(replaced_records, write.key(), value);
    }
    const Writes* const commands[] = {&replaced_records};
    check_records(commands);
    const pb::EpochDelta delta = make_delta(replaced_records, previous);
    check_responses(previous, delta.writes());
    check_admissions(previous, delta.writes());
    // A command that removes daemons makes the budget last for more PGs.
    place_pgs(sample_pgs(writes, previous, records), previous, index_checker_->get_indexes(), 2 * kPlacementBudget);
  }

 private:
  std::unique_ptr<canary::IndexChecker> index_checker_;
  PlacementTimeLimiter placement_limiter_;
};

}  // namespace

sandbox::WriteCheck& get_write_check() {
  static NativeWriteCheck check;
  return check;
}

}  // namespace clustermap::server
