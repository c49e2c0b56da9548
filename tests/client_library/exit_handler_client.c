/* Usage: exit-handler-client CONFIG_FILE KEY_FILE AGENT_SOCKET. Gets a map in main(), and again in an exit handler.
 * Exits with 1 if the library has then overwritten the application's memory. */
#include <clustermap/clustermap.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>

enum { BUFFER_COUNT = 1024 };

static clustermap_options options = {.struct_size = sizeof options, .client_name = "vm"};

static void fetch_fresh_map(void) {
  clustermap_client* client = NULL;
  if (clustermap_open(&options, &client) != CLUSTERMAP_OK) _Exit(2);
  while (clustermap_is_stale(client)) {
    struct pollfd descriptor = {clustermap_get_descriptor(client), POLLIN, 0};
    poll(&descriptor, 1, 20);
    clustermap_process_events(client);
  }
  clustermap_close(client);
}

static size_t get_buffer_size(size_t index) { return 16 * (index % 128 + 1); }

/* The buffers reuse the memory that exit() has freed. */
static void handle_exit(void) {
  static char* buffers[BUFFER_COUNT];
  for (size_t index = 0; index < BUFFER_COUNT; ++index) {
    buffers[index] = malloc(get_buffer_size(index));
    memset(buffers[index], 'x', get_buffer_size(index));
  }
  fetch_fresh_map();
  for (size_t index = 0; index < BUFFER_COUNT; ++index) {
    for (size_t offset = 0; offset < get_buffer_size(index); ++offset) {
      if (buffers[index][offset] != 'x') _Exit(1);
    }
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  options.config_file = arguments[1];
  options.key_file = arguments[2];
  options.agent_socket = arguments[3];
  /* Registered first, it also runs after the destructors of the library's function-local statics. */
  atexit(handle_exit);
  fetch_fresh_map();
  return 0;
}
