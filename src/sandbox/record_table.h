#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <string_view>

#include "records/map_size.h"

namespace clustermap::sandbox {

// A worker's committed records. Unlike RecordSet it has no digests and no cheap copy, and a lookup takes constant time.
// Returned views are valid until the next change.
class RecordTable {
 public:
  RecordTable() = default;
  RecordTable(const RecordTable& other);
  RecordTable(RecordTable&&) = default;
  RecordTable& operator=(RecordTable&&) = default;

  std::optional<std::string_view> find_record(std::string_view key) const;
  // Returns the least key that is not less than `key`.
  std::optional<std::string_view> seek_key(std::string_view key) const;
  void put_record(std::string_view key, std::string_view value);
  void delete_record(std::string_view key);
  MapSize get_size() const { return {std::ssize(hashed_), byte_count_}; }

 private:
  // A record is one allocation: this header, the key and the value.
  struct Record {
    uint32_t key_size;
    uint32_t value_size;
    uint32_t value_capacity = value_size;

    static void operator delete(void* record) { ::operator delete(record); }  // Of unknown size.
    char* get_bytes() { return reinterpret_cast<char*>(this + 1); }
    std::string_view get_value() { return {get_bytes() + key_size, value_size}; }
  };

  // Lets both indexes compare records and keys.
  struct Key : std::string_view {
    Key(std::string_view key) : std::string_view(key) {}
    Key(Record* record) : std::string_view(record->get_bytes(), record->key_size) {}
    Key(const std::unique_ptr<Record>& record) : Key(record.get()) {}
  };
  struct KeyLess {
    using is_transparent = void;
    bool operator()(Key left, Key right) const { return left.compare(right) < 0; }
  };
  struct KeyEqual {
    using is_transparent = void;
    bool operator()(Key left, Key right) const { return std::string_view(left) == std::string_view(right); }
  };
  struct KeyHash {
    using is_transparent = void;
    size_t operator()(Key key) const { return std::hash<std::string_view>()(key); }
  };

  absl::btree_set<std::unique_ptr<Record>, KeyLess> ordered_;
  absl::flat_hash_set<Record*, KeyHash, KeyEqual> hashed_;
  int64_t byte_count_ = 0;
};

}  // namespace clustermap::sandbox
