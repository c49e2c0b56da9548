#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace clustermap {

// A read-only span that stores the distance to its elements, so it is valid at every address of a mapping that
// contains both. A copy refers to the same elements.
template <typename T>
class RelativeSpan {
 public:
  RelativeSpan() = default;
  RelativeSpan(std::span<const T> elements) { assign(elements); }
  RelativeSpan(const RelativeSpan& other) { assign(other); }
  RelativeSpan& operator=(const RelativeSpan& other) {
    assign(other);
    return *this;
  }

  // NOLINTNEXTLINE(performance-no-int-to-ptr): pointer arithmetic may not leave this object.
  const T* data() const { return reinterpret_cast<const T*>(reinterpret_cast<uintptr_t>(this) + distance_); }
  size_t size() const { return size_; }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size_; }

 private:
  void assign(std::span<const T> elements) {
    distance_ = reinterpret_cast<uintptr_t>(elements.data()) - reinterpret_cast<uintptr_t>(this);
    size_ = elements.size();
  }

  uintptr_t distance_ = 0;
  size_t size_ = 0;
};

}  // namespace clustermap
