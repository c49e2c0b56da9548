#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace clustermap {

// Returns one zstd frame that states its content size.
std::string compress_bytes(std::string_view bytes);
// Returns nullopt unless `compressed` is such a frame with at most kMaxFrameBytes of content.
std::optional<std::string> decompress_bytes(std::string_view compressed);

}  // namespace clustermap
