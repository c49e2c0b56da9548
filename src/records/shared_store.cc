#include "records/shared_store.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "records/epoch_proof.h"
#include "records/memory_file.h"

namespace clustermap {
namespace {

// Increase it with any change to these structures, the tree or an index.
constexpr uint32_t kLayoutVersion = 1;
constexpr std::array<char, 4> kMagic = {'C', 'M', 'A', 'P'};
constexpr size_t kHeaderBytes = 4096;

// Everything that a reader needs to use one epoch.
struct EpochRoots {
  uint64_t epoch;
  uint32_t hash_size;
  uint32_t parent_hash_size;
  Digest hash;
  Digest parent_hash;
  SectionDigests digests;
  std::array<RecordSet::SectionRoot, kSectionCount> sections;
};
using EpochWords = std::array<uint64_t, sizeof(EpochRoots) / sizeof(uint64_t)>;

// Beside EpochRoots, whose size the readers of earlier releases check.
struct EpochProof {
  uint32_t size;
  std::array<char, kEpochProofBytes> bytes;
};
using ProofWords = std::array<uint64_t, sizeof(EpochProof) / sizeof(uint64_t)>;

struct SegmentLayout {
  uint64_t id;
  uint64_t capacity;
  uint64_t extent_count;  // 0 if the section has no segment.
  std::array<uint64_t, Segment::kMaxExtentCount> starts;
};

}  // namespace

struct StoreHeader {
  std::array<char, 4> magic;
  uint32_t layout_version;
  std::atomic<uint64_t> sequence;
  std::atomic<uint64_t> epoch;
  std::atomic<int64_t> confirmation_time_ns;
  std::atomic<bool> is_retired;
  std::atomic<bool> is_writer_failing;
  std::atomic<bool> was_confirmed;  // A writer of release 0.6 leaves it false.
  // The newest epoch is at `sequence` modulo 2. The writer fills the other element, so its death harms no reader.
  alignas(64) std::array<std::array<std::atomic<uint64_t>, std::tuple_size_v<EpochWords>>, 2> epochs;
  std::array<SegmentLayout, kSectionCount> segments;  // Constant.
  // Cover every epoch that has been published. A writer of release 0.2 leaves them 0, which means the capacity.
  alignas(64) std::array<std::atomic<uint64_t>, kSectionCount> accessible_sizes;
  // Of `epochs`. A writer of release 0.6 leaves them 0.
  alignas(64) std::array<std::array<std::atomic<uint64_t>, std::tuple_size_v<ProofWords>>, 2> proofs;
};
static_assert(sizeof(StoreHeader) <= kHeaderBytes && std::atomic<uint64_t>::is_always_lock_free);

namespace {

std::shared_ptr<StoreHeader> map_header(int descriptor, int protection) {
  return {reinterpret_cast<StoreHeader*>(map_memory(nullptr, kHeaderBytes, protection, MAP_SHARED, descriptor)),
          [](StoreHeader* header) { munmap(header, kHeaderBytes); }};
}

EpochRoots make_roots(const EpochState& state, const std::array<RecordSet::SectionRoot, kSectionCount>& sections) {
  EpochRoots roots{.epoch = state.epoch, .digests = state.digests, .sections = sections};
  roots.hash_size = state.hash.copy(roots.hash.data(), roots.hash.size());
  roots.parent_hash_size = state.parent_hash.copy(roots.parent_hash.data(), roots.parent_hash.size());
  return roots;
}

bool has_section(SectionMask sections, size_t index) { return (sections & to_mask(static_cast<Section>(index))) != 0; }

}  // namespace

std::vector<int> StoreGeneration::get_descriptors(SectionMask sections) const {
  std::vector<int> descriptors = {header_file_->get()};
  for (size_t index = 0; index < kSectionCount; ++index) {
    if (!has_section(sections, index)) continue;
    for (const Segment::Extent& extent : extents_[index]) descriptors.push_back(extent.file->get());
  }
  return descriptors;
}

bool StoreWriter::publish_epoch(const EpochState& state) {
  bool is_new_generation = !generation_;
  for (size_t index = 0; index < kSectionCount; ++index) {
    Segment* segment = state.records.get_segment(index);
    const bool is_new_segment = segment != state_.records.get_segment(index);
    is_new_generation |= is_new_segment;
    const SegmentOffset end = state.records.edit_states_[index].end;
    if (!is_new_segment && end == state_.records.edit_states_[index].end) continue;
    if (segment == nullptr || !segment->is_writable()) continue;
    const auto lock = segment->acquire_lock();
    segment->mark_published(end);
    changed_sections_ |= to_mask(static_cast<Section>(index));
    if (segment->get_extents().empty()) segment->start_extent();
    if (is_new_segment) {
      std::erase_if(published_segments_,
                    [&](const auto& other) { return other.expired() || other.lock().get() == segment; });
      published_segments_.push_back(state.records.segments_->current[index]);
    }
  }
  state_ = state;
  if (is_new_generation) {
    start_generation();
  } else {
    write_epoch(*header_);
  }
  return is_new_generation;
}

void StoreWriter::populate_ahead() {
  const SectionMask sections = std::exchange(changed_sections_, 0);
  for (size_t index = 0; index < kSectionCount; ++index) {
    if (!has_section(sections, index) || !state_.records.segments_) continue;
    for (Segment* segment : {state_.records.get_segment(index), state_.records.segments_->next[index].get()}) {
      if (segment == nullptr || !segment->is_writable()) continue;
      const auto lock = segment->acquire_lock();
      segment->populate_ahead();
    }
  }
}

void StoreWriter::set_confirmation_time(os::BootClock::time_point time) {
  confirmation_time_ = time;
  if (header_) header_->confirmation_time_ns.store(time.time_since_epoch().count(), std::memory_order_release);
  if (time == os::BootClock::time_point::min() || std::exchange(was_confirmed_, true)) return;
  if (header_) header_->was_confirmed = true;
}

void StoreWriter::set_failing(bool is_failing) const {
  if (header_) header_->is_writer_failing = is_failing;
}

void StoreWriter::revoke_generation() {
  if (!generation_) return;
  for (const auto& weak_segment : published_segments_) {
    const std::shared_ptr<Segment> segment = weak_segment.lock();
    if (!segment) continue;
    const auto lock = segment->acquire_lock();
    segment->start_extent();
  }
  start_generation();
}

std::string StoreWriter::encode_roots() const {
  const EpochRoots roots = make_roots(state_, state_.records.roots_);
  return {reinterpret_cast<const char*>(&roots), sizeof roots};
}

void StoreWriter::write_epoch(StoreHeader& header) const {
  const auto words = std::bit_cast<EpochWords>(make_roots(state_, state_.records.roots_));
  EpochProof proof{};
  proof.size = state_.proof.copy(proof.bytes.data(), proof.bytes.size());
  const auto proof_words = std::bit_cast<ProofWords>(proof);
  const uint64_t sequence = header.sequence.load(std::memory_order_relaxed) + 1;
  for (size_t index = 0; index < kSectionCount; ++index) {
    const Segment* segment = state_.records.get_segment(index);
    const size_t size = segment == nullptr ? 0 : segment->get_accessible_size();
    // Comparing first leaves the cache line in the readers' caches.
    if (header.accessible_sizes[index] != size) header.accessible_sizes[index] = size;
  }
  // A reader that sees one of these words also sees that the element is no longer the newest.
  std::atomic_thread_fence(std::memory_order_release);
  for (size_t index = 0; index < words.size(); ++index) {
    header.epochs[sequence % 2][index].store(words[index], std::memory_order_relaxed);
  }
  for (size_t index = 0; index < proof_words.size(); ++index) {
    header.proofs[sequence % 2][index].store(proof_words[index], std::memory_order_relaxed);
  }
  header.sequence.store(sequence, std::memory_order_release);
  header.epoch.store(state_.epoch, std::memory_order_release);
}

void StoreWriter::start_generation() {
  auto generation = std::make_shared<StoreGeneration>();
  generation->number_ = generation_ ? generation_->number_ + 1 : 1;
  const int header_file = generation->header_file_.emplace(create_memory_file(kHeaderBytes)).get();
  auto header = map_header(header_file, PROT_READ | PROT_WRITE);
  seal_memory_file(header_file);
  header->magic = kMagic;
  header->is_writer_failing = header_ && header_->is_writer_failing;
  header->was_confirmed = was_confirmed_;
  header->layout_version = kLayoutVersion;
  header->confirmation_time_ns = confirmation_time_.time_since_epoch().count();
  for (size_t index = 0; index < kSectionCount; ++index) {
    const Segment* segment = state_.records.get_segment(index);
    if (segment == nullptr) continue;
    const auto& extents = generation->extents_[index] = segment->get_extents();
    if (extents.empty()) throw std::logic_error("the records come from a StoreReader without keeps_descriptors");
    SegmentLayout& layout = header->segments[index] = {segment->get_id(), segment->get_capacity(), extents.size(), {}};
    std::ranges::transform(extents, layout.starts.begin(), &Segment::Extent::start);
  }
  write_epoch(*header);
  if (header_) header_->is_retired = true;
  header_ = std::move(header);
  generation_ = std::move(generation);
}

Result<StoreReader> StoreReader::open_generation(std::span<const int> descriptors, SectionMask sections,
                                                 Options options) try {
  const Error count_error{ErrorCode::kMalformed, "the number of descriptors does not match the store's header"};
  if (descriptors.empty()) return count_error;
  check_memory_file(descriptors.front(), kHeaderBytes);
  StoreReader reader;
  reader.header_ = map_header(descriptors.front(), PROT_READ);
  reader.sections_ = sections;
  if (reader.header_->magic != kMagic)
    return Error{ErrorCode::kMalformed, "the first descriptor is not a store's header"};
  if (reader.header_->layout_version != kLayoutVersion) {
    return Error{ErrorCode::kUnsupportedVersion, fmt::format("the store has layout version {}, expected {}",
                                                             reader.header_->layout_version, kLayoutVersion)};
  }
  descriptors = descriptors.subspan(1);
  auto segments = std::make_shared<RecordSet::Segments>();
  for (size_t index = 0; index < kSectionCount; ++index) {
    const SegmentLayout& layout = reader.header_->segments[index];
    if (!has_section(sections, index) || layout.extent_count == 0) continue;
    if (layout.extent_count > std::min(descriptors.size(), layout.starts.size())) return count_error;
    auto& segment = segments->current[index];
    if (options.previous != nullptr) segment = options.previous->segments_->current[index];
    if (!segment || segment->get_id() != layout.id) {
      segment = std::make_shared<Segment>(layout.capacity, layout.id, layout.starts,
                                          descriptors.first(layout.extent_count), options.keeps_descriptors);
    }
    descriptors = descriptors.subspan(layout.extent_count);
  }
  if (!descriptors.empty()) return count_error;
  reader.segments_ = std::move(segments);
  reader.extend_access();
  return reader;
} catch (const std::system_error& error) {
  return Error{ErrorCode::kIoError, fmt::format("cannot map the store: {}", error.what())};
}

uint64_t StoreReader::get_sequence() const { return header_->sequence.load(std::memory_order_acquire); }

EpochNumber StoreReader::get_epoch() const { return header_->epoch.load(std::memory_order_acquire); }

os::BootClock::time_point StoreReader::get_confirmation_time() const {
  return os::BootClock::time_point(
      os::BootClock::duration(header_->confirmation_time_ns.load(std::memory_order_acquire)));
}

bool StoreReader::is_retired() const { return header_->is_retired; }

bool StoreReader::is_writer_failing() const { return header_->is_writer_failing; }

bool StoreReader::was_confirmed() const {
  return get_confirmation_time() != os::BootClock::time_point::min() || header_->was_confirmed;
}

uint64_t StoreReader::read_newest_epoch(EpochState& state) const {
  EpochWords words;
  ProofWords proof_words;
  for (uint64_t sequence = get_sequence();;) {
    for (size_t index = 0; index < words.size(); ++index) {
      words[index] = header_->epochs[sequence % 2][index].load(std::memory_order_relaxed);
    }
    for (size_t index = 0; index < proof_words.size(); ++index) {
      proof_words[index] = header_->proofs[sequence % 2][index].load(std::memory_order_relaxed);
    }
    std::atomic_thread_fence(std::memory_order_acquire);
    if (const uint64_t copied_sequence = std::exchange(sequence, get_sequence()); copied_sequence != sequence) continue;
    decode_roots(words.data(), state);
    const auto proof = std::bit_cast<EpochProof>(proof_words);
    state.proof.assign(proof.bytes.data(), std::min<size_t>(proof.size, kEpochProofBytes));
    return sequence;
  }
}

Result<EpochState> StoreReader::open_epoch(std::string_view roots) const {
  if (roots.size() != sizeof(EpochRoots)) {
    return Error{ErrorCode::kMalformed,
                 fmt::format("roots has {} bytes, expected {}", roots.size(), sizeof(EpochRoots))};
  }
  EpochState state;
  decode_roots(roots.data(), state);
  return state;
}

// After the first call, this only moves the boundary between two mappings, which no resource limit restricts.
void StoreReader::extend_access() const {
  std::array<uint64_t, kSectionCount> sizes;
  std::ranges::copy(header_->accessible_sizes, sizes.begin());
  // No size decreases, so an equal sum shows that none has changed, without a cache miss for each segment.
  const uint64_t size_sum = std::reduce(sizes.begin(), sizes.end());
  if (size_sum == accessible_size_sum_.value) return;
  for (size_t index = 0; index < kSectionCount; ++index) {
    Segment* segment = segments_->current[index].get();
    if (segment != nullptr) segment->extend_access(sizes[index] == 0 ? segment->get_capacity() : sizes[index]);
  }
  accessible_size_sum_.value = size_sum;
}

void StoreReader::decode_roots(const void* bytes, EpochState& state) const {
  extend_access();
  EpochRoots roots;
  std::memcpy(&roots, bytes, sizeof roots);
  state.epoch = roots.epoch;
  state.hash = to_view(roots.hash).substr(0, roots.hash_size);
  state.parent_hash = to_view(roots.parent_hash).substr(0, roots.parent_hash_size);
  state.sections = sections_;
  state.digests = roots.digests;
  RecordSet& records = state.records;
  // Comparing first avoids a write to the reference count, which all threads share.
  if (records.segments_ != segments_) records.segments_ = segments_;
  for (size_t index = 0; index < kSectionCount; ++index) {
    records.roots_[index] = has_section(sections_, index) ? roots.sections[index] : RecordSet::SectionRoot();
  }
}

}  // namespace clustermap
