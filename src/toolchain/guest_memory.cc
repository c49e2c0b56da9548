// The module's allocator and memory functions. Compiled only to WebAssembly.
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <new>

#include "module/abi.h"

namespace {

// A block follows a header that holds its size class: its size with the header, in multiples of kAlignment. Freed small
// blocks go to one list per class. Blocks of kLargeClass come from malloc.
using Header = uint32_t;
constexpr size_t kAlignment = __STDCPP_DEFAULT_NEW_ALIGNMENT__;
constexpr size_t kClassCount = 33;
constexpr size_t kMaxSmallBytes = (kClassCount - 1) * kAlignment - sizeof(Header);
constexpr Header kLargeClass = 0;
constexpr size_t kArenaBytes = 32 << 10;

struct FreeBlock {
  FreeBlock* next;
};

FreeBlock* free_lists[kClassCount];
alignas(kAlignment) char first_arena[kArenaBytes];
char* next_block = first_arena + kAlignment;
char* arena_end = first_arena + kArenaBytes;

Header& get_header(void* block) { return static_cast<Header*>(block)[-1]; }

// Returns `size` bytes with room for a header before them.
char* allocate_large(size_t size) {
  void* memory = size < clustermap::abi::kMaxMemoryBytes ? std::malloc(size + kAlignment) : nullptr;
  if (memory == nullptr) host_raise_fault(static_cast<uint32_t>(clustermap::abi::FaultKind::kMemoryExhausted));
  return static_cast<char*>(memory) + kAlignment;
}

void* allocate_small(Header size_class) {
  if (FreeBlock* block = free_lists[size_class]) {
    free_lists[size_class] = block->next;
    return block;
  }
  const size_t stride = size_class * kAlignment;
  if (stride > static_cast<size_t>(arena_end - next_block)) {
    next_block = allocate_large(kArenaBytes);
    arena_end = next_block + kArenaBytes;
  }
  next_block += stride;
  return next_block - stride;
}

uint64_t load_word(const unsigned char* bytes) {
  uint64_t word = 0;
  __builtin_memcpy(&word, bytes, sizeof word);
  return word;
}

}  // namespace

void* operator new(size_t size) {
  const Header size_class = size > kMaxSmallBytes ? kLargeClass : (size + sizeof(Header) + kAlignment - 1) / kAlignment;
  void* block = size_class == kLargeClass ? allocate_large(size) : allocate_small(size_class);
  get_header(block) = size_class;
  return block;
}

void operator delete(void* block) noexcept {
  if (block == nullptr) return;
  const Header size_class = get_header(block);
  if (size_class == kLargeClass) return std::free(static_cast<char*>(block) - kAlignment);
  free_lists[size_class] = new (block) FreeBlock{free_lists[size_class]};
}

void operator delete(void* block, size_t /*size*/) noexcept { operator delete(block); }

// wasi-libc's versions are loops, over single bytes in part. Each builtin is one bulk memory instruction.
extern "C" {

void* memcpy(void* destination, const void* source, size_t size) { return __builtin_memcpy(destination, source, size); }

void* memmove(void* destination, const void* source, size_t size) {
  return __builtin_memmove(destination, source, size);
}

void* memset(void* destination, int value, size_t size) { return __builtin_memset(destination, value, size); }

int memcmp(const void* left_memory, const void* right_memory, size_t size) {
  const auto* left = static_cast<const unsigned char*>(left_memory);
  const auto* right = static_cast<const unsigned char*>(right_memory);
  size_t offset = 0;
  while (size - offset >= sizeof(uint64_t) && load_word(left + offset) == load_word(right + offset)) {
    offset += sizeof(uint64_t);
  }
  while (offset < size && left[offset] == right[offset]) ++offset;
  return offset == size ? 0 : left[offset] - right[offset];
}
}
