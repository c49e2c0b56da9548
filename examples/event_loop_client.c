/* A VM client with an event loop of its own and no thread. Prints the placement of each object name on standard input.
 * Usage: event_loop_client CLIENT_TOML KEY_FILE CLIENT_NAME POOL */
#include <clustermap/clustermap.h>
#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int report_failure(clustermap_error error) {
  char message[CLUSTERMAP_MESSAGE_SIZE];
  clustermap_get_error_message(message, sizeof(message));
  fprintf(stderr, "%s: %s\n", clustermap_get_error_name(error), message);
  return 1;
}

static clustermap_error print_placement(const clustermap_client* client, const char* pool_name, const char* object) {
  clustermap_map map;
  clustermap_pool pool;
  clustermap_location location;
  clustermap_get_map(client, &map);
  clustermap_error error = clustermap_find_pool(&map, pool_name, &pool);
  if (error == CLUSTERMAP_OK) error = clustermap_locate_object(&map, pool.id, object, strcspn(object, "\n"), &location);
  if (error == CLUSTERMAP_OK) {
    printf("epoch=%" PRIu64 " pg=%" PRIu32 " daemons=", clustermap_get_epoch(&map), location.pg);
    for (uint32_t index = 0; index < location.daemon_count; ++index) {
      printf("%s%" PRIu32, index == 0 ? "" : ",", location.daemons[index]);
    }
    printf("\n");
    fflush(stdout);
  }
  clustermap_release_map(&map);
  return error;
}

static int run_event_loop(clustermap_client* client, const char* pool_name) {
  struct pollfd descriptors[] = {{clustermap_get_descriptor(client), POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}};
  while (true) {
    clustermap_status status;
    clustermap_error error = clustermap_process_events(client);
    if (error == CLUSTERMAP_OK) error = clustermap_get_status(client, &status);
    if (error != CLUSTERMAP_OK) return report_failure(error);
    if (status.is_denied) {
      fprintf(stderr, "%s: %s\n", clustermap_get_error_name(status.error), status.error_message);
      return 1;
    }
    /* Requests wait while the map is stale. */
    descriptors[1].revents = 0;
    poll(descriptors, status.is_stale ? 1 : 2, -1);
    if (descriptors[1].revents == 0 || clustermap_is_stale(client)) continue;
    char line[1024];
    if (fgets(line, sizeof(line), stdin) == NULL) return 0;
    error = print_placement(client, pool_name, line);
    if (error != CLUSTERMAP_OK) return report_failure(error);
  }
}

int main(int argc, char** argv) {
  if (argc != 5) {
    fprintf(stderr, "usage: %s CLIENT_TOML KEY_FILE CLIENT_NAME POOL\n", argv[0]);
    return 2;
  }
  /* Otherwise poll() would not see the lines in the buffer of `stdin`. */
  setvbuf(stdin, NULL, _IONBF, 0);
  const clustermap_options options = {
      .struct_size = sizeof(clustermap_options), .config_file = argv[1], .key_file = argv[2], .client_name = argv[3]};
  clustermap_client* client = NULL;
  const clustermap_error error = clustermap_open(&options, &client);
  if (error != CLUSTERMAP_OK) return report_failure(error);
  const int exit_code = run_event_loop(client, argv[4]);
  clustermap_close(client);
  return exit_code;
}
