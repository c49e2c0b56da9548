#include "base/check.h"

[[gnu::constructor]] static void enable_invariant_checks() { clustermap::are_invariant_checks_enabled = true; }
