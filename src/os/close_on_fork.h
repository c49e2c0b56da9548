#pragma once

namespace clustermap::os {

// While this object exists, a child of fork() finds /dev/null in place of `descriptor`, so that it keeps no lock or
// connection of its parent. Destroy it before the descriptor is closed.
class CloseOnFork {
 public:
  explicit CloseOnFork(int descriptor);
  CloseOnFork(const CloseOnFork&) = delete;
  ~CloseOnFork();

 private:
  int descriptor_;
};

}  // namespace clustermap::os
