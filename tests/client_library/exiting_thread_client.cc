// Usage: exiting-thread-client CONFIG_FILE KEY_FILE MODE. Forks while an exiting thread holds a lock of OpenSSL.
// - `clustermap`: that thread has used the library. Exits with 3 if the child inherits the lock.
// - `openssl`: the same, but the application initializes OpenSSL before it loads the library.
// - `application`: the thread has used only the application's OpenSSL. Exits with 1 if a client hangs in the child.
#include <clustermap/clustermap.h>
#include <dlfcn.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <string_view>
#include <thread>
#include <utility>

namespace {

using namespace std::chrono_literals;

thread_local bool is_exiting = false;
std::atomic<bool> was_lock_acquired = false;
std::atomic<bool> is_lock_held = false;
std::atomic<bool> has_forked = false;

bool wait_until_set(const std::atomic<bool>& flag, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!flag && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(1ms);
  return flag;
}

}  // namespace

// The first lock of the exiting thread is held until fork() has returned, or appears to wait for this thread.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
int pthread_rwlock_wrlock(pthread_rwlock_t* lock) noexcept {
  const int result = reinterpret_cast<int (*)(pthread_rwlock_t*)>(dlsym(RTLD_NEXT, __func__))(lock);
  if (std::exchange(is_exiting, false)) {
    is_lock_held = true;
    was_lock_acquired = true;
    wait_until_set(has_forked, 5s);
    is_lock_held = false;
  }
  return result;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  if (arguments[3] == std::string_view("openssl")) OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  void* library = dlopen(LIBRARY_FILE, RTLD_NOW);
  if (library == nullptr) return 1;
  const bool uses_own_openssl = arguments[3] == std::string_view("application");
  const auto open_and_close_client = [&] {
    const auto open_client = reinterpret_cast<decltype(&clustermap_open)>(dlsym(library, "clustermap_open"));
    const auto close_client = reinterpret_cast<decltype(&clustermap_close)>(dlsym(library, "clustermap_close"));
    const clustermap_options options{.struct_size = sizeof options,
                                     .config_file = arguments[1],
                                     .client_name = "vm",
                                     .key_file = arguments[2],
                                     .agent_socket = ""};
    clustermap_client* client = nullptr;
    if (open_client(&options, &client) != CLUSTERMAP_OK) _exit(1);
    close_client(client);
  };
  const std::jthread thread([&] {
    uses_own_openssl ? void(RAND_status()) : open_and_close_client();
    is_exiting = true;
  });
  if (!wait_until_set(was_lock_acquired, 60s)) return 1;
  const pid_t process_id = fork();
  if (process_id == 0 && uses_own_openssl) {
    alarm(20);
    open_and_close_client();
    _exit(is_lock_held ? 0 : 2);
  }
  if (process_id == 0) _exit(is_lock_held ? 3 : 0);
  has_forked = true;
  int status = 0;
  return waitpid(process_id, &status, 0) == process_id && WIFEXITED(status) ? WEXITSTATUS(status) : 1;
}
