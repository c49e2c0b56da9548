/* Calls every function of clustermap.h as a daemon, and exits with 0 if all results are as expected.
 * Usage: c-driver CLIENT_TOML KEY_FILE PUBLIC_KEY. The map has daemons 0 to 2, the pool "volumes" of size 2, and the
 * client "vm" with that key and read access, assigned to instance "1". The pool has the attribute "a". */
#include <clustermap/clustermap.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) expect_true(condition, #condition, __LINE__)
#define RUN_UNTIL(condition) \
  while (process_events(), !(condition)) poll(&(struct pollfd){clustermap_get_descriptor(client), POLLIN, 0}, 1, -1)

static clustermap_client* client;
static clustermap_status status;

static void expect_true(bool is_true, const char* condition, int line) {
  if (is_true) return;
  char message[CLUSTERMAP_MESSAGE_SIZE];
  clustermap_get_error_message(message, sizeof(message));
  fprintf(stderr, "line %d: expected %s; the last error is: %s\n", line, condition, message);
  exit(1);
}

static void process_events(void) {
  EXPECT(clustermap_process_events(client) == CLUSTERMAP_OK);
  EXPECT(clustermap_get_status(client, &status) == CLUSTERMAP_OK);
}

static void count_record(void* count, const char* key, size_t key_size, const void* value, size_t value_size) {
  EXPECT(key_size > 9 && memcmp(key, "t/daemon/", 9) == 0 && value != NULL && value_size > 0);
  ++*(int*)count;
}

static void check_lookups(const clustermap_map* map, const char* public_key) {
  clustermap_pool pool;
  clustermap_daemon daemon;
  clustermap_location location;
  clustermap_location pg_location;
  uint32_t ids[3];
  size_t count = 0;
  bool is_set = true;
  int record_count = 0;
  EXPECT(clustermap_find_pool(map, "absent", &pool) == CLUSTERMAP_NOT_FOUND);
  EXPECT(clustermap_find_pool(map, "volumes", &pool) == CLUSTERMAP_OK && pool.size == 2);
  EXPECT(clustermap_find_pool_by_id(map, pool.id, &pool) == CLUSTERMAP_OK && strcmp(pool.name, "volumes") == 0);
  EXPECT(clustermap_list_pool_ids(map, ids, 3, &count) == CLUSTERMAP_OK && count == 1 && ids[0] == pool.id);
  EXPECT(clustermap_list_daemon_ids(map, ids, 2, &count) == CLUSTERMAP_BUFFER_TOO_SMALL && count == 3);
  EXPECT(clustermap_list_daemon_ids(map, ids, 3, &count) == CLUSTERMAP_OK && ids[2] == 2);
  EXPECT(clustermap_find_daemon(map, 0, &daemon) == CLUSTERMAP_OK && daemon.is_up && daemon.address_count == 1);
  EXPECT(strcmp(daemon.addresses[0], "10.0.0.1:6800") == 0 && strcmp(daemon.host, "host0") == 0);
  EXPECT(clustermap_has_flag(map, "pause", "cluster", &is_set) == CLUSTERMAP_OK && !is_set);
  EXPECT(clustermap_locate_object(map, pool.id, "disk", 4, &location) == CLUSTERMAP_OK && location.daemon_count == 2);
  EXPECT(clustermap_locate_pg(map, pool.id, location.pg, &pg_location) == CLUSTERMAP_OK);
  EXPECT(pg_location.daemons[1] == location.daemons[1]);
  EXPECT(location.up[1] == (location.daemons[1] == 0 ? 0 : CLUSTERMAP_NO_DAEMON));
  EXPECT(clustermap_locate_pg(map, pool.id, pool.pg_count, &location) == CLUSTERMAP_INVALID_ARGUMENT);
  const clustermap_credentials vm = {"vm", "1", public_key, "192.0.2.1"};
  EXPECT(clustermap_authorize_client(map, &vm, pool.id, CLUSTERMAP_ACCESS_READ) == CLUSTERMAP_OK);
  EXPECT(clustermap_authorize_client(map, &vm, pool.id, CLUSTERMAP_ACCESS_WRITE) == CLUSTERMAP_FORBIDDEN);
  const clustermap_credentials unassigned = {"vm", "2", public_key, "192.0.2.1"};
  EXPECT(clustermap_authorize_client(map, &unassigned, pool.id, CLUSTERMAP_ACCESS_READ) == CLUSTERMAP_BLOCKLISTED);
  EXPECT(!daemon.is_full && !pool.is_full);
  clustermap_attribute attribute;
  EXPECT(clustermap_find_attribute(map, "pool:volumes", "a", &attribute) == CLUSTERMAP_OK && attribute.version > 0);
  EXPECT(attribute.value_size == 3 && memcmp(attribute.value, "b\0c", 4) == 0);
  EXPECT(clustermap_find_attribute(map, "pool:absent", "a", &attribute) == CLUSTERMAP_NOT_FOUND);
  EXPECT(clustermap_find_attribute(map, "volumes", "a", &attribute) == CLUSTERMAP_INVALID_ARGUMENT);
  EXPECT(clustermap_list_attributes(map, "cluster", &attribute, 1, &count) == CLUSTERMAP_OK && count == 0);
  EXPECT(clustermap_list_attributes(map, "pool:volumes", NULL, 0, &count) == CLUSTERMAP_BUFFER_TOO_SMALL && count == 1);
  EXPECT(clustermap_list_attributes(map, "pool:volumes", &attribute, 1, &count) == CLUSTERMAP_OK);
  EXPECT(strcmp(attribute.key, "a") == 0);
  EXPECT(clustermap_visit_records(map, "t/daemon/", count_record, &record_count) == CLUSTERMAP_OK && record_count == 3);
}

