#pragma once

#include <atomic>
#include <memory>

namespace clustermap::map {

// Returns an object that no other pointer shares, which is a new one if `pointer` is null.
template <typename T>
T& make_exclusive(std::shared_ptr<T>& pointer) {
  if (pointer.use_count() != 1) pointer = pointer ? std::make_shared<T>(*pointer) : std::make_shared<T>();
  // Orders the caller's writes after the reads of a thread that has just released its copy.
  std::atomic_thread_fence(std::memory_order_acquire);
  return *pointer;
}

}  // namespace clustermap::map
