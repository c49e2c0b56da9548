#include "client/cache_files.h"

#include "os/files.h"
#include "protocol/epoch_codec.h"
#include "protocol/framing.h"

namespace clustermap::client {
namespace {

using Path = std::filesystem::path;

// Each start opens a segment. Counting it as this many bytes bounds the number of files.
constexpr size_t kMinSegmentBytes = 64 << 10;

// Passes each message in `path` to `visitor`, up to the first unreadable one. Returns the file's size.
template <typename Message>
size_t read_messages(const Path& path, const std::function<void(const Message&)>& visitor) {
  std::string contents;
  try {
    contents = os::read_file(path);
  } catch (const std::system_error&) {
    return 0;
  }
  std::string_view input = contents;
  Message message;
  while (true) {
    const auto payload = take_frame(input);
    if (!payload || !*payload || !parse_message(**payload, message)) return contents.size();
    visitor(message);
  }
}

}  // namespace

std::set<Path> list_files(const Path& directory, std::string_view prefix) {
  std::set<Path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().filename().native().starts_with(prefix)) paths.insert(entry.path());
  }
  return paths;
}

CachedEpoch read_cached_epoch(const Path& directory, SectionMask sections) {
  CachedEpoch cached;
  cached.state.sections = sections;
  SnapshotDecoder decoder(sections);
  cached.snapshot_bytes =
      read_messages<pb::SnapshotChunk>(directory / kSnapshotName, [&](const pb::SnapshotChunk& chunk) {
        if (auto decoded = decoder.add_chunk(chunk); decoded && *decoded) cached.state = std::move(**decoded);
      });
  for (const Path& path : list_files(directory, kSegmentPrefix)) {
    // apply_delta leaves the state unchanged for a delta that is corrupt, obsolete or after a gap.
    const size_t segment_bytes = read_messages<pb::EpochDelta>(
        path, [&](const pb::EpochDelta& delta) { std::ignore = apply_delta(cached.state, delta); });
    cached.delta_bytes += std::max(segment_bytes, kMinSegmentBytes);
  }
  return cached;
}

}  // namespace clustermap::client
