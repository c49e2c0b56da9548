#include "floor_store.h"

#include <sys/mman.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <stdexcept>
#include <utility>

#include "peer_bench.h"
#include "records/memory_file.h"
#include "records/sha256.h"

namespace clustermap::bench {
namespace {

constexpr uint32_t kRecordCount = 84'000;
constexpr int kLevelCount = 4;
constexpr int kBitsPerLevel = 5;
constexpr size_t kFileBytes = 128 << 20;

uint32_t derive_key(std::string_view command) {
  uint32_t random_bits = 0;
  std::memcpy(&random_bits, command.data(), sizeof random_bits);
  const auto rank = static_cast<uint32_t>(std::pow(kRecordCount, random_bits / 0x1p32));
  return rank * 7919 % kRecordCount;
}

uint32_t get_child_index(uint32_t key, int level) { return (key >> (kBitsPerLevel * level)) % (1U << kBitsPerLevel); }

}  // namespace

UniqueDescriptor FloorStore::create_file() { return create_memory_file(kFileBytes); }

FloorStore::FloorStore(const UniqueDescriptor& file, bool is_writer)
    : base_(map_memory(nullptr, kFileBytes, PROT_READ | (is_writer ? PROT_WRITE : 0), MAP_SHARED, file.get())) {
  if (!is_writer) return;
  const std::string value(kCommandBytes, '\0');
  for (uint32_t key = 0; key < kRecordCount; ++key) put_record(key, value);
  publish_epoch(0);
}

void FloorStore::apply_commands(std::string_view commands) {
  for (; !commands.empty(); commands.remove_prefix(kCommandBytes)) {
    put_record(derive_key(commands), commands.substr(0, kCommandBytes));
  }
}

void FloorStore::publish_epoch(uint32_t epoch) {
  const Root root{epoch, node_offset_};
  get_object<std::atomic<uint32_t>>(0).store(append_bytes(&root, sizeof root), std::memory_order_release);
  published_size_ = size_;
}

uint32_t FloorStore::append_bytes(const void* bytes, size_t byte_count) {
  if (size_ + byte_count > kFileBytes) throw std::runtime_error("--rate and --duration overflow the floor's store");
  std::memcpy(base_ + size_, bytes, byte_count);
  return std::exchange(size_, size_ + byte_count);
}

void FloorStore::put_record(uint32_t key, std::string_view value) {
  static constexpr Node kEmptyNode{};
  uint32_t* link = &node_offset_;
  for (int level = kLevelCount - 1; level >= 0; --level) {
    if (*link == 0 || *link < published_size_) {
      *link = append_bytes(*link == 0 ? &kEmptyNode : &get_object<Node>(*link), sizeof(Node));
    }
    link = &get_object<Node>(*link)[get_child_index(key, level)];
  }
  if (*link != 0) add_to_digest(*link, -1);
  *link = append_bytes(value.data(), value.size());
  add_to_digest(*link, 1);
}

void FloorStore::add_to_digest(uint32_t record_offset, int64_t sign) {
  const auto term = std::bit_cast<Digest>(compute_sha256({{base_ + record_offset, kCommandBytes}}));
  for (size_t index = 0; index < term.size(); ++index) digest_[index] += sign * term[index];
}

}  // namespace clustermap::bench
