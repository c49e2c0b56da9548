#include "store/request_filter.h"

#include <absl/hash/hash.h>

#include <utility>

namespace clustermap::store {
namespace {

// 4 MiB. With 5 million keys, about one new key in 20 still needs a read.
constexpr size_t kWordCount = 1 << 19;
constexpr int kBitsPerKey = 4;

// All bits of a key are in one word, so a lookup has one cache miss.
struct Probe {
  explicit Probe(std::string_view key) {
    uint64_t hash = absl::Hash<std::string_view>()(key);
    for (int count = 0; count < kBitsPerKey; ++count, hash /= 64) mask |= uint64_t{1} << hash % 64;
    word_index = hash % kWordCount;
  }

  void set_bits(std::vector<uint64_t>& words) const {
    if (!words.empty()) words[word_index] |= mask;
  }

  uint64_t mask = 0;
  size_t word_index;
};

}  // namespace

bool RequestFilter::may_contain_key(std::string_view key) const {
  const Probe probe(key);
  const std::lock_guard lock(mutex_);
  return words_.empty() || (words_[probe.word_index] & probe.mask) == probe.mask;
}

void RequestFilter::add_keys(std::span<const std::shared_ptr<const WriteBatch>> batches) {
  for (const auto& batch : batches) {
    for (const Mutation& mutation : batch->mutations) {
      if (mutation.table != Table::kRequests) continue;
      const Probe probe(mutation.key);
      const std::lock_guard lock(mutex_);
      probe.set_bits(words_);
      probe.set_bits(next_words_);
      ++added_key_count_;
    }
  }
}

// A key reaches next_words_ through add_keys() or, if it was written before the rebuild started, through the scan.
void RequestFilter::continue_rebuild(const RocksTables& tables, size_t max_key_count) {
  if (!next_scanned_key_) {
    if (const std::lock_guard lock(mutex_); added_key_count_ < rebuild_key_count_) return;
    Words words(kWordCount);
    const std::lock_guard lock(mutex_);
    added_key_count_ = 0;
    next_words_ = std::move(words);
    next_scanned_key_.emplace();
  }
  std::optional<std::string> next_key;
  tables.scan_rows(Table::kRequests, *next_scanned_key_, Direction::kAscending,
                   [&](std::string_view key, std::string_view) {
                     if (max_key_count-- == 0) next_key = key;
                     const Probe probe(key);
                     const std::lock_guard lock(mutex_);
                     probe.set_bits(next_words_);
                     return !next_key;
                   });
  next_scanned_key_ = std::move(next_key);
  if (next_scanned_key_) return;
  const std::lock_guard lock(mutex_);
  words_ = std::exchange(next_words_, {});
}

}  // namespace clustermap::store
