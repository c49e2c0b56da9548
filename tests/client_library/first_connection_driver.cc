// Usage: first-connection-driver CONFIG_FILE KEY_FILE AGENT_SOCKET ALLOCATOR STRIDE. Counts the calls of ALLOCATOR
// (`malloc`, `calloc` or `new`) from clustermap_open() until the map is fresh. For every STRIDE-th call, a new process
// then repeats the connection, and ALLOCATOR fails from that call until clustermap_process_events() returns. Prints the
// processes that crash or stay stale, and exits with 1 if there is one.
#include <clustermap/clustermap.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <new>
#include <string_view>

namespace {

constexpr size_t kMaxProcessCount = 256;
constexpr unsigned kTimeoutSeconds = 60;

std::string_view failing_allocator;
int64_t call_count = 0;
int64_t allocation_budget = INT64_MAX;

[[maybe_unused]] bool try_count_call(std::string_view allocator) {
  if (allocator != failing_allocator || call_count++ < allocation_budget) return true;
  errno = ENOMEM;
  return false;
}

// Exits with 0 once the map is fresh, and stores the number of calls in `total_call_count`, unless that is null.
[[noreturn]] void run_client(char** arguments, int64_t budget, int64_t* total_call_count) {
  const clustermap_options options{.struct_size = sizeof options,
                                   .config_file = arguments[1],
                                   .client_name = "vm",
                                   .key_file = arguments[2],
                                   .agent_socket = arguments[3]};
  clustermap_client* client = nullptr;
  if (clustermap_open(&options, &client) != CLUSTERMAP_OK) _exit(3);
  alarm(kTimeoutSeconds);
  allocation_budget = budget;
  for (pollfd descriptor{clustermap_get_descriptor(client), POLLIN, 0}; clustermap_is_stale(client);) {
    poll(&descriptor, 1, 100);
    failing_allocator = arguments[4];
    clustermap_process_events(client);
    failing_allocator = {};
    if (call_count > allocation_budget) allocation_budget = INT64_MAX;
  }
  if (total_call_count != nullptr) *total_call_count = call_count;
  _exit(0);
}

}  // namespace

// AddressSanitizer has its own malloc().
#ifndef __SANITIZE_ADDRESS__
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,readability-inconsistent-declaration-*)
extern "C" {
void* __libc_malloc(size_t size);
void* __libc_calloc(size_t count, size_t size);

void* malloc(size_t size) { return try_count_call("malloc") ? __libc_malloc(size) : nullptr; }
void* calloc(size_t count, size_t size) { return try_count_call("calloc") ? __libc_calloc(count, size) : nullptr; }
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,readability-inconsistent-declaration-*)

void* operator new(size_t size) {
  void* memory = try_count_call("new") ? std::malloc(size) : nullptr;
  return memory != nullptr ? memory : throw std::bad_alloc();
}

void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t) noexcept { std::free(memory); }
#endif

int main(int argument_count, char** arguments) {
  if (argument_count != 6) return 2;
  auto* total_call_count =
      static_cast<int64_t*>(mmap(nullptr, sizeof(int64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  int status = 0;
  if (fork() == 0) run_client(arguments, INT64_MAX, total_call_count);
  if (wait(&status) < 0 || status != 0) return 2;

  int failure_count = 0;
  std::map<pid_t, int64_t> budgets;
  for (int64_t budget = 0; budget <= *total_call_count || !budgets.empty();) {
    if (budget <= *total_call_count && budgets.size() < kMaxProcessCount) {
      const pid_t process_id = fork();
      if (process_id < 0) return 2;
      if (process_id == 0) run_client(arguments, budget, nullptr);
      budgets[process_id] = budget;
      budget += std::atoi(arguments[5]);
      continue;
    }
    const auto process = budgets.extract(wait(&status));
    if (status == 0) continue;
    ++failure_count;
    std::printf("wait status %d after a failure of call %ld\n", status, process.mapped());
  }
  std::printf("%ld calls, %d failures\n", *total_call_count, failure_count);
  return failure_count == 0 ? 0 : 1;
}
