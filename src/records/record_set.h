#pragma once

#include <array>
#include <memory>

#include "base/record_reader.h"
#include "base/section.h"
#include "records/sha256.h"

namespace clustermap {

// A sorted set of key-value records with one incrementally maintained digest per section.
// A copy takes constant time and is unaffected by later changes; a change takes logarithmic time.
// Different threads may use different copies.
class RecordSet final : public RecordReader {
 public:
  struct Node;

  std::optional<std::string_view> find_record(std::string_view key) const override;
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override;
  // Returns the least key that is not less than `key`.
  std::optional<std::string_view> seek_key(std::string_view key) const;

  void put_record(std::string_view key, std::string_view value);
  // Does nothing if `key` is absent.
  void delete_record(std::string_view key);

  size_t get_record_count() const { return record_count_; }
  // Of all keys and values.
  size_t get_byte_count() const { return byte_count_; }
  // The sum, modulo 2^256, of SHA-256(key size as uint32 | key | value) over the section. Integers are little-endian.
  const Digest& get_section_digest(Section section) const { return digests_[static_cast<size_t>(section)]; }

 private:
  std::shared_ptr<Node> root_;
  size_t record_count_ = 0;
  size_t byte_count_ = 0;
  std::array<Digest, kSectionCount> digests_{};
};

}  // namespace clustermap
