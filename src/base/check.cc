#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace clustermap {

bool are_invariant_checks_enabled = __has_feature(address_sanitizer);

void abort_on_violated_invariant(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: violated invariant: %s\n", file, line, condition);
  std::abort();
}

}  // namespace clustermap
