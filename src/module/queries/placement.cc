#include "map/placement.h"

#include <algorithm>

#include "module/host_summary.h"
#include "module/queries/query.h"

namespace clustermap::module {
namespace {

// A topology in which a host is one placeholder daemon per device class until its daemons are loaded.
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
  const uint32_t pg =
      object == nullptr ? query.parameters.get_number("pg") : map::compute_pg(object->text, pool.pg_count());
  if (pg >= pool.pg_count()) {
    return make_error(kInvalidParameter, "pg", "pg must be less than the pool's pg_count ", pool.pg_count());
  }
  const auto placement = LazyTopology(query.records, map::to_view(pool.device_class())).locate_pg(pool, pg);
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
