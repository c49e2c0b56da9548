#include "client/cache/mark_flag.h"

#include <fcntl.h>

namespace clustermap::client {

// The mark's own inode would not do: older kernels set a hint under the lock that a blocked write holds.
MarkFlag::MarkFlag(const std::filesystem::path& mark_path)
    : file_(open((mark_path.string() + ".flag").c_str(), O_RDONLY | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0600)) {
  if (uint64_t hint = 0; fcntl(file_.get(), F_GET_RW_HINT, &hint) == 0) value_ = static_cast<Value>(hint);
}

void MarkFlag::set_value(Value value) {
  const auto hint = static_cast<uint64_t>(value);
  if (value != value_ && fcntl(file_.get(), F_SET_RW_HINT, &hint) == 0) value_ = value;
}

}  // namespace clustermap::client
