#pragma once

#include <pthread.h>

#include <memory>
#include <system_error>

#include "os/fork_blocker.h"

namespace clustermap::os {

// Returns this thread's instance of T, a cache or a buffer. Unlike a thread_local variable, it is also usable in an
// exit handler and in the destructor of a global or thread_local variable, where an application may call the library:
// exit() does not destroy it, and a thread's exit does so after those destructors. A lack of memory throws
// std::bad_alloc, whereas glibc aborts if it cannot register the destructor of a thread_local variable.
template <typename T>
std::shared_ptr<T> get_thread_object() {
  thread_local T* object = nullptr;
  if (object == nullptr) {
    const ForkBlocker fork_blocker;
    static const pthread_key_t key = [] {
      pthread_key_t created_key{};
      const int result = pthread_key_create(&created_key, [](void* instance) {
        object = nullptr;
        kForkSafeDeleter<std::default_delete<T>{}>(static_cast<T*>(instance));
      });
      if (result != 0) throw std::system_error(result, std::generic_category(), "pthread_key_create");
      return created_key;
    }();
    std::unique_ptr<T> instance(new T);
    if (pthread_setspecific(key, instance.get()) != 0) throw std::bad_alloc();
    object = instance.release();
  }
  return {std::shared_ptr<void>(), object};
}

}  // namespace clustermap::os
