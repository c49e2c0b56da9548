#include "client/c_api/support.h"
#include "clustermap/pg_history.h"

using namespace clustermap;
using namespace clustermap::client;

struct clustermap_daemon_pgs : DaemonPgs {  // NOLINT(readability-identifier-naming): a name of the C interface.
  using DaemonPgs::DaemonPgs;
};

uint32_t clustermap_compute_ancestor_pg(uint32_t pg, uint32_t pg_count) { return compute_ancestor_pg(pg, pg_count); }

clustermap_error clustermap_create_daemon_pgs(uint32_t daemon_id, clustermap_daemon_pgs** pgs) {
  return call_guarded([&] { *pgs = new clustermap_daemon_pgs(daemon_id); });
}

void clustermap_destroy_daemon_pgs(clustermap_daemon_pgs* pgs) { delete pgs; }

clustermap_error clustermap_update_daemon_pgs(clustermap_daemon_pgs* pgs, const clustermap_map* map,
                                              clustermap_pg_visitor visitor, void* context) {
  return call_guarded([&] {
    const PgChanges changes = pgs->update_map(get_stored_map(map));
    if (visitor == nullptr) return;
    for (const PgId id : changes.added) visitor(context, id.pool_id, id.pg, CLUSTERMAP_PG_ADDED);
    for (const PgId id : changes.removed) visitor(context, id.pool_id, id.pg, CLUSTERMAP_PG_REMOVED);
    for (const PgId id : changes.changed) visitor(context, id.pool_id, id.pg, CLUSTERMAP_PG_CHANGED);
  });
}

clustermap_error clustermap_list_daemon_pgs(const clustermap_daemon_pgs* pgs, clustermap_pg_id* ids, size_t capacity,
                                            size_t* count) {
  return call_guarded([&] {
    return copy_items(pgs->list_pgs(), ids, capacity, count,
                      [](PgId id) { return clustermap_pg_id{id.pool_id, id.pg}; });
  });
}
