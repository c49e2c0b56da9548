#include "module/host_records.h"

#include <algorithm>
#include <array>

#include "module/abi.h"

namespace clustermap::module {
namespace {

// A larger value takes a second host call.
constexpr int32_t kTypicalValueBytes = 320;

// Visits the keys that start with `prefix`, from `first_key`, until `visit_key` returns false.
void scan_keys(std::string_view prefix, std::string_view first_key, const auto& visit_key) {
  // Two buffers alternate, so that the host's input and output never overlap.
  std::array<std::array<char, abi::kMaxKeyBytes + 1>, 2> buffers;
  std::string_view lower_bound = std::max(prefix, first_key);
  if (!lower_bound.starts_with(prefix)) return;
  for (size_t index = 0;; index ^= 1) {
    char* buffer = buffers[index].data();
    const int32_t size = host_seek_key(lower_bound.data(), lower_bound.size(), prefix.size(), buffer);
    if (size < 0) return;
    const std::string_view key(buffer, size);
    if (!visit_key(key)) return;
    buffer[size] = '\0';
    lower_bound = std::string_view(buffer, size + 1);
  }
}

}  // namespace

std::optional<std::string_view> HostRecords::find_record(std::string_view key) const {
  std::array<char, kTypicalValueBytes> buffer;
  const int32_t size = host_get_record(key.data(), key.size(), buffer.data(), buffer.size());
  ++read_count_;
  if (size < 0) return std::nullopt;
  char* value = allocate_value(size);
  if (size <= kTypicalValueBytes) {
    std::copy_n(buffer.data(), size, value);
  } else {
    host_get_record(key.data(), key.size(), value, size);
  }
  return std::string_view(value, size);
}

void HostRecords::scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const {
  scan_keys(prefix, first_key, [&](std::string_view key) {
    const ReadScope scope(*this);
    const auto value = find_record(key);  // A subclass may hide the record.
    return !value || visitor(key, *value);
  });
}

std::optional<std::string> HostRecords::seek_key(std::string_view prefix, std::string_view first_key) {
  std::optional<std::string> found_key;
  scan_keys(prefix, first_key, [&](std::string_view key) {
    found_key = key;
    return false;
  });
  return found_key;
}

size_t HostRecords::count_keys(std::string_view prefix, size_t max_count) {
  size_t count = 0;
  if (max_count > 0) scan_keys(prefix, {}, [&](std::string_view) { return ++count < max_count; });
  return count;
}

char* HostRecords::allocate_value(size_t size) const {
  return reinterpret_cast<char*>(values_.emplace_back(new uint64_t[size / sizeof(uint64_t) + 1]).get());
}

}  // namespace clustermap::module
