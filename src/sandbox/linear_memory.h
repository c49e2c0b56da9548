#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace clustermap::sandbox {

// The native engine's linear memory. Guard pages cover every address that WebAssembly can form beyond its size.
// After take_snapshot(), write protection finds the pages that invocations dirty, and only those are restored.
class LinearMemory {
 public:
  LinearMemory();
  LinearMemory(const LinearMemory&) = delete;
  ~LinearMemory();

  char* get_data() const { return data_; }
  size_t get_size() const { return size_; }
  void grow_memory(size_t size);
  void take_snapshot();
  void restore_snapshot();

  // For a SIGSEGV handler. Makes the page writable and returns true if `address` is in a write-protected page.
  bool handle_write_fault(const void* address);
  bool is_guard_address(const void* address) const;

 private:
  void protect_snapshot();
  uintptr_t get_offset(const void* address) const;

  char* data_;
  size_t page_size_;
  size_t size_ = 0;
  size_t snapshot_size_ = 0;
  // The first `dirty_page_count_` elements are the offsets of the writable pages.
  std::vector<size_t> dirty_offsets_;
  size_t dirty_page_count_ = 0;
  // The snapshot's contents of those pages, in the same order.
  char* saved_pages_;
  size_t restored_bytes_ = 0;
};

}  // namespace clustermap::sandbox
