#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "protocol/epoch_codec.h"

namespace clustermap::sandbox {

// Uncommitted writes that hide the records of a `Base`, which has find_record() as RecordSet does.
struct WriteLayer {
  struct Entry {
    std::optional<std::string> value;  // nullopt is a tombstone.
    CommandIndex command_index = 0;
  };

  void add_write(const pb::Write& write, CommandIndex command_index = 0) {
    entries[write.key()] = {write.has_value() ? std::optional(write.value()) : std::nullopt, command_index};
  }

  // Moves the entries that differ from `base` to `changes`, in key order.
  template <typename Base>
  void take_changes(const Base& base, Writes& changes) {
    for (auto& [key, entry] : entries) {
      if (base.find_record(key) == entry.value) continue;
      pb::Write& write = *changes.Add();
      write.set_key(key);
      if (entry.value) write.set_value(std::move(*entry.value));
    }
    entries.clear();
  }

  template <typename Base>
  std::optional<std::string_view> find_record(const Base& base, std::string_view key) const {
    const auto entry = entries.find(key);
    if (entry == entries.end()) return base.find_record(key);
    return entry->second.value;
  }

  // Returns the least key that starts with `prefix` and is not less than `key`. `seek_base_key` does that for the base.
  // Adds the number of this layer's tombstones between `key` and the result to `tombstone_count`.
  std::optional<std::string_view> seek_key(const auto& seek_base_key, std::string_view prefix, std::string_view key,
                                           size_t& tombstone_count) const {
    std::optional<std::string_view> base_key = seek_base_key(key);
    for (auto entry = entries.lower_bound(key); entry != entries.end(); ++entry, ++tombstone_count) {
      if (!entry->first.starts_with(prefix) || (base_key && *base_key < entry->first)) break;
      if (entry->second.value) return entry->first;
      if (base_key == entry->first) base_key = seek_base_key(entry->first + '\0');
    }
    return base_key && base_key->starts_with(prefix) ? base_key : std::nullopt;
  }

  absl::btree_map<std::string, Entry, std::less<>> entries;
};

}  // namespace clustermap::sandbox
