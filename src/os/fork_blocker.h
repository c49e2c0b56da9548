#pragma once

namespace clustermap::os {

// While this object exists, a fork() of another thread waits, so that its child inherits no held lock. Create one
// around each use of a process-wide lock or of a guarded static variable. Most OpenSSL functions take such locks, also
// those that free an object. Its scope must not wait for the network or another thread, or call the application.
// Objects may nest, and those of different threads do not exclude each other.
class ForkBlocker {
 public:
  ForkBlocker();
  ForkBlocker(const ForkBlocker&) = delete;
  ~ForkBlocker();

  // Runs `handler` at the exit of each thread that creates a ForkBlocker, before the destructors of the pthread keys
  // that are created after this call. Call it once, before any such thread starts.
  static void set_thread_exit_handler(void (*handler)());
};

// A deleter that calls `free_object` within a ForkBlocker.
template <auto free_object>
inline constexpr auto kForkSafeDeleter = [](auto* object) {
  const ForkBlocker fork_blocker;
  free_object(object);
};

}  // namespace clustermap::os
