// Usage: forking-client CONFIG_FILE KEY_FILE AGENT_SOCKET. Forks continuously while another thread creates, connects
// and destroys a client. Exits with 1 if a child inherits a held pthread_rwlock_t, the type of OpenSSL's locks.
#include <clustermap/client.h>
#include <dlfcn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

std::atomic<int> held_lock_count = 0;
std::atomic<int> acquisition_count = 0;
std::atomic<Clock::time_point> fork_start_time;

int call_original(const char* function_name, pthread_rwlock_t* lock) {
  return reinterpret_cast<int (*)(pthread_rwlock_t*)>(dlsym(RTLD_NEXT, function_name))(lock);
}

// Holds `lock` until fork() appears to wait for this thread.
int acquire_lock(const char* function_name, pthread_rwlock_t* lock) {
  const int result = call_original(function_name, lock);
  ++held_lock_count;
  ++acquisition_count;
  while (Clock::now() < fork_start_time.load() + 10ms) std::this_thread::sleep_for(1ms);
  return result;
}

bool does_child_inherit_lock() {
  fork_start_time = Clock::now();
  const pid_t process_id = fork();
  if (process_id == 0) _exit(held_lock_count);
  int status = -1;
  waitpid(process_id, &status, 0);
  return status != 0;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
int pthread_rwlock_rdlock(pthread_rwlock_t* lock) noexcept { return acquire_lock(__func__, lock); }
int pthread_rwlock_wrlock(pthread_rwlock_t* lock) noexcept { return acquire_lock(__func__, lock); }
int pthread_rwlock_unlock(pthread_rwlock_t* lock) noexcept {
  --held_lock_count;
  return call_original(__func__, lock);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

int main(int, char** arguments) try {
  clustermap::PrivateKey::generate();
  acquisition_count = 0;
  auto completion = std::async(std::launch::async, [arguments] {
    clustermap::ExtendedOptions extended_options;
    extended_options.agent_socket = arguments[3];
    clustermap::Client({.config_file = arguments[1], .client_name = "vm"},
                       clustermap::PrivateKey::load_file(arguments[2]), extended_options)
        .wait_until_fresh(60s);
  });
  while (completion.wait_for(0s) != std::future_status::ready) {
    if (does_child_inherit_lock()) throw std::runtime_error("a child has inherited a held lock");
  }
  completion.get();
  if (acquisition_count == 0) throw std::runtime_error("no lock acquisition was intercepted");
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
