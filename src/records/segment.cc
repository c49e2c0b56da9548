#include "records/segment.h"

#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "os/system_call.h"
#include "records/memory_file.h"

namespace clustermap {
namespace {

// One system call allocates this much, which is also what one page fault of a reader maps.
constexpr size_t kPopulationBytes = 64 << 10;
// The accessible size grows in these steps. Each costs the writer and every reader one system call.
constexpr size_t kAccessBytes = 512 << 10;
// A segment grows fast if it takes less than kFastGrowthInterval for kRateCheckBytes.
constexpr size_t kRateCheckBytes = 512 << 10;
constexpr std::chrono::milliseconds kFastGrowthInterval{100};
constexpr size_t kMinDeferredReleaseBytes = 1 << 20;
constexpr std::chrono::milliseconds kReleaseDelay{250};
constexpr int kReleaseNiceness = 10;
constexpr int kPrivateFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

constexpr size_t kMaxRetainedMappingCount = 16;

bool populates_in_background = false;

// The zeroed mappings of destroyed segments.
struct RetainedMemory {
  struct Mapping {
    char* address;
    size_t capacity;
    size_t accessible_size;
    uint64_t id;
  };

  std::mutex mutex;
  std::vector<Mapping> mappings;
};
RetainedMemory* retained_memory = nullptr;  // Null until enable_memory_reuse().

uint64_t generate_id() {
  uint64_t id = 0;
  check_system_call(getrandom(&id, sizeof id, GRND_INSECURE), "getrandom");
  return id;
}

size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

size_t get_page_size() { return sysconf(_SC_PAGESIZE); }

}  // namespace

void Segment::Unmapper::operator()(char* address) const { munmap(address, byte_count); }

Segment::Segment(size_t capacity) : capacity_(round_up(capacity, kAccessBytes)), is_writable_(true), id_(0) {
  if (try_reuse_memory()) return;
  id_ = generate_id();
  reserve_address_space();
  extend_access(kPopulationBytes);
}

Segment::Segment(size_t capacity, uint64_t id, std::span<const uint64_t> starts, std::span<const int> descriptors,
                 bool keeps_descriptors)
    : capacity_(capacity), is_writable_(false), id_(id) {
  reserve_address_space();
  for (size_t index = 0; index < descriptors.size(); ++index) {
    const int descriptor = descriptors[index];
    const size_t start = index == 0 ? 0 : std::min(starts[index], capacity_);
    check_memory_file(descriptor, capacity_);
    map_inaccessible_range(start, descriptor);
    foreign_starts_.push_back(start);
    if (keeps_descriptors)
      extents_.push_back({start, std::make_shared<UniqueDescriptor>(duplicate_descriptor(descriptor))});
  }
}

Segment::Segment(const Segment& base, size_t private_capacity)
    : is_writable_(true), id_(generate_id()), overlay_start_(base.get_foreign_size()) {
  capacity_ = std::min(round_up(overlay_start_ + private_capacity, kAccessBytes), kMaxCapacity);
  reserve_address_space();
  for (const size_t start : base.foreign_starts_) {
    if (start >= overlay_start_) break;
    // The descriptors are closed, but an old size of 0 duplicates a shared mapping. The next extent replaces its end.
    const void* address =
        mremap(base.get_base() + start, 0, overlay_start_ - start, MREMAP_MAYMOVE | MREMAP_FIXED, get_base() + start);
    check_system_call(address == MAP_FAILED ? -1 : 0, "mremap");
    foreign_starts_.push_back(start);
  }
  accessible_size_ = size_ = populated_size_ = overlay_start_;
  extend_access(size_ + 1);
}

void Segment::enable_memory_reuse() {
  retained_memory = new RetainedMemory;
  retained_memory->mappings.reserve(kMaxRetainedMappingCount);
}

bool Segment::try_reuse_memory() {
  if (retained_memory == nullptr) return false;
  const std::lock_guard lock(retained_memory->mutex);
  auto& mappings = retained_memory->mappings;
  const auto mapping = std::ranges::find(mappings, capacity_, &RetainedMemory::Mapping::capacity);
  if (mapping == mappings.end()) return false;
  memory_ = Mapping(mapping->address, {capacity_});
  accessible_size_ = mapping->accessible_size;
  id_ = mapping->id;
  *mapping = mappings.back();
  mappings.pop_back();
  return true;
}

// No other process knows the id of a segment without extents, so its successor may keep it.
void Segment::retain_memory() {
  const bool is_private = is_writable_ && extents_.empty() && foreign_starts_.empty();
  if (retained_memory == nullptr || !is_private || size_ > kPopulationBytes) return;
  std::memset(get_base(), 0, size_);
  const std::lock_guard lock(retained_memory->mutex);
  if (retained_memory->mappings.size() < kMaxRetainedMappingCount)
    retained_memory->mappings.push_back({memory_.release(), capacity_, get_accessible_size(), id_});
}

void Segment::reserve_address_space() {
  memory_ = Mapping(map_memory(nullptr, capacity_, PROT_NONE, kPrivateFlags), {capacity_});
  madvise(get_base(), capacity_, MADV_DONTDUMP);
}

void Segment::map_inaccessible_range(size_t start, int descriptor) {
  if (start == capacity_) return;
  map_memory(get_base() + start, capacity_ - start, PROT_NONE, MAP_SHARED, descriptor, start);
  madvise(get_base() + start, capacity_ - start, MADV_DONTDUMP);
}

// The boundaries have a random phase. All hosts append the same bytes, and would otherwise cross them in one epoch.
size_t Segment::round_up_to_step(size_t size, size_t step) const {
  const size_t phase = id_ % step / get_page_size() * get_page_size();
  return std::min(round_up(size + phase, step) - phase, capacity_);
}

void Segment::extend_access(size_t byte_count) {
  size_t start = get_accessible_size();
  if (byte_count <= start) return;
  const size_t end = is_writable_ ? round_up_to_step(byte_count, kAccessBytes)
                                  : std::min(round_up(byte_count, get_page_size()), capacity_);
  check_system_call(mprotect(get_base() + start, end - start, is_writable_ ? PROT_READ | PROT_WRITE : PROT_READ),
                    "mprotect");
  while (start < end && !accessible_size_.compare_exchange_weak(start, end)) {
  }
}

// Whoever releases a memory file last frees its pages, which takes about 0.4 ms per MB. A thread does that, after the
// readers have moved on, so that it delays no epoch.
Segment::~Segment() {
  if (population_thread_.joinable()) population_thread_.join();
  retain_memory();
  if (!is_writable_ || extents_.empty() || size_ < kMinDeferredReleaseBytes) return;
  try {
    std::thread([memory = std::move(memory_), extents = std::move(extents_)]() mutable {
      std::this_thread::sleep_for(kReleaseDelay);
      // munmap() holds a lock of the whole process, so only closing the files may be preempted for long.
      memory.reset();
      setpriority(PRIO_PROCESS, gettid(), kReleaseNiceness);
    }).detach();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): this thread has then released the memory.
  }
}

