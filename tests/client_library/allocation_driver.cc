// Usage: allocation-driver CONFIG_FILE KEY_FILE CACHE_DIRECTORY AGENT_SOCKET. A single-threaded subscriber on the C
// interface. Each input line has two numbers: how many further calls of operator new succeed on the main thread, and on
// the others. The response is the epoch of the last update.
#include <clustermap/clustermap.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <iostream>

namespace {

std::atomic<int64_t> main_allocation_budget = INT64_MAX;
std::atomic<int64_t> other_allocation_budget = INT64_MAX;

}  // namespace

void* operator new(size_t size, const std::nothrow_t&) noexcept {
  auto& budget = gettid() == getpid() ? main_allocation_budget : other_allocation_budget;
  return --budget >= 0 ? std::malloc(size) : nullptr;
}

void* operator new(size_t size) {
  if (void* memory = operator new(size, std::nothrow)) return memory;
  throw std::bad_alloc();
}

void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t) noexcept { std::free(memory); }

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return 2;
  const clustermap_options options{.struct_size = sizeof options,
                                   .config_file = arguments[1],
                                   .client_name = "vm",
                                   .key_file = arguments[2],
                                   .cache_directory = arguments[3],
                                   .agent_socket = arguments[4],
                                   .queues_updates = true};
  clustermap_client* client = nullptr;
  if (clustermap_open(&options, &client) != CLUSTERMAP_OK) return 1;
  pollfd descriptors[] = {{0, POLLIN, 0}, {clustermap_get_descriptor(client), POLLIN, 0}};
  for (uint64_t epoch = 0;;) {
    poll(descriptors, 2, -1);
    clustermap_process_events(client);
    for (clustermap_map map; clustermap_take_update(client, &map) == CLUSTERMAP_OK; clustermap_release_map(&map)) {
      epoch = clustermap_get_epoch(&map);
    }
    if (descriptors[0].revents == 0) continue;
    int64_t main_budget = 0;
    int64_t other_budget = 0;
    if (!(std::cin >> main_budget >> other_budget)) break;
    main_allocation_budget = main_budget;
    other_allocation_budget = other_budget;
    std::cout << epoch << '\n' << std::flush;
  }
  clustermap_close(client);
}
