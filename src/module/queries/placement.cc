#include "map/placement.h"

#include <algorithm>
#include <set>

#include "map/block_draws.h"
#include "module/capacity.h"
#include "module/host_summary.h"
#include "module/queries/query.h"

namespace clustermap::module {
namespace {

// For version 1: a topology in which a host is one placeholder daemon per device class until its daemons are loaded.
// A host's score depends on its total weight and can only rise when daemons are out. A placement that selects no
// placeholder therefore equals the placement on the full topology.
class LazyTopology {
 public:
  LazyTopology(const HostRecords& records, std::string_view device_class)
      : records_(records), topology_(device_class) {}

  Result<map::Placement> locate_pg(const fb::Pool& pool, uint32_t pg) {
    const bool has_placeholders = add_placeholders();
    for (size_t round = 0; has_placeholders && round < kMaxRoundCount; ++round) {
      auto placement = map::locate_pg(records_, topology_, pool, pg);
      if (!placement || std::ranges::none_of(placement->daemons, is_placeholder)) return placement;
      for (const auto& id : placement->daemons) {
        if (is_placeholder(id)) RETURN_IF_ERROR(load_host(placeholders_[*id - kFirstPlaceholderId].host));
      }
    }
    return map::locate_pg(records_, map::Topology(records_, topology_.get_device_class()), pool, pg);
  }

 private:
  static constexpr DaemonId kFirstPlaceholderId = kMaxDaemonId + 1;
  // More rounds mean that most daemons are out, and then a full scan is cheaper.
  static constexpr size_t kMaxRoundCount = 16;
  // Bounds the memory.
  static constexpr size_t kMaxPlaceholderCount = 20'000;

  struct Placeholder {
    std::string host;
    std::string record;

    const fb::Daemon& get_daemon() const { return *flatbuffers::GetRoot<fb::Daemon>(record.data()); }
  };

  static bool is_placeholder(const std::optional<DaemonId>& id) { return id >= kFirstPlaceholderId; }

  // Returns false if placeholders cannot represent the map.
  bool add_placeholders() {
    bool is_representable = true;
    records_.scan_records(kHostSummaryPrefix, {}, [&](std::string_view key, std::string_view value) {
      const auto* summary = map::decode_record<fb::HostSummary>(value);
      // Placement clamps the weight of a daemon, but not that of a host.
      is_representable = summary != nullptr && summary->weight() <= kMaxWeightTib * kWeightUnitsPerTib &&
                         placeholders_.size() < kMaxPlaceholderCount;
      if (is_representable) add_placeholder(parse_summary_key(key), summary->weight());
      return is_representable;
    });
    return is_representable;
  }

  void add_placeholder(const HostSummaryKey& names, uint64_t weight) {
    fb::DaemonT daemon;
    daemon.id = kFirstPlaceholderId + placeholders_.size();
    daemon.host = names.host;
    daemon.rack = names.rack;
    daemon.device_class = names.device_class;
    daemon.weight = weight;
    daemon.is_in = true;
    topology_.add_daemon(placeholders_.emplace_back(daemon.host, map::encode_record(daemon)).get_daemon());
  }

  Status load_host(std::string_view host) {
    for (const Placeholder& placeholder : placeholders_) {
      if (placeholder.host == host) topology_.update_daemon(&placeholder.get_daemon(), nullptr);
    }
    return visit_decoded<fb::Daemon>(records_, make_host_index_prefix(host),
                                     [this](std::string_view, const fb::Daemon& daemon) {
                                       topology_.add_daemon(daemon);
                                       return Status();
                                     });
  }

  const HostRecords& records_;
  map::Topology topology_;
  std::vector<Placeholder> placeholders_;
};

// For version 2: a topology of the daemons that have a draw before a time limit. No other daemon can have a score below
// that time divided by the greatest weight, so a full placement with lower scores equals that on the full topology.
class DrawnTopology {
 public:
  DrawnTopology(const HostRecords& records, const fb::Pool& pool, uint32_t pg)
      : records_(records), pool_(pool), pg_(pg), topology_(map::to_view(pool.device_class())) {}

  Result<map::Placement> locate_pg() {
    const uint32_t shard_count = map::get_draw_shard_count(pool_);
    const auto max_weight = static_cast<double>(find_largest_weights(records_, [](auto) { return false; }).nominal);
    // Enough for the first attempt if the weights are equal, and the pool can use every daemon.
    int64_t time_limit =
        map::DrawSequence::get_mean_interval(shard_count) * 8 / (read_totals(records_).daemon_count + 1) + 1;
    const auto entry = map::find_pg_override(records_, pool_, pg_);
    RETURN_IF_ERROR(entry);
    for (const DaemonId id : override_ids_ = entry->daemon_ids) add_daemon(id);
    list_blocks();
    for (; time_limit <= map::DrawSequence::get_end_time(shard_count); time_limit *= 3) {
      add_drawn_daemons(shard_count, time_limit);
      auto placement = map::locate_pg(records_, topology_, pool_, pg_);
      if (!placement || is_exact(*placement, map::compute_draw_score(time_limit, max_weight))) return placement;
    }
    return map::locate_pg(records_, map::Topology(records_, topology_.get_device_class()), pool_, pg_);
  }