SegmentOffset Segment::allocate_bytes(size_t byte_count) {
  CHECK_INVARIANT(has_room(byte_count));
  const SegmentOffset offset = get_end();
  populate_bytes(size_ + byte_count + kAlignment);
  size_ += round_up(byte_count, kAlignment);
  return offset;
}

void Segment::enable_background_population() { populates_in_background = true; }

void Segment::populate_ahead() { populate_bytes(std::min(size_ + kPopulationBytes / 2, capacity_)); }

void Segment::populate_bytes(size_t byte_count) {
  extend_access(byte_count);
  if (populates_in_background && byte_count >= rate_check_size_) populate_if_growing_fast();
  if (byte_count <= std::max(populated_size_, kPopulationBytes)) return;
  const size_t end = std::min(round_up_to_step(byte_count, kPopulationBytes), get_accessible_size());
  const size_t start = std::exchange(populated_size_, end);
  // After a failure, page faults allocate the memory.
  madvise(get_base() + start, end - start, MADV_POPULATE_WRITE);
}

void Segment::populate_if_growing_fast() {
  rate_check_size_ = size_ + kRateCheckBytes;
  const auto now = std::chrono::steady_clock::now();
  if (now - std::exchange(rate_check_time_, now) > kFastGrowthInterval) return;
  extend_access(size_ + 2 * kRateCheckBytes);
  const size_t end = get_accessible_size();
  if (end <= populated_size_) return;
  const size_t start = std::exchange(populated_size_, end);
  try {
    population_thread_ = std::jthread(madvise, get_base() + start, end - start, MADV_POPULATE_WRITE);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): page faults then allocate the memory.
  }
}

