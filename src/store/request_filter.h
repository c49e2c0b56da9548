#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "store/rocks_tables.h"

namespace clustermap::store {

// A Bloom filter of the keys of Table::kRequests, which spares the event loop a database read for a new request id.
// One thread may call continue_rebuild(), and any thread the other methods.
class RequestFilter {
 public:
  // A rebuild, which forgets the trimmed keys, starts at once and after each `rebuild_key_count` added keys.
  explicit RequestFilter(size_t rebuild_key_count = 4'000'000) : rebuild_key_count_(rebuild_key_count) {}

  // True for every key until the first rebuild has ended.
  bool may_contain_key(std::string_view key) const;
  // Call after the database has written `batches`.
  void add_keys(std::span<const std::shared_ptr<const WriteBatch>> batches);
  // Reads up to `max_key_count` rows if a rebuild is due.
  void continue_rebuild(const RocksTables& tables, size_t max_key_count);

 private:
  using Words = std::vector<uint64_t>;

  const size_t rebuild_key_count_;
  std::optional<std::string> next_scanned_key_;  // Present during a rebuild.

  mutable std::mutex mutex_;
  Words words_;       // Empty until the first rebuild has ended.
  Words next_words_;  // Empty except during a rebuild.
  size_t added_key_count_ = rebuild_key_count_;
};

}  // namespace clustermap::store
