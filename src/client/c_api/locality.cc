#include "clustermap/locality.h"

#include <cstring>
#include <span>

#include "client/c_api/support.h"

using namespace clustermap;
using namespace clustermap::client;

namespace {

void copy_locality(const Locality& source, clustermap_locality* locality) {
  copy_text(source.host, locality->host);
  copy_text(source.rack, locality->rack);
  copy_text(source.site, locality->site);
}

std::string read_name(const char (&buffer)[CLUSTERMAP_NAME_SIZE]) { return {buffer, strnlen(buffer, sizeof buffer)}; }

}  // namespace

clustermap_error clustermap_find_daemon_locality(const clustermap_map* map, uint32_t daemon_id,
                                                 clustermap_locality* locality) {
  return call_guarded([&] {
    const std::optional<Locality> found = find_daemon_locality(get_stored_map(map), daemon_id);
    if (!found)
      return report_error(CLUSTERMAP_NOT_FOUND,
                          fmt::format("epoch {} has no daemon {}", clustermap_get_epoch(map), daemon_id));
    copy_locality(*found, locality);
    return CLUSTERMAP_OK;
  });
}

clustermap_error clustermap_find_host_locality(const clustermap_map* map, const char* host,
                                               clustermap_locality* locality) {
  return call_guarded(
      [&] { copy_locality(find_host_locality(get_stored_map(map), get_text_or_empty(host)), locality); });
}

clustermap_error clustermap_find_nearest_daemon(const clustermap_map* map, const clustermap_pg_mapping* mapping,
                                                const clustermap_locality* origin, uint32_t* daemon_id) {
  return call_guarded([&] {
    if (mapping->acting_count > CLUSTERMAP_MAX_POOL_SIZE)
      return report_error(CLUSTERMAP_INVALID_ARGUMENT, "acting_count exceeds CLUSTERMAP_MAX_POOL_SIZE");
    PgMapping converted;
    std::ranges::copy_if(std::span(mapping->acting, mapping->acting_count), std::back_inserter(converted.acting),
                         [](uint32_t id) { return id != CLUSTERMAP_NO_DAEMON; });
    const Locality locality{read_name(origin->host), read_name(origin->rack), read_name(origin->site)};
    *daemon_id = find_nearest_daemon(get_stored_map(map), converted, locality).value_or(CLUSTERMAP_NO_DAEMON);
    return CLUSTERMAP_OK;
  });
}
