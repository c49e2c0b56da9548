/* Usage: fork-handler-client CONFIG_FILE KEY_FILE CACHE_DIRECTORY. Gets a map while it holds a mutex that its
 * pthread_atfork() handler locks too. Exits with 1 if that would deadlock. */
#include <clustermap/clustermap.h>
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>

static pthread_mutex_t mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;

static void lock_mutex(void) {
  if (pthread_mutex_lock(&mutex) != 0) _Exit(1);
}

static void unlock_mutex(void) { pthread_mutex_unlock(&mutex); }

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  const clustermap_options options = {.struct_size = sizeof options,
                                      .config_file = arguments[1],
                                      .key_file = arguments[2],
                                      .client_name = "vm",
                                      .cache_directory = arguments[3],
                                      .agent_socket = ""};
  clustermap_client* client = NULL;
  pthread_atfork(lock_mutex, unlock_mutex, unlock_mutex);
  lock_mutex();
  if (clustermap_open(&options, &client) != CLUSTERMAP_OK) return 2;
  unlock_mutex();
  while (clustermap_is_stale(client)) {
    struct pollfd descriptor = {clustermap_get_descriptor(client), POLLIN, 0};
    poll(&descriptor, 1, 20);
    lock_mutex();
    clustermap_process_events(client);
    unlock_mutex();
  }
  clustermap_close(client);
  return 0;
}
