#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/ids.h"
#include "base/result.h"
#include "os/descriptors.h"

namespace clustermap::client {

// Keeps a past map that only this library fails on from ending the application at every start. A mark in a file shows
// that a process has ended during a step. Its successors first run each step on the history of that time in a child
// process, so a kill costs time, but never causes an error. Without such a mark the library does not fork.
class CrashGuard {
 public:
  // With an empty `path`, or while it cannot be written, steps are not guarded.
  explicit CrashGuard(std::filesystem::path path = {}) : path_(std::move(path)) {}

  // Returns the result of `step`, or `index_failed`. `step` indexes maps from `first_epoch` through at most
  // `newest_epoch`, and must change only this process's private memory.
  Status run_step(EpochNumber first_epoch, EpochNumber newest_epoch, const std::function<Status()>& step);

 private:
  // The contents of the file.
  struct Marks {
    uint64_t last_suspect_epoch = 0;
    uint64_t running_step_epoch = 0;  // Its `newest_epoch`.
  };

  void load_marks();
  void store_marks(uint64_t running_step_epoch) const;

  std::filesystem::path path_;
  std::optional<UniqueDescriptor> file_;
  uint64_t last_suspect_epoch_ = 0;
};

}  // namespace clustermap::client
