#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <string>

#include "protocol/epoch_codec.h"

namespace clustermap::sandbox {

// Uncommitted writes that hide the records of a `Base`, which has find_record() as RecordSet does.
struct WriteLayer {
  struct Entry {
    std::optional<std::string> value;  // nullopt is a tombstone.
    size_t write_count = 0;            // Only for SpeculativeRecords.
  };

  using Entries = std::map<std::string, Entry, std::less<>>;

  // Takes constant time for a key outside the range of the entries, as in a scan that writes an index in key order.
  Entries::const_iterator find_lower_bound(std::string_view key) const {
    if (entries.empty() || key <= entries.begin()->first) return entries.begin();
    return key > entries.rbegin()->first ? entries.end() : entries.lower_bound(key);
  }

  // Returns the entry of `key`. A new entry is a tombstone. Takes constant time for a key after all others.
  Entries::iterator emplace_entry(std::string key) { return entries.try_emplace(entries.end(), std::move(key)); }

  void add_write(const pb::Write& write) {
    empty_ranges.clear();
    emplace_entry(write.key())->second.value = get_written_value(write);
  }

  // Includes the entries that change nothing, which would take a lookup each to exclude.
  size_t count_published_bytes() const {
    size_t byte_count = 0;
    for (const auto& [key, entry] : entries) {
      if (contains_key(kPublishedSections, key)) byte_count += key.size() + (entry.value ? entry.value->size() : 0);
    }
    return byte_count;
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
    const auto entry = find_lower_bound(key);
    if (entry == entries.end() || entry->first != key) return base.find_record(key);
    return entry->second.value;
  }

  // Returns the least key that starts with `prefix` and is not less than `key`. `seek_base_key` does that for the base.
  // Adds the number of this layer's tombstones between `key` and the result to `tombstone_count`.
  std::optional<std::string_view> seek_key(const auto& seek_base_key, std::string_view prefix, std::string_view key,
                                           size_t& tombstone_count) const {
    std::optional<std::string_view> base_key = seek_base_key(key);
    for (auto entry = find_lower_bound(key); entry != entries.end(); ++entry, ++tombstone_count) {
      if (!entry->first.starts_with(prefix) || (base_key && *base_key < entry->first)) break;
      if (entry->second.value) return entry->first;
      if (base_key == entry->first) base_key = seek_base_key(entry->first + '\0');
    }
    return base_key && base_key->starts_with(prefix) ? base_key : std::nullopt;
  }

  // As seek_key, for tombstones for which no fuel can be charged, because their number differs between replicas. It
  // walks each long run of them once, so repeated seeks take no more time than their fuel pays for.
  std::optional<std::string_view> skip_tombstones(const auto& seek_base_key, std::string_view prefix,
                                                  std::string_view key) const {
    std::optional<std::string_view> base_key = seek_base_key(key);
    auto entry = entries.lower_bound(key);
    const auto first_entry = entry;
    const auto is_reached = [&] {
      return entry != entries.end() && entry->first.starts_with(prefix) && (!base_key || entry->first <= *base_key);
    };
    size_t tombstone_count = 0;
    std::string_view last_tombstone;
    for (; is_reached() && !entry->second.value; ++entry, ++tombstone_count) {
      const auto range = empty_ranges.lower_bound(entry->first);
      const bool is_known = range != empty_ranges.end() && range->second <= entry->first;
      if (is_known) entry = entries.find(range->first);
      last_tombstone = entry->first;
      if (is_known || base_key == entry->first) base_key = seek_base_key(entry->first + '\0');
    }
    if (tombstone_count > 1) add_empty_range(first_entry->first, last_tombstone);
    if (is_reached()) return entry->first;
    return base_key && base_key->starts_with(prefix) ? base_key : std::nullopt;
  }

  void add_empty_range(std::string_view first_key, std::string_view last_key) const {
    const auto first_range = empty_ranges.lower_bound(first_key);
    std::string start(first_range == empty_ranges.end() ? first_key
                                                        : std::min<std::string_view>(first_key, first_range->second));
    empty_ranges.erase(first_range, empty_ranges.upper_bound(last_key));
    empty_ranges.emplace(last_key, std::move(start));
  }

  Entries entries;
  // Disjoint ranges without a record, as their last and first tombstone. Clear it when `entries` or the base changes.
  mutable absl::btree_map<std::string, std::string, std::less<>> empty_ranges;
};

}  // namespace clustermap::sandbox