 private:
  static constexpr uint32_t kBlockSize = map::BlockTopologyView::kBlockSize;

  void list_blocks() {
    for (auto key = HostRecords::seek_key(map::kDaemonPrefix); key;) {
      const uint32_t number = block_numbers_.emplace_back(map::parse_key_number(*key) / kBlockSize);
      key =
          HostRecords::seek_key(map::kDaemonPrefix, map::make_daemon_key(number * kBlockSize + kBlockSize - 1) + '\0');
    }
  }

  void add_drawn_daemons(uint32_t shard_count, int64_t time_limit) {
    const uint64_t seed = map::compute_pg_seed(pool_.id(), map::get_placement_pg(pool_, pg_));
    for (const uint32_t number : block_numbers_) {
      map::DrawSequence sequence(seed, map::BlockTopologyView::hash_block(number), shard_count);
      while (sequence.get_next_time() < time_limit) {
        const map::Draw draw = sequence.take_draw();
        const DaemonId id = number * kBlockSize + draw.offset;
        first_times_.try_emplace({id, draw.shard}, draw.time);
        add_daemon(id);
      }
    }
  }

  void add_daemon(DaemonId id) {
    if (!added_ids_.insert(id).second) return;
    const HostRecords::ReadScope scope(records_);
    topology_.update_daemon(nullptr, map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(id)));
  }

  bool is_exact(const map::Placement& placement, double score_limit) const {
    const map::BlockTopologyView& blocks = map::TopologyViews(topology_).blocks;
    for (uint32_t index = 0; index < pool_.size(); ++index) {
      if (index >= placement.daemons.size() || !placement.daemons[index]) return false;
      const DaemonId id = *placement.daemons[index];
      if (index < override_ids_.size() && override_ids_[index] == id) continue;
      const auto time = first_times_.find({id, pool_.erasure_k() > 0 ? index : 0});
      if (time == first_times_.end() ||
          map::compute_draw_score(time->second, blocks.find_daemon(id)->weight) >= score_limit)
        return false;
    }
    return true;
  }

  const HostRecords& records_;
  const fb::Pool& pool_;
  uint32_t pg_;
  map::Topology topology_;
  std::span<const uint32_t> override_ids_;
  std::vector<uint32_t> block_numbers_;
  std::set<DaemonId> added_ids_;
  std::map<std::pair<DaemonId, uint32_t>, int64_t> first_times_;  // By daemon and shard.
};

void write_daemon_list(map::JsonWriter& writer, std::string_view key, const map::DaemonList& daemons) {
  writer.write_key(key).begin_array();
  for (const auto& id : daemons) writer.write_value(id);
  writer.end_array();
}

Status read_placement(const Query& query) {
  const JsonValue* object = query.parameters.find_member("object");
  if (query.parameters.has_member("pg") == (object != nullptr)) {
    return make_error(kInvalidParameter, "pg", "exactly one of pg and object is required");
  }
  const auto found_pool = get_pool(query.records, query.parameters.get_text("pool"), "pool");
  RETURN_IF_ERROR(found_pool);
  const fb::Pool& pool = **found_pool;
  const uint32_t pg = object == nullptr ? query.parameters.get_number("pg") : map::compute_pg(object->text, pool);
  if (pg >= pool.pg_count()) {
    return make_error(kInvalidParameter, "pg", "pg must be less than the pool's pg_count ", pool.pg_count());
  }
  const auto placement = map::uses_version_1(pool, pg)
                             ? LazyTopology(query.records, map::to_view(pool.device_class())).locate_pg(pool, pg)
                             : DrawnTopology(query.records, pool, pg).locate_pg();
  RETURN_IF_ERROR(placement);
  query.writer.write_field("pool", map::to_view(pool.name()));
  query.writer.write_field("pg", pg);
  write_daemon_list(query.writer, "daemons", placement->daemons);
  write_daemon_list(query.writer, "up", placement->up);
  write_daemon_list(query.writer, "acting", placement->get_acting());
  query.writer.write_field("primary", placement->primary);
  return {};
}

Status validate_object_name(JsonValue& value) {
  if (value.text.empty()) return make_value_error("a nonempty object name");
  return {};
}

constexpr ValueType kObjectName = make_string_type({}, validate_object_name);
constexpr Field kParameters[] = {
    {"pool", kName, "The pool name"},
    {"pg", kPgNumber, "The PG number", kOptional},
    {"object", kObjectName, "The object name, instead of `pg`", kOptional},
};

}  // namespace

const Route kPlacementRoute{"/v1/placement", "Locate a PG or an object", kParameters, read_placement, "Placement"};

}  // namespace clustermap::module
