#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "os/descriptors.h"

namespace clustermap::bench {

// The least that an agent must do: a copy-on-write radix tree with a digest, in a memory file that readers map. It has
// no key comparisons, no indexes and no compaction.
class FloorStore {
 public:
  using Digest = std::array<uint64_t, 4>;

  static UniqueDescriptor create_file();
  // A writer fills the file with as many records as the reference map has.
  FloorStore(const UniqueDescriptor& file, bool is_writer);

  // Each kCommandBytes of `commands` replace one record, whose key has a Zipf distribution.
  void apply_commands(std::string_view commands);
  const Digest& get_digest() const { return digest_; }
  void publish_epoch(uint32_t epoch);

  // A root follows each epoch's nodes, so a reader touches a second page for each epoch, as it would for a lookup.
  uint32_t get_root_offset() const { return get_object<std::atomic<uint32_t>>(0).load(std::memory_order_acquire); }
  uint32_t get_epoch(uint32_t root_offset) const { return get_object<Root>(root_offset).epoch; }

 private:
  using Node = std::array<uint32_t, 32>;
  struct Root {
    uint32_t epoch;
    uint32_t node_offset;
  };

  template <typename T>
  T& get_object(uint32_t offset) const {
    return *reinterpret_cast<T*>(base_ + offset);
  }
  uint32_t append_bytes(const void* bytes, size_t byte_count);
  void put_record(uint32_t key, std::string_view value);
  void add_to_digest(uint32_t record_offset, int64_t sign);

  char* base_;
  uint32_t size_ = 64;
  uint32_t published_size_ = 0;
  uint32_t node_offset_ = 0;
  Digest digest_{};
};

}  // namespace clustermap::bench
