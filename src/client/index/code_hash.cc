#include "client/index/code_hash.h"

#include "protocol/quarantine.h"

namespace clustermap::client {

std::string get_code_hash() {
  const std::string source_hash =
#include "client/source_hash.inc"
      ;
  return inject_native_bug == nullptr ? source_hash : source_hash + "-faults";
}

}  // namespace clustermap::client