static void check_past_map(const clustermap_map* map) {
  const uint64_t epoch = clustermap_get_epoch(map) - 1;
  clustermap_map past_map;
  clustermap_error error = CLUSTERMAP_PENDING;
  uint8_t hash[CLUSTERMAP_HASH_SIZE];
  uint8_t parent_hash[CLUSTERMAP_HASH_SIZE];
  RUN_UNTIL((error = clustermap_fetch_past_map(client, epoch, NULL, &past_map)) != CLUSTERMAP_PENDING);
  EXPECT(error == CLUSTERMAP_OK && clustermap_get_epoch(&past_map) == epoch);
  clustermap_get_hashes(&past_map, hash, NULL);
  clustermap_get_hashes(map, NULL, parent_hash);
  EXPECT(memcmp(hash, parent_hash, sizeof(hash)) == 0);
  clustermap_release_map(&past_map);
}

static void count_added_pg(void* count, uint32_t pool_id, uint32_t pg, clustermap_pg_change change) {
  EXPECT(pool_id > 0 && clustermap_compute_ancestor_pg(pg, 1) == 0 && change == CLUSTERMAP_PG_ADDED);
  ++*(size_t*)count;
}

/* `map` is the one in which daemon 0 has booted. */
static void check_pg_history(const clustermap_map* map) {
  const uint64_t epoch = clustermap_get_epoch(map);
  clustermap_daemon_pgs* pgs;
  clustermap_pg_id ids[256];
  clustermap_pg_interval intervals[2];
  clustermap_error error = CLUSTERMAP_PENDING;
  size_t added_count = 0;
  size_t count = 0;
  EXPECT(clustermap_create_daemon_pgs(0, &pgs) == CLUSTERMAP_OK);
  EXPECT(clustermap_update_daemon_pgs(pgs, map, count_added_pg, &added_count) == CLUSTERMAP_OK);
  EXPECT(clustermap_list_daemon_pgs(pgs, ids, 256, &count) == CLUSTERMAP_OK && count > 0 && count == added_count);
  clustermap_destroy_daemon_pgs(pgs);
  RUN_UNTIL((error = clustermap_fetch_past_intervals(client, ids, 1, epoch - 1, epoch, NULL, 0, &count)) !=
            CLUSTERMAP_PENDING);
  EXPECT(error == CLUSTERMAP_BUFFER_TOO_SMALL && count == 2);
  EXPECT(clustermap_fetch_past_intervals(client, ids, 1, epoch - 1, epoch, intervals, 2, &count) == CLUSTERMAP_OK);
  EXPECT(intervals[0].last_epoch == epoch - 1 && intervals[0].mapping.location.primary == CLUSTERMAP_NO_DAEMON);
  EXPECT(intervals[1].first_epoch == epoch && intervals[1].mapping.location.primary == 0);
}

