// Usage: allocation-driver CONFIG_FILE KEY_FILE CACHE_DIRECTORY AGENT_SOCKET. A single-threaded subscriber on the C
// interface. Each input line has two numbers: how many further calls of operator new succeed on the main thread, and on
// the others. The response is the epoch of the last update. The line `fetch EPOCH` calls clustermap_fetch_past_map(),
// and its response is the name of the result. `fetch-and-fail EPOCH COUNT` does the same, and after COUNT further calls
// on the main thread, operator new fails until clustermap_process_events() returns. `fail-and-fetch EPOCH COUNT` lets
// only COUNT calls succeed within clustermap_fetch_past_map() itself.
#include <clustermap/clustermap.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <iostream>
#include <string>

namespace {

std::atomic<int64_t> main_allocation_budget = INT64_MAX;
std::atomic<int64_t> other_allocation_budget = INT64_MAX;
bool is_failure_transient = false;

const char* fetch_past_map(clustermap_client* client, uint64_t epoch) {
  clustermap_map map;
  const clustermap_error error = clustermap_fetch_past_map(client, epoch, nullptr, &map);
  if (error == CLUSTERMAP_OK) clustermap_release_map(&map);
  return clustermap_get_error_name(error);
}

void run_fetch_command(clustermap_client* client, const std::string& command, uint64_t epoch) {
  int64_t count = 0;
  if (command != "fetch") std::cin >> count;
  if (command == "fail-and-fetch") main_allocation_budget = count;
  // A fetch is not subject to the budget of an earlier `fetch-and-fail`.
  const int64_t budget = is_failure_transient ? main_allocation_budget.exchange(INT64_MAX) : 0;
  std::cout << fetch_past_map(client, epoch) << '\n' << std::flush;
  if (is_failure_transient) main_allocation_budget = budget;
  if (command == "fail-and-fetch") main_allocation_budget = INT64_MAX;
  if (command == "fetch-and-fail") {
    is_failure_transient = true;
    main_allocation_budget = count;
  }
}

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
  std::string first_word(32, ' ');  // Reading into it allocates no memory.
  int64_t second_number = 0;
  for (uint64_t epoch = 0;;) {
    poll(descriptors, 2, -1);
    clustermap_process_events(client);
    if (is_failure_transient && main_allocation_budget < 0) main_allocation_budget = INT64_MAX;
    for (clustermap_map map; clustermap_take_update(client, &map) == CLUSTERMAP_OK; clustermap_release_map(&map)) {
      epoch = clustermap_get_epoch(&map);
    }
    if (descriptors[0].revents == 0) continue;
    if (!(std::cin >> first_word >> second_number)) break;
    if (first_word.find("fetch") != std::string::npos) {
      run_fetch_command(client, first_word, second_number);
      continue;
    }
    main_allocation_budget = std::stoll(first_word);
    other_allocation_budget = second_number;
    std::cout << epoch << '\n' << std::flush;
  }
  clustermap_close(client);
}
