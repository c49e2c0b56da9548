#include "records/segment.h"

#include <sys/mman.h>
#include <sys/random.h>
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
constexpr size_t kMinDeferredReleaseBytes = 1 << 20;
constexpr std::chrono::milliseconds kReleaseDelay{250};
constexpr int kPrivateFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

uint64_t generate_id() {
  uint64_t id = 0;
  check_system_call(getrandom(&id, sizeof id, GRND_INSECURE), "getrandom");
  return id;
}

size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace

void Segment::Unmapper::operator()(char* address) const { munmap(address, byte_count); }

Segment::Segment(size_t capacity)
    : capacity_(round_up(capacity, kPopulationBytes)), is_writable_(true), id_(generate_id()) {
  memory_ = Mapping(map_memory(nullptr, capacity_, PROT_READ | PROT_WRITE, kPrivateFlags), {capacity_});
}

Segment::Segment(size_t capacity, uint64_t id, std::span<const uint64_t> starts, std::span<const int> descriptors,
                 bool keeps_descriptors)
    : capacity_(capacity), is_writable_(false), id_(id) {
  for (size_t index = 0; index < descriptors.size(); ++index) {
    const int descriptor = descriptors[index];
    const size_t start = memory_ ? std::min(starts[index], capacity_) : 0;
    check_memory_file(descriptor, capacity_);
    char* address = map_memory(get_base() + start, capacity_ - start, PROT_READ, MAP_SHARED, descriptor, start);
    if (!memory_) memory_ = Mapping(address, {capacity_});
    if (keeps_descriptors)
      extents_.push_back({start, std::make_shared<UniqueDescriptor>(duplicate_descriptor(descriptor))});
  }
}

// Whoever releases a memory file last frees its pages, which takes about 0.4 ms per MB. A thread does that, after the
// readers have moved on, so that it delays no epoch.
Segment::~Segment() {
  if (!is_writable_ || extents_.empty() || size_ < kMinDeferredReleaseBytes) return;
  try {
    std::thread([memory = std::move(memory_), extents = std::move(extents_)] {
      std::this_thread::sleep_for(kReleaseDelay);
    }).detach();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): this thread has then released the memory.
  }
}

SegmentOffset Segment::allocate_bytes(size_t byte_count) {
  CHECK_INVARIANT(has_room(byte_count));
  const SegmentOffset offset = get_end();
  size_ += round_up(byte_count, kAlignment);
  if (size_ > std::max(populated_size_, kPopulationBytes)) {
    const size_t start = std::exchange(populated_size_, round_up(size_, kPopulationBytes));
    // After a failure, page faults allocate the memory.
    madvise(get_base() + start, populated_size_ - start, MADV_POPULATE_WRITE);
  }
  return offset;
}

void Segment::mark_published(SegmentOffset end) {
  published_end_ = std::max(published_end_, end);
  std::erase_if(published_ranges_, [this](const auto& range) { return range.first < published_end_; });
}

void Segment::mark_published_tail(SegmentOffset begin) {
  if (begin < get_end()) published_ranges_.emplace_back(begin, get_end());
}

void Segment::start_extent() {
  const size_t page_size = sysconf(_SC_PAGESIZE);
  const size_t tail_start = size_t{published_end_} * kAlignment / page_size * page_size;
  const size_t start = extents_.empty() || extents_.size() == kMaxExtentCount ? 0 : tail_start;
  // A sealed file cannot be mapped for writing again, but its mapping can be duplicated.
  Mapping previous_tail;
  if (!extents_.empty()) {
    const size_t tail_bytes = size_ - tail_start + 1;
    void* address = mremap(get_base() + tail_start, 0, tail_bytes, MREMAP_MAYMOVE);
    check_system_call(address == MAP_FAILED ? -1 : 0, "mremap");
    previous_tail = Mapping(static_cast<char*>(address), {tail_bytes});
  }

  auto file = std::make_shared<UniqueDescriptor>(create_memory_file(capacity_));
  check_system_call(lseek(file->get(), static_cast<off_t>(start), SEEK_SET), "lseek");
  check_system_call(write_all(file->get(), {get_base() + start, size_ - start}) ? 0 : -1, "write");
  // The contents are equal, so other threads may go on reading.
  map_memory(get_base() + start, capacity_ - start, PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), start);
  seal_memory_file(file->get());
  populated_size_ = size_ / kPopulationBytes * kPopulationBytes;

  if (previous_tail) erase_unpublished_bytes(previous_tail.get(), tail_start);
  std::erase_if(extents_, [start](const Extent& extent) { return extent.start >= start; });
  extents_.push_back({start, std::move(file)});
  id_ = generate_id();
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
