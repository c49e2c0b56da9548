#pragma once

#include <unistd.h>

#include <memory>
#include <utility>

#include "os/fork_blocker.h"

namespace clustermap::os {

// Returns this thread's instance of T, a cache or a buffer. Unlike a thread_local variable, it is also usable in an
// exit handler and in the destructor of a global or thread_local variable, where an application may call the library:
// the main thread's instance is never destroyed, and another thread gets a temporary one after the destruction.
template <typename T>
std::shared_ptr<T> get_thread_object() {
  static constexpr auto kDeleter = kForkSafeDeleter<std::default_delete<T>{}>;
  thread_local T* object = nullptr;
  thread_local bool is_destroyed = false;
  struct Owner {
    ~Owner() {
      is_destroyed = gettid() != getpid();
      if (is_destroyed) kDeleter(std::exchange(object, nullptr));
    }
  };
  if (object == nullptr) {
    thread_local const Owner owner;
    const ForkBlocker fork_blocker;
    if (is_destroyed) return {new T, kDeleter};
    object = new T;
  }
  return {std::shared_ptr<void>(), object};
}

}  // namespace clustermap::os
