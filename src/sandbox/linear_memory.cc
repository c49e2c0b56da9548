#include "sandbox/linear_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "module/abi.h"
#include "os/system_call.h"

namespace clustermap::sandbox {
namespace {

// A 32-bit address, plus a 32-bit offset, plus the width of the access.
constexpr size_t kReservedBytes = (size_t{8} << 30) + (64 << 10);
// A write fault costs about as much as restoring 100 pages, so a page stays writable for later invocations. All pages
// are protected again after this much copying, so that one large invocation does not slow down all later ones.
constexpr size_t kReprotectionIntervalBytes = 64 << 20;

char* map_anonymous_memory(size_t size, int protection) {
  void* address = mmap(nullptr, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  return static_cast<char*>(address);
}

}  // namespace

LinearMemory::LinearMemory()
    : data_(map_anonymous_memory(kReservedBytes, PROT_NONE)),
      page_size_(getpagesize()),
      saved_pages_(map_anonymous_memory(abi::kMaxMemoryBytes, PROT_READ | PROT_WRITE)) {}

LinearMemory::~LinearMemory() {
  munmap(data_, kReservedBytes);
  munmap(saved_pages_, abi::kMaxMemoryBytes);
}

void LinearMemory::grow_memory(size_t size) {
  check_system_call(mprotect(data_ + size_, size - size_, PROT_READ | PROT_WRITE), "mprotect");
  size_ = size;
}

void LinearMemory::take_snapshot() {
  snapshot_size_ = size_;
  dirty_offsets_.resize(size_ / page_size_);
  protect_snapshot();
}

void LinearMemory::protect_snapshot() {
  check_system_call(mprotect(data_, snapshot_size_, PROT_READ), "mprotect");
  dirty_page_count_ = 0;
  restored_bytes_ = 0;
}

void LinearMemory::restore_snapshot() {
  if (size_ > snapshot_size_) {
    check_system_call(madvise(data_ + snapshot_size_, size_ - snapshot_size_, MADV_DONTNEED), "madvise");
    check_system_call(mprotect(data_ + snapshot_size_, size_ - snapshot_size_, PROT_NONE), "mprotect");
    size_ = snapshot_size_;
  }
  for (size_t index = 0; index < dirty_page_count_; ++index) {
    std::memcpy(data_ + dirty_offsets_[index], saved_pages_ + index * page_size_, page_size_);
  }
  restored_bytes_ += dirty_page_count_ * page_size_;
  if (restored_bytes_ > kReprotectionIntervalBytes) protect_snapshot();
}

bool LinearMemory::handle_write_fault(const void* address) {
  const size_t offset = get_offset(address) / page_size_ * page_size_;
  if (offset >= snapshot_size_ || dirty_page_count_ == dirty_offsets_.size()) return false;
  std::memcpy(saved_pages_ + dirty_page_count_ * page_size_, data_ + offset, page_size_);
  dirty_offsets_[dirty_page_count_++] = offset;
  // A lack of kernel memory says nothing about the command, so the process ends without reporting a fault.
  if (mprotect(data_ + offset, page_size_, PROT_READ | PROT_WRITE) != 0) _exit(1);
  return true;
}

bool LinearMemory::is_guard_address(const void* address) const {
  return get_offset(address) >= size_ && get_offset(address) < kReservedBytes;
}

uintptr_t LinearMemory::get_offset(const void* address) const {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(data_);
}

}  // namespace clustermap::sandbox
