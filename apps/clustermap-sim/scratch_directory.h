#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "os/descriptors.h"

namespace clustermap::sim {

// A temporary directory that a child process deletes when this object is destroyed or this process is killed.
// Create it before any thread. Throws std::system_error.
class ScratchDirectory {
 public:
  ScratchDirectory();
  ScratchDirectory(const ScratchDirectory&) = delete;
  ~ScratchDirectory();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::optional<UniqueDescriptor> socket_;  // The child waits for its close.
  pid_t child_id_ = -1;
};

}  // namespace clustermap::sim
