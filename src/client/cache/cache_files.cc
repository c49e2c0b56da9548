#include "client/cache/cache_files.h"

#include <bit>

#include "os/files.h"
#include "protocol/epoch_codec.h"
#include "protocol/framing.h"

namespace clustermap::client {
namespace {

using Path = std::filesystem::path;

// Each start opens a segment. Counting it as this many bytes bounds the number of files.
constexpr size_t kMinSegmentBytes = 64 << 10;

// Passes the payload of each frame in `path` to `visit`, until that returns false. Returns the file's size.
size_t read_frames(const Path& path, const std::function<bool(std::string_view)>& visit) {
  std::string contents;
  try {
    contents = os::read_file(path);
  } catch (const std::system_error&) {
    return 0;
  }
  std::string_view input = contents;
  while (true) {
    const auto payload = take_frame(input);
    if (!payload || !*payload || !visit(**payload)) return contents.size();
  }
}

}  // namespace

std::set<Path> list_files(const Path& directory, std::string_view prefix) {
  std::set<Path> paths;
  if (!std::filesystem::exists(directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().filename().native().starts_with(prefix)) paths.insert(entry.path());
  }
  return paths;
}

SectionMask detect_snapshot_sections(const Path& directory, SectionMask expected_sections) {
  pb::SnapshotChunk last_chunk;
  read_frames(directory / kSnapshotName, [&](std::string_view payload) { return parse_message(payload, last_chunk); });
  if (last_chunk.is_last() && last_chunk.omitted_digests().empty()) return kPublishedSections;
  const auto is_verified = [&](SectionMask sections) {
    const int omitted_count = std::popcount<unsigned>(kPublishedSections & ~sections);
    return last_chunk.is_last() && omitted_count == last_chunk.omitted_digests_size() &&
           read_cached_epoch(directory, sections).state.epoch > 0;
  };
  if (is_verified(expected_sections)) return expected_sections;
  for (SectionMask sections = 1; sections < kPublishedSections; ++sections) {
    if (sections != expected_sections && is_verified(sections)) return sections;
  }
  return expected_sections;
}

CachedEpoch read_cached_epoch(const Path& directory, SectionMask sections,
                              const std::function<void(const EpochState&)>& on_epoch) {
  CachedEpoch cached;
  cached.state.sections = sections;
  SnapshotDecoder decoder(sections, {.accepts_interest = true});
  cached.snapshot_bytes = read_frames(directory / kSnapshotName, [&](std::string_view payload) {
    pb::SnapshotChunk chunk;
    if (!parse_message(payload, chunk)) return false;
    if (auto decoded = decoder.add_chunk(chunk); decoded && *decoded) cached.state = std::move(**decoded);
    return true;
  });
  if (on_epoch && cached.state.epoch != 0) on_epoch(cached.state);
  for (const Path& path : list_files(directory, kSegmentPrefix)) {
    // apply_delta leaves the state unchanged for a delta that is corrupt, obsolete or after a gap.
    const size_t segment_bytes = read_frames(path, [&](std::string_view payload) {
      const std::optional<Delta> delta = Delta::parse_bytes(payload);
      if (delta && apply_delta(cached.state, *delta) && on_epoch) on_epoch(cached.state);
      return delta.has_value();
    });
    cached.delta_bytes += std::max(segment_bytes, kMinSegmentBytes);
  }
  return cached;
}

}  // namespace clustermap::client
