#pragma once

#include "feed/epoch_verifier.h"

namespace clustermap::client {

using feed::VerifiedEpoch;
using feed::VerifiedEpochPtr;

}  // namespace clustermap::client