void Segment::mark_published(SegmentOffset end) {
  published_end_ = std::max(published_end_, end);
  std::erase_if(published_ranges_, [this](const auto& range) { return range.first < published_end_; });
}

void Segment::mark_published_tail(SegmentOffset begin) {
  if (begin < get_end()) published_ranges_.emplace_back(begin, get_end());
}

void Segment::start_extent() {
  const size_t page_size = get_page_size();
  const size_t tail_start = size_t{published_end_} * kAlignment / page_size * page_size;
  const size_t start = extents_.empty() ? 0 : tail_start;
  if (extents_.size() == kMaxExtentCount && extents_.back().start < start) {
    const auto first = extents_.begin() + static_cast<ptrdiff_t>(find_smallest_extent_pair());
    first->file = move_range_to_file(first->start, first[2].start);
    extents_.erase(first + 1);
  }
  // A sealed file cannot be mapped for writing again, but its mapping can be duplicated.
  Mapping previous_tail;
  if (!extents_.empty()) {
    const size_t tail_bytes = size_ - tail_start + 1;
    void* address = mremap(get_base() + tail_start, 0, tail_bytes, MREMAP_MAYMOVE);
    check_system_call(address == MAP_FAILED ? -1 : 0, "mremap");
    previous_tail = Mapping(static_cast<char*>(address), {tail_bytes});
  }

  auto file = move_range_to_file(start, capacity_);
  overlay_start_ = 0;
  populated_size_ = size_ / kPopulationBytes * kPopulationBytes;

  if (previous_tail) erase_unpublished_bytes(previous_tail.get(), tail_start);
  std::erase_if(extents_, [start](const Extent& extent) { return extent.start >= start; });
  extents_.push_back({start, std::move(file)});
  id_ = generate_id();
}

std::shared_ptr<const UniqueDescriptor> Segment::move_range_to_file(size_t start, size_t end) {
  auto file = std::make_shared<UniqueDescriptor>(create_memory_file(capacity_));
  check_system_call(lseek(file->get(), static_cast<off_t>(start), SEEK_SET), "lseek");
  check_system_call(write_all(file->get(), {get_base() + start, std::min(end, size_) - start}) ? 0 : -1, "write");
  const size_t accessible_end = std::min(end, get_accessible_size());
  // The contents are equal, so other threads may go on reading.
  map_memory(get_base() + start, accessible_end - start, PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), start);
  madvise(get_base() + start, accessible_end - start, MADV_DONTDUMP);
  if (end == capacity_) map_inaccessible_range(accessible_end, file->get());
  seal_memory_file(file->get());
  return file;
}

// Returns the index of the first of the two. Neither is the last extent, which has unpublished bytes.
size_t Segment::find_smallest_extent_pair() const {
  const auto get_pair_size = [this](size_t index) { return extents_[index + 2].start - extents_[index].start; };
  size_t smallest = 0;
  for (size_t index = 1; index + 2 < extents_.size(); ++index) {
    if (get_pair_size(index) < get_pair_size(smallest)) smallest = index;
  }
  return smallest;
}

size_t Segment::get_merge_size() const {
  if (extents_.size() < kMaxExtentCount) return 0;
  const size_t index = find_smallest_extent_pair();
  return extents_[index + 2].start - extents_[index].start;
}

void Segment::erase_unpublished_bytes(char* tail, size_t tail_start) const {
  const auto erase_range = [&](size_t begin, size_t end) {
    std::memset(tail + (begin * kAlignment - tail_start), 0, (end - begin) * kAlignment);
  };
  SegmentOffset position = published_end_;
  for (const auto& [begin, end] : published_ranges_) erase_range(std::exchange(position, end), begin);
  erase_range(position, get_end());
}

}  // namespace clustermap
