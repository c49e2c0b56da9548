#include "store/rewind.h"

namespace clustermap::store {
namespace {

// Bounds the rows in a cycle by the size of the map divided by this.
constexpr size_t kMinSampleBytes = 512;
// Bounds the replaced values in a cycle by this multiple of the size of the map.
constexpr size_t kReplacedBytesPerSampleByte = 2;
// With the largest delta and the sample, a row still fits in one frame.
constexpr size_t kMaxReplacedBytes = 16 << 20;

}  // namespace

void add_previous_records(pb::StoredEpoch& stored, const Writes& writes, const RecordSet& previous,
                          const RecordSet& current, std::string_view first_sampled_key) {
  google::protobuf::Arena arena;
  std::array<pb::WriteSet*, kPublishedSectionCount> write_sets{};
  for (pb::WriteSet*& write_set : write_sets) write_set = google::protobuf::Arena::CreateMessage<pb::WriteSet>(&arena);
  size_t added_bytes = 0;
  const auto add_record = [&](std::string_view key, std::optional<std::string_view> value) {
    add_write(*write_sets.at(static_cast<size_t>(get_section(key)))->mutable_writes(), key, value);
    added_bytes += key.size() + value.value_or("").size();
  };
  for (const pb::Write& write : writes) {
    add_record(write.key(), previous.find_record(write.key()));
    if (added_bytes > kMaxReplacedBytes) return;
  }

  const size_t max_bytes = added_bytes + kMinSampleBytes + added_bytes / kReplacedBytesPerSampleByte;
  current.scan_records({}, first_sampled_key, [&](std::string_view key, std::string_view value) {
    if (!contains_key(kPublishedSections, key)) {
      // The first character of a key selects its section.
      stored.set_next_sampled_key(std::string(1, static_cast<char>(key.front() + 1)));
      return false;
    }
    if (added_bytes >= max_bytes) {
      stored.set_next_sampled_key(std::string(key));
      return false;
    }
    add_record(key, value);
    return true;
  });
  for (const pb::WriteSet* write_set : write_sets) stored.add_previous_records(write_set->SerializeAsString());
}

}  // namespace clustermap::store
