#pragma once

#include <string_view>

namespace clustermap::map {

// Stands in for a client's or a daemon's keys while an operator reviews them after a restore, so that the record keeps
// its grants, its fences and its data. It is SHA-256("clustermap: removed key"), so nobody has its private key.
inline constexpr std::string_view kRemovedPublicKey =
    "\xb9\xb4\x6c\xb0\x23\xef\x48\x2f\x86\x73\xfc\x4d\xff\xfa\x26\xde"
    "\xeb\x59\x06\x8d\xcd\xc2\xc3\xd1\x3d\x89\x35\xe8\x5c\xd7\x81\x28";

}  // namespace clustermap::map
