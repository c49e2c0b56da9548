#pragma once

#include <string_view>

// The barrier of release 0.2 ignores daemons that serve by peering, and its finalization cannot run a later module's
// check for them. The module writes these records, and a rollback deletes them. Their values mean nothing.
namespace clustermap {

// The active module has replaced that of release 0.2.
inline constexpr std::string_view kUpgradedFromFormat2Key = "s/upgraded_from_format_2";
// A daemon has since booted to serve by peering. The store then has a format version that earlier releases refuse.
inline constexpr std::string_view kNeedsRollbackKey = "s/needs_rollback";

}  // namespace clustermap