/* `map` is the one in which daemon 0 has booted. The cluster does not require the feature acting_sets. */
static void check_peering(const clustermap_map* map) {
  const uint64_t epoch = clustermap_get_epoch(map);
  clustermap_pool pool;
  clustermap_pg_mapping mapping;
  clustermap_daemon daemon = {0};
  EXPECT(clustermap_find_pool(map, "volumes", &pool) == CLUSTERMAP_OK && pool.placement_pg_count == pool.pg_count);
  EXPECT(clustermap_get_object_mapping(map, pool.id, "disk", 4, &mapping) == CLUSTERMAP_OK);
  EXPECT(clustermap_get_pg_mapping(map, pool.id, mapping.location.pg, &mapping) == CLUSTERMAP_OK);
  EXPECT(mapping.acting_count == 2 && mapping.acting[1] == mapping.location.up[1]);
  EXPECT(clustermap_request_acting_set(client, map, pool.id, 0, mapping.acting, 2) == CLUSTERMAP_FAILED_PRECONDITION);
  EXPECT(clustermap_clear_acting_set(client, map, pool.id, 0) == CLUSTERMAP_FAILED_PRECONDITION);
  EXPECT(clustermap_confirm_alive(client, UINT64_MAX) == CLUSTERMAP_INVALID_ARGUMENT);
  EXPECT(clustermap_confirm_alive(client, epoch) == CLUSTERMAP_OK);
  while (daemon.alive_through_epoch != epoch) {
    clustermap_map next_map;
    RUN_UNTIL(clustermap_take_update(client, &next_map) == CLUSTERMAP_OK);
    EXPECT(clustermap_find_daemon(&next_map, 0, &daemon) == CLUSTERMAP_OK);
    clustermap_release_map(&next_map);
  }
  EXPECT(strcmp(daemon.instance_id, clustermap_get_instance_id(client)) == 0 && daemon.lost_epoch == 0);
}

static void check_identity_proofs(const char* config_file, const char* key_file, const clustermap_map* map) {
  clustermap_options options = {.struct_size = sizeof(options), .config_file = config_file, .key_file = key_file};
  options.client_name = "vm";
  const uint8_t binding[32] = {1};
  const char* const instance_ids[] = {"1", "2"};
  for (int index = 0; index < 2; ++index) {
    uint8_t proof[CLUSTERMAP_MAX_PROOF_SIZE];
    size_t size = 0;
    clustermap_client* vm = NULL;
    clustermap_peer peer;
    options.instance_id = instance_ids[index];
    EXPECT(clustermap_open(&options, &vm) == CLUSTERMAP_OK);
    EXPECT(clustermap_prove_identity(vm, NULL, 0, binding, 32, proof, &size) == CLUSTERMAP_OK);
    clustermap_close(vm);
    EXPECT(clustermap_verify_proof_signature(client, proof, size, binding, 32, "192.0.2.1", &peer) == CLUSTERMAP_OK);
    EXPECT(peer.daemon_id == CLUSTERMAP_NO_DAEMON && strcmp(peer.instance_id, instance_ids[index]) == 0);
    const clustermap_error expected = index == 0 ? CLUSTERMAP_OK : CLUSTERMAP_BLOCKLISTED;
    EXPECT(clustermap_check_identity(map, &peer) == expected);
    EXPECT(clustermap_verify_identity(client, proof, size, binding, 32, "192.0.2.1", &peer) == expected);
    EXPECT(strcmp(peer.client_name, index == 0 ? "vm" : "") == 0);
    EXPECT(clustermap_verify_identity(client, proof, size, binding, 31, "::1", &peer) == CLUSTERMAP_UNAUTHENTICATED);
  }
}

