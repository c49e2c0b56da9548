#include "map/placement.h"

#include "module/queries/query.h"

namespace clustermap::module {
namespace {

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
  const map::Topology topology(query.records, map::to_view(pool.device_class()));
  const auto placement = map::locate_pg(query.records, topology, pool, pg);
  RETURN_IF_ERROR(placement);
  query.writer.write_field("pool", map::to_view(pool.name()));
  query.writer.write_field("pg", pg);
  write_daemon_list(query.writer, "daemons", placement->daemons);
  write_daemon_list(query.writer, "up", placement->up);
  query.writer.write_field("primary", placement->primary);
  return {};
}

Status validate_object_name(JsonValue& value) {
  if (value.text.empty()) return make_value_error("a nonempty object name");
  return {};
}

constexpr Field kParameters[] = {
    {"pool", validate_name},
    {"pg", validate_decimal<0, kMaxPgCount - 1>, kOptional},
    {"object", validate_object_name, kOptional},
};

}  // namespace

const Route kPlacementRoute{"/v1/placement", kParameters, read_placement};

}  // namespace clustermap::module
