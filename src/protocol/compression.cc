#include "protocol/compression.h"

#include <zstd.h>

#include <memory>

#include "os/thread_object.h"
#include "protocol/framing.h"

namespace clustermap {
namespace {

constexpr size_t kMaxReusedContextInputBytes = 16 << 10;

// Creating a context for each call would cost more than processing a few deltas.
struct Decompressor {
  Decompressor() {
    if (!context) throw std::bad_alloc();
  }

  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

struct Compressor {
  Compressor() {
    if (!context) throw std::bad_alloc();
  }

  std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context{ZSTD_createCCtx(), ZSTD_freeCCtx};
};

}  // namespace

std::string compress_bytes(std::string_view bytes) {
  constexpr int kCompressionLevel = 1;
  std::string compressed(ZSTD_compressBound(bytes.size()), '\0');
  // A context keeps memory in proportion to its largest input.
  const auto compressor = bytes.size() <= kMaxReusedContextInputBytes ? os::get_thread_object<Compressor>()
                                                                      : std::make_shared<Compressor>();
  compressed.resize(ZSTD_compressCCtx(compressor->context.get(), compressed.data(), compressed.size(), bytes.data(),
                                      bytes.size(), kCompressionLevel));
  return compressed;
}

std::optional<std::string> decompress_bytes(std::string_view compressed) {
  // The error values of ZSTD_getFrameContentSize exceed the limit too.
  const auto size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > kMaxFrameBytes) return std::nullopt;
  std::string bytes(size, '\0');
  const auto decompressor = os::get_thread_object<Decompressor>();
  if (ZSTD_decompressDCtx(decompressor->context.get(), bytes.data(), size, compressed.data(), compressed.size()) !=
      size)
    return std::nullopt;
  return bytes;
}

}  // namespace clustermap
