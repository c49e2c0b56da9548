#include "protocol/compression.h"

#include <zstd.h>

#include "protocol/framing.h"

namespace clustermap {

std::string compress_bytes(std::string_view bytes) {
  constexpr int kCompressionLevel = 1;
  std::string compressed(ZSTD_compressBound(bytes.size()), '\0');
  compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), bytes.data(), bytes.size(), kCompressionLevel));
  return compressed;
}

std::optional<std::string> decompress_bytes(std::string_view compressed) {
  // The error values of ZSTD_getFrameContentSize exceed the limit too.
  const auto size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > kMaxFrameBytes) return std::nullopt;
  std::string bytes(size, '\0');
  if (ZSTD_decompress(bytes.data(), size, compressed.data(), compressed.size()) != size) return std::nullopt;
  return bytes;
}

}  // namespace clustermap
