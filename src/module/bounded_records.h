#pragma once

#include <charconv>

#include "module/errors.h"
#include "module/transaction.h"

namespace clustermap::module {

inline constexpr uint64_t kMaxBoundedRecordCount = 10'000;

inline std::string make_bounded_key(std::string_view collection, std::string_view name) {
  return concatenate_text("s/", collection, "/", name);
}

// Writes a system record. A new one displaces the oldest once `collection` has `max_count`.
inline void put_bounded_record(Transaction& transaction, std::string_view collection, std::string_view name,
                               std::string_view value, uint64_t max_count = kMaxBoundedRecordCount) {
  const std::string key = make_bounded_key(collection, name);
  if (!transaction.find_record(key)) {
    // The slots are a ring of the keys, in the order of their creation.
    const std::string counter_key = concatenate_text("s/", collection, "-next-slot");
    const std::string_view text = transaction.find_record(counter_key).value_or("0");
    uint64_t slot_index = 0;
    std::from_chars(text.data(), text.data() + text.size(), slot_index);
    const std::string slot_key = concatenate_text("s/", collection, "-slot/", slot_index);
    if (const auto oldest_key = transaction.find_record(slot_key))
      transaction.send_write(std::string(*oldest_key), std::nullopt);
    transaction.send_write(slot_key, key);
    transaction.send_write(counter_key, concatenate_text((slot_index + 1) % max_count));
  }
  transaction.send_write(key, value);
}

}  // namespace clustermap::module