int main(int argc, char** argv) {
  EXPECT(argc == 4);
  clustermap_options options = {.struct_size = sizeof(options), .config_file = argv[1], .queues_updates = true};
  EXPECT(strcmp(clustermap_get_error_name(clustermap_open(&options, &client)), "invalid_argument") == 0);
  options.key_file = argv[2];
  EXPECT(clustermap_open(&options, &client) == CLUSTERMAP_OK && strlen(clustermap_get_instance_id(client)) == 32);
  clustermap_map first_map;
  RUN_UNTIL(!clustermap_is_stale(client));
  RUN_UNTIL(clustermap_take_update(client, &first_map) == CLUSTERMAP_OK);
  check_past_map(&first_map);

  EXPECT(clustermap_boot_daemon(client, (const char*[]){"10.0.0.1"}, 1) == CLUSTERMAP_INVALID_ARGUMENT);
  EXPECT(clustermap_boot_daemon(client, (const char*[]){NULL}, 1) == CLUSTERMAP_INVALID_ARGUMENT);
  EXPECT(clustermap_set_automatic_boot(client, false) == CLUSTERMAP_OK);
  EXPECT(clustermap_set_serving_rule(client, CLUSTERMAP_SERVES_BY_PEERING) == CLUSTERMAP_OK);
  clustermap_map serving_map;
  EXPECT(clustermap_get_serving_map(client, &serving_map) == CLUSTERMAP_PENDING);
  EXPECT(clustermap_boot_daemon(client, (const char*[]){"10.0.0.1:6800"}, 1) == CLUSTERMAP_OK);
  RUN_UNTIL(status.daemon_phase == CLUSTERMAP_DAEMON_UP);
  clustermap_map boot_map;
  int change_count = 0;
  RUN_UNTIL(clustermap_take_update(client, &boot_map) == CLUSTERMAP_OK);
  EXPECT(clustermap_visit_changes(&first_map, &boot_map, count_record, &change_count) == CLUSTERMAP_OK);
  EXPECT(change_count == 1);
  EXPECT(clustermap_visit_changes(&boot_map, &first_map, count_record, &change_count) == CLUSTERMAP_NOT_FOUND);
  check_pg_history(&boot_map);
  check_peering(&boot_map);
  check_identity_proofs(argv[1], argv[2], &boot_map);
  uint32_t witness_ids[CLUSTERMAP_MAX_WITNESS_DAEMONS];
  size_t witness_count = 1;
  EXPECT(clustermap_list_witness_daemons(client, witness_ids, &witness_count) == CLUSTERMAP_OK && witness_count == 0);
  clustermap_heartbeat heartbeat = clustermap_start_heartbeat(1);
  EXPECT(clustermap_finish_heartbeat(client, &heartbeat, false) == CLUSTERMAP_OK);
  heartbeat.send_time_ns = INT64_MAX;
  EXPECT(clustermap_finish_heartbeat(client, &heartbeat, true) == CLUSTERMAP_INVALID_ARGUMENT);
  EXPECT(clustermap_report_failure(client, 1) == CLUSTERMAP_OK);
  EXPECT(clustermap_withdraw_failure_report(client, 1) == CLUSTERMAP_OK);
  const uint32_t complete_ids[] = {0};
  const clustermap_pg_status pg_status = {1, 0, CLUSTERMAP_PG_CLEAN, complete_ids, 1, 100, 1};
  EXPECT(clustermap_report_status(client, 1, 100, 1000, &pg_status, 1) == CLUSTERMAP_OK);
  const clustermap_pg_blocker blocker = {1, 0, 7};
  EXPECT(clustermap_report_status_with_blockers(client, 1, 100, 1000, &pg_status, 1, &blocker, 1) == CLUSTERMAP_OK);
  EXPECT(clustermap_report_status(client, UINT64_MAX, 100, 1000, NULL, 0) == CLUSTERMAP_INVALID_ARGUMENT);

  clustermap_map map;
  clustermap_map copy;
  clustermap_get_map(client, &map);
  clustermap_copy_map(&map, &copy);
  clustermap_release_map(&map);
  EXPECT(clustermap_shut_down_daemon(client) == CLUSTERMAP_OK);
  RUN_UNTIL(status.daemon_phase == CLUSTERMAP_DAEMON_DOWN);
  printf("uses_agent=%d\n", status.uses_agent);
  clustermap_close(client);
  check_lookups(&copy, argv[3]);
  clustermap_release_map(&copy);
  clustermap_release_map(&boot_map);
  clustermap_release_map(&first_map);
  return 0;
}
