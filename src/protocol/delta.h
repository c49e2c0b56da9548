#pragma once

#include <iterator>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "protocol/epoch.pb.h"

namespace clustermap {

// A pb::EpochDelta that stays in its encoded form. The parsed message would take five allocations for each write, on
// every host.
class Delta {
 public:
  struct Write {
    std::string_view key;
    std::optional<std::string_view> value;  // Absent for a deletion.
  };

  // A range that is its own iterator, over the field `field_number` of the message in `bytes`. If that is malformed,
  // advancing throws protozero::exception.
  class Writes {
   public:
    Writes(std::string_view bytes, int field_number) : bytes_(bytes), field_number_(field_number) { ++*this; }

    Writes begin() const { return *this; }
    std::default_sentinel_t end() const { return {}; }
    bool operator==(std::default_sentinel_t /*end*/) const { return !write_; }
    const Write& operator*() const { return *write_; }
    Writes& operator++();

   private:
    std::string_view bytes_;  // After `write_`.
    int field_number_;
    std::optional<Write> write_;
  };

  // Returns nullopt unless `bytes` are an EpochDelta.
  static std::optional<Delta> parse_bytes(std::string_view bytes);
  // This and to_message() omit `section_digests`, `interest` and unknown fields.
  Delta(const pb::EpochDelta& message);

  const std::string& get_bytes() const { return bytes_; }
  pb::EpochDelta to_message() const;

  EpochNumber get_epoch() const { return epoch_; }
  // The epoch to which it applies.
  EpochNumber get_base_epoch() const { return base_epoch_.value_or(epoch_ - 1); }
  // Whether it is of a filtered map, and so may cover any number of epochs.
  bool is_range() const { return base_epoch_.has_value(); }
  // The encoded pb::Interest, if that changes.
  std::optional<std::string_view> get_interest() const {
    return interest_ ? std::optional(get_field(*interest_)) : std::nullopt;
  }
  std::string_view get_hash() const { return get_field(hash_); }
  std::string_view get_parent_hash() const { return get_field(parent_hash_); }
  std::string_view get_proof() const { return get_field(proof_); }
  // Empty if there are no more than `index`.
  std::string_view get_omitted_digest(size_t index) const;
  // Never throws. The writes are valid for as long as this object is unchanged.
  Writes get_writes() const { return {bytes_, pb::EpochDelta::kWritesFieldNumber}; }

 private:
  struct Field {
    uint32_t offset = 0;
    uint32_t size = 0;
  };

  // Throws protozero::exception.
  explicit Delta(std::string bytes);
  std::string_view get_field(Field field) const { return {bytes_.data() + field.offset, field.size}; }

  std::string bytes_;
  EpochNumber epoch_ = 0;
  std::optional<uint64_t> base_epoch_;
  std::optional<Field> interest_;
  Field hash_;
  Field parent_hash_;
  Field proof_;
};

// Returns nullopt unless `payload` is a RelayEvent that has a `delta` and no other field.
std::optional<Delta> parse_delta_event(std::string_view payload);
// The epoch of such a payload, whose writes it does not validate.
std::optional<EpochNumber> find_delta_epoch(std::string_view payload);
// Appends the frame of the EpochDelta.
void append_frame(std::string& output, const Delta& delta);

}  // namespace clustermap
