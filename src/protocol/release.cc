#include "protocol/release.h"

#include <cstring>

namespace clustermap {

std::string_view get_release() { return CLUSTERMAP_VERSION; }

bool is_earlier_release(const std::string& release, const std::string& other_release) {
  return strverscmp(release.c_str(), other_release.c_str()) < 0;
}

}  // namespace clustermap
