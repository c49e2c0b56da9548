#include "base/check.h"

#include <poll.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace clustermap {

bool are_invariant_checks_enabled = __has_feature(address_sanitizer);

void abort_on_violated_invariant(const char* condition, const char* file, int line) {
  // A full log pipe must not prevent the abort. The worker's seccomp filter does not allow poll().
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0};
  constexpr timespec kWriteTimeout{.tv_sec = 1, .tv_nsec = 0};
  if (ppoll(&request, 1, &kWriteTimeout, nullptr) != 0)
    std::fprintf(stderr, "%s:%d: violated invariant: %s\n", file, line, condition);
  std::abort();
}

}  // namespace clustermap
