#pragma once

#include <filesystem>

#include "os/descriptors.h"

namespace clustermap::client {

// Tells a later process whether the file of a high-water mark has every update. The value is the write hint of an empty
// file, which the kernel keeps only in the inode's memory: it needs no disk, outlasts a process and its container, and
// is lost with the file system's unsynced writes. I/O errors throw no exception.
class MarkFlag {
 public:
  enum class Value : uint8_t {
    kUnknown,  // Also after a new mount, or the eviction of the inode.
    kCurrent,
    kOutdated,
  };

  explicit MarkFlag(const std::filesystem::path& mark_path);

  Value get_value() const { return value_; }
  void set_value(Value value);

 private:
  UniqueDescriptor file_;
  Value value_ = Value::kUnknown;
};

}  // namespace clustermap::client
