#pragma once

#include <memory>
#include <ranges>
#include <span>

#include "records/segment.h"

// Appends the objects of an index to a segment.
namespace clustermap::client {

template <typename T>
T* allocate_objects(Segment& segment, size_t count) {
  return segment.get_object<T>(segment.allocate_bytes(count * sizeof(T)));
}

template <typename Range, typename T = std::ranges::range_value_t<Range>>
std::span<const T> append_objects(Segment& segment, const Range& objects) {
  T* first = allocate_objects<T>(segment, std::ranges::size(objects));
  return {first, std::uninitialized_copy(std::ranges::begin(objects), std::ranges::end(objects), first)};
}

template <typename T>
const T* append_object(Segment& segment, const T& object) {
  return append_objects(segment, std::span(&object, 1)).data();
}

}  // namespace clustermap::client
