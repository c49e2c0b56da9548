#include "gateway/queries/instance_table.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "records/sha256.h"

namespace clustermap::gateway {
namespace {

constexpr uint64_t kBucketCount = 1 << 17;
// The most recent first. 0 is an unused element.
using Bucket = std::array<uint64_t, 32>;

// Neither text contains '/'.
uint64_t hash_instance(std::string_view client_name, std::string_view instance_id) {
  uint64_t hash = 0;
  std::memcpy(&hash, compute_sha256({client_name, "/", instance_id}).data(), sizeof hash);
  return hash;
}

off_t get_bucket_offset(std::string_view client_name) {
  return static_cast<off_t>(hash_instance(client_name, "") % kBucketCount * sizeof(Bucket));
}

Bucket read_bucket(const os::File& file, off_t offset) {
  Bucket bucket{};
  file.check_result(pread(file.get_descriptor(), bucket.data(), sizeof bucket, offset), "read");
  return bucket;
}

}  // namespace

void InstanceTable::add_instance(std::string_view client_name, std::string_view instance_id) {
  const os::File& file = open_file();
  const off_t offset = get_bucket_offset(client_name);
  const uint64_t hash = hash_instance(client_name, instance_id);
  Bucket bucket = read_bucket(file, offset);
  if (bucket.front() == hash) return;
  // Replaces the same instance, or else the least recent one.
  auto* const replaced = std::find(bucket.begin(), bucket.end() - 1, hash);
  std::shift_right(bucket.begin(), replaced + 1, 1);
  bucket.front() = hash;
  file.check_result(pwrite(file.get_descriptor(), bucket.data(), sizeof bucket, offset), "write");
}

bool InstanceTable::contains_instance(std::string_view client_name, std::string_view instance_id) {
  const Bucket bucket = read_bucket(open_file(), get_bucket_offset(client_name));
  return std::ranges::count(bucket, hash_instance(client_name, instance_id)) > 0;
}

const os::File& InstanceTable::open_file() { return file_ ? *file_ : file_.emplace(path_, O_RDWR | O_CREAT, 0600); }

}  // namespace clustermap::gateway
