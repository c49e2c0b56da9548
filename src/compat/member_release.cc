#include "compat/member_release.h"

#include "protocol/release.h"

namespace clustermap::compat {

void add_undeclared_release(pb::MemberStatus& status) {
  // Release 0.5 is the first that sends `syncs_during_download`, and it always does.
  if (!status.release().empty() || !status.has_syncs_during_download()) return;
  status.set_release("0.5.0");
  status.set_capabilities(kForwardsIndirectMessages | kChecksOrderConditions | kChecksAdminTokens | kDefersHistory);
}

}  // namespace clustermap::compat
